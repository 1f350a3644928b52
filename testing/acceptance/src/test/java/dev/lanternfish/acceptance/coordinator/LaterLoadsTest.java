package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However files are divided among loads with {@code only_new}, the table gets what one read of them
 * all gives, or a load fails and records nothing. In the statements, @ stands for the call.
 */
@Timeout(300)
class LaterLoadsTest {
  /** Each loads the days before ?, which is also the only value in the table bound. */
  private static final List<String> FILTERED =
      List.of(
          "INSERT INTO t SELECT # FROM @ WHERE day < ?",
          "INSERT INTO t SELECT # FROM @ WHERE id > 0 AND day * 2 < ? * 2",
          "INSERT INTO t SELECT # FROM @ WHERE substring(filename FROM 'day=(\\d+)')::int < ?",
          "INSERT INTO t SELECT # FROM @ WHERE NOT (day >= ? OR day < 0)",
          "INSERT INTO t SELECT # FROM @ WHERE day < (SELECT max(upto) FROM bound)",
          "INSERT INTO t SELECT # FROM @ WHERE EXISTS (SELECT FROM bound WHERE day < upto)",
          "INSERT INTO t SELECT # FROM @ WHERE day IN (SELECT generate_series(0, ? - 1))",
          "INSERT INTO t SELECT # FROM @ LEFT JOIN bound ON day >= upto WHERE day < ?",
          "INSERT INTO t SELECT # FROM @, LATERAL (SELECT day + 1 AS next) n WHERE day < ?",
          "INSERT INTO t SELECT # FROM @ WHERE day < ? GROUP BY #, day",
          "INSERT INTO t SELECT # FROM (SELECT *, row_number() OVER (PARTITION BY id) r FROM @ WHERE day < ?) n WHERE r = 1",
          "WITH n AS (SELECT * FROM @ WHERE day < ?) INSERT INTO t SELECT # FROM n RETURNING id",
          "MERGE INTO t USING (SELECT * FROM @ WHERE day < ?) n ON false WHEN NOT MATCHED THEN INSERT VALUES (#)");

  private static final String COLUMNS = "id, body, due, amount";
  private static final String DROPS = ", may_drop_rows => true";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1_000);
  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");

  LaterLoadsTest() throws Exception {
    sql.run(
        "DROP TABLE IF EXISTS t, bound; CREATE TABLE t (id int, body text, due date, amount numeric)");
  }

  private String call(String format, String below, String options) {
    return "read_%s(%s, only_new => true%s)"
        .formatted(format, Sql.literal(drop.resolve(below)), options);
  }

  private String load(String values, String format, String options) {
    return "INSERT INTO t SELECT " + values + " FROM " + call(format, "", options);
  }

  private void arrive(String name, String content) throws IOException {
    Files.createDirectories(drop.resolve(name).getParent());
    Files.writeString(drop.resolve(name), content.replace('~', '\n').replace('\'', '"'));
  }

  private String stored(String value) throws SQLException {
    return sql.rows(
            "SELECT coalesce(string_agg((%s)::text, ' ' ORDER BY id), '') FROM t".formatted(value))
        .getFirst()
        .getFirst();
  }

  private String before(int day, String statement) throws SQLException {
    sql.run("DROP TABLE IF EXISTS bound; CREATE TABLE bound AS SELECT " + day + " AS upto");
    return statement.replace("?", String.valueOf(day));
  }

  @ParameterizedTest
  @FieldSource("FILTERED")
  void aFileThatItsPathKeepsOutLoadsOnceItIsLetIn(String shape) throws Exception {
    String statement = shape.replace("#", "id").replace("@", call("csv", "", ", filename => true"));
    for (int day = 1; day <= 3; day++) {
      arrive("day=" + day + "/a.csv", "id~" + day);
    }
    sql.run(before(3, statement));
    assertThat(stored("id")).isEqualTo("1 2");
    sql.run(before(4, statement));
    sql.run(load("id", "csv", ""));
    assertThat(stored("id")).isEqualTo("1 2 3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " WHERE day < (SELECT max(day) FROM read_csv(%s))",
        " WHERE day + 1 IN (SELECT day FROM read_csv(%s))"
      })
  void theLatestFolderCanWaitForTheNext(String rest) throws Exception {
    for (int day = 1; day <= 3; day++) {
      arrive("day=" + day + "/a.csv", "id~" + day);
      sql.run(load("id", "csv", "") + rest.formatted(Sql.literal(drop)));
    }
    assertThat(stored("id")).isEqualTo("1 2");
  }

  @ParameterizedTest
  @CsvSource({"json, id", "parquet, id", "json, 'id, id AS day'", "parquet, 'id, id AS day'"})
  void aJobLeavesAFolderForLaterEvenIfItsFilesRepeatTheColumn(String format, String columns)
      throws Exception {
    for (int day = 1; day <= 2; day++) {
      Path file = Files.createDirectory(drop.resolve("day=" + day)).resolve("a");
      sql.run(
          "COPY (SELECT %s FROM (SELECT %d AS id) n) TO %s (FORMAT %s)"
              .formatted(columns, day, Sql.literal(file), format));
    }
    sql.run("SUBMIT JOB early AS " + load("id", format, "") + " WHERE day < 2");
    sql.run("WAIT FOR JOB early");
    sql.run("DROP JOB early");
    sql.run(load("id", format, ""));
    assertThat(stored("id")).isEqualTo("1 2");
  }

  @Test
  void aFileWhoseRowsAreRejectedForTheirValuesCountsAsLoaded() throws Exception {
    arrive("day=1/a.csv", "id~1");
    arrive("day=2/a.csv", "id~2~3");
    arrive("day=3/a.csv", "id~4");
    arrive("day=3/kept out by its day.csv", "id~5");
    sql.run(load("id", "csv", "") + " WHERE day < 3 AND id = 2");
    sql.run(load("id", "csv", ""));
    assertThat(stored("id")).isEqualTo("2 4 5");
  }

  @Test
  void aFolderMayWaitForTheLiveClock() throws Exception {
    String statement = load("id", "csv", "") + " WHERE day < clock_timestamp()::date";
    arrive("day=2020-01-01/a.csv", "id~1");
    sql.run(statement);
    arrive("day=2999-01-01/a.csv", "id~2");
    sql.run(statement);
    assertThat(stored("id")).isEqualTo("1");
    sql.run(load("id", "csv", ""));
    assertThat(stored("id")).isEqualTo("1 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          csv  | id, body | id,body~1,a                         | id,text~2,b                                                          | 22P04 | optional_columns
          csv  | *        | id,body~1,a                         | Text,Nummer~3,2                                                      | 42703 | by name
          json | *        | {'id': 1}                           | {'error': 429}                                                       | 42703 | by name
          json | id, body | [{'id': 1, 'body': 'a', 'ok': 'y'}] | {'ok': 'y', 'tickets': [{'id': 2, 'body': 'b', 'ok': 'y'}]}          | 22P04 | records
          json | id, body | [{'id': 1, 'body': 'a', 'ok': 'y'}] | {'ok': 'y', 'data': {'tags': [1], 'rows': [{'id': 2, 'body': 'b'}]}} | 22P04 | records
          """)
  void aLaterFileOfAnotherShapeIsRefusedAndCanBeMended(
      String format, String values, String first, String later, String state, String option)
      throws Exception {
    arrive("1", first);
    sql.run(load(values, format, ""));
    arrive("2", later);
    assertFails(sql, load(values, format, ""), state).hasMessageContaining(option);
    arrive("2", first);
    sql.run(load(values, format, ""));
    assertThat(stored("id")).isEqualTo("1 1");
  }

  @Test
  void aHeaderMayLackAColumnOnlyIfThatIsDeclared() throws Exception {
    arrive("f0", "id,body~1,a");
    sql.run(load("*", "csv", ""));
    arrive("f1", "id~2");
    assertFails(sql, load("*", "csv", ""), "22P04");
    sql.run(load("*", "csv", ", optional_columns => 'body'"));
    arrive("f2", "id,due~3,2026-01-02");
    assertFails(sql, load("*", "csv", ""), "22P04");
    sql.run(load("*", "csv", ", optional_columns => 'body'"));
    arrive("g", "id,amount~4,1.5");
    sql.run(load("*", "csv", ", union_by_name => true"));
    arrive("h", "amount,id~2.5,5");
    sql.run(load("*", "csv", ", optional_columns => 'body, due'"));
    assertThat(stored("concat(body, due, amount)")).isEqualTo("a  2026-01-02 1.5 2.5");
  }

  @Test
  void longNamesThatBeginAlikeKeepTheirColumns() throws Exception {
    String question = "q".repeat(70);
    arrive("1", "{'%sa': 1, '%<sb': 'one'}".formatted(question));
    String load = load("q".repeat(63) + ", " + "q".repeat(61) + "_2", "json", "");
    sql.run(load);
    arrive("2", "{'%sb': 'two', '%<sa': 2}".formatted(question));
    sql.run(load);
    assertThat(stored("id || body")).isEqualTo("1one 2two");
  }

  @Test
  void aTableKeepsTheColumnsOfAllItsPatterns() throws Exception {
    for (String content : List.of("{'id': 1, 'body': 'a'}", "{'body': '2'}")) {
      for (char brand = 'a'; brand < 'a' + 18; brand++) {
        arrive(brand + "/" + content.length(), content);
        sql.run(
            "INSERT INTO t SELECT * FROM "
                + call("json", String.valueOf(brand), ", optional_columns => 'id'"));
      }
    }
    assertThat(sql.rows("SELECT count(id), count(body) FROM t"))
        .containsExactly(List.of("18", "36"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          31.01.2026 | unknown | 01.02.2026 | NULL, nullif(v::text, 'unknown')::date
          unknown    | unknown | 01.02.2026 | NULL, (SELECT nullif(trim(v), 'unknown'))::date
          1,5        | unknown | 1.250      | NULL, NULL, nullif(v::text, 'unknown')::numeric
          """)
  void aColumnThatWordsMadeTextIsNotCastToOtherValues(
      String first, String second, String third, String values) throws Exception {
    String statement = load("id, " + values, "csv", "");
    arrive("1", "id;v~1;" + first);
    sql.run(statement);
    arrive("2", "id;v~2;" + second);
    sql.run(statement);
    arrive("3", "id;v~3;" + third);
    assertFails(sql, statement, "22P02").hasMessageContaining("text_columns");
    sql.run(load("id, v", "csv", ""));
    assertThat(stored("body")).isEqualTo(third);
  }

  @Test
  void numberedFoldersMayLoseAndGainKeys() throws Exception {
    arrive("b10/a", "{'id': 1, 'body': 'a'}");
    arrive("b11/a", "{'body': 'b'}");
    arrive("b12/a", "{'due': '2026-01-02', 'id': 3}");
    loadFolders("b10");
    sql.run("INSERT INTO t SELECT * FROM " + call("json", "b11", ", optional_columns => 'id'"));
    sql.run("INSERT INTO t SELECT * FROM " + call("json", "b12", ", optional_columns => 'body'"));
    assertThat(stored("concat(id, ':', body, ':', due)")).isEqualTo("1:a: 3::2026-01-02 :b:");
  }

  @Test
  void aNewKeyThatTheTableCallsOtherwiseTakesNoMissingKeysPlace() throws Exception {
    arrive("b10/a", "{'id': 1, 'body': 'a'}");
    arrive("b11/a", "{'id': 2, 'deadline': '2026-01-02'}");
    loadFolders("b10");
    assertFails(sql, "INSERT INTO t SELECT * FROM " + call("json", "b11", ""), "42703");
    assertThat(stored("body")).isEqualTo("a");
  }

  private void loadFolders(String... folders) throws SQLException {
    for (String folder : folders) {
      sql.run("INSERT INTO t SELECT * FROM " + call("json", folder, ""));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          1.250      ; replace(replace(v, '.', ''), ',', '.')::numeric                       ; 1250
          01.02.2026 ; (substr(v, 7) || '-' || substr(v, 4, 2) || '-' || left(v, 2))::date   ; 2026-02-01
          01.02.2026 ; (split_part(v, '.', 3) || '-' || split_part(v, '.', 2) || '-1')::date ; 2026-02-01
          01.02.2026 ; regexp_replace(v, '(..).(..).(....)', '\\3-\\2-\\1')::date            ; 2026-02-01
          01.02.2026 ; right(v, 4)::int                                                      ; 2026
          03/04/2026 ; substring(v FROM '[0-9]+')::int                                       ; 3
          """)
  void aConversionThatIsSpelledOutLoads(String field, String value, String result)
      throws Exception {
    sql.run(loadAfterWords(field, value));
    assertThat(stored("body")).isEqualTo(result);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          01.02.26   ; v::date
          01.02.2026 ; (string_to_array(v, ' '))[1]::date
          01.02.2026 ; left(v, 10)::date
          01.02.2026 ; replace(v, '.', '/')::date
          01.02.2026 ; (v || ' 10:00')::timestamp
          1.250      ; replace(v, ',', '.')::numeric
          """)
  void aCastThatStillGetsTheDoubtfulValueIsRefused(String field, String value) throws Exception {
    assertFails(sql, loadAfterWords(field, value), "22P02").hasMessageContaining("misread");
  }

  private String loadAfterWords(String field, String value) throws Exception {
    String statement =
        "INSERT INTO t SELECT id, (%s)::text FROM (SELECT id, nullif(v, 'unknown') v FROM %s) n"
            .formatted(value, call("csv", "", ", date_order => 'dmy'"));
    arrive("1", "id;v~1;unknown");
    sql.run(statement);
    arrive("2", "id;v~2;" + field);
    return statement;
  }

  @Test
  void aFileThatHadoopIsCopyingWaits() throws Exception {
    arrive("a.csv._COPYING_", "id~1");
    sql.run(load("id", "csv", ""));
    Files.move(drop.resolve("a.csv._COPYING_"), drop.resolve("a.csv"));
    sql.run(load("id", "csv", ""));
    assertThat(stored("id")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5::float8; 7::bigint; 9",
        "5::numeric(3, 1); 7; 9::smallint",
        "NULL::int; date '2026-01-02'; NULL::float8; date '2026-01-03'",
        "timestamptz '2026-01-02'; timestamp '2026-01-03'",
        "date '2026-01-02'; NULL::text; '01.02.2026'"
      })
  void parquetFilesOfOtherTypesLoadAsOneReadTakesThem(String values) throws Exception {
    String value = values.startsWith("5") ? "(v / 2)::float8::text" : "v::text";
    String statement = load("id, " + value, "parquet", "");
    String read =
        "SELECT id, %s FROM read_parquet(%s) ORDER BY id".formatted(value, Sql.literal(drop));
    int id = 0;
    for (String each : Splitter.on(';').split(values)) {
      sql.run(
          "COPY (SELECT %d AS id, %s AS v) TO %s"
              .formatted(++id, each, Sql.literal(drop.resolve(id + ".parquet"))));
      List<List<String>> rows;
      try {
        rows = sql.rows(read);
      } catch (SQLException e) {
        assertFails(sql, statement, e.getSQLState()).hasMessageContaining("union_by_name");
        sql.run(load("id, " + value, "parquet", ", union_by_name => true"));
        assertThat(sql.number("SELECT count(*) FROM t")).isEqualTo(id);
        return;
      }
      sql.run(statement);
      assertThat(sql.rows("SELECT id, body FROM t ORDER BY id")).isEqualTo(rows);
    }
  }

  @Test
  void aParquetColumnOfOnlyNullsHasTheEarlierType() throws Exception {
    List<String> dues = List.of("date '2026-01-02'", "NULL::int", "NULL::float8");
    for (int id = 0; id < dues.size(); id++) {
      sql.run(
          "COPY (SELECT %d AS id, %s AS due) TO %s"
              .formatted(id, dues.get(id), Sql.literal(drop.resolve(id + ".parquet"))));
      sql.run(load("id, NULL, due", "parquet", ""));
    }
    assertThat(stored("concat(id, due)")).isEqualTo("02026-01-02 1 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id, ai_summarize(filename) FROM @ JOIN bound ON id = upto",
        "MERGE INTO t USING (SELECT * FROM @ JOIN bound ON id = upto) n ON n.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (n.id, ai_summarize(filename))"
      })
  void aJobThatLosesARaceTakesNoFileThatIsNewerThanItsTables(String shape) throws Exception {
    String statement = shape.replace("@", call("json", "*", ", filename => true" + DROPS));
    sql.run("CREATE TABLE bound AS SELECT generate_series(1, 2) AS upto");
    arrive("1", "{'id': 1}");
    arrive("2", "{'id': 2}");
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run("SUBMIT JOB raced AS " + statement);
    sql.run("INSERT INTO t SELECT id FROM " + call("json", "1", ""));
    sql.run("INSERT INTO bound VALUES (3)");
    arrive("3", "{'id': 3}");
    cluster.gateway().configure(Map.of("stalled", false));
    sql.run("WAIT FOR JOB raced");
    sql.run("DROP JOB raced");
    sql.run(statement);
    assertThat(stored("id")).isEqualTo("1 2 3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "BEGIN; SELECT FROM bound; %s; COMMIT",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; %s; COMMIT",
        "SUBMIT JOB early AS %s; WAIT FOR JOB early; DROP JOB early"
      })
  void aFileThatArrivesAsALoadBeginsMeetsNoOlderTable(String how) throws Exception {
    sql.run("CREATE TABLE bound (id bigint, since timestamptz)");
    // Binding these first widens the gap between the snapshot and the listing.
    for (int file = 0; file < 100; file++) {
      arrive("other/" + file, "{'id': -1}");
    }
    arrive("new/0", "{'id': 0}");
    String load =
        how.formatted(
            "WITH other AS (SELECT id FROM read_json(%s)) INSERT INTO t SELECT id FROM %s JOIN bound USING (id) WHERE %s EXCEPT SELECT id FROM other"
                .formatted(
                    Sql.literal(drop.resolve("other")),
                    call("json", "new", DROPS),
                    how.startsWith("BEGIN;") ? "true" : "since <= now()"));
    int files = 40;
    var producer =
        new FutureTask<>(
            () -> {
              try (Sql other = cluster.connect()) {
                for (int id = 1; id <= files; id++) {
                  other.run("INSERT INTO bound VALUES (" + id + ", now())");
                  arrive("draft", "{'id': " + id + "}");
                  Files.move(drop.resolve("draft"), drop.resolve("new/" + id));
                }
              }
              return true;
            });
    Thread.startVirtualThread(producer);
    for (boolean last = false; !last; ) {
      last = producer.isDone();
      for (String step : Splitter.on(';').split(load)) {
        sql.run(step);
      }
    }

    assertThat(producer.get()).isTrue();
    assertThat(stored("id").split(" ")).hasSize(files).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id FROM @ WHERE since <= now()",
        "INSERT INTO t SELECT id FROM @ WHERE least(since, now()) = since",
        "INSERT INTO t SELECT id FROM @ WHERE since <= 'now'",
        "INSERT INTO t SELECT id FROM @ WHERE since < current_date + 2",
        "INSERT INTO t SELECT id FROM @ JOIN (SELECT id FROM bound WHERE since <= now()) b USING (id)",
        "WITH clock AS (SELECT now() AS upto) INSERT INTO t SELECT id FROM @, clock WHERE since <= upto",
        "INSERT INTO t SELECT min(id) FILTER (WHERE since <= now()) FROM @ GROUP BY id",
        "INSERT INTO t SELECT min(CASE WHEN since <= now() THEN id END) FROM @ GROUP BY id",
        "INSERT INTO t SELECT (SELECT id FROM bound b WHERE b.id = n.id AND b.since <= now()) FROM @ n",
        "MERGE INTO t USING @ n ON false WHEN NOT MATCHED AND since <= now() THEN INSERT VALUES (n.id)",
        "MERGE INTO t USING @ n ON t.id = n.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND since <= now() THEN INSERT VALUES (n.id)"
      })
  void aFileThatArrivedSinceBeginIsNotJudgedByItsTime(String shape) throws Exception {
    String statement = shape.replace("@", call("json", "", DROPS));
    sql.run("CREATE TABLE bound (id bigint, since timestamptz)");
    deliverNow(1, "1");
    sql.run(statement);

    sql.run("BEGIN; SELECT FROM bound");
    deliverNow(2, "2");
    assertFails(sql, statement, "25001").hasMessageContaining("now()");
    sql.run("ROLLBACK");

    sql.run("BEGIN");
    deliverNow(3, "3");
    sql.run(statement);
    sql.run("COMMIT");
    assertThat(stored("id")).isEqualTo("1 2 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id > 0", "since <= clock_timestamp()", "day < now()"})
  void aLoadThatTheTimeOfBeginCannotHarmTakesLaterFiles(String test) throws Exception {
    sql.run("CREATE TABLE bound (id bigint, since timestamptz)");
    sql.run("BEGIN; SELECT FROM bound");
    deliverNow(1, "day=2020-01-01/1");
    sql.run(load("id, now()", "json", DROPS) + " WHERE " + test);
    assertThat(stored("body::timestamptz = now()")).isEqualTo("true");
    sql.run("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id, (since < now())::text FROM @",
        "INSERT INTO t SELECT id, CASE WHEN since <= now() THEN since ELSE now() END FROM @",
        "INSERT INTO t SELECT * FROM (SELECT id, (since < now())::text FROM @) n RETURNING id",
        "MERGE INTO t USING @ n ON t.id = n.id WHEN NOT MATCHED THEN INSERT VALUES (n.id, (since < now())::text)"
      })
  void aComparisonWithNowThatOnlyGivesAValueStopsNoLoad(String shape) throws Exception {
    sql.run("CREATE TABLE bound (id bigint, since timestamptz)");
    sql.run("BEGIN; SELECT FROM bound");
    deliverNow(1, "1");
    sql.run(shape.replace("@", call("json", "", "")) + "; COMMIT");
    assertThat(stored("id")).isEqualTo("1");
  }

  @Test
  void oneThatChoosesBetweenTheFilesValueAndTheTablesDoes() throws Exception {
    sql.run("CREATE TABLE bound (id bigint, since timestamptz); INSERT INTO t VALUES (1)");
    sql.run("BEGIN; SELECT FROM bound");
    deliverNow(1, "1");
    String update =
        "MERGE INTO t USING %s n ON n.id = t.id WHEN MATCHED THEN UPDATE SET amount = CASE WHEN since <= now() THEN n.id ELSE t.amount END";
    assertFails(sql, update.formatted(call("json", "", DROPS)), "25001");
    sql.run("ROLLBACK");
  }

  @Test
  void aFileWhoseFolderArrivedSinceBeginLosesNoRow() throws Exception {
    String statement = load("id", "json", DROPS) + " JOIN bound USING (id) WHERE since <= now()";
    sql.run("CREATE TABLE bound (id bigint, since timestamptz)");
    arrive(".draft/1", "{'id': 1}");
    sql.run("BEGIN; SELECT FROM bound");
    try (Sql other = cluster.connect()) {
      other.run("INSERT INTO bound VALUES (1, now())");
    }
    Files.move(drop.resolve(".draft"), drop.resolve("done"));
    assertFails(sql, statement, "25001");
    sql.run("ROLLBACK");
    sql.run(statement);
    assertThat(stored("id")).isEqualTo("1");
  }

  /** Commits a row of this moment, and then delivers a file with it. */
  private void deliverNow(int id, String name) throws Exception {
    try (Sql other = cluster.connect()) {
      String since =
          other
              .rows("INSERT INTO bound VALUES (" + id + ", now()) RETURNING since::text")
              .getFirst()
              .getFirst();
      arrive(name, "{'id': %d, 'since': '%s'}".formatted(id, since));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SAVEPOINT a", "SELECT FROM bound"})
  void aLoadOnAFixedSnapshotFailsIfASourceHasChanged(String first) throws Exception {
    sql.run("CREATE TABLE bound (id bigint)");
    String load = load("id", "json", DROPS) + " JOIN bound USING (id)";
    try (Sql other = cluster.connect()) {
      sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + first);
      other.run("INSERT INTO bound VALUES (1)");
      arrive("1", "{'id': 1}");
      assertThatThrownBy(() -> sql.run(load)).hasFieldOrPropertyWithValue("SQLState", "40001");

      sql.run("ROLLBACK");
      sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + first);
      other.run("INSERT INTO t VALUES (2)");
      sql.run(load + "; COMMIT");
    }
    assertThat(stored("id")).isEqualTo("1 2");
  }

  @Test
  void soDoesOneThatJoinsItsOwnTarget() throws Exception {
    try (Sql other = cluster.connect()) {
      sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t");
      other.run("INSERT INTO t VALUES (1)");
      arrive("1", "{'id': 1}");

      assertThatThrownBy(() -> sql.run(load("id", "json", DROPS) + " JOIN t USING (id); COMMIT"))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
    }
  }

  @Test
  void jobsThatBeginToLoadBesideCommitsAndEachOtherFindTheirTables() throws Exception {
    for (int id = 1; id <= 50; id++) {
      arrive("" + id, "{'id': " + id + "}");
    }
    List<Callable<Long>> loads = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      String name = "beside_" + i;
      loads.add(
          () -> {
            try (Sql own = cluster.connect()) {
              own.run("CREATE TABLE " + name + " (id bigint)");
              own.run(
                  "SUBMIT JOB %s AS INSERT INTO %<s SELECT id FROM %s"
                      .formatted(name, call("json", "", "")));
              own.run("WAIT FOR JOB " + name);
              return (long) own.number("SELECT count(*) FROM " + name);
            }
          });
    }
    try (var clients = Executors.newFixedThreadPool(8)) {
      for (Future<Long> rows : clients.invokeAll(loads)) {
        assertThat(rows.get()).isEqualTo(50);
      }
    }
  }

  @Test
  void racingLoadsDoNotGiveOnePlaceToTwoNewKeys() throws Exception {
    sql.run("DROP TABLE t; CREATE TABLE t (summary text, id int, a int, b int)");
    UnaryOperator<String> from =
        day -> " AS summary, * FROM " + call("json", day, ", union_by_name => true") + ") n";
    arrive("2026-01-01/f", "{'id': 1, 'b': 2}");
    arrive("2026-01-02/f", "{'id': 2, 'a': 1}");
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run(
        "SUBMIT JOB slow AS INSERT INTO t SELECT * FROM (SELECT ai_summarize('key ' || id)"
            + from.apply("2026-01-01"));
    sql.run("INSERT INTO t SELECT * FROM (SELECT ''" + from.apply("2026-01-02"));
    cluster.gateway().configure(Map.of("stalled", false));
    sql.run("WAIT FOR JOB slow");
    assertThat(List.of(stored("a"), stored("b"))).containsExactly("1", "2");
  }

  @Test
  void aRefreshThatLosesARaceMatchesItsPatternAgain() throws Exception {
    arrive("1", "{'id': 1}");
    sql.run(
        "CREATE MATERIALIZED VIEW v AS SELECT id, CASE WHEN id = 2 AND now() < (SELECT coalesce(max(due), 'infinity') FROM t) THEN ai_summarize('raced ' || id) END AS s FROM read_json(%s)"
            .formatted(Sql.literal(drop)));
    arrive("2", "{'id': 2}");
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run("SUBMIT JOB refresh AS REFRESH MATERIALIZED VIEW v");
    // This row spares the later refresh its call.
    sql.run("INSERT INTO t (due) VALUES ('2000-01-01')");
    arrive("3", "{'id': 3}");
    sql.run("REFRESH MATERIALIZED VIEW v");
    cluster.gateway().configure(Map.of("stalled", false));
    sql.run("WAIT FOR JOB refresh");
    List<List<String>> rows = sql.rows("SELECT count(*) FROM v");
    sql.run("DROP MATERIALIZED VIEW v");
    assertThat(rows).containsExactly(List.of("3"));
  }

  @Test
  void aViewIsRefreshedFromWiderIntegersThatFit() throws Exception {
    String file = Sql.literal(drop.resolve("a.parquet"));
    sql.run("COPY (SELECT 1 AS id) TO " + file);
    sql.run("CREATE MATERIALIZED VIEW narrow AS SELECT id FROM read_parquet(" + file + ")");
    sql.run("COPY (SELECT 2::bigint AS id) TO " + file);
    sql.run("REFRESH MATERIALIZED VIEW narrow");
    sql.run("COPY (SELECT 3000000000 AS id) TO " + file);
    assertFails(sql, "REFRESH MATERIALIZED VIEW narrow", "22003");
    assertThat(sql.number("TABLE narrow")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void anyDivisionIntoLoadsEqualsOneRead(int seed) throws Exception {
    Random random = new Random(seed);
    String format = seed % 2 == 0 ? "csv" : "json";
    String options =
        ", optional_columns => 'body, due, amount', filename => true, date_order => 'dmy', sample_rows => "
            + seed;
    String united = options + ", union_by_name => true";
    arrive("day=0/first", file(format, 1, random, true));
    for (int id = 2; id <= 24; id++) {
      arrive("day=" + random.nextInt(5) + "/" + id, file(format, id, random, false));
      if (random.nextBoolean()) {
        String statement =
            before(1 + random.nextInt(5), FILTERED.get(random.nextInt(FILTERED.size())))
                .replace("#", COLUMNS);
        sql.run(statement.replace("@", call(format, "", options)));
      }
    }
    sql.run(load(COLUMNS, format, options));
    String all = call(format, "", united).replace(", only_new => true", "");
    assertThat(sql.rows("TABLE t ORDER BY id"))
        .hasSize(24)
        .isEqualTo(sql.rows("SELECT " + COLUMNS + " FROM " + all + " ORDER BY id"));
  }

  /** One row, with its columns in any order. Unless it is whole, some are absent or empty. */
  private static String file(String format, int id, Random random, boolean whole) {
    List<Map.Entry<String, String>> fields = new ArrayList<>();
    for (Map.Entry<String, String> field :
        List.of(
            Map.entry("body", "'text " + id + "'"),
            Map.entry(
                "due", "'0%d.0%d.2026'".formatted(random.nextInt(1, 9), random.nextInt(1, 9))),
            Map.entry("amount", id + ".5"))) {
      if (whole || random.nextInt(4) > 0) {
        fields.add(whole || random.nextBoolean() ? field : Map.entry(field.getKey(), "''"));
      }
    }
    fields.add(Map.entry("id", String.valueOf(id)));
    Collections.shuffle(fields, random);
    return format.equals("csv")
        ? fields.stream().map(Map.Entry::getKey).collect(joining(",", "", "~"))
            + fields.stream().map(Map.Entry::getValue).collect(joining(","))
        : fields.stream()
            .map(field -> "'" + field.getKey() + "': " + field.getValue())
            .collect(joining(", ", "{", "}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM (SELECT *, max(day) OVER () AS open FROM @) n WHERE day < open",
        "SELECT id FROM @ GROUP BY id HAVING max(day) < 2"
      })
  void aFolderThatAWindowOrAnAggregateWouldKeepOutIsNotLost(String query) throws Exception {
    arrive("day=1/a.csv", "id~1");
    arrive("day=2/a.csv", "id~2");
    assertFails(sql, "INSERT INTO t " + query.replace("@", call("csv", "", DROPS)), "0A000");
    sql.run(load("id", "csv", ""));
    assertThat(stored("id")).isEqualTo("1 2");
  }
}
