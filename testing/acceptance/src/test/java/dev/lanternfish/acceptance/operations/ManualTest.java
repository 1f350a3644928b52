package dev.lanternfish.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.fakemodel.Media;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each page's SQL examples, in order, on a fresh cluster. */
class ManualTest {
  static final Path HOME = Path.of(System.getProperty("lanternfish.home"));
  private static final Pattern EXAMPLE =
      Pattern.compile("^```sql\n(.*?)^```", Pattern.DOTALL | Pattern.MULTILINE);

  static List<String> pages() throws IOException {
    List<String> pages = new ArrayList<>();
    try (Stream<Path> docs = Files.walk(HOME.resolve("docs"));
        Stream<Path> releases = Files.list(HOME.resolve("releases"))) {
      for (Path page :
          Streams.concat(Stream.of(HOME.resolve("README.md")), docs, releases).sorted().toList()) {
        if (page.toString().endsWith(".md") && !examples(page).isEmpty()) {
          pages.add(HOME.relativize(page).toString());
        }
      }
    }
    return pages;
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("pages")
  void examplesRun(String page) throws Exception {
    run(page, examples(HOME.resolve(page)));
  }

  @Test
  void theGettingStartedPagesRunOneAfterAnother() throws Exception {
    StringBuilder script = new StringBuilder();
    for (String page : List.of("first-query", "nightly-job", "failed-rows")) {
      script.append(examples(HOME.resolve("docs/guide/" + page + ".md")));
    }
    run("getting started", script.toString());
  }

  @Test
  void theRecipesRunAfterTheFirstQuery() throws Exception {
    String recipes = Files.readString(HOME.resolve("docs/guide/recipes.md"));
    String models =
        Pattern.compile("`(CREATE MODEL [^`]+)`")
            .matcher(recipes)
            .results()
            .map(found -> found.group(1) + ";\n")
            .collect(joining());
    run(
        "recipes",
        examples(HOME.resolve("docs/guide/first-query.md")) + models + examples(recipes));
  }

  private static void run(String page, String script) throws Exception {
    assertThat(script).as("a test reaches no outside store").doesNotContain("s3://");
    try (TestCluster cluster = TestCluster.start(1, 1);
        Sql sql = cluster.connect()) {
      Path data = cluster.dir().resolve("data");
      String files =
          OvernightJob.writeFiles(
              Tickets.of(600, 1, 3, Tickets.Placement.NATURAL), data.resolve("tickets"));
      Path uploads = Files.createDirectories(data.resolve("uploads"));
      Files.write(uploads.resolve("parcel.png"), Media.sample(MediaType.PNG, "parcel"));
      Files.write(uploads.resolve("call.mp3"), Media.sample(MediaType.MP3, "call"));
      if (!script.contains("CREATE TABLE tickets ")) {
        OvernightJob.load(sql, files);
      }
      if (!script.contains("CREATE GATEWAY main ")) {
        cluster.withModels(1000);
      }
      String local =
          script
              .replaceAll("url = '(?!/data/)[^']*'", "url = '" + cluster.gateway().url() + "'")
              .replace("'/data/", "'" + data + "/");
      Path file = Files.writeString(cluster.dir().resolve("examples.sql"), local);

      ProcessBuilder psql =
          new ProcessBuilder(
                  TestCluster.tool("psql").toString(),
                  "-X",
                  "-b",
                  "-v",
                  "ON_ERROR_STOP=1",
                  "-f",
                  file.toString())
              .directory(cluster.dir().toFile())
              .redirectOutput(ProcessBuilder.Redirect.DISCARD);
      psql.environment().putAll(cluster.nodes().clientEnvironment(0));
      Process run = psql.start();
      String errors = new String(run.getErrorStream().readAllBytes(), UTF_8);

      assertThat(run.waitFor()).as("%s: %s", page, errors).isZero();
    }
  }

  private static String examples(Path page) throws IOException {
    return examples(Files.readString(page));
  }

  static String examples(String markdown) {
    return EXAMPLE
        .matcher(markdown)
        .results()
        .map(example -> example.group(1))
        .collect(joining("\n"));
  }
}
