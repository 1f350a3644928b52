package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.answers;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.Traffic;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class JobsTest {
  @AutoClose private static final TestCluster cluster = SqlAssertions.clusterWithNumbers(400);

  @AutoClose private Sql first;
  @AutoClose private Sql second;

  @BeforeEach
  void connect() throws Exception {
    cluster.nodes().up();
    cluster.gateway().configure(Map.of("stalled", false));
    first = cluster.connect();
    second = new Sql(cluster.nodes().connect(1));
    first.run("SET model_hedging = off");
  }

  private static Traffic traffic(String tag) {
    return cluster.gateway().stats().tag(tag);
  }

  private void assertAnswered(String table, String tag, int rows) throws SQLException {
    assertThat(second.rows("SELECT id, answer FROM " + table + " ORDER BY id"))
        .isEqualTo(
            IntStream.rangeClosed(1, rows)
                .mapToObj(id -> List.of("" + id, Answers.to("[tag:" + tag + "] " + id).text()))
                .toList());
  }

  @Test
  void itsNameIsItsReceipt() throws Exception {
    first.run("CREATE TABLE receipts (id int, answer text)");
    String submit = "SUBMIT JOB once AS INSERT INTO receipts " + answers("once", 20);
    first.run(submit);
    second.run(submit);
    assertThat(second.rows("WAIT FOR JOB once"))
        .containsExactly(List.of("once", "committed", "20"));
    first.run(submit);
    assertFails(first, submit + "0", "42710");
    assertFails(first, "CANCEL JOB once", "55000");
    assertAnswered("receipts", "once", 20);
    assertThat(
            first.rows(
                "SELECT state, rows, rows_done, error IS NULL FROM system.jobs WHERE name = 'once'"))
        .containsExactly(List.of("committed", "20", "20", "t"));
    first.run("DROP JOB once");
    assertFails(second, "WAIT FOR JOB once", "42704");
  }

  @Test
  void aMistakeFailsTheSubmit() throws Exception {
    assertFails(first, "SUBMIT JOB wrong AS INSERT INTO numbers SELECT * FROM missing", "42P01");
    assertFails(first, "SUBMIT JOB wrong AS CREATE TABLE numbers AS SELECT 1", "42P07");
    assertFails(
        first,
        "BEGIN; CREATE TABLE staged (id int); SUBMIT JOB wrong AS INSERT INTO staged VALUES (1)",
        "25001");
    assertThat(second.rows("SELECT name FROM system.jobs WHERE name = 'wrong'")).isEmpty();
  }

  @Test
  void aCancelledJobResumesOnTheTablesAsTheyStood() throws Exception {
    first.run("CREATE TABLE source AS SELECT * FROM numbers WHERE id <= 30");
    cluster.gateway().configure(Map.of("stalled", true));
    first.run(
        "SUBMIT JOB paused AS CREATE TABLE resumed AS "
            + answers("paused", 99).replace("numbers", "source"));
    await().until(() -> traffic("paused").inFlight > 0);
    assertFails(second, "DROP JOB paused", "55000");
    second.run("CANCEL JOB paused");
    assertFails(first, "WAIT FOR JOB paused", "57014");
    await().until(() -> traffic("paused").inFlight == 0);

    second.run("DROP TABLE source; CREATE TABLE source (other text)");
    cluster.gateway().configure(Map.of("stalled", false));
    second.run("RESUME JOB paused");
    first.run("WAIT FOR JOB paused");
    assertAnswered("resumed", "paused", 30);
  }

  @Test
  void aFailedJobKeepsWhatItPaidFor() throws Exception {
    first.run("SET max_model_calls = 100");
    first.run("SUBMIT JOB thrifty AS CREATE TABLE paid AS " + answers("thrifty", 200));
    assertFails(second, "WAIT FOR JOB thrifty", "53400");
    assertThat(traffic("thrifty").arrivals).isLessThanOrEqualTo(100);
    second.run(
        "SET model_hedging = off; RESET max_model_calls; RESUME JOB thrifty; WAIT FOR JOB thrifty");
    assertAnswered("paid", "thrifty", 200);
    assertThat(traffic("thrifty").answered).isBetween(200L, 232L);
    assertThat(second.number("SELECT calls FROM system.jobs WHERE name = 'thrifty'"))
        .isEqualTo(traffic("thrifty").arrivals);
  }

  @Test
  void aJobWhoseEveryCallFailedDoesNotCommitAfterATakeover() throws Exception {
    try (FakeModel held =
        FakeModel.start(Map.of("median", "5ms", "tail_share", 0, "stalled", true))) {
      first.run(
          "CREATE GATEWAY held WITH (url = '%s', requests_per_second = 500)".formatted(held.url()));
      first.run("CREATE MODEL held WITH (gateway = 'held'); SET model_error_policy = 'null'");
      // The second call site only keeps the job open.
      first.run(
          """
          SUBMIT JOB hopeless AS CREATE TABLE hopeless AS
          SELECT ai_complete('REFUSEDROW [tag:hopeless] ' || id, instructions => 'hopeless') AS a, ai_complete('' || id, model => 'held') AS b
          FROM numbers WHERE id <= 60""");
      await()
          .atMost(60, SECONDS)
          .until(
              () ->
                  traffic("hopeless").answered >= 60
                      && first.number("SELECT calls FROM system.jobs WHERE name = 'hopeless'")
                          >= 120);
      cluster.nodes().nodes(Member.Role.COORDINATOR).getFirst().kill();
      held.client().configure(Map.of("stalled", false));

      assertFails(second, "WAIT FOR JOB hopeless", "39000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void anotherCoordinatorFinishesItExactlyOnce(String signal) throws Exception {
    String name = signal.toLowerCase(Locale.ROOT) + "_job";
    String tag = signal.toLowerCase(Locale.ROOT);
    int rows = 1500;
    first.run("CREATE TABLE " + name + " (id int, answer text)");
    first.run("SUBMIT JOB " + name + " AS INSERT INTO " + name + " " + answers(tag, rows));
    await().atMost(60, SECONDS).until(() -> traffic(tag).answered > 300);
    long holder =
        cluster.nodes().nodes(Member.Role.COORDINATOR).getFirst().process().orElseThrow().pid();
    signal(signal, holder);
    try {
      assertThat(second.rows("WAIT FOR JOB " + name))
          .containsExactly(List.of(name, "committed", "" + rows));
    } finally {
      signal("CONT", holder);
    }
    if (signal.equals("STOP")) {
      // The old holder wakes up still believing that the job is its own.
      await()
          .atMost(30, SECONDS)
          .until(
              () ->
                  first.number(
                          "SELECT count(*) FROM system.queries WHERE job IS NOT NULL AND ended_at IS NULL")
                      == 0);
    }
    assertAnswered(name, tag, rows);
    assertThat(traffic(tag).answered).isLessThan(rows * 11L / 10);
  }

  private static void signal(String signal, long pid) throws Exception {
    new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid).start().waitFor();
  }
}
