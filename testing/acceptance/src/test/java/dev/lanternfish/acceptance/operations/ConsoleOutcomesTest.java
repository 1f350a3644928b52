package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.execution.Rig;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;

/** The page tells the truth about a write: it committed, it never will, or that is not known. */
@Timeout(120)
class ConsoleOutcomesTest extends InBrowser {
  private static final String UNKNOWN = "may have committed";

  @AutoClose private Sql sql;

  @BeforeAll
  void load() throws Exception {
    sql = cluster.connect();
    sql.run("CREATE TABLE notes (body text)");
    sql.run("CREATE USER ana SUPERUSER PASSWORD 'her-password'");
  }

  @BeforeEach
  void open() throws Exception {
    cluster.gateway().configure(Map.of("stalled", false));
    sql.run("TRUNCATE notes");
    resize(1400, 1200);
    signIn("ana", "her-password");
    eventually(() -> assertThat(text("#user")).isEqualTo("ana"));
  }

  private String token(int coordinator) throws Exception {
    return post(coordinator, "sign-in", "", Map.of("user", "ana", "password", "her-password"))
        .path("token")
        .asText();
  }

  /**
   * The page's session is on the coordinator that this returns, and its calls go through the other.
   */
  private LocalNode startAWriteThatWaits(String tag) throws Exception {
    browser.executeScript("sessionStorage.token = arguments[0]", token(1));
    cluster.gateway().configure(Map.of("stalled", true));
    run("INSERT INTO notes SELECT ai_complete('[tag:%s]')".formatted(tag));
    eventually(() -> assertThat(cluster.gateway().stats().tag(tag).inFlight).isPositive());
    return cluster.nodes().nodes().get(1);
  }

  /** Waits until the run has ended, or the page has signed out, and returns what it then says. */
  private String lastWords() {
    eventually(
        () ->
            assertThat(find("#sign-in").isDisplayed() || find("[name=run]").isEnabled()).isTrue());
    return text("#problem") + text("#result");
  }

  @Test
  void aWriteWhoseCoordinatorPausesIsNotCalledEnded() throws Exception {
    LocalNode home = startAWriteThatWaits("paused");

    Rig.signal("STOP", home);
    try {
      eventually(
          () ->
              assertThat(sql.rows("SELECT name FROM system.nodes"))
                  .doesNotContain(List.of(home.name())));
      browser.executeAsyncScript(
          "import('./api.js').then((api) => api.call('overview')).catch(() => {}); arguments[0]()");
      eventually(() -> assertThat(text("#stale") + text("#problem")).isNotEmpty());
    } finally {
      Rig.signal("CONT", home);
      cluster.gateway().configure(Map.of("stalled", false));
      eventually(
          () ->
              assertThat(sql.rows("SELECT name FROM system.nodes")).contains(List.of(home.name())));
    }

    String said = lastWords();
    assertThat(said).containsAnyOf("INSERT 0 1", "SQLSTATE", UNKNOWN);
  }

  @Test
  void aWriteWhoseCoordinatorDiesMayHaveCommitted() throws Exception {
    startAWriteThatWaits("killed").kill();
    cluster.nodes().up();

    assertThat(lastWords()).contains(UNKNOWN);
  }

  @Test
  void aWriteThatIsStoppedWhileOfflineIsNeverSent() throws Exception {
    browser.executeScript(
        "window.online = fetch; window.fetch = () => Promise.reject(new TypeError())");
    runFor("INSERT INTO notes VALUES ('stopped')", "not answering");
    click("#query", "Stop");

    browser.executeScript("window.fetch = online");

    lastWords();
    assertThat(sql.rows("TABLE notes")).isEmpty();
  }

  @Test
  void aReloadedPageLearnsThatItsRunWasRolledBack() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    String script =
        "INSERT INTO notes VALUES ('quick'); INSERT INTO notes SELECT ai_complete('[tag:reloaded]')";
    run(script);
    eventually(() -> assertThat(cluster.gateway().stats().tag("reloaded").inFlight).isPositive());
    browser.navigate().refresh();

    eventually(
        () ->
            assertThat(text("#result"))
                .contains("Rolled back · INSERT 0 1", "1 write was rolled back"));
    assertThat(find("[name=sql]").getDomProperty("value")).isEqualTo(script);
    eventually(
        () -> assertThat(text("#statements")).containsPattern("rolled back\\s+INSERT.*'quick'"));
    assertThat(sql.rows("TABLE notes")).isEmpty();
  }

  @Test
  void aReloadedPageLearnsThatItsRunCommitted() throws Exception {
    browser.executeScript(
        "const direct = fetch; window.fetch = (...call) => direct(...call).then(() => new Promise(() => {}))");
    run("INSERT INTO notes VALUES ('unheard')");
    eventually(() -> assertThat(sql.rows("TABLE notes")).hasSize(1));
    browser.navigate().refresh();

    eventually(() -> assertThat(text("#result")).isEqualTo("INSERT 0 1"));
    assertThat(sql.rows("TABLE notes")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE USER cy PASSWORD 'hunter2-hunter2' | CREATE ROLE",
        "create user di pasword 'hunter2-hunter2' | 42601",
        "ALTER /* a comment */ ROLE admin PASSWORD hunter2 | 42601"
      })
  void aReloadBringsBackNoPassword(String statement, String outcome) throws Exception {
    runFor(statement, outcome);
    browser.navigate().refresh();

    eventually(() -> assertThat(text("#result")).contains(outcome));
    assertThat(find("[name=sql]").getDomProperty("value")).isEmpty();
    assertThat(browser.getPageSource()).doesNotContain("hunter2");
    assertThat(browser.executeScript("return JSON.stringify([sessionStorage, localStorage])"))
        .asString()
        .doesNotContain("hunter2");
  }

  @Test
  void aCancelThatComesAfterTheCommitSaysSo() throws Exception {
    startAWriteThatWaits("late");
    click("#statements", "Cancel");
    cluster.gateway().configure(Map.of("stalled", false));
    eventually(() -> assertThat(sql.rows("TABLE notes")).hasSize(1));
    click("#confirm", "Cancel it");

    eventually(() -> assertThat(text("#problem")).contains("Too late", "committed"));
    resize(390, 800);
    assertInView(find("#problem"));
    assertThat(lastWords()).containsPattern("cost 0\\.0*[1-9]");
  }

  @Test
  void aJobThatAFailedRunSubmittedGoesOnAndFitsThePage() throws Exception {
    String name = "last_months_open_refund_tickets_for_the_emea";
    resize(1280, 1200);
    runFor(
        "SUBMIT JOB %s AS INSERT INTO notes SELECT ai_complete('job ' || generate_series(1, 100000)); SELECT 1 / 0"
            .formatted(name),
        "22012");
    try {
      assertThat(text("#result")).doesNotContainIgnoringCase("rolled back");
      eventually(() -> assertThat(text("#jobs")).containsPattern("running\\s+\\d+%"));
      assertThat(
              browser.executeScript(
                  "const box = arguments[0].parentNode; return box.scrollWidth - box.clientWidth",
                  find("#jobs")))
          .isEqualTo(0L);

      browser.executeScript(
          "getSelection().selectAllChildren(document.querySelector('#jobs .label'))");
      eventually(() -> find("#jobs.held"));
      assertThat(browser.executeScript("return String(getSelection())")).isEqualTo(name);
    } finally {
      sql.run("CANCEL JOB " + name);
    }
  }

  private void resize(int width, int height) {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  private void assertInView(WebElement element) {
    assertThat(
            browser.executeScript(
                """
        const { top, right, bottom, left } = arguments[0].getBoundingClientRect();
        return top >= 0 && left >= 0 && bottom <= innerHeight && right <= innerWidth;
        """,
                element))
        .isEqualTo(true);
  }

  /** A duplicated tab has the same sign-in. */
  @Test
  void aRunThatIsRepeatedAfterAnotherTabsRunsOnce() throws Exception {
    String token = token(0);
    Map<String, String> write = Map.of("id", "first", "sql", "INSERT INTO notes VALUES ('once')");
    post(0, "query", token, write);
    post(0, "query", token, Map.of("id", "second", "sql", "SELECT 1"));

    post(0, "query", token, write);

    assertThat(sql.rows("TABLE notes")).hasSize(1);
  }

  @Test
  void aBalancersTimeoutIsNotTakenForTheWritesError() {
    browser.executeScript(
        """
        const direct = fetch;
        window.fetch = async (url, options) => {
          const reply = await direct(url, options);
          if (url !== "api/query") return reply;
          window.fetch = direct;
          return Response.json({ message: "Endpoint request timed out" }, { status: 504 });
        };
        """);

    run("INSERT INTO notes VALUES ('passed on')");

    assertThat(lastWords()).contains("INSERT 0 1");
  }

  @Test
  void theDetailsOfARunningJobAreFreshOrSayTheirTime() throws Exception {
    sql.run(
        "SUBMIT JOB long AS CREATE TABLE answers AS SELECT ai_complete('row ' || generate_series(1, 100000))");
    try {
      click("#jobs", "Details");
      eventually(() -> assertThat(text("#details")).contains("model calls"));
      String first = text("#details");

      await()
          .alias("the details change, or have a time of day")
          .atMost(Duration.ofSeconds(8))
          .ignoreExceptions()
          .until(() -> first.matches("(?s).*\\d\\d:\\d\\d.*") || !text("#details").equals(first));
    } finally {
      sql.run("CANCEL JOB long");
    }
  }

  @Test
  void aWriteThatReturnsManyRowsShowsItsCount() {
    run("INSERT INTO notes SELECT generate_series(1, 600) RETURNING 'x'");

    assertThat(lastWords().lines().findFirst()).get().asString().contains("600");
  }

  @Test
  void aWholeResultIsNotCalledItsFirstRows() {
    run("SELECT 'x' FROM generate_series(1, 500)");

    assertThat(lastWords().lines().findFirst())
        .get()
        .asString()
        .doesNotContainIgnoringCase("first");
  }

  @Test
  void aLongerResultIsCalledItsFirstRows() {
    run("SELECT 'x' FROM generate_series(1, 501)");

    assertThat(lastWords()).startsWith("The first 500 rows.");
    assertThat(browser.findElements(By.cssSelector("#result td"))).hasSize(500);
  }

  @Test
  void aLongScriptSaysHowManyResultsAreLeftOut() {
    run("SELECT;".repeat(103));

    assertThat(lastWords()).startsWith("3 earlier results are not shown.");
  }
}
