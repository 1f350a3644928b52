package dev.lanternfish.acceptance.execution;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A lost worker fails no small query, whether it scanned for it or made its calls. */
class SmallQueryLossTest {
  private static final int ROWS = 1200;
  private static final int ASKED = 60;

  /** Each gives that many ids from the first on, with their summaries. */
  private static final List<String> SHAPES =
      List.of(
          "SELECT id, ai_summarize(body) FROM tickets WHERE id >= %d LIMIT %d",
          "SELECT id, ai_summarize(body) FROM tickets WHERE id >= %d ORDER BY id LIMIT %d",
          "SELECT id, ai_summarize(body) FROM tickets WHERE id >= %1$d AND id < %1$d + %2$d",
          "SELECT id, ai_summarize(body) FROM tickets WHERE id >= %d AND ai_filter(body, 'any?') LIMIT %d");

  @AutoClose private final TestCluster cluster = TestCluster.start(3, 1).withModels(1500);
  private final Rig rig = new Rig(cluster);
  private final AtomicBoolean over = new AtomicBoolean();
  private final AtomicInteger ended = new AtomicInteger();

  @Test
  void everyShapeOutlivesTwoKills() throws Exception {
    rig.createTickets("tickets", 6, ROWS / 6);
    cluster.gateway().configure(Map.of("true_percent", 100));
    List<Future<Integer>> analysts =
        IntStream.range(0, 4 * SHAPES.size())
            .mapToObj(analyst -> Rig.inBackground(() -> keepAsking(analyst)))
            .toList();

    for (LocalNode victim : rig.workers().subList(0, 2)) {
      awaitQueries(analysts);
      victim.kill();
    }
    awaitQueries(analysts);
    over.set(true);

    for (Future<Integer> analyst : analysts) {
      assertThat(analyst.get(2, MINUTES)).isPositive();
    }
  }

  private void awaitQueries(List<Future<Integer>> analysts) {
    int wanted = ended.get() + 2 * analysts.size();
    Rig.eventually()
        .until(() -> ended.get() >= wanted || analysts.stream().anyMatch(Future::isDone));
  }

  /** Half of the analysts use a cursor, whose first fetch takes the whole result. */
  private int keepAsking(int analyst) throws Exception {
    int queries = 0;
    try (Sql sql = rig.connectCold();
        Statement statement = sql.connection().createStatement()) {
      boolean fetches = analyst / SHAPES.size() % 2 == 1;
      sql.connection().setAutoCommit(!fetches);
      statement.setFetchSize(fetches ? 2 * ASKED : 0);
      for (; !over.get(); queries++) {
        int first = 1 + (71 * analyst + 13 * queries) % (ROWS - ASKED);
        String query = SHAPES.get(analyst % SHAPES.size()).formatted(first, ASKED);
        List<List<String>> rows = new ArrayList<>();
        try (ResultSet result = statement.executeQuery(query)) {
          while (result.next()) {
            assertThat(result.getLong(1)).isGreaterThanOrEqualTo(first);
            rows.add(List.of(result.getString(1), result.getString(2)));
          }
        }
        assertThat(rows).as(query).hasSize(ASKED);
        Rig.assertOwnAnswers(rows);
        ended.incrementAndGet();
      }
    }
    return queries;
  }
}
