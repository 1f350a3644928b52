package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;

/** Uses the console as analysts and administrators do. */
class ConsoleTest extends InBrowser {
  private static final OvernightJob JOB =
      new OvernightJob(Tickets.of(60_000, 1, 1, Tickets.Placement.NATURAL));

  @BeforeAll
  void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      OvernightJob.load(
          sql, OvernightJob.writeFiles(JOB.tickets(), cluster.dir().resolve("tickets")));
      sql.run(
          "CREATE USER ana PASSWORD 'her-password'; GRANT SELECT ON tickets TO ana; GRANT USAGE ON MODEL small TO ana");
    }
  }

  @Test
  void aWrongPasswordShowsNothing() throws Exception {
    signIn("ana", "wrong");

    eventually(() -> assertThat(text("#problem")).contains("Wrong user or password"));
    assertThat(find("main").isDisplayed()).isFalse();
  }

  @Test
  void anAdministratorWatchesAndCancelsAJob() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("SUBMIT JOB \"night's \"\"work\"\"\" AS " + JOB.statement("digest"));
      signIn("admin", cluster.nodes().clientEnvironment(0).get("PGPASSWORD"));

      eventually(() -> assertThat(text("#gateways")).containsPattern("[1-9]\\d+ of 200"));
      sql.run("ALTER GATEWAY main SET (tokens_per_minute = 90000000, max_in_flight = 77)");
      eventually(
          () ->
              assertThat(text("#gateways"))
                  .containsPattern("[1-9][\\d,]+ of 90,000,000")
                  .contains(" of 77"));
      eventually(() -> assertThat(text("#spend")).contains("admin", "small"));
      assertThat(text("#nodes")).contains("worker-1", "active");
      click("#jobs", "Details");
      eventually(
          () -> assertThat(text("#details")).contains("ai_summarize", "ai_classify", "Plan"));
      click("#details", "Close");
      eventually(() -> new Actions(browser).doubleClick(button("#jobs", "Cancel")).perform());
      eventually(() -> assertThat(text("#confirm")).contains("night's \"work\""));
      assertThat(sql.rows("SELECT state FROM system.jobs")).containsExactly(List.of("running"));
      click("#confirm", "Cancel it");

      eventually(
          () ->
              assertThat(sql.rows("SELECT state FROM system.jobs"))
                  .containsExactly(List.of("cancelled")));
    }
  }

  @Test
  void anAnalystSeesTheirSchedulesAndSearchesTheirHistory() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("SET query_tag = 'emea'; SELECT ai_complete('the administrator''s own')");
    }
    signIn("ana", "her-password");
    runFor(
        "SET query_tag = 'emea'; SELECT ai_complete('charged back ' || id) FROM tickets LIMIT 7",
        "7 model calls");
    runFor("SUBMIT JOB leap SCHEDULE '0 2 29 2 *' AS CREATE TABLE leaps AS SELECT 1", "SUBMIT JOB");
    eventually(
        () ->
            assertThat(text("#schedules")).contains("leap ana active", "0 2 29 2 * (UTC)", "Feb"));
    runFor("CANCEL JOB leap", "CANCEL JOB");
    eventually(() -> assertThat(text("#schedules")).contains("leap ana paused"));

    find("[name=text]").sendKeys("EMEA");
    click("#search", "Show");
    eventually(
        () ->
            assertThat(text("#history"))
                .contains("emea 1 7", "charged back")
                .doesNotContain("admin"));
    click("#history", "Details");
    eventually(() -> assertThat(text("#details")).contains("7 model calls"));
    click("#details", "Close");
  }

  @Test
  void cancelSparesALaterJobOfTheNameAndDetailsShowOneRun() throws Exception {
    String submit = "SUBMIT JOB again AS " + JOB.statement("again");
    try (Sql sql = cluster.connect()) {
      sql.run("SET query_tag = 'twice'; " + submit);
      signIn("admin", cluster.nodes().clientEnvironment(0).get("PGPASSWORD"));
      click("#jobs", "Cancel");
      eventually(() -> assertThat(text("#confirm")).contains("again"));
      sql.run("CANCEL JOB again; DROP JOB again; SET query_tag = 'resumed-run'; " + submit);
      click("#confirm", "Cancel it");
      eventually(() -> assertThat(text("body")).contains("nothing was cancelled"));
      assertThat(sql.rows("SELECT state FROM system.jobs WHERE name = 'again'"))
          .containsExactly(List.of("running"));

      eventually(
          () ->
              assertThat(sql.number("SELECT calls FROM system.jobs WHERE name = 'again'"))
                  .isPositive());
      sql.run("CANCEL JOB again; RESUME JOB again");
      try {
        find("[name=text]").sendKeys("resumed-run");
        click("#search", "Show");
        eventually(
            () -> assertThat(text("#history")).contains("resumed-run").doesNotContain("twice"));
        click("#history", "Details");
        eventually(() -> assertThat(text("#details")).contains("Error", "cancel"));
        click("#details", "Close");
      } finally {
        sql.run("CANCEL JOB again; DROP JOB again");
      }
    }
  }

  @Test
  void aLateJobSaysSoAndACancelAfterItsEndIsTooLate() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("SUBMIT JOB tardy DEADLINE '2 seconds' AS " + JOB.statement("tardy"));
      try {
        signIn("admin", cluster.nodes().clientEnvironment(0).get("PGPASSWORD"));
        eventually(() -> assertThat(text("#jobs")).contains("missed its deadline"));
        click("#jobs", "Cancel");
        eventually(() -> assertThat(text("#confirm")).contains("tardy"));
        sql.run("CANCEL JOB tardy");
        click("#confirm", "Cancel it");
        eventually(() -> assertThat(text("body")).contains("Too late"));
      } finally {
        sql.run("CANCEL JOB tardy; DROP JOB tardy");
      }
    }
  }

  @Test
  void aNewPasswordEndsAccessToARunsRows() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE USER leaver PASSWORD 'old'");
      String token =
          post(0, "sign-in", "", Map.of("user", "leaver", "password", "old"))
              .path("token")
              .asText();
      assertThat(post(0, "query", token, Map.of("id", "run", "sql", "SELECT 'kept'")).toString())
          .contains("kept");
      sql.run("ALTER USER leaver PASSWORD 'new'");

      assertThat(post(0, "result", token, Map.of("id", "run")).toString()).contains("sign in");
    }
  }

  @Test
  void aRunThatFailsSaysWhatItSpent() throws Exception {
    signIn("ana", "her-password");
    runFor("SELECT ai_complete('no number')::int", "22P02");

    assertThat(text("#result")).contains("1 model call");
  }

  @Test
  void aResumedJobsTimeLeavesOutItsPause() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("SUBMIT JOB rested AS " + JOB.statement("rested"));
      try {
        sql.run("CANCEL JOB rested");
        eventually(
            () ->
                assertThat(
                        sql.number(
                            "SELECT extract(epoch FROM now() - ended_at) FROM system.jobs WHERE name = 'rested'"))
                    .isGreaterThan(3));
        sql.run("RESUME JOB rested");
        eventually(
            () ->
                assertThat(sql.rows("SELECT FROM system.job_time WHERE name = 'rested'"))
                    .isNotEmpty());
        sql.run("CANCEL JOB rested");
        signIn("admin", cluster.nodes().clientEnvironment(0).get("PGPASSWORD"));
        eventually(() -> assertThat(text("#jobs")).contains("rested"));

        var times =
            (List<?>)
                browser.executeScript(
                    """
          return Promise.all([import("./api.js"), import("./elements.js")]).then(async ([{ call }, { records }]) => {
            const job = records((await call("overview", { jobs: 100 })).jobs).find((row) => row.name === "rested");
            return [job.seconds > 0, job.seconds < job.ended - job.started - 2];
          });""");
        assertThat(times).isEqualTo(List.of(true, true));
      } finally {
        sql.run("CANCEL JOB rested; DROP JOB rested");
      }
    }
  }

  @Test
  @KnownBug(value = "Z3546", failure = "expected: 1.0 but was: 0.0")
  void aJobThatOneRowFailedCountsThatRow() throws Exception {
    browser.get(address(0));
    try (Sql sql = cluster.connect()) {
      sql.run("SET model_error_policy = 'error'");
      sql.run(
          "SUBMIT JOB spoiled AS CREATE TABLE spoiled AS SELECT ai_complete('x', attachments => 'no image'::bytea)");
      String job =
          "SELECT failed_rows FROM system.jobs WHERE name = 'spoiled' AND state = 'failed'";
      try {
        eventually(() -> assertThat(sql.rows(job)).isNotEmpty());
        assertThat(sql.number(job)).isOne();
      } finally {
        sql.run("DROP JOB spoiled");
      }
    }
  }

  @Test
  void aRunSaysThatItRolledBackAnEarlierRunsWrite() throws Exception {
    signIn("ana", "her-password");
    runFor("CREATE TEMP TABLE undone (n int)", "CREATE TABLE");
    runFor(
        "BEGIN; INSERT INTO undone VALUES (1); INSERT INTO undone SELECT 1 / (n - 1) FROM undone",
        "22012");
    runFor("COMMIT", "ROLLBACK");

    assertThat(text("#result")).contains("1 write was rolled back");
  }

  @Test
  void anAnalystSeesWhatAProxySaved() throws Exception {
    try (Sql sql = cluster.connect()) {
      cluster.gateway().configure(Map.of("difficulty", 0.01));
      sql.run("ALTER GATEWAY main SET (requests_per_second = 5000)");
      try {
        signIn("ana", "her-password");
        runFor(
            "SELECT count(ai_classify(left(body, 150), ARRAY['a', 'b'], agreement => 0.9)) FROM tickets WHERE id < 15000",
            "rows answered by a proxy");
      } finally {
        sql.run("ALTER GATEWAY main SET (requests_per_second = 200)");
        cluster.gateway().configure(Map.of("difficulty", 0));
      }
    }
    eventually(
        () -> assertThat(text("#statements tr:nth-child(2)")).contains("ai_classify", "finished"));
    eventually(() -> assertThat(text("#spend")).contains("By proxy"));
    eventually(() -> assertThat(text("#statements")).contains("By proxy"));
    click("#statements", "Details");
    eventually(
        () -> assertThat(text("#details")).containsPattern("a proxy answered [1-9][\\d,]+ rows"));
  }

  @Test
  void aLostNodeIsShownUntilItIsBack() throws Exception {
    cluster.nodes().nodes().getLast().kill();
    signIn("ana", "her-password");
    eventually(() -> assertThat(text("#nodes")).contains("worker-1: lost at"));

    cluster.nodes().up();

    eventually(
        () ->
            assertThat(text("#nodes"))
                .contains("worker-1: went missing at", "back at")
                .doesNotContain("lost"));
  }

  @Test
  void markupInResultsAndSqlStaysText() throws Exception {
    String markup = "<img src=x onerror=document.title=1><b>bold</b>";
    signIn("ana", "her-password");

    run("SELECT '" + markup + "' AS \"<i>name</i>\"");

    eventually(() -> assertThat(text("#result")).contains(markup, "<i>name</i>"));
    eventually(
        () -> assertThat(text("#statements")).contains("<img src=x").doesNotContain("admin"));
    assertThat(browser.findElements(By.cssSelector("main img, main b, main i"))).isEmpty();
  }

  @Test
  void anAnalystSeesWhyRowsFailed() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("ALTER USER ana SET model_error_policy = 'null'");
    }
    signIn("ana", "her-password");

    run("SELECT ai_summarize('REFUSEDROW ' || id) FROM tickets LIMIT 3");

    eventually(() -> assertThat(text("#result")).contains("3 refused"));
    eventually(() -> assertThat(text("#statements tr:nth-child(2)")).contains("REFUSEDROW"));
    click("#statements", "Details");
    eventually(() -> assertThat(text("#details")).contains("Why rows failed", "3 refused"));
  }

  @Test
  void stoppingAQueryEndsItsCalls() throws Exception {
    cluster.gateway().configure(Map.of("tail_max", "10000s"));
    signIn("ana", "her-password");
    run("SELECT ai_complete('[tag:stopped] SLOWROW')");
    eventually(() -> assertThat(cluster.gateway().stats().tag("stopped").inFlight).isPositive());

    click("#query", "Stop");

    eventually(() -> assertThat(cluster.gateway().stats().tag("stopped").inFlight).isZero());
    eventually(() -> assertThat(text("#result")).contains("57014"));
  }

  @Test
  void runsShareASession() throws Exception {
    signIn("ana", "her-password");
    runFor("CREATE TABLE mine AS SELECT id FROM tickets LIMIT 100", "SELECT 100");
    runFor("BEGIN", "BEGIN");
    assertThat(text("#status")).contains("In a transaction");
    runFor("DELETE FROM mine", "DELETE 100");
    runFor("ROLLBACK", "ROLLBACK");
    runFor("SELECT 'left: ' || count(*) FROM mine", "left: 100");
    runFor("SET max_model_calls = 5", "SET");
    runFor("SELECT ai_complete('limited ' || id) FROM mine", "53400");
    runFor(
        "RESET max_model_calls; SELECT *, ai_summarize(body) FROM tickets LIMIT 20", "model calls");
    assertThat(find("#result tr:nth-child(2)").getSize().getHeight()).isLessThan(300);
  }

  @Test
  void aDoubleClickOnRunInsertsOnce() throws Exception {
    signIn("ana", "her-password");
    runFor("CREATE TABLE once (id int)", "CREATE TABLE");
    type("INSERT INTO once VALUES (1)");
    new Actions(browser).doubleClick(button("#query", "Run")).perform();
    eventually(() -> assertThat(text("#result")).contains("INSERT 0 1"));
    runFor("SELECT 'rows: ' || count(*) FROM once", "rows: 1");
  }

  @Test
  void signingOutLeavesNothing() throws Exception {
    cluster.gateway().configure(Map.of("tail_max", "10000s"));
    signIn("admin", cluster.nodes().clientEnvironment(0).get("PGPASSWORD"));
    eventually(() -> assertThat(text("#user")).isEqualTo("admin"));
    run("CREATE TABLE confidential AS SELECT ai_complete('[tag:left] SLOWROW')");
    eventually(() -> assertThat(text("#statements")).contains("confidential"));
    click("header", "Sign out");
    eventually(() -> assertThat(find("#sign-in").isDisplayed()).isTrue());
    assertThat(browser.getPageSource()).doesNotContain("confidential", "admin");
    assertThat(find("[name=sql]").getDomProperty("value")).isEmpty();
    eventually(() -> assertThat(cluster.gateway().stats().tag("left").inFlight).isZero());
  }

  @Test
  void eachCallMayGoToAnyCoordinatorAndARepeatedOneRunsOnce() throws Exception {
    String token =
        post(0, "sign-in", "", Map.of("user", "ana", "password", "her-password"))
            .path("token")
            .asText();
    post(1, "query", token, Map.of("id", "a", "sql", "CREATE TEMP TABLE t (id int); BEGIN"));
    for (int coordinator = 0; coordinator < 2; coordinator++) {
      post(coordinator, "query", token, Map.of("id", "b", "sql", "INSERT INTO t VALUES (1)"));
    }
    JsonNode reply = post(1, "query", token, Map.of("id", "c", "sql", "SELECT count(*) FROM t"));
    assertThat(reply.at("/results/0/rows/0/0").asText()).isEqualTo("1");
    assertThat(reply.path("status").asText()).isEqualTo("IN_TRANSACTION");
    post(1, "sign-out", token, Map.of());
    assertThat(post(0, "overview", token, Map.of()).path("error").asText()).contains("sign in");
    signIn("ana", "her-password");
  }
}
