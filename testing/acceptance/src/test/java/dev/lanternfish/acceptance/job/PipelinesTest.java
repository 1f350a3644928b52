package dev.lanternfish.acceptance.job;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import java.nio.file.Files;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** AFTER, RUN JOB, ALTER JOB and notifiers, on real processes. */
@Timeout(300)
class PipelinesTest {
  /** Its next tick is never within a test. */
  static final String NEVER =
      "SCHEDULE '0 0 1 %d *'"
          .formatted(YearMonth.now(ZoneOffset.UTC).plusMonths(6).getMonthValue());

  @AutoClose private static final Receiver receiver = new Receiver();

  @AutoClose
  private static final TestCluster cluster =
      TestCluster.start(1, 2, shape -> shape, Map.of("ONCALL_WEBHOOK", receiver.url()))
          .withModels(1000);

  @AutoClose private Sql sql;

  @BeforeEach
  void connect() throws Exception {
    receiver.status = 200;
    cluster.gateway().configure(Map.of("stalled", false));
    sql = new Sql(cluster.nodes().connect(1));
    sql.run("CREATE NOTIFIER IF NOT EXISTS oncall WITH (url_env = 'ONCALL_WEBHOOK')");
    sql.run("CREATE TABLE IF NOT EXISTS log (step text, saw bigint)");
  }

  /** A statement that logs its step, and how many runs of the steps that match it saw. */
  private static String logs(String step, String sees) {
    return " AS INSERT INTO log SELECT '%s', count(*) FROM log WHERE step ~ '^(%s)$'"
        .formatted(step, sees);
  }

  private List<String> column(String query) throws SQLException {
    return sql.rows(query).stream().map(row -> String.valueOf(row.getFirst())).toList();
  }

  private List<String> log(String prefix) throws SQLException {
    return column(
        "SELECT step || ' ' || saw FROM log WHERE step LIKE '" + prefix + "%' ORDER BY 1");
  }

  private static void until(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }

  @Test
  void eachStepRunsOnceAndSeesThoseBeforeIt() throws Exception {
    sql.run("SUBMIT JOB a1 " + NEVER + logs("a1", "a1"));
    sql.run("SUBMIT JOB a2 AFTER a1" + logs("a2", "a1"));
    sql.run("SUBMIT JOB a3 AFTER a1" + logs("a3", "a1"));
    sql.run("SUBMIT JOB a4 AFTER a3, a2" + logs("a4", "a[123]"));
    sql.run("SUBMIT JOB a4 AFTER a2, a3" + logs("a4", "a[123]"));
    assertThat(column("SELECT follows FROM system.job_dependencies WHERE name = 'a4' ORDER BY 1"))
        .containsExactly("a2", "a3");
    assertThat(column("SELECT waiting_for FROM system.schedules WHERE name = 'a4'"))
        .containsExactly("the next commit of \"a2\", \"a3\"");

    for (int night = 0; night < 2; night++) {
      sql.run("RUN JOB a1");
      sql.run("WAIT FOR JOB a4");
    }
    assertThat(log("a"))
        .containsExactly("a1 0", "a1 1", "a2 1", "a2 2", "a3 1", "a3 2", "a4 3", "a4 6");

    sql.run("ALTER JOB a4 DEADLINE '1 hour' NOTIFY oncall" + logs("a5", "a4"));
    sql.run("RUN JOB a4");
    sql.run("WAIT FOR JOB a4");
    assertThat(log("a5")).containsExactly("a5 2");
    assertThat(
            column(
                "SELECT (sql LIKE '%a5%') || ' ' || (deadline IS NOT NULL) FROM system.jobs WHERE name = 'a4' ORDER BY submitted_at"))
        .containsExactly("false false", "false false", "true true");
    sql.run("ALTER JOB a4 NOTIFY NULL DEADLINE NULL " + NEVER);
    assertThat(
            column(
                "SELECT coalesce(after, notify, deadline_seconds::text, state) FROM system.schedules WHERE name = 'a4'"))
        .containsExactly("active");
  }

  @Test
  void whatCannotWorkIsRefused() throws Exception {
    String work = logs("b", "b");
    sql.run("SUBMIT JOB b1 " + NEVER + work);
    sql.run("SUBMIT JOB b2 AFTER b1 NOTIFY oncall" + work);
    sql.run("SUBMIT JOB b_once" + work);
    assertFails(sql, "SUBMIT JOB b3 AFTER missing" + work, "42704");
    assertFails(sql, "SUBMIT JOB b3 AFTER b_once" + work, "42809");
    assertFails(sql, "SUBMIT JOB b3 AFTER b3" + work, "42P17");
    assertFails(sql, "SUBMIT JOB b3 AFTER b1 " + NEVER + work, "42601");
    assertFails(sql, "SUBMIT JOB b3 NOTIFY nobody" + work, "42704");
    assertFails(sql, "SUBMIT JOB b2 AFTER b1" + work, "42710");
    assertFails(sql, "ALTER JOB b1 AFTER b2", "42P17");
    assertFails(sql, "ALTER JOB b1 SCHEDULE 'nightly'", "22023");
    assertFails(sql, "ALTER JOB b1 AS INSERT INTO missing VALUES (1)", "42P01");
    assertFails(sql, "ALTER JOB b1", "42601");
    assertFails(sql, "ALTER JOB b_once NOTIFY oncall", "42809");
    assertFails(sql, "RUN JOB b_once", "42809");
    assertFails(sql, "RUN JOB missing", "42704");
    assertFails(sql, "DROP JOB b1", "2BP01");
    assertFails(sql, "DROP NOTIFIER oncall", "2BP01");
    assertFails(sql, "CREATE NOTIFIER open WITH (url_env = '" + receiver.url() + "')", "22023");
    assertFails(sql, "CREATE TABLE b (id int); RUN JOB b2", "25001");
  }

  @Test
  void aSpentBudgetHoldsTheStepsBelowUntilItsRunIsResumed() throws Exception {
    sql.run("CREATE TABLE answers (answer text)");
    sql.run("SUBMIT JOB c1 " + NEVER + logs("c1", "c1"));
    sql.run("SET max_model_calls = 5");
    sql.run(
        "SUBMIT JOB c2 AFTER c1 NOTIFY oncall AS INSERT INTO answers SELECT ai_summarize('private ' || i) FROM generate_series(1, 50) i");
    sql.run("RESET max_model_calls");
    sql.run("SUBMIT JOB c3 AFTER c2 AS INSERT INTO log SELECT 'c3', count(*) FROM answers");

    sql.run("RUN JOB c1");
    assertFails(sql, "WAIT FOR JOB c3", "55000").hasMessageContaining("\"c2\" has failed");
    until(() -> receiver.taken("c2").equals(List.of("failed 53400")));
    assertThat(log("c")).containsExactly("c1 0");

    sql.run("RESUME JOB c2");
    sql.run("WAIT FOR JOB c3");
    assertThat(log("c")).containsExactly("c1 0", "c3 50");
  }

  @Test
  void aPipelineHasOneOwnerAndOnlyThatOnesPrivileges() throws Exception {
    sql.run("CREATE USER ann PASSWORD 'long enough'; GRANT SELECT, INSERT ON log TO ann");
    sql.run("CREATE TABLE anns (id int); GRANT INSERT ON anns TO ann");
    sql.run("SUBMIT JOB d0 " + NEVER + logs("d0", "d0"));
    try (var ann =
        new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ann", "long enough"))) {
      ann.run("SUBMIT JOB d1 " + NEVER + logs("d1", "d1"));
      String second = "SUBMIT JOB d2 AFTER d1 NOTIFY oncall AS INSERT INTO anns VALUES (1)";
      assertFails(ann, second, "42501");
      assertFails(ann, "CREATE NOTIFIER own WITH (url_env = 'HOME')", "42501");
      assertFails(ann, "GRANT USAGE ON NOTIFIER oncall TO ann", "42501");
      assertFails(ann, "ALTER JOB d1 AFTER d0", "42501");
      assertFails(ann, "ALTER JOB d0 DEADLINE '1 hour'", "42501");
      assertFails(ann, "RUN JOB d0", "42501");
      assertFails(sql, "ALTER JOB d0 AFTER d1", "42501");
      assertFails(sql, "ALTER JOB d1 AS DELETE FROM log", "42501");
      assertThat(ann.rows("SELECT * FROM system.notifiers")).isEmpty();

      sql.run("GRANT USAGE ON NOTIFIER oncall TO ann");
      ann.run(second);
      ann.run("SUBMIT JOB d3 AFTER d2" + logs("d3", "d1"));
      assertThat(ann.number("SELECT count(*) FROM system.schedules")).isEqualTo(3);
      sql.run("REVOKE INSERT ON anns FROM ann");
      ann.run("RUN JOB d1");
      assertFails(ann, "WAIT FOR JOB d3", "55000");
      until(() -> receiver.taken("d2").equals(List.of("failed 42501")));

      sql.run("REVOKE USAGE ON NOTIFIER oncall FROM ann");
      receiver.status = 503;
      until(() -> sql.number("SELECT unsent FROM system.notifiers") == 0);
      ann.run("RUN JOB d2");
      assertFails(ann, "WAIT FOR JOB d2", "42501");
      assertThat(sql.number("SELECT unsent FROM system.notifiers")).isZero();
    }
    sql.run("REASSIGN OWNED BY ann TO admin");
    sql.run("RESUME JOB d2");
    sql.run("WAIT FOR JOB d3");
    assertThat(log("d")).containsExactly("d1 0", "d3 1");
  }

  @Test
  void stepsAndNoticesOutliveEveryNode() throws Exception {
    receiver.status = 503;
    sql.run(
        "SUBMIT JOB e0 NOTIFY oncall AS INSERT INTO log SELECT 'e0', ('private' || i)::int FROM generate_series(1, 9) i");
    assertFails(sql, "WAIT FOR JOB e0", "22P02").hasMessageContaining("invalid input");
    until(
        () ->
            column("SELECT last_error FROM system.notifiers")
                .equals(List.of("the receiver answered HTTP 503")));

    sql.run("SUBMIT JOB e1 " + NEVER + logs("e1", "e1"));
    sql.run(
        "SUBMIT JOB e2 AFTER e1 AS INSERT INTO log SELECT 'e2', sign(length(ai_summarize('[tag:e2] text')))");
    sql.run("SUBMIT JOB e3 AFTER e2" + logs("e3", "e[12]"));
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run("RUN JOB e1");
    until(() -> cluster.gateway().stats().tag("e2").inFlight > 0);
    assertFails(sql, "RUN JOB e1", "55006");

    cluster.nodes().kill();
    cluster.gateway().configure(Map.of("stalled", false));
    receiver.status = 200;
    cluster.nodes().up();
    sql = cluster.connect();
    sql.run("WAIT FOR JOB e3");
    assertThat(log("e")).containsExactly("e1 0", "e2 1", "e3 2");
    until(() -> receiver.taken("e0").equals(List.of("failed 22P02")));
    assertThat(receiver.about("e0").stream().map(request -> request.body().toString()).distinct())
        .singleElement()
        .asString()
        .doesNotContain("private", "invalid input");
    for (LocalNode node : cluster.nodes().nodes()) {
      assertThat(Files.readString(node.log())).doesNotContain(Receiver.SECRET);
    }
  }
}
