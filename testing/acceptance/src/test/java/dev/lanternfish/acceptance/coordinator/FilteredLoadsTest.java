package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which files a load takes and records, and which loads are refused. In the statements, @ is the
 * call, ~ is the same with {@code may_drop_rows}, and # is its path read without {@code only_new}.
 */
@Timeout(300)
class FilteredLoadsTest {
  private static final String INSERT = "INSERT INTO t SELECT id FROM ";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1_000);
  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");
  private String format = "csv";

  FilteredLoadsTest() throws Exception {
    sql.run(
        """
        DROP TABLE IF EXISTS t, days; CREATE TABLE t (id int); SET model_hedging = off;
        CREATE TABLE days AS SELECT g AS day, g < 2 AS ready FROM generate_series(1, 3) g
        """);
  }

  private void arrive(String name, String content) throws IOException {
    Files.createDirectories(drop.resolve(name).getParent());
    Files.writeString(drop.resolve(name), content);
  }

  private void arriveDays(int first, int last) throws IOException {
    for (int day = first; day <= last; day++) {
      arrive("day=" + day + "/a.csv", "id\n" + day);
    }
  }

  private String spelled(String statement) {
    String start = "read_%s(%s, filename => true".formatted(format, Sql.literal(drop));
    return statement
        .replace("~", start + ", only_new => true, may_drop_rows => true)")
        .replace("@", start + ", only_new => true)")
        .replace("#", start + ")");
  }

  /** Gives all that the table then has. */
  private List<Integer> run(String statement) throws SQLException {
    sql.run(spelled(statement));
    return sql.rows("TABLE t ORDER BY id").stream()
        .map(row -> Integer.valueOf(row.getFirst()))
        .toList();
  }

  private List<Integer> load(String rest) throws SQLException {
    return run(INSERT + "@ n " + rest);
  }

  /** On three days' files, which all stay new. No model is asked. */
  private void assertRefused(String statement, String advice) throws Exception {
    arriveDays(1, 3);
    long before = cluster.gateway().stats().arrivals;
    for (String way : List.of("", "EXPLAIN ", "SUBMIT JOB refused AS ")) {
      assertFails(sql, way + spelled(statement), "0A000").hasMessageContaining(advice);
    }
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(before);
    assertThat(load("")).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n WHERE filename = (SELECT filename FROM n ORDER BY day DESC LIMIT 1)",
        "n WHERE day = (SELECT max(day) FROM n)",
        "n WHERE day = (SELECT min(day) FROM n)",
        "n WHERE id IN (SELECT id FROM n WHERE day = (SELECT max(day) FROM n))",
        "n WHERE NOT EXISTS (SELECT FROM n later WHERE later.day > n.day)",
        "n WHERE (id, filename) IN (SELECT id, min(filename) FROM n GROUP BY id)",
        "n JOIN (SELECT max(day) AS newest FROM n) m ON day = newest",
        "n JOIN n other USING (id)",
        "n UNION ALL SELECT (SELECT sum(id) FROM n)",
        "n UNION ALL SELECT id FROM @"
      })
  void newFilesAreReadOnce(String from) throws Exception {
    assertRefused("WITH n AS (SELECT * FROM ~) " + INSERT + from, "read it once");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "days LEFT JOIN ~ n ON id = days.day",
        "~ n RIGHT JOIN days ON id = days.day",
        "~ n FULL JOIN days ON id = days.day",
        "t EXCEPT SELECT id FROM ~",
        "(WITH RECURSIVE r AS (SELECT id FROM ~ UNION SELECT id FROM r) TABLE r) n"
      })
  void theCallMustStandWhereItsRowsCanBeWritten(String from) throws Exception {
    assertRefused(INSERT + from, "staging table");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT * FROM ~) n WHERE day < 3",
        "~ WHERE day < 3 OR id = 0",
        "~ WHERE (day, id) < (3, 0)",
        "~ WHERE day < 3 * random()",
        "~ WHERE ai_filter(filename, 'Is this a finished export?')",
        "~ WHERE day < (SELECT length(ai_summarize('a bound')))",
        "~ WHERE ai_summarize(day || ' ' || id) <> ''",
        "~ JOIN days USING (day)",
        "~ n, days d WHERE n.day = d.day AND ready",
        "~ n LEFT JOIN days USING (day) WHERE ready",
        "~ n JOIN t USING (id) WHERE t.id = day",
        "~, LATERAL (SELECT WHERE day < 3) l",
        "~, generate_series(day, 2) g",
        "days d, LATERAL (SELECT * FROM ~ n WHERE n.day = d.day) l",
        "days d, LATERAL (WITH w AS (SELECT d.day) SELECT * FROM ~ WHERE day IN (TABLE w)) l",
        "~ GROUP BY id, day HAVING day < 3",
        "(SELECT count(*) FILTER (WHERE day < 3) AS id FROM ~) n",
        "(SELECT *, rank() OVER (ORDER BY day DESC) r FROM ~) n WHERE r = 1",
        "(SELECT *, row_number() OVER (ORDER BY day DESC) r FROM ~) n WHERE r = 1",
        "(SELECT *, dense_rank() OVER (PARTITION BY id / 9 ORDER BY day) r FROM ~) n WHERE r = 1",
        "(SELECT DISTINCT ON (1 + 1) * FROM ~ ORDER BY 1 + 1, day) n",
        "(SELECT id, day FROM ~ INTERSECT SELECT day, day FROM days) n"
      })
  void aConditionOnAPathMustChooseWholeFiles(String from) throws Exception {
    assertRefused(INSERT + from, "move it to the WHERE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ON t.id = n.id WHEN MATCHED THEN UPDATE SET id = n.id WHEN NOT MATCHED AND day <> 1",
        "ON t.id = n.id WHEN MATCHED AND day <> 1 THEN DELETE WHEN NOT MATCHED",
        "ON t.id = n.id WHEN NOT MATCHED AND day = 1 THEN DO NOTHING WHEN NOT MATCHED",
        "ON t.id = n.id WHEN NOT MATCHED AND day IN (SELECT day FROM days WHERE ready)",
        "ON day = 1 WHEN NOT MATCHED"
      })
  void aClauseOfAMergeKeepsNoFileOut(String clauses) throws Exception {
    assertRefused(
        "MERGE INTO t USING ~ n " + clauses + " THEN INSERT VALUES (n.id)", "move it to the WHERE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          @ n JOIN days d ON id = d.day AND ready                               ; a table
          @ WHERE id IN (SELECT day FROM days WHERE ready)                      ; a table
          @ WHERE id NOT IN (SELECT day FROM days WHERE NOT ready)              ; a table
          @ WHERE id < 2 + (SELECT count(*) FROM t)                             ; a table
          @ INTERSECT SELECT day FROM days WHERE ready                          ; a table
          @ WHERE date '1000-01-01' + 365000 * id::int < current_date                ; the clock
          @ WHERE date '1000-01-01' + 365000 * id::int < 'today'                     ; the clock
          @ WHERE date '1000-01-01' + 365000 * id::int < 'today'::text::date         ; the clock
          @ WHERE date '1000-01-01' + 365000 * id::int < ('to' || 'day')::date       ; the clock
          @ WHERE date '1000-01-01' + 365000 * id::int < ALL ('{today}'::date[])     ; the clock
          (SELECT *, min(id) OVER () m FROM @) n WHERE id = m                   ; other new rows
          (SELECT *, row_number() OVER (ORDER BY id) r FROM @) n WHERE r = 1    ; other new rows
          @ GROUP BY id HAVING sum(id) < 2                                      ; other new rows
          (SELECT count(*) FILTER (WHERE id IN (SELECT day FROM days WHERE ready)) AS id FROM @) n ; a table
          @ WHERE id + random() < 2                                             ; chance
          """)
  void aRowThatALaterRunMightKeepIsDroppedOnlyIfThatIsDeclared(String from, String cause)
      throws Exception {
    arriveDays(1, 3);
    assertFails(sql, spelled(INSERT + from), "0A000")
        .hasMessageContainingAll(cause, "may_drop_rows => true");
    assertThat(run(INSERT + from.replace("@", "~"))).containsExactly(1);
    assertThat(load("")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id::text = current_setting('application_name')",
        "id::text = current_user",
        "id::text = (SELECT me FROM (SELECT session_user) s (me))",
        "id > 0 AND (id > 9 OR pg_has_role('admin', 'member'))",
        "id IN (SELECT generate_series(1, 3) LIMIT length(current_user) % 2)",
        "date '1000-01-01' + 365000 * id::int < coalesce(nullif(id::text, id::text), 'today')::date",
        "date '1000-01-01' + 365000 * id::int < ALL (SELECT x::date FROM unnest('{ToDay}'::text[]) x)",
        "date '1000-01-01' + 365000 * id::int < ALL (ARRAY[CASE WHEN id > 0 THEN 'today' END]::text[]::date[])",
        "date '1000-01-01' + 365000 * id::int < (SELECT x::date FROM (VALUES ('today')) v(x))"
      })
  void aTestAgainstTheSessionDropsNoRowUnlessThatIsDeclared(String test) throws Exception {
    arriveDays(1, 3);
    assertFails(sql, spelled(INSERT + "@ WHERE " + test), "0A000")
        .hasMessageContaining("may_drop_rows");
    assertThat(load("")).containsExactly(1, 2, 3);
    arriveDays(4, 4);
    run(INSERT + "~ WHERE " + test);
  }

  @Test
  void theSessionMayChooseFilesAndGiveValues() throws Exception {
    arriveDays(1, 3);
    sql.run("SET application_name = '2'");
    String name = "current_setting('application_name')::int";
    assertThat(run("INSERT INTO t SELECT 10 * %s FROM @ WHERE day = %<s".formatted(name)))
        .containsExactly(20);
    assertThat(load("")).containsExactly(1, 3, 20);
  }

  @Test
  void aRowsOwnTextIsATimeUnlessItNamesTheClock() throws Exception {
    String test = "WHERE nullif(due, 'unknown')::date > '2999-01-01'";
    arrive("a.csv", "id,due\n1,2999-01-02\n2,unknown\n3,unknown");
    assertThat(load(test)).containsExactly(1);
    arrive("b.csv", "id,due\n4,tomorrow");
    assertFails(sql, spelled(INSERT + "@ " + test), "0A000").hasMessageContaining("the clock");
    assertThat(load("")).containsExactly(1, 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT + "(SELECT * FROM @) n WHERE NOT EXISTS (SELECT FROM t)",
        INSERT + "@ n WHERE id > 9 OR NOT EXISTS (SELECT FROM t WHERE t.id = 7)",
        INSERT + "@ n WHERE NOT EXISTS (SELECT FROM t WHERE t.id >= n.id)",
        INSERT + "@ n WHERE NOT EXISTS (SELECT FROM t WHERE t.id = n.id OR t.id > 5)",
        INSERT + "@ n WHERE NOT EXISTS (SELECT FROM t WHERE id = id AND n.id > 0)",
        "INSERT INTO t SELECT n.id FROM @ n LEFT JOIN t ON true WHERE t.id IS NULL",
        "MERGE INTO t USING @ n ON t.id > n.id WHEN NOT MATCHED THEN INSERT VALUES (n.id)"
      })
  void theTargetHasARowOnlyUnderAnEqualKey(String statement) throws Exception {
    arriveDays(1, 3);
    sql.run("INSERT INTO t VALUES (7)");
    assertFails(sql, spelled(statement), "0A000").hasMessageContaining("equal key");
    assertThat(run(statement.replace("@", "~"))).containsExactly(7);
  }

  @Test
  void aNullInTheTargetDropsNoNewRow() throws Exception {
    arriveDays(1, 1);
    sql.run("INSERT INTO t VALUES (NULL)");
    assertFails(sql, spelled(INSERT + "@ WHERE id NOT IN (TABLE t)"), "0A000")
        .hasMessageContaining("NOT EXISTS");
    sql.run(spelled(INSERT + "@ n WHERE NOT EXISTS (SELECT FROM t WHERE t.id = n.id)"));
    assertThat(sql.number("SELECT count(id) FROM t")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(*) + count(*) FILTER (WHERE day > 9)",
        "count(*) FILTER (WHERE id > 0)",
        "3 + 0 * length(ai_agg(filename, 'Sum these up.'))"
      })
  void anAggregateThatTakesEveryRowOrJudgesItsValuesIsAllowed(String count) throws Exception {
    arriveDays(1, 3);
    run("INSERT INTO t SELECT " + count + " FROM @");
    assertThat(load("")).containsExactly(3);
  }

  @Test
  void anOrderWhoseCustomerComesLaterIsNotLost() throws Exception {
    arrive("a.csv", "id,customer\n1,4");
    assertFails(sql, spelled(INSERT + "@ JOIN days ON day = customer"), "0A000")
        .hasMessageContaining("LEFT JOIN");
    assertThat(load("LEFT JOIN days ON day = customer")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id FROM @ WHERE day < 9 AND v > 1",
        "INSERT INTO t SELECT DISTINCT ON (id) id FROM @ ORDER BY id, day",
        "INSERT INTO t SELECT DISTINCT ON (id) id FROM @ ORDER BY id, random()",
        "INSERT INTO t SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY day) r FROM @) x WHERE r = 1",
        "INSERT INTO t SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY day) r FROM @) x WHERE 1 = r",
        "INSERT INTO t SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY filename DESC) r FROM @) x WHERE r < 2",
        "INSERT INTO t SELECT id + 0 * estimate_count() FILTER (WHERE ai_filter(v::text, 'is it even?')) FROM @ GROUP BY id",
        "INSERT INTO t SELECT id FROM @ WHERE ai_summarize('v' || v) = ai_summarize('v2')",
        "INSERT INTO t SELECT id FROM @ JOIN (VALUES (2)) wanted (v) USING (v)",
        "INSERT INTO t SELECT unnest(array_fill(id, ARRAY[v::int - 1])) FROM @",
        "MERGE INTO t USING @ n ON t.id = n.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND v > 1 THEN INSERT VALUES (n.id)",
        "MERGE INTO t USING @ n ON t.id = n.id WHEN MATCHED AND day < 9 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 0 WHEN NOT MATCHED AND v > 1 THEN INSERT VALUES (n.id) RETURNING n.id"
      })
  void aFileThatIsRejectedForItsRowsCountsAsLoaded(String statement) throws Exception {
    arrive("day=1/a.csv", "id,v\n7,1");
    arrive("day=2/a.csv", "id,v\n7,2");
    run(statement);
    assertThat(load("")).containsExactly(7);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING @ n ON t.id = shop WHEN MATCHED AND t.id <> n.id THEN UPDATE SET id = n.id WHEN NOT MATCHED THEN INSERT VALUES (n.id)",
        "MERGE INTO t USING @ n ON t.id = shop WHEN NOT MATCHED THEN INSERT VALUES (n.id)",
        "MERGE INTO t USING @ n ON t.id = n.id WHEN MATCHED AND shop > t.id THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n.id)",
        "MERGE INTO t USING ~ n ON t.id = shop + 1 WHEN MATCHED THEN DELETE",
        "INSERT INTO t SELECT id FROM @ n WHERE NOT EXISTS (SELECT FROM t WHERE t.id IS NOT DISTINCT FROM shop AND t.id = n.id)",
        INSERT
            + "@ n WHERE NOT EXISTS (SELECT FROM t WHERE (t.id, t.id) = (n.id, shop) OR t.id IN (n.id, -n.id))",
        INSERT
            + "@ n WHERE NOT EXISTS (SELECT FROM t WHERE t.id = n.id OR (t.id IS NULL AND n.id IS NULL))",
        "INSERT INTO t SELECT id FROM @ EXCEPT SELECT DISTINCT id FROM t",
        "INSERT INTO t SELECT n.id FROM @ n LEFT JOIN t USING (id) WHERE t.id IS NULL",
        "INSERT INTO t SELECT id FROM @ EXCEPT TABLE t"
      })
  void aChangeThatFindsNothingToDoIsNotReplayed(String statement) throws Exception {
    sql.run("INSERT INTO t VALUES (1)");
    arrive("shop=1/a.csv", "id\n1");
    run(statement);
    sql.run("DELETE FROM t");
    assertThat(load("")).isEmpty();
  }

  @Test
  void aLoadOfTheNewestFolderNeverGoesBackAndLosesNone() throws Exception {
    String newest = "WHERE day = (SELECT max(day) FROM #)";
    arriveDays(1, 3);
    assertThat(load(newest)).containsExactly(3);
    assertThat(load(newest)).containsExactly(3);
    arriveDays(4, 5);
    assertThat(load(newest)).containsExactly(3, 5);
    assertThat(load("")).containsExactly(1, 2, 3, 4, 5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          day = (SELECT min(day) FROM # WHERE day NOT IN (TABLE t))                            ; 1 2 3
          day = (SELECT day FROM # WHERE day NOT IN (TABLE t) ORDER BY day DESC LIMIT 1)       ; 3 2 1
          day = (SELECT day FROM # WHERE day NOT IN (TABLE t) ORDER BY abs(day - 2.1) LIMIT 1) ; 2 3 1
          day = (SELECT min(day) FROM # WHERE day NOT IN (TABLE t)) AND EXISTS (SELECT FROM # later WHERE later.day > n.day) ; 1 2
          """)
  void aQueueIsWorkedThroughInAnyOrder(String pick, String order) throws Exception {
    arriveDays(1, 3);
    String statement = spelled(INSERT + "@ n WHERE " + pick + " RETURNING id");
    for (String day : order.split(" ", -1)) {
      assertThat(sql.rows(statement)).containsExactly(List.of(day));
    }
    assertThat(sql.rows(statement)).isEmpty();
    assertThat(load("")).containsExactly(1, 2, 3);
  }

  @Test
  void aMergesSourceLetsAFileWaitForAList() throws Exception {
    arriveDays(1, 2);
    String merge =
        "MERGE INTO t USING (SELECT * FROM @ WHERE day IN (SELECT day FROM days WHERE ready)) n ON t.id = n.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n.id)";
    assertThat(run(merge)).containsExactly(1);
    sql.run("UPDATE days SET ready = true");
    assertThat(run(merge)).containsExactly(1, 2);
    assertThat(run(merge)).containsExactly(1, 2);
  }

  @Test
  void theHeaderOfAFileThatIsKeptOutStopsNoLoad() throws Exception {
    String wanted = "WHERE filename NOT LIKE '%trial.csv'";
    arrive("1trial.csv", "id,a\n1,x");
    arrive("2.csv", "id,a\n2,x");
    assertThat(load(wanted)).containsExactly(2);
    arrive("3.csv", "id\n3");
    assertThat(load(wanted)).containsExactly(2, 3);
    arrive("4.csv", "id,b\n4,x");
    assertThat(load(wanted)).containsExactly(2, 3, 4);
    arrive("5.csv", "id,b\n5,x");
    assertThat(load(wanted)).containsExactly(2, 3, 4, 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void aRowThatContradictsTheFolderThatChoseItFailsTheLoad(String kind) throws Exception {
    format = kind;
    String export =
        "COPY (SELECT * FROM (VALUES (1, 1), (2, %d)) n (id, day)) TO %s (FORMAT %s)"
            .replace("%s)", "%s" + (kind.equals("csv") ? ", HEADER)" : ")"));
    String file = Sql.literal(Files.createDirectory(drop.resolve("day=1")).resolve("a"));
    sql.run(export.formatted(5, file, kind));
    assertFails(sql, spelled(INSERT + "@ WHERE day < 3"), "22P04").hasMessageContaining("day=1/a");
    sql.run(export.formatted(1, file, kind));
    assertThat(load("WHERE day < 3")).containsExactly(1, 2);
  }

  @Test
  void aColumnThatOnlySharesItsNameWithAFolderIsContent() throws Exception {
    arrive("day=05/a.csv", "id,day\n1,2020-01-05\n2,2020-02-05");
    assertFails(sql, spelled(INSERT + "@ WHERE day < current_date"), "0A000");
    assertThat(load("WHERE day < '2020-02-01'")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@ WHERE ai_summarize(body) <> ''",
        "(SELECT *, ai_summarize(body) AS gist FROM @) n WHERE gist <> ''",
        "(SELECT DISTINCT ON (ai_summarize(body) IS NULL, id / 9) * FROM @) n",
        "@, unnest(string_to_array(ai_summarize(body), '$')) gist"
      })
  void aMissingAnswerDropsNoRowUnasked(String from) throws Exception {
    arrive("a.csv", "id,body\n1,a ticket of " + drop);
    sql.run("SET model_error_policy = 'null'; SET model_cache = 'only'");
    assertFails(sql, spelled(INSERT + from), "38000").hasMessageContaining("may_drop_rows");
    sql.run("RESET model_cache");
    assertThat(run(INSERT + from)).containsExactly(1);
  }

  @Test
  void aMissingAnswerMayBeAValueOrADeclaredDrop() throws Exception {
    sql.run("SET model_error_policy = 'null'; SET model_cache = 'only'");
    arrive("a.csv", "id,body\n1,never asked");
    assertThat(run("INSERT INTO t SELECT coalesce(length(ai_summarize(body)), id) FROM @"))
        .containsExactly(1);
    arrive("b.csv", "id,body\n2,never asked");
    run(INSERT + "~ WHERE ai_summarize(body) <> ''");
    assertThat(load("")).containsExactly(1);
  }

  private String loadOf(String options) {
    return "%sread_json(%s, only_new => true%s)".formatted(INSERT, Sql.literal(drop), options);
  }

  @Test
  void aSecondArrayOfALoadedFileIsNotSkipped() throws Exception {
    arrive("a.json", "{\"eu\": [{\"id\": 1}], \"us\": [{\"id\": 2}]}");
    sql.run(loadOf(", records => 'eu'"));
    for (String other :
        List.of(", records => 'us'", ", records => 'us', on_change => 'skip'", "")) {
      assertFails(sql, loadOf(other), "55000").hasMessageContainingAll("a.json", "'/eu'");
    }
    assertThat(run(loadOf(", records => '/eu'"))).containsExactly(1);
  }

  @Test
  void filesThatWereLoadedWholeMayBeFollowedByWrappedOnes() throws Exception {
    arrive("a.json", "[{\"id\": 1}]");
    sql.run(loadOf(""));
    arrive("b.json", "{\"eu\": [{\"id\": 2}]}");
    assertFails(sql, loadOf(", records => 'eu'"), "55000").hasMessageContaining("'skip'");
    assertThat(run(loadOf(", records => 'eu', on_change => 'skip'"))).containsExactly(1, 2);
  }

  /** Runs a statement while a job's calls wait, and then lets them through. */
  private void race(String job, String other) throws Exception {
    long before = cluster.gateway().stats().arrivals;
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      sql.run("DROP JOB IF EXISTS raced");
      sql.run("SUBMIT JOB raced AS " + job.replace("SELECT id", "SELECT id + 0 * " + askOnce()));
      await().until(() -> cluster.gateway().stats().arrivals > before);
      sql.run(other);
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
  }

  private String askOnce() {
    return "length(ai_summarize(%s || id))".formatted(Sql.literal(drop));
  }

  @Test
  void aJobDoesNotYieldItsArrayToAnotherWritersArray() throws Exception {
    arrive("a.json", "{\"eu\": [{\"id\": 1}], \"us\": [{\"id\": 2}]}");
    race(loadOf(", records => 'eu'"), loadOf(", records => 'us'"));
    assertFails(sql, "WAIT FOR JOB raced", "55000").hasMessageContaining("'/us'");
    sql.run("DROP JOB raced");
  }

  @Test
  void aRacedJobTakesNoFileThatItsTargetNowRulesOutOrThatWasNotDue() throws Exception {
    arriveDays(1, 3);
    race(
        spelled(
            INSERT
                + "@ WHERE day IN (SELECT day FROM # WHERE day NOT IN (TABLE t) ORDER BY 1 LIMIT 2)"),
        "INSERT INTO t VALUES (1)");
    assertThat(run("WAIT FOR JOB raced")).containsExactly(1, 2);
    sql.run("DROP JOB raced");
    assertThat(load("")).containsExactly(1, 1, 2, 3);
  }

  @Test
  void theOptionNeedsOnlyNewAndATruthValue() throws Exception {
    arriveDays(1, 1);
    assertFails(sql, spelled(INSERT + "~").replace("only_new => true, ", ""), "22023");
    assertFails(sql, spelled(INSERT + "~").replace("rows => true", "rows => 'some'"), "22023");
  }
}
