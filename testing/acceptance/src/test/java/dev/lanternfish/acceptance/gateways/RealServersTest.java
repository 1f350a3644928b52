package dev.lanternfish.acceptance.gateways;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Against other people's servers, from scripts/install-test-tools and Maven. */
@Timeout(180)
class RealServersTest {
  private static final int ROWS = 4000;
  private static final Path HOSTS = Path.of("src/test/resources/gateways/hosts").toAbsolutePath();

  @AutoClose
  private static final TestCluster cluster =
      TestCluster.start(
          1, 1, shape -> shape, Map.of("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + HOSTS));

  @AutoClose
  private final FakeModel model =
      FakeModel.start(Map.of("median", "500ms", "tail_min", "3s", "tail_max", "4s", "quota", 0));

  @AutoClose private final Sql sql = cluster.connect();

  @TempDir private Path directory;

  RealServersTest() throws Exception {}

  @Test
  void nginx() throws Exception {
    try (RealServer nginx = RealServer.nginx(directory, "gateway.test", model.url())) {
      runJobBesideCancels(
          "nginx",
          "url = 'https://gateway.test:%d/v1', ca_file = '%s'"
              .formatted(nginx.port(), directory.resolve("certificate.pem")));
    }
    List<String> addresses = Files.readAllLines(directory.resolve("addresses.log"));
    assertThat(Collections.frequency(addresses, "127.0.0.2"))
        .isBetween(addresses.size() / 4, addresses.size() * 3 / 4);
  }

  @Test
  void jetty() throws Exception {
    try (RealServer jetty = RealServer.jetty(model.url())) {
      runJobBesideCancels("jetty", "url = '%s', http = '2'".formatted(jetty.url()));
    }
  }

  private void runJobBesideCancels(String name, String options) throws Exception {
    sql.run("CREATE GATEWAY %s WITH (%s, requests_per_second = 1200)".formatted(name, options));
    sql.run("CREATE MODEL %1$s WITH (gateway = '%1$s')".formatted(name));
    sql.run(
        """
        SUBMIT JOB %1$s AS CREATE TABLE %1$s AS
        SELECT id, ai_summarize('[tag:job] ' || id, model => '%1$s') FROM generate_series(1, %2$d) id
        """
            .formatted(name, ROWS));
    try (Sql analyst = cluster.connect()) {
      for (int round = 0; round < 5; round++) {
        String tag = "round" + round;
        String query =
            "SELECT count(ai_summarize('[tag:%s] ' || id, model => '%s')) FROM generate_series(1, 500000) id"
                .formatted(tag, name);
        var ended = new FutureTask<>(() -> catchThrowable(() -> analyst.run(query)));
        Thread.startVirtualThread(ended);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> model.client().stats().tag(tag).arrivals >= 400);
        analyst.connection().unwrap(PGConnection.class).cancelQuery();
        assertThat(ended.get()).hasFieldOrPropertyWithValue("SQLState", "57014");
      }
    }
    sql.run("WAIT FOR JOB " + name);

    assertThat(sql.rows("SELECT * FROM %s ORDER BY id".formatted(name)))
        .isEqualTo(
            IntStream.rangeClosed(1, ROWS)
                .mapToObj(id -> List.of("" + id, Answers.to("[tag:job] " + id).text()))
                .toList());
    double hedges =
        sql.number(
            "SELECT max(hedges) FROM system.queries WHERE sql LIKE '%%CREATE TABLE %s AS%%'"
                .formatted(name));
    assertThat(model.client().stats().tag("job").arrivals - hedges).isLessThan(ROWS * 1.002);
    assertThat(model.client().stats().arrivals).as("with the analyst's").isGreaterThan(ROWS + 200);
  }

  @Test
  void llamaCppChats() throws Exception {
    try (RealServer llama = RealServer.llamaCpp(directory, "--parallel 2 --ctx-size 2048")) {
      sql.run("CREATE GATEWAY llama WITH (url = '%s', max_in_flight = 2)".formatted(llama.url()));
      sql.run("CREATE MODEL llama WITH (gateway = 'llama')");
      sql.run("SET model_error_policy = 'null'");

      assertThat(
              sql.rows(
                  """
                  SELECT DISTINCT ai_summarize(t, model => 'llama'), ai_sentiment(t, model => 'llama'),
                    ai_classify(t, ARRAY['other', 'refund'], model => 'llama'),
                    ai_filter(t, 'Is it late?', model => 'llama')
                  FROM (SELECT 'ticket ' || id AS t FROM generate_series(1, 5) id) AS tickets
                  """))
          .containsExactly(List.of("Done", "neutral", "refund", "t"));
      assertThat(sql.rows("SELECT ai_error(ai_summarize(repeat('x', 3000), model => 'llama'))"))
          .asString()
          .contains("input_too_long");
    }
  }

  /** The toy model gives its label one token, whose probability follows from its weights. */
  @Test
  void llamaCppGivesAConfidenceAndAnswersFusedQuestions() throws Exception {
    try (RealServer llama = RealServer.llamaCpp(directory, "--parallel 1 --ctx-size 2048")) {
      sql.run("CREATE GATEWAY rated WITH (url = '%s', max_in_flight = 1)".formatted(llama.url()));
      sql.run(
          "CREATE MODEL rated WITH (gateway = 'rated', logprobs = true, fuse_questions = true)");
      String mood = "ai_sentiment('a ticket', model => 'rated')";
      String late = "ai_filter('a ticket', 'Late?', model => 'rated')";
      assertThat(sql.rows("SELECT %s, %s".formatted(mood, late))).hasToString("[[neutral, t]]");
      assertThat(sql.number("SELECT ai_confidence(%s)".formatted(mood)))
          .isCloseTo(probabilityOf("\"neutral\""), withinPercentage(1));
      assertThat(sql.number("SELECT ai_confidence(%s)".formatted(late)))
          .isCloseTo(probabilityOf("true"), withinPercentage(1));
      assertThat(
              sql.number("SELECT ai_confidence(%s)".formatted(mood.replace("a ticket", "alone"))))
          .isCloseTo(probabilityOf("\"neutral\""), withinPercentage(1));
      assertThat(
              sql.number(
                  "SELECT count(*) FROM system.queries WHERE sql LIKE '%rated%' AND calls = 1"))
          .isEqualTo(2);
    }
  }

  /** A word scores a hundredth of its length, five blanks score -1, and 255 other tokens 0. */
  private static double probabilityOf(String word) {
    double norm = Math.sqrt(320);
    double words =
        IntStream.of(4, 10, 9, 8, 4).mapToDouble(length -> Math.exp(norm * length / 100)).sum();
    return Math.exp(norm * word.length() / 100) / (255 + words);
  }

  @Test
  void llamaCppEmbeds() throws Exception {
    try (RealServer llama = RealServer.llamaCpp(directory, "--embeddings --pooling mean")) {
      sql.run("CREATE GATEWAY local WITH (url = '%s', max_in_flight = 2)".formatted(llama.url()));
      sql.run("CREATE MODEL local WITH (gateway = 'local', kind = 'embedding')");
      sql.run("SET model_error_policy = 'null'");

      // The toy model's vector is the histogram of a text's bytes.
      assertThat(
              sql.rows(
                  """
                  SELECT left(t, 6), cardinality(ai_embed(t)), ai_error(ai_embed(t)) LIKE 'input_too_long%'
                  FROM unnest(ARRAY['zzzzzz', repeat('x', 900), 'abcxyz', 'fedcba']) AS t
                  ORDER BY ai_similarity(t, 'abcdef') DESC NULLS LAST
                  """))
          .hasToString(
              "[[fedcba, 320, null], [abcxyz, 320, null], [zzzzzz, 320, null], [xxxxxx, null, t]]");
    }
  }
}
