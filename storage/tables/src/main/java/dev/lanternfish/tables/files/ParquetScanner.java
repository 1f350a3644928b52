package dev.lanternfish.tables.files;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.tables.PageSource;
import dev.lanternfish.tables.Scanner;
import dev.lanternfish.tables.Split;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.Estimator;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.parquet.RowGroupMetrics;
import dev.lanternfish.tables.schema.Pruning;
import dev.lanternfish.tables.schema.TableSchema;
import io.trino.parquet.metadata.BlockMetadata;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Scans of read_parquet. Columns are matched across files by name. */
public final class ParquetScanner implements Scanner {
  private static final int PARALLEL_FOOTERS = 16;
  private static final List<SqlType> INTEGERS =
      List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT);
  private static final List<SqlType> FLOATS = List.of(SqlType.REAL, SqlType.DOUBLE);

  private final ParquetFiles parquet;
  private final Estimator estimator;

  public ParquetScanner(ParquetFiles parquet, Estimator estimator) {
    this.parquet = parquet;
    this.estimator = estimator;
  }

  /** Takes every column of any of the files, in a type that holds the values of all. */
  public ScanSource.Files describe(String path, List<ScanSource.File> files) {
    List<List<Column>> perFile = eachFile(files, this::columns);
    Map<String, Column> columns = new LinkedHashMap<>();
    for (int i = 0; i < files.size(); i++) {
      String uri = files.get(i).uri();
      perFile
          .get(i)
          .forEach(
              column ->
                  columns.merge(column.name(), column, (known, next) -> wider(known, next, uri)));
    }
    return new ScanSource.Files(
        path, List.copyOf(columns.values()), ScanSource.Format.PARQUET, files, Map.of());
  }

  private List<Column> columns(ScanSource.File file) {
    List<Column> columns = parquet.footer(file).sqlColumns();
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "\"%s\" has two columns named \"%s\", in some case"
                .formatted(file.uri(), column.name()));
      }
    }
    return columns;
  }

  private static Column wider(Column known, Column next, String uri) {
    for (List<SqlType> family : List.of(List.of(known.type()), INTEGERS, FLOATS)) {
      if (family.contains(known.type()) && family.contains(next.type())) {
        return family.indexOf(known.type()) >= family.indexOf(next.type()) ? known : next;
      }
    }
    throw new SqlException(
        SqlState.DATATYPE_MISMATCH,
        "column \"%s\" is %s in \"%s\" but %s in the files before it"
            .formatted(next.name(), next.type(), uri, known.type()));
  }

  @Override
  public List<Split> splits(Scan scan) {
    TableSchema schema = TableSchema.ofColumns(scan.source().columns());
    return eachFile(
            files(scan),
            file -> matching(scan, schema, file).stream().map(group -> split(file, group)).toList())
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private Split split(ScanSource.File file, BlockMetadata group) {
    long start = Footer.start(group);
    // Reaching to the next row group, and no further, holds even where sizes are misreported.
    long end =
        parquet.footer(file).rowGroups().stream()
            .mapToLong(Footer::start)
            .filter(next -> next > start)
            .min()
            .orElse(file.bytes());
    return new Split(file, start, end - start, group.rowCount(), List.of());
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    TableSchema schema = TableSchema.ofColumns(scan.source().columns());
    return parquet.read(
        split.file(), parquet.rowGroups(split), Channel.of(scan, locate(schema, split.file())));
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    TableSchema schema = TableSchema.ofColumns(scan.source().columns());

    return estimator.estimate(
        scan,
        eachFile(
            files(scan),
            file -> RowGroupMetrics.asFile(matching(scan, schema, file), locate(schema, file))),
        List.of(new Estimator.Candidate(files(scan).getFirst(), 1)),
        file -> locate(schema, file));
  }

  private List<BlockMetadata> matching(Scan scan, TableSchema schema, ScanSource.File file) {
    return RowGroupMetrics.matching(
        parquet.footer(file).rowGroups(),
        schema.iceberg(),
        locate(schema, file),
        Pruning.of(scan, schema));
  }

  private List<FileColumn> locate(TableSchema schema, ScanSource.File file) {
    Footer footer = parquet.footer(file);
    return FileColumn.locate(schema, field -> footer.byName(field.name()));
  }

  private static List<ScanSource.File> files(Scan scan) {
    return ((ScanSource.Files) scan.source()).files();
  }

  private static <T> List<T> eachFile(
      List<ScanSource.File> files, Function<ScanSource.File, T> work) {
    return files.stream().gather(Gatherers.mapConcurrent(PARALLEL_FOOTERS, work)).toList();
  }
}
