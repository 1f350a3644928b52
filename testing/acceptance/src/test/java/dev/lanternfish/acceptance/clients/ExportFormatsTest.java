package dev.lanternfish.acceptance.clients;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.base.Ascii;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ScratchCluster;
import java.io.InputStream;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** COPY TO a file: what its name implies, and Parquet of numerics that have no declared scale. */
class ExportFormatsTest {
  @AutoClose private static ScratchCluster scratch;
  @AutoClose private static Sql sql;

  @BeforeAll
  static void start() throws Exception {
    scratch = new ScratchCluster();
    sql = new Sql(scratch.start(1, 1).connect(0));
  }

  private static String path(String name) {
    return Sql.literal(scratch.dir().resolve(name));
  }

  /** Texts that are full of what each format must escape, and NULLs. */
  private static String createAwkwardTable(String seed) throws SQLException {
    var random = new Random(seed.hashCode());
    List<String> bits = List.of(",", "\t", "\n", "\"", "\\", "\\N", "é", "word", ";", "");
    String rows =
        IntStream.range(0, 2000)
            .mapToObj(
                id ->
                    "(%d, nullif(%s, 'word'))"
                        .formatted(
                            id,
                            Sql.literal(
                                random
                                    .ints(random.nextInt(6), 0, bits.size())
                                    .mapToObj(bits::get)
                                    .collect(joining()))))
            .collect(joining(", "));
    String table = "t_" + seed.replace('.', '_');
    sql.run("CREATE TABLE %s AS SELECT * FROM (VALUES %s) v (id, body)".formatted(table, rows));
    return table;
  }

  /** The plain way is to name the format, and to write no compression. */
  @ParameterizedTest
  @CsvSource({
    "csv, csv",
    "csv.gz, csv",
    "CSV.ZST, csv",
    "jsonl.gz, json",
    "ndjson.zst, json",
    "tsv.gz, text",
    "gz, text"
  })
  void anEndingGivesItsFormatAndCompression(String ending, String format) throws Exception {
    String query = "(SELECT * FROM %s ORDER BY id)".formatted(createAwkwardTable("to." + ending));
    sql.run("COPY %s TO %s (FORMAT %s)".formatted(query, path("plain"), format));

    sql.run("COPY %s TO %s".formatted(query, path("session." + ending)));
    sql.run("SUBMIT JOB export AS COPY %s TO %s".formatted(query, path("job." + ending)));
    sql.run("WAIT FOR JOB export");
    sql.run("DROP JOB export");

    for (String name : List.of("session." + ending, "job." + ending)) {
      InputStream file = Files.newInputStream(scratch.dir().resolve(name));
      try (InputStream content =
          name.endsWith("gz")
              ? new GzipCompressorInputStream(file)
              : Ascii.toLowerCase(name).endsWith("zst") ? new ZstdInputStream(file) : file) {
        assertThat(scratch.dir().resolve("plain")).hasBinaryContent(content.readAllBytes());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "csv.gz", "csv.zst", "txt.gz"})
  void anExportLoadsAgainUnderTheSameName(String ending) throws SQLException {
    String table = createAwkwardTable("from." + ending);
    List<List<String>> rows = sql.rows("SELECT * FROM %s ORDER BY id".formatted(table));

    sql.run("COPY %s TO %s".formatted(table, path("again." + ending)));
    sql.run("DELETE FROM " + table);
    sql.run("COPY %s FROM %s".formatted(table, path("again." + ending)));

    assertThat(sql.rows("SELECT * FROM %s ORDER BY id".formatted(table))).isEqualTo(rows);
  }

  /** Earlier releases wrote the text format under such a name. */
  @Test
  void aFileOfTabsThatIsNamedCsvLoadsOnlyWithItsFormat() throws SQLException {
    sql.run("CREATE TABLE tabs (id int, body text)");
    sql.run("COPY (SELECT 1, NULL) TO %s (FORMAT text)".formatted(path("tabs.csv")));

    assertThatThrownBy(() -> sql.run("COPY tabs FROM " + path("tabs.csv")))
        .hasMessageContaining("line 1");
    sql.run("COPY tabs FROM %s (FORMAT text)".formatted(path("tabs.csv")));
    assertThat(sql.number("SELECT sum(id) FROM tabs WHERE body IS NULL")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "x.xlsx, ''",
    "x.XLSX, (FORMAT csv)",
    "x.csv.zip, ''",
    "x.csv.bz2, (FORMAT csv)",
    "x.tar.gz, ''",
    "x.parquet.gz, ''",
    "x.gz, (FORMAT parquet)",
    "x.json, ''",
    "x.json.gz, ''"
  })
  void anEndingThatWouldMisleadIsRefused(String name, String options) {
    for (String start : List.of("", "SUBMIT JOB refused AS ")) {
      assertThatThrownBy(() -> sql.run(start + "COPY (SELECT 1) TO " + path(name) + options))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
    }
    assertThat(scratch.dir().resolve(name)).doesNotExist();
  }

  /** Returns the call that reads the file. */
  private static String export(String query) throws SQLException {
    String path = path("out.parquet");
    sql.run("COPY (" + query + ") TO " + path);
    return "read_parquet(" + path + ")";
  }

  @Test
  void aSumIsStillANumber() throws SQLException {
    String file =
        export(
            "SELECT i AS id, sum(i::numeric(10, 2)) AS total FROM unnest(ARRAY[9, 10, 100]) i GROUP BY i");

    assertThat(sql.number("SELECT id FROM " + file + " ORDER BY total DESC LIMIT 1"))
        .isEqualTo(100);
  }

  @Test
  void theScaleIsWhatTheLastValueNeeds() throws SQLException {
    String file =
        export(
            "SELECT n, ARRAY[n, NULL] AS pair, NULL::numeric AS nothing FROM (SELECT CASE WHEN i = 50000 THEN 0.000125 ELSE i END AS n FROM generate_series(1, 50000) i) t");

    assertThat(
            sql.number("SELECT count(*) FROM " + file + " WHERE n = pair[1] AND nothing IS NULL"))
        .isEqualTo(50_000);
    assertThat(sql.number("SELECT (min(n) * 1000000)::bigint FROM " + file)).isEqualTo(125);
  }

  @Test
  void numbersThatNoDecimalHoldsAreRefusedUnlessOnlyZerosAreLost() throws SQLException {
    assertThatThrownBy(() -> export("SELECT n FROM (VALUES (1e30), (1e-30)) t (n)"))
        .hasMessageContainingAll("\"n\"", "cast");

    String file = export("SELECT n FROM (VALUES (1e30), (1.50000000000000000000)) t (n)");
    assertThat(sql.number("SELECT (min(n) * 10)::bigint FROM " + file)).isEqualTo(15);
  }
}
