package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.Minio;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.tables.io.Location;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;

/** {@code only_new} loads each file once. In the statements, @ stands for the call. */
@Timeout(120)
class OnlyNewTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1_000);
  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");

  OnlyNewTest() throws Exception {
    sql.run(
        "DROP TABLE IF EXISTS t, u; CREATE TABLE t (id int, body text, closed date, filename text)");
  }

  private String load(String statement) {
    return statement.replace(
        "@",
        "read_json(" + Sql.literal(drop + "/*.jsonl") + ", only_new => true, filename => true)");
  }

  private void arrive(int id) throws IOException {
    arrive(id, "{\"id\": %d, \"body\": \"text %1$d\", \"closed\": \"\"}".formatted(id));
  }

  private void arrive(int name, String content) throws IOException {
    Files.move(Files.writeString(drop.resolve("." + name), content), drop.resolve(name + ".jsonl"));
  }

  private String ids(String table) throws SQLException {
    return sql.rows("SELECT coalesce(string_agg(id::text, ' ' ORDER BY id), '') FROM " + table)
        .getFirst()
        .getFirst();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM @",
        "INSERT INTO t (id, filename) SELECT id + 0, filename FROM @ RETURNING id",
        "WITH n AS (SELECT id, filename FROM @) INSERT INTO t (id) SELECT id FROM n GROUP BY id",
        "INSERT INTO t (id) SELECT id FROM @ UNION ALL SELECT 0 WHERE false",
        "BEGIN; INSERT INTO t SELECT * FROM @; ROLLBACK; BEGIN; INSERT INTO t SELECT * FROM @; INSERT INTO t SELECT * FROM @; COMMIT",
        "MERGE INTO t USING @ n ON false WHEN NOT MATCHED THEN INSERT (id, filename) VALUES (n.id, filename)"
      })
  void eachRunLoadsWhatHasArrivedSinceTheLast(String statement) throws Exception {
    sql.run(load(statement));
    arrive(1);
    sql.run(load(statement));
    sql.run(load(statement));
    arrive(2);
    arrive(3);
    sql.run(load(statement));
    assertThat(ids("t")).isEqualTo("1 2 3");
  }

  @Test
  void theRecordIsEachTablesOwnAndOutlastsAllButADrop() throws Exception {
    arrive(1);
    sql.run(load("CREATE TABLE u AS SELECT * FROM @; INSERT INTO u SELECT * FROM @"));
    sql.run(load("EXPLAIN INSERT INTO t SELECT * FROM @; INSERT INTO t SELECT * FROM @"));
    assertThat(List.of(ids("t"), ids("u"))).containsOnly("1");
    sql.run(
        "DROP TABLE u; TRUNCATE t; ALTER TABLE t RENAME TO u; ALTER TABLE u ALTER id TYPE bigint");
    sql.run("VACUUM u");
    sql.run(load("INSERT INTO u SELECT * FROM @"));
    assertThat(ids("u")).isEmpty();
    sql.run(load("DROP TABLE u; CREATE TABLE u (id int); INSERT INTO u SELECT id FROM @"));
    assertThat(ids("u")).isEqualTo("1");
  }

  @Test
  void aStarFillsTheSameColumnsWhicheverKeysTheNewFilesHave() throws Exception {
    arrive(1);
    sql.run(load("INSERT INTO t SELECT * FROM @"));
    arrive(2, "{\"closed\": \"2026-01-02\", \"id\": 2}");
    sql.run(
        load("INSERT INTO t SELECT * FROM @")
            .replace("only_new", "optional_columns => 'body', only_new"));
    assertThat(sql.rows("SELECT * FROM t WHERE id = 2"))
        .containsExactly(Arrays.asList("2", null, "2026-01-02", drop + "/2.jsonl"));
  }

  @Test
  void aNewKeyDoesNotTakeThePlaceOfFilename() throws Exception {
    sql.run("CREATE TABLE u (id int, filename text, note text)");
    arrive(1, "{\"id\": 1}");
    sql.run(load("INSERT INTO u SELECT * FROM @"));
    for (int id = 2; id <= 3; id++) {
      arrive(id, "{\"note\": \"new\", \"id\": %d}".formatted(id));
      assertThat(sql.rows(load("INSERT INTO u SELECT * FROM @ RETURNING filename, note")))
          .containsExactly(List.of(drop + "/" + id + ".jsonl", "new"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v            | "words"            | "2 Jan 2026"  | 2 Jan 2026
          v            | "words"            | ""            | ''
          max(v)       | "words"            | 1} {"v": "x"  | x
          v / 2 = 2.5  | 1.5                | 5             | true
          v            | "2026-01-01 10:00" | "2026-01-02"  | 2026-01-02 00:00:00
          v            | [1]                | "12"          | "12"
          v            | 1                  | 1.5           | 1.5
          v            | 1                  | "words"       | words
          """)
  void aLaterFileMayWidenAColumnsTypeButNotNarrowIt(
      String value, String first, String later, String stored) throws Exception {
    String statement = load("INSERT INTO t (body) SELECT " + value + " FROM @ RETURNING body");
    arrive(1, "{\"v\": " + first + "}");
    sql.run(statement);
    arrive(2, "{\"v\": " + later + "}");
    assertThat(sql.rows(statement)).containsExactly(List.of(stored));
  }

  @Test
  void textColumnsOverridesAnEarlierTypeAndMayNameAnAbsentKey() throws Exception {
    String statement = load("INSERT INTO t SELECT id, body FROM @ RETURNING body");
    String asText =
        statement.replace(
            "only_new", "text_columns => 'body', optional_columns => 'body', only_new");
    arrive(1, "{\"id\": 1, \"body\": [1]}");
    sql.run(statement);
    arrive(2, "{\"id\": 2}");
    assertThat(sql.rows(asText)).containsExactly(Collections.singletonList(null));
    arrive(3);
    assertThat(sql.rows(asText)).containsExactly(List.of("text 3"));
  }

  @Test
  void aParameterGetsItsTypeFromFilesThatArriveAfterItIsPrepared() throws Exception {
    try (var insert =
        sql.connection().prepareStatement(load("INSERT INTO t SELECT n, ? FROM @ WHERE n > ?"))) {
      insert.unwrap(PGStatement.class).setPrepareThreshold(1);
      insert.setObject(1, "words", Types.OTHER);
      insert.setObject(2, "9", Types.OTHER);
      assertThat(insert.executeUpdate()).isZero();
      arrive(1, "{\"n\": 9} {\"n\": 10}");
      assertThat(insert.executeUpdate()).isOne();
    }
    assertThat(ids("t")).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void theOtherFormatsLoadOnceToo(String format) throws Exception {
    String statement =
        "INSERT INTO t SELECT * FROM read_%s(%s, only_new => true)"
            .formatted(format, Sql.literal(drop));
    for (int id = 1; id <= 2; id++) {
      sql.run(statement);
      sql.run(
          "COPY (SELECT %d AS id) TO '%2$s/%1$d' (FORMAT %3$s)"
              .formatted(id, drop, format)
              .replace("csv)", "csv, HEADER)"));
      sql.run(statement);
    }
    assertThat(ids("t")).isEqualTo("1 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM @",
        "CREATE VIEW v AS SELECT * FROM @",
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM @",
        "CREATE TABLE u AS SELECT * FROM @ WITH NO DATA",
        "INSERT INTO t SELECT * FROM @ LIMIT 1",
        "INSERT INTO t SELECT * FROM (SELECT * FROM @ OFFSET 1) n",
        "WITH n AS (SELECT * FROM @) INSERT INTO t SELECT * FROM n TABLESAMPLE BERNOULLI (50)",
        "WITH n AS (SELECT * FROM @) INSERT INTO t SELECT 1",
        "INSERT INTO t SELECT 1 WHERE EXISTS (SELECT FROM @)",
        "UPDATE t SET id = n.id FROM @ n",
        "MERGE INTO t USING @ n ON n.id = t.id WHEN NOT MATCHED BY SOURCE THEN DELETE"
      })
  void aPlaceThatMayLeaveRowsUnloadedIsRefused(String statement) throws Exception {
    arrive(1);
    assertFails(sql, load(statement), "0A000").hasMessageContaining("only_new");
  }

  @Test
  void anObjectOnS3HasChangedOnlyIfItsContentHas() throws IOException {
    try (Minio minio = new Minio(drop);
        ObjectStore bucket =
            ObjectStores.open("s3://" + Minio.BUCKET + "/drop", minio.settings())) {
      Function<String, ScanSource.File> upload =
          content -> {
            bucket.replace("a.csv", content.getBytes(StandardCharsets.UTF_8));
            return new Location(bucket, "*.csv").expandOnly((_, _) -> true).getFirst();
          };
      ScanSource.File loaded = upload.apply("id\n1");
      Location file = new Location(bucket, "a.csv");
      assertThat(file.hasSameContent(loaded, upload.apply("id\n1"))).isTrue();
      assertThat(file.hasSameContent(loaded, file.file())).isTrue();
      assertThat(file.hasSameContent(loaded, upload.apply("id\n2"))).isFalse();
    }
  }

  @Test
  void aParquetFileWithoutColumnsHasNoRows() throws Exception {
    // What pyarrow writes for an empty table, less the notes in its footer.
    Files.write(
        drop.resolve("empty.parquet"),
        HexFormat.of()
            .parseHex(
                "504152311504191c35001806736368656d611500001600191c190c160016002600160000002100000050415231"));
    String call = "read_parquet(" + Sql.literal(drop);
    String load = "INSERT INTO t SELECT id FROM " + call + ", only_new => true)";
    sql.run(load);
    assertThat(sql.number("SELECT count(*) FROM " + call + ")")).isZero();
    sql.run("COPY (SELECT 1 AS id) TO " + Sql.literal(drop.resolve("full.parquet")));
    sql.run(load);
    sql.run(load);
    assertThat(ids("t")).isEqualTo("1");
    assertThat(sql.number("SELECT count(*) FROM " + call + ")")).isOne();
  }

  @Test
  void anExportOfAnySizeIsUnwrappedOnlyByTheOption() throws Exception {
    String statement = load("INSERT INTO t SELECT DISTINCT id, left(body, 1) FROM @");
    String unwrapping = statement.replace("only_new", "records => 'tickets', only_new");
    String row = "{\"id\": 1, \"body\": \"" + "x".repeat(1 << 20) + "\"}";
    arrive(1, "{\"tickets\": [" + String.join(",", Collections.nCopies(20, row)) + "]}");
    assertFails(sql, statement, "54000").hasMessageContaining("option records");
    sql.run(unwrapping);
    Files.delete(drop.resolve("1.jsonl"));
    arrive(2, "{\"id\": 0, \"tickets\": [{\"id\": 2, \"body\": \"b\"}]}");
    assertFails(sql, statement, "22P04").hasMessageContaining("option records");
    sql.run(unwrapping);
    assertThat(ids("t")).isEqualTo("1 2");
  }

  @Test
  void aFileWithNoneOfTheEarlierColumnsIsNotLoadedAsNulls() throws Exception {
    arrive(1);
    sql.run(load("INSERT INTO t SELECT id FROM @"));
    arrive(2, "{\"error\": \"rate limit\"}");
    assertFails(sql, load("INSERT INTO t SELECT id FROM @"), "22P04");
  }

  @Test
  void racingSessionsLoadEachFileOnce() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Void>> writers =
          IntStream.range(0, 4)
              .<Callable<Void>>mapToObj(
                  writer ->
                      () -> {
                        try (Sql own = cluster.connect()) {
                          for (int id = writer; id < 20; id += 4) {
                            arrive(id);
                            own.run(load("INSERT INTO t SELECT * FROM @"));
                          }
                        }
                        return null;
                      })
              .toList();
      for (Future<Void> done : threads.invokeAll(writers)) {
        done.get();
      }
    }
    assertThat(sql.rows("SELECT count(*), count(DISTINCT id) FROM t"))
        .containsExactly(List.of("20", "20"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id, ai_summarize(filename) FROM @",
        "MERGE INTO t USING @ n ON n.id = t.id + 100 WHEN NOT MATCHED THEN INSERT VALUES (n.id, ai_summarize(filename))"
      })
  void aJobLeavesOutTheFilesThatAnotherWriterLoadsFirst(String statement) throws Exception {
    arrive(1);
    arrive(2);
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run(load("SUBMIT JOB feed AS " + statement));
    sql.run(load("INSERT INTO t SELECT * FROM @").replace("*.jsonl", "1.jsonl"));
    cluster.gateway().configure(Map.of("stalled", false));
    assertThat(sql.rows("WAIT FOR JOB feed")).containsExactly(List.of("feed", "committed", "1"));
    sql.run("DROP JOB feed");
    sql.run(load(statement));
    assertThat(ids("t")).isEqualTo("1 2");
  }
}
