package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Uses the console in Chromium. Each test leaves a picture in target/screenshots. */
class ConsoleTest {
  private static final OvernightJob JOB =
      new OvernightJob(Tickets.of(60_000, 1, 1, Tickets.Placement.NATURAL));

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(200);

  @AutoClose("quit")
  private static final ChromeDriver browser = startBrowser();

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      OvernightJob.load(
          sql, OvernightJob.writeFiles(JOB.tickets(), cluster.dir().resolve("tickets")));
      sql.run(
          "CREATE USER ana PASSWORD 'her-password'; GRANT SELECT ON tickets TO ana; GRANT USAGE ON MODEL small TO ana");
    }
  }

  @AfterEach
  void takePicture(TestInfo test) throws Exception {
    Path pictures = Files.createDirectories(Path.of("target/screenshots"));
    Files.write(
        pictures.resolve(test.getTestMethod().orElseThrow().getName() + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
    browser.executeScript("sessionStorage.clear()");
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
      click("#jobs", "Cancel");

      eventually(
          () ->
              assertThat(sql.rows("SELECT state FROM system.jobs"))
                  .containsExactly(List.of("cancelled")));
    }
  }

  @Test
  void aLostNodeIsShownUntilItIsBack() throws Exception {
    cluster.nodes().nodes().getLast().kill();
    signIn("ana", "her-password");
    eventually(() -> assertThat(text("#nodes")).contains("worker-1: lost at"));

    cluster.nodes().up();

    eventually(() -> assertThat(text("#nodes")).contains("worker-1").doesNotContain("lost"));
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
  }

  private static void signIn(String user, String password) throws Exception {
    browser.get("http://127.0.0.1:" + cluster.nodes().nodes().getFirst().status().httpPort());
    eventually(() -> find("[name=user]").sendKeys(user));
    find("[name=password]").sendKeys(password);
    click("#sign-in", "Sign in");
  }

  private static void run(String sql) {
    eventually(() -> find("[name=sql]").sendKeys(sql));
    click("#query", "Run");
  }

  private static void click(String within, String label) {
    eventually(() -> find(within).findElement(By.xpath(".//button[.='" + label + "']")).click());
  }

  private static WebElement find(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  private static String text(String selector) {
    return find(selector).getText();
  }

  /** The page redraws itself, so an element may be missing or stale for a moment. */
  private static void eventually(ThrowingRunnable check) {
    await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(check);
  }

  private static ChromeDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--window-size=1400,1200");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
        options);
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(dir -> new File(dir, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    program + " is not on the PATH; run scripts/install-test-tools"));
  }
}
