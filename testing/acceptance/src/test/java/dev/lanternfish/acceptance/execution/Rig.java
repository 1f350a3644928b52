package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.Answers;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.awaitility.core.ConditionFactory;

/** What the tests of this package do to a cluster, and see of it from outside. */
public record Rig(TestCluster cluster) {
  static final String BUFFERED_BYTES = "lanternfish_node_buffered_bytes";

  static ConditionFactory eventually() {
    return await().pollInterval(Duration.ofMillis(50)).atMost(Duration.ofMinutes(2));
  }

  static <T> Future<T> inBackground(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }

  /** Waits until a count that has begun to rise stands still for a second. */
  static long settled(Callable<Long> count) {
    AtomicLong last = new AtomicLong();
    eventually()
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> last.getAndSet(count.call()) == last.get() && last.get() > 0);
    return last.get();
  }

  static String body(long id) {
    return "ticket " + id;
  }

  /** Rows of an id and the summary of its body. */
  static void assertOwnAnswers(List<List<String>> rows) {
    assertThat(rows).extracting(List::getFirst).doesNotHaveDuplicates();
    assertThat(rows)
        .allSatisfy(
            row ->
                assertThat(row.get(1))
                    .isEqualTo(Answers.to(body(Long.parseLong(row.getFirst()))).text()));
  }

  /** Ids from 1, each with a body of its own, in so many files. */
  void createTickets(String table, int files, int rowsPerFile) throws IOException, SQLException {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE %s (id bigint, body text)".formatted(table));
      for (int file = 0; file < files; file++) {
        sql.run(
            "INSERT INTO %s SELECT i, 'ticket ' || i FROM generate_series(%d, %d) AS i"
                .formatted(table, file * rowsPerFile + 1, (file + 1) * rowsPerFile));
      }
    }
  }

  /** A session that no earlier statement's answers can serve. */
  Sql connectCold() throws IOException, SQLException {
    Sql sql = cluster.connect();
    sql.run("SET model_cache = 'off'");
    return sql;
  }

  long calls() {
    return cluster.gateway().stats().arrivals;
  }

  List<LocalNode> workers() throws IOException {
    return cluster.nodes().nodes(Role.WORKER);
  }

  /** The largest figure that any worker reports. */
  long workerMetric(String name) throws IOException {
    return workerMetrics(name).getMax();
  }

  LongSummaryStatistics workerMetrics(String name) throws IOException {
    LongSummaryStatistics figures = new LongSummaryStatistics();
    for (LocalNode worker : workers()) {
      URI metrics = URI.create("http://127.0.0.1:%d/metrics".formatted(worker.status().httpPort()));
      try (InputStream in = metrics.toURL().openStream()) {
        String line =
            new String(in.readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .filter(each -> each.startsWith(name))
                .findFirst()
                .orElseThrow();
        figures.accept((long) Double.parseDouble(line.substring(line.lastIndexOf(' '))));
      }
    }
    return figures;
  }

  public static void signal(String name, LocalNode node) throws IOException, InterruptedException {
    String pid = Long.toString(node.process().orElseThrow().pid());
    assertThat(new ProcessBuilder("bash", "-c", "kill -\"$0\" \"$1\"", name, pid).start().waitFor())
        .isZero();
  }
}
