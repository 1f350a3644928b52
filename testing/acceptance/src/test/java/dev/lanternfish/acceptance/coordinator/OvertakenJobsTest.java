package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.cli.demo.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which changes a job makes once both its target and its sources or time have moved on. */
class OvertakenJobsTest extends RaceFixture {
  @Test
  void aJobWhoseSourceWasEmptiedByADeleteDoesNotEmptyItsTarget() throws Exception {
    assertThat(race(asJob(SYNC), "DELETE FROM tickets; UPDATE digest SET body = 'new'")).isNull();
    // As if the job had come first.
    assertThat(contents("digest")).isEqualTo("2new 3new");
  }

  /** Column n is one that the job neither reads nor sets. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          $sync | DELETE FROM tickets; UPDATE digest SET n = 1 WHERE id < 4 | 2synced 3synced
          $sync | DELETE FROM tickets; UPDATE digest SET body = 'new' WHERE id = 2 | 2new 3synced
          $sync | INSERT INTO tickets VALUES (9, 'new'); INSERT INTO digest VALUES (9, 'new'); DROP TABLE tickets | 2synced 3synced 9new
          $sync | ALTER TABLE tickets DROP body; INSERT INTO tickets VALUES (9); INSERT INTO digest VALUES (8, 'new'), (9, 'new') | 2synced 3synced 9new
          UPDATE digest d SET body = 'gone' WHERE NOT EXISTS (SELECT FROM tickets WHERE id = d.id) AND $slow(id) | TRUNCATE tickets; INSERT INTO tickets VALUES (2), (3), (9); INSERT INTO digest VALUES (9, 'new'); UPDATE digest SET n = 1 | 2old 3old 4gone 9new
          UPDATE digest d SET body = 'gone' WHERE NOT EXISTS (SELECT FROM tickets WHERE id = d.id) AND $slow(id) | INSERT INTO tickets VALUES (4); UPDATE digest SET body = 'new'; DROP TABLE tickets | 2new 3new 4new
          DELETE FROM digest USING tickets t WHERE t.id = digest.id AND $slow(t.id) | DROP TABLE tickets; UPDATE digest SET n = 1 | 4old
          UPDATE digest d SET body = concat(d.body, t.body) FROM tickets t WHERE t.id = d.id AND $slow(d.id) | UPDATE tickets SET body = 'next'; UPDATE digest SET n = 1 | 2oldold 3oldold 4old
          UPDATE digest d SET body = concat(d.body, t.body) FROM tickets t WHERE t.id = d.id AND $slow(d.id) | INSERT INTO tickets VALUES (4, 'next'); UPDATE digest SET body = 'new' | 2newold 3newold 4new
          UPDATE digest d SET body = (SELECT concat(body, '!') FROM tickets WHERE id = d.id) WHERE id <> 4 AND $slow(id) | INSERT INTO tickets VALUES (9, 'new'); INSERT INTO digest VALUES (9, 'new'); UPDATE digest SET n = 1 | 2old! 3old! 4old 9new
          UPDATE digest d SET body = left(concat(t.body, t.u), 1) FROM (SELECT *, gen_random_uuid() AS u FROM tickets) t WHERE t.id = d.id AND random() < 2 AND $slow(d.id) | INSERT INTO tickets VALUES (4, 'next'); UPDATE digest SET n = 1 | 2o 3o 4old
          INSERT INTO digest SELECT * FROM tickets WHERE id NOT IN (SELECT id FROM digest) AND $slow(id) | INSERT INTO tickets VALUES (9, 'next'); INSERT INTO digest VALUES (0, 'new'), (5, 'new') | 0new 1old 2old 3old 4old 5new
          INSERT INTO digest SELECT * FROM tickets WHERE id NOT IN (SELECT id FROM digest) AND $slow(id) ORDER BY random() LIMIT 5 | DELETE FROM tickets WHERE id = 3; DELETE FROM digest WHERE id < 4; INSERT INTO digest VALUES (0, 'new'), (5, 'new') | 0new 1old 2old 4old 5new
          INSERT INTO digest SELECT * FROM tickets WHERE id NOT IN (SELECT id FROM digest) AND $slow(id) | TRUNCATE tickets; TRUNCATE digest; INSERT INTO digest VALUES (0, 'new'), (5, 'new') | 0new 1old 5new
          WITH s AS (SELECT id, left(concat(body, random()), 1) AS body FROM tickets WHERE $slow(id)) MERGE INTO digest d USING s ON s.id = d.id WHEN MATCHED THEN UPDATE SET body = s.body WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.body) | DELETE FROM tickets WHERE id = 2; DELETE FROM digest WHERE id = 2 | 1o 3o 4old
          """)
  void aJobThatLosesARaceKeepsItsSourcesAndSparesWhatOthersWrote(
      String write, String meanwhile, String expected) throws Exception {
    owner.run("ALTER TABLE digest ADD n int");
    assertThat(race(asJob(write.replace("$sync", SYNC)), meanwhile)).isNull();
    assertThat(contents("digest")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE digest d SET body = d.body || t.body FROM tickets t WHERE t.id = d.id AND $slow(d.id)",
        "UPDATE digest d SET body = t.body, id = -d.id FROM tickets t WHERE t.id = d.id AND $slow(d.id)",
        "UPDATE digest d SET body = body || n FROM (SELECT count(*) AS n FROM tickets WHERE body = 'old') s WHERE $slow(id)",
        "DELETE FROM digest WHERE id IN (SELECT id FROM tickets WHERE body = 'old') AND $slow(id)",
        "MERGE INTO digest d USING tickets t ON t.id = d.id WHEN MATCHED AND $slow(d.id) AND random() < 2 THEN DELETE"
      })
  void aJobFailsIfARowAndWhatItReadsForItHaveBothChanged(String write) throws Exception {
    assertThat(
            race(asJob(write), "UPDATE tickets SET body = 'next'; UPDATE digest SET body = 'new'"))
        .hasFieldOrPropertyWithValue("SQLState", "40001")
        .hasMessageContaining("submit it again");
    assertThat(contents("digest")).isEqualTo("2new 3new 4new");
  }

  @Test
  void anUpsertDoesNotLoseItsAmountToARowThatAnotherInsertedFirst() throws Exception {
    assertThat(
            race(
                asJob(
                    "MERGE INTO digest d USING tickets t ON t.id = d.id WHEN MATCHED AND $slow(d.id) THEN UPDATE SET body = d.body || t.body WHEN NOT MATCHED THEN INSERT VALUES (t.id, t.body)"),
                "DELETE FROM tickets; INSERT INTO digest VALUES (1, 'new')"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  /** Each would act on the other writer's rows if it went by its old source. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE digest d SET (body, n) = (SELECT body || '!', id FROM tickets WHERE id = d.id) WHERE $slow(id)",
        "UPDATE digest d SET body = coalesce((SELECT ai_complete(body) FROM tickets WHERE id = d.id), '-') WHERE $slow(id)",
        "UPDATE digest d SET body = asked((SELECT body FROM tickets WHERE id = d.id)) WHERE $slow(id)",
        "UPDATE digest d SET body = (SELECT body || gen_random_uuid() FROM tickets WHERE id = d.id) WHERE $slow(id)",
        "WITH k AS (SELECT * FROM known) DELETE FROM digest d WHERE id NOT IN (SELECT id FROM k) AND NOT EXISTS (SELECT FROM k WHERE id = d.id) AND $slow(id)",
        "MERGE INTO digest d USING (SELECT id, rank() OVER (ORDER BY id) AS r FROM known) t ON t.id = d.id WHEN MATCHED AND $slow(d.id) THEN UPDATE SET body = r WHEN NOT MATCHED THEN INSERT VALUES (t.id, r) WHEN NOT MATCHED BY SOURCE THEN UPDATE SET body = 'gone'",
        "INSERT INTO digest SELECT id, part FROM tickets t, unnest(ARRAY[body, 'x']) part WHERE NOT EXISTS (SELECT FROM digest WHERE id = t.id) AND $slow(id)",
        "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3) INSERT INTO digest SELECT i, body FROM r JOIN known ON id = i WHERE $slow(i) EXCEPT SELECT id, body FROM digest",
        "INSERT INTO digest SELECT id, ai_agg(body, 'Sum up') FROM tickets WHERE id NOT IN (SELECT id FROM digest) AND $slow(id) GROUP BY id",
        "INSERT INTO digest (id, body, extra) SELECT t.id, t.body, x FROM (SELECT *, to_jsonb(ARRAY[id]) AS x FROM tickets UNION ALL SELECT 7, '', '{}') t LEFT JOIN digest d USING (id) WHERE d.id IS NULL AND $slow(t.id)"
      })
  void aJobOfAnyShapeSparesRowsThatWereAddedToOrErasedFromBothTables(String write)
      throws Exception {
    String meanwhile =
        "INSERT INTO tickets VALUES (9, 'new'); INSERT INTO digest VALUES (9, 'new'); DELETE FROM tickets WHERE id = 3; DELETE FROM digest WHERE id = 3; INSERT INTO digest VALUES (0, 'new'), (2, 'new')";
    owner.run(
        "ALTER TABLE digest ADD n int; ALTER TABLE digest ADD extra jsonb; CREATE VIEW known AS SELECT * FROM tickets");
    owner.run(
        "CREATE FUNCTION asked(x text) RETURNS text RETURN ai_complete(x) || x || (SELECT x || n FROM notes)");
    assertThat(race(asJob(write), meanwhile)).isNull();
    assertThat(contents("digest")).endsWith(" 9new").doesNotContain(" 3");
  }

  /** Like a test of current_date at midnight, the condition picks other rows at any other time. */
  @Test
  void aJobThatLosesARaceKeepsItsTime() throws Exception {
    owner.run("ALTER TABLE digest ADD n int; INSERT INTO digest SELECT generate_series(5, 100)");
    String before = owner.rows("SELECT clock_timestamp()::text").getFirst().getFirst();
    assertThat(
            race(
                asJob(
                    "UPDATE digest SET body = now()::text WHERE md5(id || now()::text) < '8' AND $slow(id)"),
                "UPDATE digest SET n = 1; CREATE TABLE raced AS SELECT now() AS at"))
        .isNull();

    String time =
        other.rows("SELECT max(body) FROM digest WHERE body <> 'old'").getFirst().getFirst();
    assertThat(
            other.number(
                "SELECT count(*) FROM raced WHERE '%s' BETWEEN '%s'::timestamptz AND at"
                    .formatted(time, before)))
        .isOne();
    assertThat(other.rows("SELECT id FROM digest WHERE body = '%s' ORDER BY id".formatted(time)))
        .isEqualTo(
            other.rows(
                "SELECT id FROM digest WHERE md5(id || '%s') < '8' ORDER BY id".formatted(time)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM digest WHERE valid_from > 'now' AND $slow(id)",
        "UPDATE digest SET body = CASE WHEN extract(epoch FROM now() - valid_from) < 0 THEN 'early' ELSE body END WHERE $slow(id)",
        "UPDATE digest SET body = CASE WHEN valid_from > now() THEN 'early' ELSE body END WHERE $slow(id)"
      })
  void aJobsOldTimeDoesNotJudgeANewRow(String write) throws Exception {
    owner.run("ALTER TABLE digest ADD valid_from timestamptz DEFAULT '2999-01-01'");
    assertThat(
            race(
                asJob(write),
                "INSERT INTO digest VALUES (9, 'new', now()); UPDATE digest SET body = 'x' WHERE id = 2"))
        .isNull();
    assertThat(contents("digest")).endsWith("9new").doesNotContain("old", "x");
  }

  @Test
  void aJobGoesOnAfterItsTemporarySourceHasEndedWithItsSession() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql session = cluster.connect()) {
      session.run("CREATE TEMPORARY TABLE %s_batch AS SELECT 2 AS id, '!' AS body".formatted(name));
      session.run(
          "SUBMIT JOB %1$s AS UPDATE %1$s.digest d SET body = d.body || b.body FROM %1$s_batch b WHERE b.id = d.id AND ai_complete('%1$s' || d.id) <> ''"
              .formatted(name));
    }
    String left = "SELECT count(*) FROM pg_class WHERE relname = '%s_batch'".formatted(name);
    await().until(() -> other.number(left) == 0);
    other.run("UPDATE digest SET body = 'new'");
    cluster.gateway().configure(Map.of("stalled", false));
    other.run("WAIT FOR JOB " + name);
    assertThat(contents("digest")).isEqualTo("2new! 3new 4new");
  }

  @Test
  void aJobSparesARowThatItsSessionAddedToItsTemporarySourceToo() throws Exception {
    other.run("CREATE TEMPORARY TABLE tickets AS SELECT * FROM tickets");
    cluster.gateway().configure(Map.of("stalled", true));
    other.run(
        "SUBMIT JOB %s AS %s"
            .formatted(name, SYNC.replace("$slow(d.id)", "ai_complete('temp' || d.id) <> ''")));
    other.run("INSERT INTO tickets VALUES (9, 'new'); INSERT INTO digest VALUES (9, 'new')");
    cluster.gateway().configure(Map.of("stalled", false));
    other.run("WAIT FOR JOB " + name);
    assertThat(contents("digest")).isEqualTo("2synced 3synced 9new");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO digest SELECT id, (SELECT count(*) FROM digest) FROM tickets WHERE id NOT IN (SELECT id FROM digest) AND $slow(id) | TRUNCATE tickets; INSERT INTO digest VALUES (0, 'new'), (5, 'new')
          INSERT INTO digest SELECT id, ai_complete(body) FROM tickets WHERE $slow(id) EXCEPT SELECT id, ai_complete(body) FROM digest | DELETE FROM tickets WHERE id = 3; DELETE FROM digest WHERE id = 3; INSERT INTO digest VALUES (0, 'new'), (2, 'new')
          MERGE INTO digest d USING tickets t ON t.id = d.id WHEN MATCHED AND d.body = 'last' THEN DELETE WHEN MATCHED AND $slow(d.id) THEN UPDATE SET body = 'less' | DELETE FROM tickets; UPDATE digest SET body = 'last' WHERE id = 2
          DELETE FROM digest WHERE id NOT IN (SELECT id FROM tickets) AND $slow(id) | ALTER TABLE digest ADD note text; INSERT INTO tickets VALUES (4); UPDATE digest SET note = 'keep' WHERE id = 4
          """)
  void aJobFailsRatherThanDropItsOwnChangeOrAnothers(String write, String meanwhile)
      throws Exception {
    assertThat(race(asJob(write), meanwhile)).hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  @Test
  void theOrderOfAnAggregatesRowsIsNoChange() throws Exception {
    owner.run("CREATE TABLE words (id int, word text)");
    for (int file = 0; file < 8; file++) {
      owner.run(
          "INSERT INTO words SELECT 10 + i %% 20, '%d' || i FROM generate_series(1, 9000) i"
              .formatted(file));
    }
    assertThat(
            race(
                asJob(
                    "INSERT INTO digest SELECT id, md5(string_agg(word, ',')) FROM words WHERE id NOT IN (SELECT id FROM digest) AND $slow(id) GROUP BY id"),
                "INSERT INTO words VALUES (99, 'next'); OPTIMIZE words; INSERT INTO digest VALUES (15, 'new')"))
        .isNull();
    assertThat(other.number("SELECT count(*) FROM digest WHERE id >= 10")).isEqualTo(20);
  }

  @Test
  void anErrorInTheNextLoadIsNotTheJobs() throws Exception {
    owner.run("UPDATE tickets SET body = '1'");
    assertThat(
            race(
                asJob(
                    "UPDATE digest d SET body = 'set' FROM tickets t WHERE t.id = d.id AND t.body::int > 0 AND $slow(d.id)"),
                "UPDATE tickets SET body = 'n/a'; UPDATE digest SET body = 'new' WHERE id = 2"))
        .isNull();
    assertThat(contents("digest")).isEqualTo("2new 3set 4old");
  }

  @Test
  void aTextOfTheNextLoadThatTheModelRefusesIsNotTheJobs() throws Exception {
    assertThat(
            race(
                asJob(
                    "UPDATE digest d SET body = 'set' FROM tickets t WHERE t.id = d.id AND $slow(t.body)"),
                "UPDATE tickets SET body = 'REFUSEDROW'; UPDATE digest SET body = 'new' WHERE id = 2"))
        .isNull();
    assertThat(contents("digest")).isEqualTo("2new 3set 4old");
  }

  /** Each subquery fails for a row that its guard keeps out, and DISTINCT ON picks any row. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE digest d SET body = CASE WHEN d.id = 3 THEN 'set' WHEN $slow(d.id) THEN left('set' || ai_complete((SELECT min(body) FROM tickets WHERE id = 2 / (3 - d.id))), 3) END WHERE d.id < 4",
        "UPDATE digest d SET body = coalesce(left('set' || ($slow(d.id)), 3), (SELECT body FROM tickets WHERE id <= d.id)) WHERE d.id < 4",
        "MERGE INTO digest d USING tickets t ON t.id = d.id WHEN MATCHED AND d.id = 2 THEN UPDATE SET body = (SELECT 'set' FROM tickets WHERE id < d.id) WHEN MATCHED AND $slow(d.id) THEN UPDATE SET body = 'set'",
        "UPDATE digest d SET body = CASE WHEN nullif(d.id, 3) = 2 AND ai_filter((SELECT min(body) FROM tickets WHERE id = 2 / (3 - d.id)), 'Is it?') IS NULL THEN '' ELSE 'set' END WHERE d.id < 4 AND $slow(d.id)",
        "UPDATE digest d SET body = left('set' || (ai_filter((SELECT min(body) FROM tickets WHERE id = 2 / (3 - d.id)), 'Is it?') OR d.id = 3), 3) WHERE d.id < 4 AND $slow(d.id)",
        "UPDATE digest d SET body = 'set' FROM notes LEFT JOIN (SELECT DISTINCT ON (id) * FROM tickets) t ON t.id = n WHERE d.id < 4 AND $slow(t.body || d.id)",
        "MERGE INTO digest d USING (SELECT t.* FROM (SELECT DISTINCT ON (id) * FROM tickets) t JOIN generate_series(1, 9) g ON g = id WHERE id > 0) t ON t.id = d.id WHEN MATCHED AND $slow(t.body) THEN UPDATE SET body = 'set' WHEN NOT MATCHED BY SOURCE AND d.id > 4 THEN DELETE",
        "MERGE INTO digest d USING (SELECT DISTINCT ON (id) * FROM tickets ORDER BY id) t ON t.id = d.id WHEN MATCHED AND $slow(t.body) THEN UPDATE SET body = 'set'",
        "MERGE INTO digest d USING (SELECT DISTINCT ON (id) * FROM tickets ORDER BY id) t ON t.id = d.id WHEN MATCHED AND $slow(t.body) THEN UPDATE SET body = 'set' WHEN NOT MATCHED BY SOURCE AND d.id > 4 THEN DELETE"
      })
  void aJobCommitsAfterARaceThatTouchedNoneOfItsRows(String write) throws Exception {
    assertThat(
            race(
                asJob(write),
                "INSERT INTO tickets VALUES (9, 'next'); UPDATE digest SET body = 'new' WHERE id = 4"))
        .isNull();
    assertThat(contents("digest")).isEqualTo("2set 3set 4new");
  }

  /** Row 2's source stays as it is, row 3's goes, and the rest is the next load. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE digest d SET body = coalesce(($slow(t.id))::text, (SELECT 'n' || n FROM notes)) FROM tickets t WHERE t.id = d.id",
        "MERGE INTO digest d USING tickets t ON t.id = d.id WHEN MATCHED THEN UPDATE SET body = CASE WHEN $slow(t.id) THEN (SELECT (max(n) = 2)::text FROM notes) END WHEN NOT MATCHED AND t.id > 1 THEN INSERT VALUES (t.id, CASE WHEN $slow(t.id) THEN (SELECT max(body) FROM digest WHERE id = t.id) END)",
        "MERGE INTO digest d USING (SELECT id, ok FROM tickets, unnest(ARRAY[$slow(id)]) ok) t ON t.id = d.id WHEN MATCHED THEN UPDATE SET body = ok WHEN NOT MATCHED AND t.id > 1 THEN INSERT VALUES (t.id, ok)",
        "UPDATE digest d SET body = ok FROM (SELECT id, unnest(ARRAY[a]) AS ok FROM (SELECT id, $slow(id) AS a FROM tickets) s) t WHERE t.id = d.id"
      })
  void aJobThatTakesAnswersAsValuesChangesARowOnWhichBothSourcesAgree(String write)
      throws Exception {
    owner.run("SET max_model_calls = 20; SET model_hedging = off");
    assertThat(
            race(
                asJob(write),
                "DELETE FROM tickets WHERE id = 3; INSERT INTO tickets SELECT generate_series(100, 600); UPDATE digest SET body = 'new'"))
        .isNull();
    assertThat(contents("digest")).isEqualTo("2true 3new 4new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE digest d SET body = ok FROM (SELECT id, bool_and($slow(id)) AS ok FROM tickets GROUP BY id) t WHERE t.id = d.id",
        "UPDATE digest d SET body = ok FROM tickets k LEFT JOIN (SELECT id, $slow(id) AS ok FROM tickets UNION ALL SELECT 99, false) t USING (id) WHERE k.id = d.id"
      })
  void aJobThatCannotCompareItsSourcesFailsAndIsSubmittedAgainAtNoCost(String write)
      throws Exception {
    assertThat(
            race(asJob(write), "DELETE FROM tickets WHERE id = 1; UPDATE digest SET body = 'new'"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    assertThat(contents("digest")).isEqualTo("2new 3new 4new");

    long paid = cluster.gateway().stats().tag(name).arrivals;
    owner.run("DROP JOB " + name);
    owner.run(withCalls(asJob(write)));
    assertThat(contents("digest")).isEqualTo("2true 3true 4new");
    assertThat(cluster.gateway().stats().tag(name).arrivals).isEqualTo(paid);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE digest d SET body = ok FROM (SELECT id, $slow(id) AS ok FROM tickets UNION ALL SELECT 99, false) t WHERE t.id = d.id",
        "UPDATE digest d SET body = (($slow(t.id)) IN (SELECT n > 0 FROM notes)) FROM tickets t WHERE t.id = d.id"
      })
  void anOvertakenJobWithAnswersInAUnionOrBeforeInIsSubmittedAgainAtNoCost(String write)
      throws Exception {
    assertThat(
            race(
                asJob(write),
                "INSERT INTO tickets VALUES (9, 'next'); UPDATE digest SET body = 'new'"))
        .isNull();
    assertThat(contents("digest")).isEqualTo("2true 3true 4new");
  }

  @Test
  void aJobThatOuterJoinsDistinctOnByAnotherColumnIsRefusedAfterARace() throws Exception {
    assertThat(
            race(
                asJob(
                    "UPDATE digest d SET body = 'set' FROM notes LEFT JOIN (SELECT DISTINCT ON (id) * FROM tickets) t ON t.id = n AND t.body = 'old' WHERE d.id < 4 AND $slow(t.body || d.id)"),
                "INSERT INTO tickets VALUES (9, 'next'); UPDATE digest SET body = 'new' WHERE id = 4"))
        .hasFieldOrPropertyWithValue("SQLState", "40001")
        .hasMessageContaining("by chance");
    assertThat(contents("digest")).isEqualTo("2old 3old 4new");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DISTINCT id, $slow(id) AS ok FROM tickets | 40001 | 2new 3old 4old
          id, ok FROM tickets, unnest(ARRAY[$slow(id)]) ok | | 1true 2new 3true 4old
          id, bool_and($slow(id)) OVER (PARTITION BY id) AS ok FROM tickets | 40001 | 2new 3old 4old
          """)
  void aJobBuysNoValuesForTheNextLoad(String source, String error, String expected)
      throws Exception {
    owner.run("SET max_model_calls = 20; SET model_hedging = off");
    var failure =
        (SQLException)
            race(
                asJob(
                    "MERGE INTO digest d USING (SELECT %s) t ON t.id = d.id WHEN MATCHED THEN UPDATE SET body = ok WHEN NOT MATCHED THEN INSERT VALUES (t.id, ok)"
                        .formatted(source)),
                "DELETE FROM tickets; INSERT INTO tickets SELECT generate_series(100, 600); UPDATE digest SET body = 'new' WHERE id = 2");
    assertThat(failure == null ? null : failure.getSQLState()).isEqualTo(error);
    assertThat(contents("digest")).isEqualTo(expected);
  }

  @Test
  void aJobSparesARowThatCameWithANewFile(@TempDir Path folder) throws Exception {
    Files.writeString(folder.resolve("1.csv"), "id\n2\n3\n");
    cluster.gateway().configure(Map.of("stalled", true));
    owner.run(
        "SUBMIT JOB %1$s AS DELETE FROM digest WHERE id NOT IN (SELECT id FROM read_csv('%2$s/*.csv')) AND ai_complete('%1$s' || id) <> ''"
            .formatted(name, folder));
    Files.writeString(folder.resolve("2.csv"), "id\n9\n");
    other.run("INSERT INTO digest VALUES (9, 'new'); UPDATE digest SET body = 'new' WHERE id = 2");
    cluster.gateway().configure(Map.of("stalled", false));
    owner.run("WAIT FOR JOB " + name);
    assertThat(contents("digest")).isEqualTo("2new 3old 9new");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM digest WHERE id IN (SELECT id FROM tickets) AND $slow(id) | 4old
          $sync | 2synced 3synced
          UPDATE digest d SET body = upper(t.body) FROM tickets t WHERE t.id = d.id AND $slow(d.id) | 2OLD 3OLD 4old
          MERGE INTO digest d USING tickets t ON t.id = d.id WHEN MATCHED AND $slow(d.id) THEN UPDATE SET body = 'set' WHEN NOT MATCHED THEN INSERT VALUES (t.id, 'added') | 1added 2set 3set 4old
          """)
  void aNewColumnsDefaultIsNoChangeOfARow(String write, String expected) throws Exception {
    assertThat(
            race(
                asJob(write.replace("$sync", SYNC)),
                "TRUNCATE tickets; ALTER TABLE digest ADD region text DEFAULT 'eu'"))
        .isNull();
    assertThat(contents("digest")).isEqualTo(expected);
    assertThat(other.rows("SELECT DISTINCT region FROM digest")).containsExactly(List.of("eu"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'us' WHERE id = 2",
        "NULL WHERE id = 2",
        "'us'; ALTER TABLE digest ALTER region SET DEFAULT 'us'"
      })
  void aJobDoesNotDeleteARowThatHasLeftItsNewDefault(String value) throws Exception {
    assertThat(
            race(
                asJob("DELETE FROM digest WHERE id IN (SELECT id FROM tickets) AND $slow(id)"),
                "TRUNCATE tickets; ALTER TABLE digest ADD region text DEFAULT 'eu'; UPDATE digest SET region = %s"
                    .formatted(value)))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  @Test
  void aNewColumnsDefaultIsNoChangeInAnotherTypeEither() throws Exception {
    assertThat(
            race(
                asJob("DELETE FROM digest WHERE id IN (SELECT id FROM tickets) AND $slow(id)"),
                "TRUNCATE tickets; ALTER TABLE digest ADD r int DEFAULT 1; ALTER TABLE digest ALTER r TYPE bigint"))
        .isNull();
    assertThat(contents("digest")).isEqualTo("4old");
  }
}
