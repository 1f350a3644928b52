package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.spi.Split;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A text file gives the same rows wherever it is cut into ranges. */
class TextRangesTest {
  private static final List<String> FIELDS =
      List.of(
          "plain",
          "",
          "27\" monitor",
          "\"\"",
          "\"a,\"",
          "\",\n\"",
          "\"\n7,x,y\n\"",
          "\"\"\"\"",
          "\"a\"\"\n\"\"b\"",
          "\"é\r\n\"",
          "\"\r\"",
          "\"say \"\"no\"\",\"");

  private final Warehouse warehouse = new Warehouse(new InMemoryStore());
  private final Random random = new Random(1);
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void csvWithQuotesAndLineBreaks(String lineEnd) throws IOException {
    Supplier<String> field = () -> FIELDS.get(random.nextInt(FIELDS.size()));
    String rows = rows(12_000, id -> id + "," + field.get() + "," + field.get() + lineEnd);
    assertSameInRanges("csv", ("\uFEFF\"id,\",a,b" + lineEnd + rows).getBytes(UTF_8), 12_000);
  }

  @Test
  void aQuotedFieldThatLooksLikeRowsAndIsLongerThanARange() throws IOException {
    String lines = rows(30_000, id -> id + ",text\n");
    assertSameInRanges("csv", ("id,a\n0,\"" + lines + "\"\n" + lines).getBytes(UTF_8), 30_001);
  }

  @Test
  void theTopOfTheFileSettlesHowLaterRangesAreRead() throws IOException {
    String top = "id;day;price\n0;31.01.2026;1,50\n";
    String rows = rows(5_000, id -> id + ";02.03.2026;7\n");
    assertSameInRanges("csv", (top + rows + "\uFEFF" + top + rows).getBytes(UTF_8), 10_002);
  }

  @Test
  void joinedFilesWhoseMarksStandBeforeQuotes() throws IOException {
    Supplier<String> field = () -> FIELDS.get(random.nextInt(FIELDS.size()));
    String rows =
        rows(12_000, id -> "\uFEFF\"a\nb\",c\n\uFEFF\"" + id + "\n\"," + field.get() + "\n");
    assertSameInRanges("csv", (rows + "\u001A").getBytes(UTF_8), 12_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", ",\n", " "})
  void jsonWithNestedObjects(String between) throws IOException {
    String rows =
        rows(3_000, id -> "{\"id\": " + id + ", \"a\": [\n{\"b\": \"}\\n{\"},\n{}\n]\n}" + between)
            + "{}";
    assertSameInRanges(
        "json", (between.contains(",") ? "[" + rows + "]" : rows).getBytes(UTF_8), 3_001);
  }

  @Test
  void aFileThatIsNotPlainIsReadByItsFirstRange() throws IOException {
    String text = "id,a\n" + rows(3_000, id -> id + "," + random.nextLong() + "\n");
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    assertSameInRanges("csv", packed.toByteArray(), 3_000);
    assertSameInRanges("csv", text.getBytes(StandardCharsets.UTF_16), 3_000);
  }

  @Test
  void anErrorCountsLinesFromTheTop() throws IOException {
    String rows = rows(20_000, id -> id + ",a\n");
    Scan scan = scan("csv", ("id,a\n" + rows + "x,a\n" + rows).getBytes(UTF_8));
    assertFails(
        () -> inRanges(scan), SqlState.INVALID_TEXT_REPRESENTATION, "line 20002, column \"id\"");
  }

  @Test
  void aLargeFileIsCutWithNoGap() throws IOException {
    Scan scan = scan("csv", ("a\n" + ("x".repeat(999) + "\n").repeat(35_000)).getBytes(UTF_8));
    assertThat(warehouse.storage.splits(scan)).hasSize(2);
    assertThat(warehouse.read(new Scan(scan.source(), List.of(), null))).hasSize(35_000);
  }

  private static String rows(int count, IntFunction<String> row) {
    return IntStream.range(0, count).mapToObj(row).collect(Collectors.joining());
  }

  private Scan scan(String format, byte[] content) throws IOException {
    Path file = Files.write(directory.resolve("file." + format), content);
    return Warehouse.scanAll(warehouse.files(format, file), null);
  }

  private void assertSameInRanges(String format, byte[] content, int rows) throws IOException {
    Scan scan = scan(format, content);
    assertThat(inRanges(scan)).hasSize(rows).isEqualTo(warehouse.read(scan));
  }

  /** Ranges of a few bytes and of many come mixed. */
  private List<List<Object>> inRanges(Scan scan) {
    ScanSource.File file = ((ScanSource.Files) scan.source()).files().getFirst();
    List<List<Object>> rows = new ArrayList<>();
    for (long start = 0, length; start < file.bytes(); start += length) {
      length =
          start > 0 && random.nextInt(4) == 0
              ? random.nextInt(1, 9)
              : random.nextLong(1000, file.bytes() / 8);
      length = Math.min(length, file.bytes() - start);
      Split range = new Split(file, start, length, 1, List.of());
      rows.addAll(Warehouse.drain(warehouse.storage.open(scan, range), scan.types()));
    }
    return rows;
  }
}
