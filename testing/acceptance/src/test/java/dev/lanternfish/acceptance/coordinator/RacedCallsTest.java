package dev.lanternfish.acceptance.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job that loses a race for its target pays nothing more for the rows that did not change. */
@Timeout(180)
class RacedCallsTest {
  private static final int FILES = 6;
  private static final int ROWS_PER_FILE = 100;

  @AutoClose private static final TestCluster cluster = SqlAssertions.clusterWithNumbers(400);

  @Test
  void storedAnswersAreReused() throws Exception {
    assertThat(answersBought("stored", 0, "true", "OPTIMIZE stored"))
        .isEqualTo(FILES * ROWS_PER_FILE);
  }

  @Test
  void randomAnswersAreReused() throws Exception {
    assertThat(answersBought("drawn", 0.7, "true", "OPTIMIZE drawn"))
        .isEqualTo(FILES * ROWS_PER_FILE);
  }

  @Test
  @KnownBug(value = "Z4202", failure = "to be less than or equal to: 82L", intermittent = true)
  void aLimitTakesTheSameRowsAgain() throws Exception {
    assertThat(
            answersBought(
                "limited",
                0,
                "id IN (SELECT id FROM limited WHERE answer IS NULL LIMIT 50)",
                "UPDATE limited SET note = 'seen' WHERE id % 100 = 99; INSERT INTO limited (id) SELECT generate_series(5000, 5999)"))
        .isLessThanOrEqualTo(50 + 2 * 16);
  }

  /** Runs the race while the job's first calls wait. */
  private static long answersBought(String name, double temperature, String rows, String race)
      throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE MODEL %s WITH (gateway = 'main', name = 'quill-small', temperature = %s)"
              .formatted(name, temperature));
      sql.run(
          "CREATE TABLE %s (id int, answer text, note text) WITH (auto_optimize = 'off')"
              .formatted(name));
      for (int file = 0; file < FILES; file++) {
        sql.run(
            "INSERT INTO %s (id) SELECT generate_series(%d, %d)"
                .formatted(name, file * ROWS_PER_FILE, (file + 1) * ROWS_PER_FILE - 1));
      }
      sql.run("SET model_hedging = off");
      cluster.gateway().configure(Map.of("stalled", true));
      try {
        sql.run(
            "SUBMIT JOB %1$s AS UPDATE %1$s SET answer = ai_complete('[tag:%1$s] ' || id, model => '%1$s') WHERE %2$s"
                .formatted(name, rows));
        await().atMost(60, SECONDS).until(() -> cluster.gateway().stats().tag(name).inFlight > 0);
        sql.run(race);
      } finally {
        cluster.gateway().configure(Map.of("stalled", false));
      }
      sql.run("WAIT FOR JOB " + name);
    }
    return cluster.gateway().stats().tag(name).answered;
  }
}
