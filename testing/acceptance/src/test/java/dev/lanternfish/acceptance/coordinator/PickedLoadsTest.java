package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loads that pick among their new files, repeated. In the statements, n is the new files, and # is
 * a day as a folder, a name or a row gives it. The paths sort in a seeded order of their own.
 */
@Timeout(300)
class PickedLoadsTest {
  private static final List<String> DAYS =
      List.of("@day", "@id", "substring(@filename FROM 'day=(\\d+)')::int");

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);
  @AutoClose private final Sql sql = cluster.connect();
  private Path drop = cluster.dir();

  PickedLoadsTest() throws Exception {}

  private void startAfresh() throws Exception {
    sql.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id int)");
    drop = Files.createTempDirectory(cluster.dir(), "drop");
  }

  private void arrive(String folder, int id) throws IOException {
    Files.writeString(Files.createDirectories(drop.resolve(folder)).resolve("a.csv"), "id\n" + id);
  }

  private void startWithThreeDays(int seed) throws Exception {
    startAfresh();
    List<String> names = new ArrayList<>(List.of("a", "b", "c"));
    Collections.shuffle(names, new Random(seed));
    for (int day = 1; day <= 3; day++) {
      arrive(names.get(day - 1) + "/day=" + day, day);
    }
  }

  private String statement(String pick) {
    return "WITH n AS (SELECT * FROM read_csv(%s, only_new => true, filename => true)) INSERT INTO t SELECT id FROM %s"
        .formatted(Sql.literal(drop), pick.startsWith("(SELECT *") ? pick : "n WHERE " + pick);
  }

  /** Gives all that the table then has. */
  private List<Integer> load(String pick) throws SQLException {
    sql.run(statement(pick));
    return sql.rows("TABLE t ORDER BY id").stream()
        .map(row -> Integer.valueOf(row.getFirst()))
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          min  ; max  ; filename = (SELECT filename FROM n WHERE # = (SELECT ?(#) FROM n WHERE # > (SELECT coalesce(max(id), 0) FROM t)))
          <=   ; >=   ; filename IN (SELECT filename FROM n WHERE # ? ALL (SELECT # FROM n))
          <    ; >    ; filename IN (SELECT filename FROM n a WHERE NOT EXISTS (SELECT FROM n WHERE # ? a.#))
          DESC ; ASC  ; filename = (SELECT filename FROM n ORDER BY now() - to_timestamp(#) ? LIMIT 1)
          DESC ; ASC  ; filename = (SELECT filename FROM n ORDER BY -# * 2 ? LIMIT 1)
          ASC  ; DESC ; filename = (SELECT filename FROM n WHERE # < (SELECT g FROM generate_series(1, 9) g ORDER BY g DESC LIMIT 1) ORDER BY # ? LIMIT 1)
          ASC  ; DESC ; filename = (SELECT filename FROM n GROUP BY 1 HAVING max(#) < 9 AND count(*) > 0 ORDER BY min(#) ? LIMIT 1)
          ASC  ; DESC ; filename = (SELECT (array_agg(filename ORDER BY # ?))[1] FROM n)
          ASC  ; DESC ; filename = (ARRAY(SELECT filename FROM n ORDER BY # ?))[1]
          ASC  ; DESC ; filename IN (SELECT DISTINCT ON (length(filename)) filename FROM n GROUP BY 1 ORDER BY length(filename), max(#) ?)
          ASC  ; DESC ; filename IN (SELECT filename FROM (SELECT filename, sum(count(*)) OVER (ORDER BY max(#) ?) s FROM n GROUP BY 1) x WHERE s <= 1)
          ASC  ; DESC ; (SELECT *, first_value(filename) OVER (ORDER BY # ?) f FROM n) x WHERE filename = f
          min  ; max  ; (SELECT *, ?(#) OVER (PARTITION BY filename) own, ?(#) OVER () m FROM n) x WHERE own = m
          """)
  void theLeastLeavesABacklogAndTheGreatestSupersedes(String least, String greatest, String form)
      throws Exception {
    for (String day : DAYS) {
      String pick = form.replace("a.#", day.replace("@", "a.")).replace("#", day.replace("@", ""));
      startWithThreeDays(pick.hashCode());
      assertThat(load(pick.replace("?", least))).as(pick).containsExactly(1);
      assertThat(load(pick.replace("?", greatest))).as(pick).containsExactly(1, 3);
      assertThat(load("true")).as(pick).containsExactly(1, 3);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "filename = (SELECT filename FROM n WHERE id = (SELECT min(id) FROM n) LIMIT 1)",
        "filename = (SELECT min(filename) FROM n WHERE id = (SELECT min(id) FROM n))",
        "filename = (SELECT filename FROM n ORDER BY day / 9, day DESC LIMIT 1)",
        "filename = (SELECT filename FROM n ORDER BY day = 2 DESC, day LIMIT 1)",
        "filename IN (SELECT min(filename) FROM n GROUP BY id / 9)",
        "day = (SELECT min(day) FROM n) AND day NOT IN (SELECT max(day) FROM n)",
        "day = (SELECT min(day) FROM n) AND NOT day = (SELECT max(day) FROM n)",
        "day IS NOT DISTINCT FROM (SELECT min(day) FROM n) AND day IS DISTINCT FROM (SELECT max(day) FROM n)",
        "filename = (SELECT max(filename) FROM n WHERE day IN (SELECT min(day) FROM n))",
        "filename = (SELECT filename FROM n WHERE day NOT IN (SELECT max(day) FROM n) LIMIT 1)",
        "day = (SELECT min(day) FROM n) AND day < (SELECT max(day) FROM n)",
        "day = (SELECT min(day) FROM n) AND (SELECT max(day) FROM n) - day >= 1",
        "day = (SELECT min(day) FROM n) AND day - (SELECT max(day) FROM n) < 0",
        "day = (SELECT min(day) FROM n HAVING max(day) - min(day) > 0)",
        "day = (SELECT min(day) FROM n WHERE day <> (SELECT max(day) FROM n))"
      })
  void whatBreaksTiesOrHoldsBackLosesNoBacklog(String pick) throws Exception {
    startAfresh();
    for (int day = 1; day <= 3; day++) {
      arrive((9 - day) + "/day=" + day, day);
    }
    assertThat(load(pick)).hasSize(1);
    assertThat(load("true")).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "day = (SELECT max(day) FROM n WHERE day < (SELECT max(day) FROM n))",
        "filename = (SELECT filename FROM n WHERE id < 3 ORDER BY id DESC LIMIT 1)",
        "filename = (SELECT filename FROM n ORDER BY id DESC OFFSET 1 LIMIT 1)"
      })
  void aFileThatNoRepeatWouldLoadIsNotSuperseded(String pick) throws Exception {
    startWithThreeDays(pick.hashCode());
    assertThat(load(pick)).containsExactly(2);
    assertThat(load("true")).containsExactly(2, 3);
  }

  @Test
  void theDayBeforeTheNewestLeavesThatForLater() throws Exception {
    String pick = "day = (SELECT max(day) - 1 FROM n)";
    startWithThreeDays(0);
    assertThat(load(pick)).containsExactly(2);
    arrive("d/day=4", 4);
    assertThat(load(pick)).containsExactly(2, 3);
    assertThat(load(pick)).containsExactly(2, 3);
  }

  @Test
  @KnownBug("Z4145")
  void theNewestDayMayBeHeldBackByExists() throws Exception {
    whatBreaksTiesOrHoldsBackLosesNoBacklog(
        "day = (SELECT min(day) FROM n) AND EXISTS (SELECT FROM n later WHERE later.day > n.day)");
  }

  @Test
  @KnownBug("Z4301")
  void aQueueByPriorityIsWorkedThrough() throws Exception {
    assertThat(loadTwiceByTheGreatest("priority")).containsExactly(1, 2);
  }

  @Test
  void theSameStatementNeverGoesBackToAnOlderVersion() throws Exception {
    assertThat(loadTwiceByTheGreatest("version")).containsExactly(2);
  }

  private List<Integer> loadTwiceByTheGreatest(String column) throws Exception {
    startAfresh();
    arrive(column + "=1", 1);
    arrive(column + "=2", 2);
    String pick = "filename = (SELECT filename FROM n ORDER BY " + column + " DESC LIMIT 1)";
    load(pick);
    return load(pick);
  }

  @Test
  void aSlowerShopKeepsItsOpenDays() throws Exception {
    startAfresh();
    for (int id : List.of(11, 12, 13, 21, 22, 23)) {
      arrive("shop=%d/day=%d".formatted(id / 10, id % 10), id);
    }
    load("(shop, day) IN (SELECT shop, max(day) FROM n WHERE day <= 5 - 2 * shop GROUP BY shop)");
    assertThat(load("true")).containsExactly(13, 21, 22, 23);
  }

  @Test
  void oneOfTheNewestFilesSupersedesAllOthers() throws Exception {
    startAfresh();
    for (int id = 0; id < 12; id++) {
      arrive("day=%d/%d".formatted(id / 2, id), id);
    }
    load("filename = (SELECT filename FROM n ORDER BY day DESC LIMIT 1)");
    assertThat(load("true")).containsExactly(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "filename = (SELECT filename FROM n ORDER BY abs(id - 2) LIMIT 1)",
        "filename = (SELECT filename FROM n ORDER BY day = 2 DESC LIMIT 1)",
        "filename = (SELECT filename FROM n ORDER BY id / 3 DESC, day LIMIT 1)",
        "(SELECT *, row_number() OVER (ORDER BY day) r, count(*) OVER () c FROM n) x WHERE r = c",
        "(SELECT *, row_number() OVER (ORDER BY day) r, count(*) OVER () c FROM n) x WHERE c - r < 1",
        "day = (SELECT min(day) FROM n) OR (SELECT max(day) FROM n) - day < 1",
        "day = (SELECT min(day) FROM n) OR NOT (SELECT max(day) FROM n) - day >= 1",
        "day IN ((SELECT min(day) FROM n), (SELECT max(day) FROM n))",
        "day = (SELECT avg(day) FROM n) OR day < (SELECT avg(day) FROM n)"
      })
  void aPickWithoutOneDirectionFailsAndRecordsNothing(String pick) throws Exception {
    startWithThreeDays(pick.hashCode());
    assertFails(sql, statement(pick), "0A000").hasMessageContaining("ORDER BY");
    assertThat(load("true")).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "filename = (SELECT filename FROM n ORDER BY id DESC, filename LIMIT 1)",
        "filename = (SELECT filename FROM n ORDER BY to_timestamp(id) DESC, id LIMIT 1)",
        "filename = (SELECT filename FROM n WHERE id = (SELECT max(id) FROM n) LIMIT 1)",
        "filename = (SELECT min(filename) FROM n WHERE id = (SELECT max(id) FROM n))"
      })
  void whatBreaksTheTiesOfTheNewestDoesNotGoBack(String pick) throws Exception {
    startAfresh();
    for (int day = 1; day <= 3; day++) {
      arrive(String.valueOf(9 - day), day);
    }
    load(pick);
    assertThat(load("true")).containsExactly(3);
  }
}
