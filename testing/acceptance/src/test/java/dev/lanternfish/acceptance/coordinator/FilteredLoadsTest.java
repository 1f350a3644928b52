package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the files that a load passes over. In the statements, n is the new files. */
@Timeout(300)
class FilteredLoadsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(1_000);
  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");

  FilteredLoadsTest() throws Exception {
    sql.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id int); SET model_hedging = off");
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

  private String over(String statement) {
    return "WITH n AS (SELECT * FROM read_csv(%s, only_new => true, filename => true)) %s"
        .formatted(Sql.literal(drop), statement);
  }

  private void run(String statement) throws SQLException {
    sql.run(over(statement));
  }

  /** Gives all that the table then has. */
  private List<Integer> load(String rest) throws SQLException {
    run("INSERT INTO t SELECT id FROM n " + rest);
    return sql.rows("TABLE t ORDER BY id").stream()
        .map(row -> Integer.valueOf(row.getFirst()))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE day = (SELECT max(day) FROM n)",
        "WHERE filename = (SELECT max(filename) FROM n)",
        "WHERE day IN (SELECT max(day) FROM n WHERE id > 0)",
        "WHERE day >= ALL (SELECT day FROM n)",
        "LEFT JOIN (SELECT day AS later FROM n) m ON later > day WHERE later IS NULL",
        "WHERE id IN (SELECT id FROM n WHERE day = (SELECT max(day) FROM n))",
        "WHERE false UNION SELECT id FROM (SELECT *, max(day) OVER () m FROM n) x WHERE day = m",
        "WHERE false UNION SELECT id FROM (SELECT *, rank() OVER (ORDER BY day DESC) r FROM n) x WHERE r = 1",
        "WHERE 9 - day = (SELECT min(9 - day) FROM n)",
        "WHERE NOT EXISTS (SELECT FROM n later WHERE later.day > n.day)",
        "JOIN (SELECT max(day) AS newest FROM n) m ON day = newest"
      })
  void aLoadOfTheNewestFolderNeverGoesBack(String rest) throws Exception {
    arriveDays(1, 3);
    assertThat(load(rest)).containsExactly(3);
    assertThat(load(rest)).containsExactly(3);
    arriveDays(4, 5);
    assertThat(load(rest)).containsExactly(3, 5);
    assertThat(load(rest)).containsExactly(3, 5);
  }

  @Test
  void aFolderThatWasNotComparedStaysNew() throws Exception {
    arriveDays(1, 3);
    assertThat(load("WHERE day = (SELECT max(day) FROM n WHERE day < 3)")).containsExactly(2);
    assertThat(load("")).containsExactly(2, 3);
  }

  @Test
  void aFileThatAnotherConditionKeepsOutStaysNew() throws Exception {
    arriveDays(1, 3);
    arrive("day=2/b.csv", "id\n4");
    assertThat(load("WHERE day = (SELECT max(day) FROM n) AND filename LIKE '%a.csv'"))
        .containsExactly(3);
    assertThat(load("")).containsExactly(3, 4);
  }

  @Test
  void aLoadOfTheOldestFolderWorksThroughABacklog() throws Exception {
    arriveDays(1, 3);
    String oldest = "WHERE day = (SELECT min(day) FROM n)";
    assertThat(load(oldest)).containsExactly(1);
    assertThat(load(oldest)).containsExactly(1, 2);
    assertThat(load(oldest)).containsExactly(1, 2, 3);
  }

  @Test
  void theHeaderOfAFileThatIsKeptOutStopsNoLoad() throws Exception {
    loadBesideAnOldHeader("WHERE filename NOT LIKE '%trial.csv'");
  }

  @Test
  void theHeaderOfAFileThatAModelKeepsOutStopsNoLoad() throws Exception {
    loadBesideAnOldHeader("WHERE ai_summarize(right(filename, 9)) <> ai_summarize('trial.csv')");
  }

  private void loadBesideAnOldHeader(String wanted) throws Exception {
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

  @Test
  void aSecondReadingThatOnlyChecksRowsRecordsNoFile() throws Exception {
    arriveDays(1, 3);
    String before = "WHERE NOT EXISTS (SELECT FROM n undone WHERE undone.id = -n.id) AND day < ";
    assertThat(load(before + 2)).containsExactly(1);
    assertThat(load(before + 9)).containsExactly(1, 2, 3);
  }

  @Test
  void aBacklogIsWorkedThroughHoweverItsOldestFolderIsPicked() throws Exception {
    arriveDays(1, 3);
    String oldest = "WHERE day <= ALL (SELECT day FROM n)";
    assertThat(load(oldest)).containsExactly(1);
    assertThat(load(oldest)).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          10 11 9                          ; filename
          9 10 11                          ; substring(filename FROM '\\d+$')::int
          30.01.2026 31.01.2026 01.02.2026 ; to_date(right(filename, 10), 'DD.MM.YYYY')
          y=1/m=11/a y=1/m=12/a y=2/m=1/a  ; m + 12 * y
          """)
  void whatIsComparedTellsWhichFileIsLater(String names, String value) throws Exception {
    int id = 0;
    for (String name : Splitter.on(' ').split(names)) {
      arrive(name, "id\n" + ++id);
    }
    String pick = "WHERE %s = (SELECT ?(%<s) FROM n)".formatted(value);
    assertThat(load(pick.replace("?", "min"))).containsExactly(1);
    assertThat(load(pick.replace("?", "max"))).containsExactly(1, 3);
    assertThat(load("")).containsExactly(1, 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id FROM n WHERE day < 9 AND v > 1",
        "INSERT INTO t SELECT DISTINCT ON (id) id FROM n ORDER BY id, day",
        "INSERT INTO t SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY day) r FROM n) x WHERE r = 1",
        "INSERT INTO t SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY day) r FROM n) x WHERE 1 = r",
        "INSERT INTO t SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY day DESC) r FROM n) x WHERE r < 2",
        "INSERT INTO t SELECT id FROM (SELECT *, rank() OVER (ORDER BY v, day) r FROM n) x WHERE r = 1",
        "INSERT INTO t SELECT id FROM (SELECT *, max(day) OVER () m FROM n) x WHERE day <= m AND v > 1",
        "INSERT INTO t SELECT id FROM (SELECT *, random() r, max(day) OVER () m FROM n) x WHERE day = m AND r < 2",
        "INSERT INTO t SELECT id FROM n WHERE (id, day) IN (SELECT id, max(day) FROM n GROUP BY id)",
        "INSERT INTO t SELECT id FROM (SELECT *, lag(id) OVER (ORDER BY day) r FROM n) x WHERE r IS DISTINCT FROM id",
        "INSERT INTO t SELECT id FROM n GROUP BY id, day HAVING sum(v) > 1",
        "INSERT INTO t SELECT id FROM n WHERE day < 9 AND v + random() >= 2",
        "INSERT INTO t SELECT id + 0 * estimate_count() FILTER (WHERE ai_filter(v::text, 'is it even?')) FROM n GROUP BY id HAVING max(day) < 9",
        "MERGE INTO t USING n ON t.id = n.id WHEN MATCHED AND day < 9 THEN DELETE WHEN NOT MATCHED AND v > 1 AND day < 9 THEN INSERT VALUES (n.id)",
        "MERGE INTO t USING n ON t.id = n.id WHEN MATCHED AND day < 8 THEN DELETE WHEN NOT MATCHED AND v > 1 AND day < 9 THEN INSERT VALUES (n.id)"
      })
  void aFileThatIsRejectedForItsRowsCountsAsLoaded(String statement) throws Exception {
    arrive("day=1/a.csv", "id,v\n7,1");
    arrive("day=2/a.csv", "id,v\n7,2");
    run(statement);
    assertThat(load("")).containsExactly(7);
  }

  @Test
  void aStaleFileDoesNotBringBackADeletedRow() throws Exception {
    sql.run("ALTER TABLE t ADD day int; INSERT INTO t VALUES (1, 5)");
    arriveDays(1, 1);
    run(
        "MERGE INTO t USING n ON t.id = n.id WHEN MATCHED AND n.day > t.day THEN UPDATE SET day = n.day WHEN NOT MATCHED THEN INSERT VALUES (n.id)");
    sql.run("DELETE FROM t");
    assertThat(load("")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT o.id + i.v FROM n o JOIN n i USING (id) WHERE o.kind = 'order' AND i.kind = 'item'",
        "SELECT id + (SELECT sum(v) FROM n i WHERE i.id = o.id AND kind = 'item') FROM n o WHERE kind = 'order'"
      })
  void twoReadingsThatDivideTheFilesLoadBothKinds(String query) throws Exception {
    arrive("kind=order/a.csv", "id,v\n1,0");
    arrive("kind=item/a.csv", "id,v\n1,10");
    arrive("kind=other/a.csv", "id,v\n2,0");
    run("INSERT INTO t " + query);
    assertThat(load("")).containsExactly(2, 11);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO t VALUES (0); @; COMMIT",
        "INSERT INTO t VALUES (0); SUBMIT JOB asking AS @; WAIT FOR JOB asking; DROP JOB asking"
      })
  void findingWhatAModelKeptOutBuysNothing(String script) throws Exception {
    arriveDays(1, 3);
    String load =
        over(
            "INSERT INTO t SELECT id FROM (SELECT *, max(day) OVER () m FROM n WHERE id NOT IN (TABLE t) AND ai_summarize(filename || id) <> '') x WHERE day < m");
    long before = cluster.gateway().stats().arrivals;
    for (String statement : Splitter.on(';').split(script)) {
      sql.run(statement.replace("@", load));
    }
    assertThat(cluster.gateway().stats().arrivals - before).isEqualTo(3);
    assertThat(load("")).containsExactly(0, 1, 2, 3);
  }

  @Test
  void anAnswerThatIsNotStoredMayLeaveOutNoFile() throws Exception {
    arriveDays(1, 2);
    sql.run("SET model_cache = off");
    assertFails(
        sql,
        over("INSERT INTO t SELECT id FROM n WHERE day < 2 + 0 * length(ai_summarize(filename))"),
        "0A000");
    assertThat(load("")).containsExactly(1, 2);
  }

  @Test
  void aFileThatSuchAnAnswerAboutItsRowsKeepsOutByItsPathIsNotLost() throws Exception {
    arriveDays(1, 2);
    sql.run("SET model_cache = off");
    try {
      load("WHERE day < 2 + 0 * length(ai_summarize('row ' || id))");
    } catch (SQLException e) {
      assertThat(e.getSQLState()).isEqualTo("0A000");
    }
    assertThat(load("")).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          day = (SELECT ?(day) FROM n WHERE shop <> 99)                      ; min ; max
          filename = (SELECT filename FROM n ORDER BY day ?, shop LIMIT 1)   ; ASC ; DESC
          filename IN (SELECT DISTINCT ON (shop < 9) filename FROM n ORDER BY shop < 9, id ?) ; ASC ; DESC
          filename = (SELECT filename FROM n GROUP BY 1 ORDER BY max(id) ? LIMIT 1) ; ASC ; DESC
          filename = (SELECT filename FROM n ORDER BY id ? LIMIT 1)          ; ASC ; DESC
          filename = (SELECT filename FROM n GROUP BY 1 ORDER BY min(id) ? LIMIT 1) ; ASC ; DESC
          """)
  void onlyWhatIsRankedTellsWhichFileIsLater(String pick, String oldest, String newest)
      throws Exception {
    arrive("shop=2/day=1/a.csv", "id\n1");
    arrive("shop=0/day=2/a.csv", "id\n2");
    arrive("shop=3/day=3/a.csv", "id\n3");
    arrive("shop=1/day=4/a.csv", "id\n4");
    assertThat(load("WHERE " + pick.replace("?", oldest))).containsExactly(1);
    assertThat(load("WHERE " + pick.replace("?", oldest))).containsExactly(1, 2);
    assertThat(load("WHERE " + pick.replace("?", newest))).containsExactly(1, 2, 4);
    assertThat(load("")).containsExactly(1, 2, 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ORDER BY day"})
  void aLimitWithTiesLoadsEachFileOnce(String order) throws Exception {
    for (int id = 0; id < 30; id++) {
      arrive("day=%d/%d.csv".formatted(id % 2, id), "id\n" + id);
    }
    String some =
        "WHERE filename IN (SELECT filename FROM n GROUP BY day, filename %s LIMIT 10)"
            .formatted(order);
    assertThat(load(some)).hasSize(10);
    assertThat(load(some)).hasSize(20);
    assertThat(load("")).hasSize(30).doesNotHaveDuplicates();
  }

  @Test
  void aSampleOfEachFinishedDayLeavesTheOpenOneForLater() throws Exception {
    arriveDays(1, 2);
    arrive("day=1/b.csv", "id\n1");
    run("INSERT INTO t SELECT DISTINCT ON (day) id FROM n WHERE day < 2 ORDER BY day, random()");
    assertThat(load("")).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a + b FROM (SELECT sum(v) a FROM n) x, (SELECT sum(v) b FROM n WHERE kind = 'sale') y",
        "SELECT sum(v) + (SELECT sum(v) FROM n) FROM n WHERE kind = 'sale'",
        "SELECT v + (SELECT count(*) FROM n b WHERE b.id = a.id AND filename LIKE '%refund%') FROM n a WHERE kind = 'sale'",
        "SELECT a.v + count(*) FROM n a JOIN n b USING (id) WHERE a.kind = 'sale' AND b.kind = 'refund' GROUP BY a.v",
        "SELECT a.v + b.v FROM n a JOIN n b USING (id) WHERE a.kind = 'sale' AND b.v < 10"
      })
  void aFileOfAnotherKindWhoseValuesAreWrittenCountsAsLoaded(String query) throws Exception {
    arrive("kind=sale/a.csv", "id,v\n1,100");
    arrive("kind=refund/a.csv", "id,v\n1,7");
    run("INSERT INTO t " + query);
    assertThat(load("")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING n ON t.id = -n.id WHEN MATCHED AND op = 'del' THEN DELETE WHEN MATCHED THEN UPDATE SET id = 0 WHEN NOT MATCHED AND op <> 'del' THEN INSERT VALUES (n.id)",
        "MERGE INTO t USING n ON t.id = shop WHEN MATCHED AND t.id <> n.id THEN UPDATE SET id = n.id WHEN NOT MATCHED THEN INSERT VALUES (n.id)",
        "INSERT INTO t SELECT id FROM n WHERE NOT EXISTS (SELECT FROM t WHERE t.id IS NOT DISTINCT FROM shop AND t.id = n.id)"
      })
  void aChangeThatFindsNothingToDoIsNotReplayed(String statement) throws Exception {
    sql.run("INSERT INTO t VALUES (1)");
    arrive("op=del/shop=1/a.csv", "id\n1");
    run(statement);
    assertThat(load("")).containsExactly(1);
  }

  @Test
  @KnownBug("Z4303")
  void aBatchThatOneClauseKeepsOutByAConstantLoadsLater() throws Exception {
    assertThat(afterUpsertWithout("batch", "open")).containsExactly(1);
  }

  @Test
  void theSameStatementDoesNotReplayAKindOfChange() throws Exception {
    assertThat(afterUpsertWithout("op", "update")).isEmpty();
  }

  private List<Integer> afterUpsertWithout(String column, String value) throws Exception {
    arrive(column + "=" + value + "/a.csv", "id\n1");
    run(
        "MERGE INTO t USING n ON t.id = n.id WHEN MATCHED THEN UPDATE SET id = n.id WHEN NOT MATCHED AND %s <> '%s' THEN INSERT VALUES (n.id)"
            .formatted(column, value));
    return load("");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT * FROM n WHERE day <> 1) n ON t.id = n.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED",
        "n ON t.id = n.id WHEN MATCHED AND day <> 1 THEN DELETE WHEN NOT MATCHED AND day <> 1",
        "n ON t.id = n.id WHEN NOT MATCHED AND day <> 1"
      })
  void aConstantThatKeepsAFileOutOfAllClausesLeavesItNew(String start) throws Exception {
    arriveDays(1, 2);
    run("MERGE INTO t USING " + start + " THEN INSERT VALUES (n.id)");
    assertThat(load("")).containsExactly(1, 2);
  }

  @Test
  void twoTablesThatAreJoinedByAFolderAreNotJoinedToEachOther() throws Exception {
    arriveDays(1, 2);
    sql.run("CREATE TABLE wide AS SELECT generate_series(1, 300000) AS id, 1 AS day");
    sql.run("SET statement_timeout = '120s'");
    assertThat(load("JOIN wide a USING (id, day) JOIN wide b USING (id, day)")).containsExactly(1);
  }

  @Test
  void aRefusalThatNeedsNoAnswerBuysNone() throws Exception {
    arriveDays(1, 2);
    sql.run("SET model_cache = off");
    long before = cluster.gateway().stats().arrivals;
    assertFails(
        sql,
        over(
            "INSERT INTO t SELECT id FROM (SELECT *, max(day) OVER () m FROM n WHERE ai_summarize('row ' || id) <> '') x WHERE day < m"),
        "0A000");
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n WHERE stage = 'final' OR NOT EXISTS (SELECT FROM n m WHERE m.day = n.day AND m.stage = 'final')",
        "(SELECT *, rank() OVER (PARTITION BY day ORDER BY stage = 'final' DESC) r FROM n) x WHERE r = 1",
        "(SELECT *, rank() OVER (PARTITION BY day ORDER BY CASE stage WHEN 'final' THEN 1 ELSE 2 END) r FROM n) x WHERE r = 1"
      })
  void aPreferredKindOfFileSupersedesTheOther(String from) throws Exception {
    arrive("day=1/stage=prelim/a.csv", "id\n0");
    arrive("day=1/stage=final/a.csv", "id\n1");
    arrive("day=2/stage=prelim/a.csv", "id\n2");
    run("INSERT INTO t SELECT id FROM " + from);
    assertThat(load("")).containsExactly(1, 2);
  }

  @Test
  void theNewestClosedFileSupersedesNoOpenOne() throws Exception {
    arriveDays(1, 4);
    load("WHERE filename = (SELECT filename FROM n WHERE day < 4 ORDER BY id DESC LIMIT 1)");
    assertThat(load("")).containsExactly(3, 4);
  }

  @Test
  void aFileWaitsUntilAListSaysThatItIsReady() throws Exception {
    arriveDays(1, 1);
    run(
        "MERGE INTO t USING n ON t.id = n.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND day IN (SELECT 0) THEN INSERT VALUES (n.id)");
    assertThat(load("")).containsExactly(1);
  }

  @Test
  void aBacklogIsWorkedThroughHoweverItsContentIsCompared() throws Exception {
    arriveDays(1, 2);
    load("WHERE filename IN (SELECT filename FROM n WHERE id <= ALL (SELECT id FROM n))");
    assertThat(load("")).containsExactly(1, 2);
  }

  @Test
  void aLaterFileOfOnlyDuplicatesCountsAsLoaded() throws Exception {
    arrive("a.csv", "id\n1");
    arrive("b.csv", "id\n1");
    load("WHERE (id, filename) IN (SELECT id, min(filename) FROM n GROUP BY id)");
    assertThat(load("")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n WHERE (id, filename) IN (SELECT id, min(filename) FROM n GROUP BY id)",
        "n WHERE filename = (SELECT min(filename) FROM n b WHERE b.id = n.id)",
        "n WHERE filename = (SELECT filename FROM n b WHERE b.id = n.id ORDER BY v LIMIT 1)",
        "n WHERE (id, filename) IN (SELECT DISTINCT ON (id) id, filename FROM n ORDER BY id, v, filename)",
        "n WHERE NOT EXISTS (SELECT FROM n b WHERE b.id = n.id AND b.filename < n.filename)",
        "n JOIN (SELECT id, min(filename) AS filename FROM n GROUP BY id) f USING (id, filename)",
        "(SELECT *, rank() OVER (PARTITION BY id ORDER BY filename) r FROM n) x WHERE r = 1"
      })
  void aLaterFileOfOtherVersionsIsNeitherLostNorLoadedUnasked(String from) throws Exception {
    String firstCopies = "INSERT INTO t SELECT id FROM " + from;
    arrive("a.csv", "id,v\n1,1");
    arrive("b.csv", "id,v\n1,1");
    run(firstCopies);
    arrive("c.csv", "id,v\n2,1");
    arrive("d.csv", "id,v\n2,2");
    assertFails(sql, over(firstCopies), "0A000").hasMessageContaining("DISTINCT ON");
    run(firstCopies + " EXCEPT TABLE t");
    run(firstCopies + " EXCEPT TABLE t");
    assertThat(load("")).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          n                                           ; day IN (SELECT day FROM days WHERE ready)
          n                                           ; NOT EXISTS (SELECT FROM days d WHERE d.day = n.day AND NOT ready)
          n                                           ; day <> (SELECT min(day) FROM days WHERE NOT ready)
          n                                           ; filename NOT LIKE (SELECT '%day=' || min(day) || '%' FROM days WHERE NOT ready)
          (SELECT * FROM n JOIN days USING (day))      ; ready
          (SELECT * FROM n LEFT JOIN days USING (day)) ; ready
          """)
  void oneClauseOfAMergeWaitsForAListAndReplaysNoDeletion(String source, String isReady)
      throws Exception {
    listDays();
    arrive("op=add/day=1/a.csv", "id\n1");
    arrive("op=add/day=2/a.csv", "id\n2");
    arrive("op=del/day=2/a.csv", "id\n2");
    String merge =
        "MERGE INTO t USING %s n ON t.id = n.id WHEN MATCHED AND op = 'del' THEN DELETE WHEN NOT MATCHED AND op <> 'del' AND %s THEN INSERT VALUES (n.id)"
            .formatted(source, isReady);
    run(merge);
    sql.run("UPDATE days SET ready = day < 3");
    run(merge);
    run(merge);
    assertThat(load("")).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT id + (SELECT sum(id) FROM n) FROM n WHERE day IN (SELECT day FROM days WHERE ready)",
        "INSERT INTO t SELECT id + s FROM n JOIN days USING (day), (SELECT sum(id) s FROM n) x WHERE ready",
        "MERGE INTO t USING (SELECT * FROM n JOIN days USING (day)) n ON t.id = n.id WHEN MATCHED AND NOT ready THEN DELETE WHEN NOT MATCHED AND ready THEN INSERT VALUES (n.id)",
        "INSERT INTO t SELECT id FROM n WHERE day < 2 OR ai_summarize('row ' || id) = ''"
      })
  void aFileThatMayWaitOrBeUsedUpFailsTheLoad(String statement) throws Exception {
    listDays();
    sql.run("SET model_cache = off");
    arriveDays(1, 1);
    run(statement);
    sql.run("DELETE FROM t");
    arriveDays(2, 2);
    arrive("day=1/b.csv", "id\n1");
    assertFails(sql, over(statement), "0A000").hasMessageContaining("day=2/a.csv");
    assertThat(load("")).containsExactly(1, 2);
  }

  @Test
  void anInsertOfEachKeysOldestFolderFailsAndLosesNoFile() throws Exception {
    arriveDays(1, 3);
    assertFails(
            sql,
            over(
                "INSERT INTO t SELECT id FROM (SELECT *, dense_rank() OVER (PARTITION BY id / 9 ORDER BY day) r FROM n) x WHERE r = 1"),
            "0A000")
        .hasMessageContaining("earlier files have the keys");
    assertThat(sql.rows("TABLE t")).isEmpty();
    assertThat(load("")).containsExactly(1, 2, 3);
  }

  @Test
  void anAnswerThatIsNotStoredIsBoughtOnceThoughAGateNeedsIt() throws Exception {
    arriveDays(1, 2);
    sql.run("SET model_cache = off");
    long before = cluster.gateway().stats().arrivals;
    run(
        "INSERT INTO t SELECT id FROM (SELECT id, max(day) OVER () m FROM (SELECT DISTINCT id, day, ai_summarize('row ' || id) FROM n) a) b WHERE m < 3");
    assertThat(cluster.gateway().stats().arrivals - before).isEqualTo(2);
  }

  private void listDays() throws SQLException {
    sql.run(
        "DROP TABLE IF EXISTS days; CREATE TABLE days AS SELECT g AS day, g < 2 AS ready FROM generate_series(1, 3) g");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ai_summarize(day || left(filename, 500) || id) = ''",
        "ai_summarize('row ' || id) = day::text",
        "filename LIKE '%.txt' OR ai_summarize('row ' || id) = ''"
      })
  void anAnswerThatIsNotStoredMayJudgeRowsWithTheirPaths(String test) throws Exception {
    arrive("day=2026-01-01/a.csv", "id\n1");
    sql.run("SET model_cache = off");
    load("WHERE " + test);
    assertThat(load("")).isEmpty();
  }

  @Test
  void theHeaderOfAFileThatAModelLetsInMustFit() throws Exception {
    String all = "WHERE ai_summarize(right(filename, 5)) <> ''";
    arrive("1.csv", "id,a\n1,x");
    load(all);
    arrive("2.csv", "id,b\n2,x");
    assertFails(sql, over("INSERT INTO t SELECT id FROM n " + all), "22P04");
    arrive("2.csv", "id,a\n2,x");
    assertThat(load(all)).containsExactly(1, 2);
  }
}
