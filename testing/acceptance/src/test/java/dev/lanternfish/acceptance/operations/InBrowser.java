package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.core.Json;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A cluster with its console in Chromium. Each test leaves a picture in target/screenshots. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class InBrowser {
  @AutoClose final TestCluster cluster = TestCluster.start(2, 2).withModels(200);

  @AutoClose("quit")
  final ChromeDriver browser = startBrowser();

  @AfterEach
  void takePicture(TestInfo test) throws Exception {
    Path pictures = Files.createDirectories(Path.of("target/screenshots"));
    Files.write(
        pictures.resolve(test.getTestMethod().orElseThrow().getName() + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
    browser.executeScript("sessionStorage.clear()");
  }

  /** Returns the reply, once it is no longer that the statement is running. */
  JsonNode post(int coordinator, String action, String token, Map<String, String> body)
      throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(address(coordinator) + "/api/" + action))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(body)));
    try (var http = HttpClient.newHttpClient()) {
      JsonNode reply =
          Json.MAPPER.readTree(
              http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
      return reply.path("running").asBoolean() ? post(coordinator, action, token, body) : reply;
    }
  }

  String address(int coordinator) throws IOException {
    return "http://127.0.0.1:" + cluster.nodes().nodes().get(coordinator).status().httpPort();
  }

  void signIn(String user, String password) throws Exception {
    browser.get(address(0));
    eventually(() -> find("[name=user]").sendKeys(user));
    find("[name=password]").sendKeys(password);
    click("#sign-in", "Sign in");
  }

  void run(String sql) {
    type(sql);
    click("#query", "Run");
  }

  void runFor(String sql, String result) {
    run(sql);
    eventually(() -> assertThat(text("#result")).contains(result));
  }

  void type(String sql) {
    eventually(() -> find("[name=sql]").clear());
    find("[name=sql]").sendKeys(sql);
  }

  WebElement button(String within, String label) {
    return find(within).findElement(By.xpath(".//button[.='" + label + "']"));
  }

  void click(String within, String label) {
    eventually(() -> button(within, label).click());
  }

  WebElement find(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  String text(String selector) {
    return find(selector).getText();
  }

  /** The page redraws itself, so an element may be missing or stale for a moment. */
  static void eventually(ThrowingRunnable check) {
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
