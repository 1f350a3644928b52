package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.quota.ScriptedGateway;
import dev.lanternfish.acceptance.quota.ScriptedGateway.Reply;
import dev.lanternfish.cli.demo.Sql;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two statements share slow calls that fail at first, while changes of the quota move shards. */
class SharedFailuresTest {
  private static final Reply FILTERED =
      new Reply(
          200,
          Map.of(
              "choices",
              List.of(
                  Map.of("message", Map.of("content", "x"), "finish_reason", "content_filter"))));

  private final AtomicLongMap<String> requests = AtomicLongMap.create();

  @AutoClose private final ScriptedGateway gateway = new ScriptedGateway(this::reply);
  @AutoClose private final TestCluster cluster = TestCluster.start(3, 1);
  @AutoClose private final Sql sql = cluster.connect();

  SharedFailuresTest() throws Exception {}

  private Reply reply(ScriptedGateway.Request request) {
    String text = request.body().findValues("content").getLast().asText();
    long number = requests.incrementAndGet(text);
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
    return number == 1 && text.matches("text \\d*[02468]")
        ? FILTERED
        : Reply.answer("a" + number, 1);
  }

  @Test
  void eachHasOneOutcomeForAText() throws Exception {
    sql.run(
        "CREATE GATEWAY slow WITH (url = '%s', http = '1.1', requests_per_second = 400)"
            .formatted(gateway.url()));
    sql.run("CREATE MODEL slow WITH (gateway = 'slow'); CREATE TABLE t (k int)");
    for (int file = 0; file < 6; file++) {
      sql.run("INSERT INTO t SELECT id / 40 + id % 40 * 15 FROM generate_series(1, 100000) id");
    }

    try (var sessions = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Double>> mixed =
          Stream.of("one", "other")
              .map(table -> sessions.submit(() -> textsWithTwoOutcomes(table)))
              .toList();
      var moves = new AtomicInteger();
      await()
          .pollInterval(Duration.ofSeconds(2))
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                sql.run(
                    "ALTER GATEWAY slow SET (requests_per_second = %d)"
                        .formatted(moves.getAndIncrement() % 2 == 0 ? 1100 : 400));
                return mixed.stream().allMatch(Future::isDone);
              });

      assertThat(mixed).map(Future::get).containsOnly(0.0);
    }
  }

  private double textsWithTwoOutcomes(String table) throws Exception {
    try (Sql session = cluster.connect()) {
      session.run(
          "SET model_hedging = off; SET model_error_policy = 'null'; SET small_table_rows = 0; SET statement_timeout = '100s'");
      session.run(
          "CREATE TABLE %s AS SELECT k, ai_complete('text ' || k) AS a FROM t".formatted(table));
      return session.number(
          "SELECT count(*) FROM (SELECT FROM %s GROUP BY k HAVING count(DISTINCT coalesce(a, '')) > 1) mixed"
              .formatted(table));
    }
  }
}
