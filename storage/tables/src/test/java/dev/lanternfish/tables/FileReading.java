package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.copy.CopyFormat;
import dev.lanternfish.tables.copy.ParquetExport;
import dev.lanternfish.tables.schema.TableColumn;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Helpers for tests that write a file and read it with SQL's readers. */
abstract class FileReading {
  final Warehouse warehouse = new Warehouse(new InMemoryStore());

  @TempDir Path directory;

  ScanSource open(String format, Path path, String... options) {
    return warehouse.storage.files(format, path.toString(), named(options), ZoneOffset.UTC);
  }

  /** The names, and then each row, with bars between the fields. */
  List<String> read(String format, Path path, String... options) {
    ScanSource source = open(format, path, options);
    List<Column> columns = source.columns();
    return Stream.concat(
            Stream.of(columns.stream().map(Column::name).collect(Collectors.joining("|"))),
            warehouse.read(source).stream()
                .map(
                    row ->
                        IntStream.range(0, row.size())
                            .mapToObj(
                                i ->
                                    row.get(i) == null
                                        ? "NULL"
                                        : TextFormat.format(
                                            columns.get(i).type(), row.get(i), ZoneOffset.UTC))
                            .collect(Collectors.joining("|"))))
        .toList();
  }

  Path file(String content) {
    try {
      return Files.writeString(directory.resolve("file"), content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> csv(String content, String... options) {
    return read("csv", file(content), options);
  }

  List<String> copy(
      String content, List<SqlType> types, Map<String, String> options, List<String> notices) {
    CopyFormat format = CopyFormat.of(options, ZoneOffset.UTC);
    List<Column> columns =
        IntStream.range(0, types.size()).mapToObj(i -> new Column("c" + i, types.get(i))).toList();
    List<String> rows =
        Values.rows(
                types,
                format
                    .reader(
                        new ByteArrayInputStream(content.getBytes(ISO_8859_1)),
                        TableColumn.of(columns))
                    .next()
                    .getPage())
            .stream()
            .map(Object::toString)
            .toList();
    notices.addAll(format.rejected().report());
    return rows;
  }

  List<String> copyCsv(String content, int textColumns, String... options) {
    Map<String, String> named = named(options);
    named.putIfAbsent("format", "csv");
    return copy(content, Collections.nCopies(textColumns, SqlType.TEXT), named, new ArrayList<>());
  }

  private static Map<String, String> named(String... options) {
    Map<String, String> named = new HashMap<>();
    for (int i = 0; i < options.length; i += 2) {
      named.put(options[i], options[i + 1]);
    }
    return named;
  }

  Path parquet(String name, SqlType type, Object... values) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    try (OutputStream out = Files.newOutputStream(file)) {
      ParquetExport.write(
          List.of(new Column("v", type)),
          List.of(
                  Values.page(
                      List.of(type), Stream.of(values).map(Collections::singletonList).toList()))
              .iterator(),
          out);
    }
    return file;
  }
}
