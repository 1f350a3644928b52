package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that lost a race compares its changes with the present sources, within its budget. */
class NarrowedReadingsTest extends RaceFixture {
  /** Row 2's source stays as it is, row 3's goes, and the rest is the next load. */
  private static final String NEXT_LOAD =
      "DELETE FROM tickets WHERE id = 3; INSERT INTO tickets SELECT generate_series(100, 600); UPDATE digest SET body = 'new'";

  private static final String SAME_KEYS =
      "DELETE FROM tickets; INSERT INTO tickets SELECT 2, g FROM generate_series(100, 600) g; UPDATE digest SET body = 'new'";

  @BeforeEach
  void limitCalls() throws Exception {
    owner.run("SET max_model_calls = 20; SET model_hedging = off");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, $slow(id) AS ok FROM tickets UNION ALL SELECT 99, false",
        "SELECT id, false AS ok FROM tickets WHERE id = 1 UNION ALL SELECT id, $slow(id) FROM tickets WHERE id > 1",
        "SELECT id, $slow(id) AS ok FROM tickets WHERE id % 2 = 0 UNION ALL SELECT id, $slow(-id) FROM tickets WHERE id % 2 = 1",
        "SELECT id, $slow(id) AS ok FROM tickets UNION ALL SELECT 98, false UNION ALL SELECT 99, false",
        "SELECT 98 AS id, false AS ok UNION ALL (SELECT 99, false UNION ALL SELECT id, $slow(id) FROM tickets)",
        "SELECT id, true AS ok FROM tickets WHERE id = 2 UNION ALL SELECT id, $slow(id) FROM tickets WHERE id <> 2",
        "SELECT id, $slow(id) AS ok FROM tickets WHERE id = 2 UNION ALL SELECT id, false FROM tickets WHERE id <> 2 AND $slow(-id)",
        "SELECT id, ok FROM tickets, unnest(ARRAY[$slow(id)]) ok UNION ALL SELECT 99, false",
        "SELECT id, $slow(id) AS ok FROM (SELECT id FROM tickets UNION ALL SELECT 99) u"
      })
  void aJobWithAnswersInAUnionChangesARowOnWhichBothSourcesAgree(String source) throws Exception {
    assertThat(race(asJob(merge(source)), NEXT_LOAD)).isNull();
    assertThat(contents("digest")).isEqualTo("2true 3new 4new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, ($slow(id)) IN (SELECT n > 0 FROM notes) AS ok FROM tickets",
        "SELECT id, a IN (SELECT n > 0 FROM notes) AS ok FROM (SELECT id, $slow(id) AS a FROM tickets) s",
        "SELECT id, ($slow(id)) NOT IN (SELECT n < 0 FROM notes) AS ok FROM tickets",
        "SELECT id, ($slow(id)) = ALL (SELECT n > 0 FROM notes WHERE n <= id) AS ok FROM tickets",
        "SELECT id, ($slow(id)) IN (SELECT n > 0 FROM notes) AS ok FROM tickets UNION ALL SELECT 99, false"
      })
  void aJobThatLooksForAnAnswerInASubqueryChangesARowOnWhichBothSourcesAgree(String source)
      throws Exception {
    assertThat(race(asJob(merge(source)), NEXT_LOAD)).isNull();
    assertThat(contents("digest")).isEqualTo("2true 3new 4new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, $slow(id || body) AS ok FROM tickets UNION ALL SELECT 99, false",
        "SELECT id, ($slow(id || body)) IN (SELECT n > 0 FROM notes) AS ok FROM tickets"
      })
  void aJobDoesNotPayForANextLoadWithTheSameKeys(String source) throws Exception {
    assertThat(race(asJob(merge(source)), SAME_KEYS)).isNull();
    assertThat(contents("digest")).isEqualTo("2new 3new 4new");
  }

  @Test
  void aDrawThatNothingUsesDoesNotFailARacedJob() throws Exception {
    aJobDoesNotPayForANextLoadWithTheSameKeys(
        "SELECT id, $slow(id || body) AS ok, random() AS unused FROM tickets UNION ALL SELECT 99, false, 0");
  }

  static List<String> answersInASubquery() {
    return List.of(
        "SELECT n AS id, true IN (SELECT $slow(id || body) FROM tickets) AS ok FROM notes",
        "SELECT n AS id, true IN (SELECT $slow(id || body) FROM tickets) AS ok FROM notes UNION ALL SELECT 99, false",
        "SELECT n AS id, (ARRAY(SELECT $slow(id || body) FROM tickets ORDER BY id))[1] AS ok FROM notes");
  }

  @KnownBug(value = "Z3121", failure = "another writer changed table")
  @ParameterizedTest
  @MethodSource("answersInASubquery")
  void aJobWithAnswersInASubqueryCommitsAfterARace(String source) throws Exception {
    aJobDoesNotPayForANextLoadWithTheSameKeys(source);
  }

  @ParameterizedTest
  @MethodSource("answersInASubquery")
  void aJobWithAnswersInASubqueryFailsRatherThanPayForTheNextLoad(String source) throws Exception {
    assertThat(race(asJob(merge(source)), SAME_KEYS))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(contents("digest")).isEqualTo("2new 3new 4new");
  }

  /** Its second clause makes it read the source rows that match nothing, too. */
  private static String merge(String source) {
    return "MERGE INTO digest d USING (%s) t ON t.id = d.id WHEN MATCHED THEN UPDATE SET body = ok WHEN NOT MATCHED AND t.id >= 100 THEN INSERT VALUES (t.id, ok)"
        .formatted(source);
  }
}
