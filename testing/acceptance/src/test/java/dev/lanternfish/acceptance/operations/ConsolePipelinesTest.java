package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;

/** What the console shows of a night: pipelines, batches, and what was down. */
@Timeout(300)
class ConsolePipelinesTest extends InBrowser {
  @AutoClose private Sql sql;

  @BeforeAll
  void createUser() throws Exception {
    try (Sql admin = cluster.connect()) {
      admin.run("CREATE USER ana SUPERUSER PASSWORD 'her-password'");
    }
  }

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    signIn("ana", "her-password");
  }

  private static String step(String name) {
    return ".step[data-name='" + name + "']";
  }

  private void confirm(String step, String action) {
    click(step(step), action);
    click("#confirm", action + " it");
  }

  @Test
  void aPipelineIsAGraphWhoseStepsCanBeRunAndResumed() throws Exception {
    String last = "<b>\"last\"</b>";
    sql.run("CREATE TABLE answers (answer text)");
    sql.run(
        "SUBMIT JOB load SCHEDULE '0 0 1 %d *' AS INSERT INTO answers VALUES ('loaded')"
            .formatted(YearMonth.now(ZoneOffset.UTC).plusMonths(6).getMonthValue()));
    sql.run("SET max_model_calls = 5");
    sql.run(
        "SUBMIT JOB enrich AFTER load AS INSERT INTO answers SELECT ai_summarize('t' || i) FROM generate_series(1, 50) i");
    sql.run("SUBMIT JOB totals AFTER load AS INSERT INTO answers VALUES ('totalled')");
    sql.run(
        "SUBMIT JOB \"%s\" AFTER load, enrich, totals AS INSERT INTO answers VALUES ('last')"
            .formatted(last.replace("\"", "\"\"")));
    eventually(
        () -> {
          assertThat(browser.findElements(By.cssSelector(".pipeline path"))).hasSize(5);
          assertThat(text(step(last))).contains(last, "not run yet");
          assertThat(find(step("enrich")).getRect().x)
              .isEqualTo(find(step("totals")).getRect().x)
              .isStrictlyBetween(find(step("load")).getRect().x, find(step(last)).getRect().x);
          assertThat(text("#schedules")).contains("after enrich, load, totals");
        });

    confirm("load", "Run");
    eventually(() -> assertThat(text(step("enrich"))).contains("failed"));
    eventually(
        () -> assertThat(text(step(last))).contains("waits for \"enrich\", which has failed"));
    runFor("SET max_model_calls = 100", "SET");
    confirm("enrich", "Resume");
    eventually(() -> assertThat(text(step(last))).contains("committed"));
    eventually(
        () ->
            assertThat(text(step("enrich")))
                .containsPattern("committed(?s).*\\d (s|min), cost 0\\.0*[1-9]"));

    sql.run("CANCEL JOB \"%s\"".formatted(last.replace("\"", "\"\"")));
    confirm(last, "Resume");
    confirm(last, "Run");
    eventually(
        () ->
            assertThat(sql.number("SELECT count(*) FROM answers WHERE answer = 'last'"))
                .isEqualTo(2));

    confirm("totals", "Run");
    eventually(() -> assertThat(text("#problem")).contains("will not follow", last));
  }

  @Test
  void aCancelThatMissesAScheduledRunSaysSo() throws Exception {
    sql.run("CREATE TABLE missed (id int)");
    sql.run("SUBMIT JOB missed SCHEDULE '0 0 1 1 *' AS INSERT INTO missed VALUES (1)");
    sql.run("RUN JOB missed");
    sql.run("WAIT FOR JOB missed");
    String run =
        sql.rows("SELECT query_id FROM system.jobs WHERE name = 'missed'").getFirst().getFirst();
    String token =
        post(0, "sign-in", "", Map.of("user", "ana", "password", "her-password"))
            .path("token")
            .asText();

    assertThat(post(0, "cancel-job", token, Map.of("id", "missed", "queryId", run)).toString())
        .contains("Too late", "paused");
    sql.run("DROP JOB missed");
  }

  @Test
  void aDialogShowsAllOfTheStatementThatItsButtonRuns() throws Exception {
    String purge = "DELETE FROM notes /* " + "long ".repeat(80) + "*/ WHERE ";
    sql.run("CREATE TABLE notes AS SELECT id FROM generate_series(1, 50) id");
    sql.run("SET max_model_calls = 5");
    sql.run(
        "SUBMIT JOB purge SCHEDULE '0 0 1 %d *' AS %s ai_summarize('n' || id) <> ''"
            .formatted(YearMonth.now(ZoneOffset.UTC).plusMonths(6).getMonthValue(), purge));
    sql.run("RUN JOB purge");
    eventually(
        () ->
            assertThat(sql.rows("SELECT state FROM system.jobs WHERE name = 'purge'"))
                .containsExactly(List.of("failed")));
    sql.run("CANCEL JOB purge");
    sql.run("ALTER JOB purge AS " + purge + "id <= 10");
    sql.run("SUBMIT JOB purged AFTER purge AS INSERT INTO notes VALUES (0)");

    click(step("purge"), "Resume");
    eventually(() -> assertThat(text("#confirm")).contains("without its last run", "id <= 10"));
    click("#confirm", "Leave it");
    click(step("purge"), "Run");
    eventually(() -> assertThat(text("#confirm")).contains("end its pause", "id <= 10"));
    click("#confirm", "Run it");
    eventually(() -> assertThat(sql.number("SELECT count(*) FROM notes")).isEqualTo(41));

    // Another test counts the arrows.
    sql.run("DROP JOB purged");
    sql.run("DROP JOB purge");
  }

  @Test
  void aBatchedJobShowsItsDeadlineProgressAndBill() throws Exception {
    try (var provider =
        FakeModel.start(
            Map.of(
                "median",
                "2ms",
                "tail_share",
                0,
                "batch_median",
                "20ms",
                "batch_cancel_delay",
                "20ms",
                "batch_stall_every",
                2,
                "share_done_at_cancel",
                1))) {
      sql.run(
          """
          CREATE GATEWAY patient WITH (url = '%s', requests_per_second = 10000, http = '2', batch = 'on', batch_poll = '50ms', batch_max_requests = 50);
          CREATE MODEL cheap WITH (gateway = 'patient', kind = 'chat', name = 'quill', served_as = 'quill', input_price = 0.15, output_price = 0.6);
          CREATE TABLE repeats AS SELECT id FROM generate_series(1, 20000) id"""
              .formatted(provider.url()));
      // The planner cannot know that so few of the texts differ.
      sql.run(
          "SUBMIT JOB patient DEADLINE '5 hours' AS CREATE TABLE labels AS SELECT ai_summarize('text ' || id % 400, model => 'cheap') FROM repeats");
      String job = "#jobs tr:nth-child(2)";
      eventually(
          () -> assertThat(text(job)).contains("patient", "due ").containsPattern("\\s[3-7]\\d%"));

      sql.run("CANCEL JOB patient");
      eventually(
          () -> {
            click("#search", "Show");
            assertThat(text("#history"))
                .contains("patient billed later")
                .doesNotContain("patient finished");
          });

      provider.client().configure(Map.of("batch_stall_every", 0));
      sql.run(
          "SUBMIT JOB whole DEADLINE '5 hours' AS CREATE TABLE others AS SELECT ai_summarize('other ' || id % 400, model => 'cheap') FROM repeats");
      sql.run("WAIT FOR JOB whole");
      eventually(() -> assertThat(text(job)).contains("whole"));
      click(job, "Details");
      eventually(
          () ->
              assertThat(text("#details"))
                  .contains("400 model calls", "Its deadline: ", "calls 400")
                  .doesNotContain("calls 0"));
    }
  }

  @Test
  void aDeadGatewayOfAPoolIsMarkedUntilItAnswers() throws Exception {
    // A socket that is bound and does not listen refuses connections.
    try (var dead = new Socket();
        var mended = FakeModel.start(Map.of("median", "5ms", "tail_share", 0, "quota", 0))) {
      dead.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      sql.run(
          """
          CREATE GATEWAY dead WITH (url = 'http://127.0.0.1:%d/v1', requests_per_second = 200, http = '2');
          CREATE MODEL pooled WITH (gateway = 'main', kind = 'chat', name = 'quill-small');
          ALTER MODEL pooled ADD GATEWAY dead;
          SET model_cache = 'off'"""
              .formatted(dead.getLocalPort()));
      String ask =
          "SELECT ai_summarize('p' || i, model => 'pooled') FROM generate_series(1, 100) i";
      eventually(
          () -> {
            sql.run(ask);
            assertThat(text("#gateways")).contains("Gateway dead has failed since");
          });
      assertThat(text("#gateways")).doesNotContain("Gateway main has failed");

      sql.run("ALTER GATEWAY dead SET (url = '%s')".formatted(mended.url()));
      eventually(
          () -> {
            sql.run(ask);
            assertThat(text("#gateways")).contains("Gateway dead").doesNotContain("has failed");
          });
    }
  }

  @Test
  void aJobsTimeShowsAnOutageOfAllNodes() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run("SUBMIT JOB survivor AS CREATE TABLE survived AS SELECT ai_summarize('survivor')");
    cluster.nodes().kill();
    cluster.gateway().configure(Map.of("stalled", false));
    cluster.nodes().up();
    sql = cluster.connect();
    sql.run("WAIT FOR JOB survivor");
    browser.executeScript("sessionStorage.clear()");
    signIn("ana", "her-password");
    eventually(() -> assertThat(text("#jobs tr:nth-child(2)")).contains("survivor"));
    click("#jobs tr:nth-child(2)", "Details");
    eventually(() -> assertThat(text("#details")).contains(": no coordinator ran it"));
  }
}
