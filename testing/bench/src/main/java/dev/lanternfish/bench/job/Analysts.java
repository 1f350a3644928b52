package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.Answers;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;

/**
 * Users who each hold a connection, and now and then ask about 100 tickets that no one has asked
 * about.
 */
final class Analysts {
  static final String TAG = "analyst";
  static final int LIMIT = 100;

  private static final String PASSWORD = "benchmark-only";
  private static final int MAX_ATTEMPTS = 5;

  /** The seconds that each query took, retries included, and the SQLSTATEs that were retried. */
  record Waits(double[] sortedSeconds, Map<String, Integer> retried) {
    double percentile(double percent) {
      return sortedSeconds[(int) Math.ceil(sortedSeconds.length * percent / 100) - 1];
    }

    @Override
    public String toString() {
      return "%,d queries: p50 %.2f s, p99 %.2f s, worst %.2f s; retried %s"
          .formatted(
              sortedSeconds.length, percentile(50), percentile(99), percentile(100), retried);
    }
  }

  private final Rig rig;
  private final Duration meanPause;
  private final Queue<Double> seconds = new ConcurrentLinkedQueue<>();
  private final Map<String, Integer> retried = new ConcurrentHashMap<>();
  private final CountDownLatch stop = new CountDownLatch(1);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> users = new ArrayList<>();

  static void createUsers(Rig rig, int count) throws SQLException {
    try (Sql sql = rig.connect()) {
      for (int i = (int) sql.number("SELECT count(*) FROM pg_roles WHERE rolname LIKE 'analyst%'");
          i < count;
          i++) {
        sql.run(
            "CREATE USER analyst%1$d PASSWORD '%2$s'; GRANT SELECT ON tickets TO analyst%1$d; GRANT USAGE ON MODEL small TO analyst%1$d"
                .formatted(i, PASSWORD));
      }
    }
  }

  /** Connects them all, then lets them begin. */
  Analysts(Rig rig, int count, Duration meanPause) throws SQLException {
    this.rig = rig;
    this.meanPause = meanPause;
    List<Sql> connections = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      connections.add(rig.connect("analyst" + i, PASSWORD));
    }
    for (int i = 0; i < count; i++) {
      int user = i;
      users.add(threads.submit(() -> work("analyst" + user, connections.get(user))));
    }
  }

  Waits finish() throws ExecutionException, InterruptedException {
    stop.countDown();
    for (Future<?> user : users) {
      user.get();
    }
    threads.close();
    return new Waits(
        seconds.stream().flatMapToDouble(DoubleStream::of).sorted().toArray(), retried);
  }

  private boolean work(String user, Sql first) throws SQLException, InterruptedException {
    Sql sql = first;
    while (!stop.await(
        (long) (meanPause.toMillis() * ThreadLocalRandom.current().nextExponential()),
        TimeUnit.MILLISECONDS)) {
      long start = System.nanoTime();
      for (int attempt = 1; ; attempt++) {
        try {
          sql = sql.connection().isClosed() ? rig.connect(user, PASSWORD) : sql;
          ask(sql);
          break;
        } catch (SQLException e) {
          String state = String.valueOf(e.getSQLState());
          if (attempt == MAX_ATTEMPTS || !state.matches("08...|40001|57P..")) {
            throw e;
          }
          retried.merge(state, 1, Integer::sum);
        }
      }
      seconds.add((System.nanoTime() - start) / 1e9);
    }
    sql.close();
    return true;
  }

  private void ask(Sql sql) throws SQLException {
    Tickets tickets = rig.job.tickets();
    long from =
        ThreadLocalRandom.current().nextLong(tickets.firstOfLastMonth(), tickets.rows() - LIMIT);
    String prompt =
        "[tag:%s] Question %x about ticket ".formatted(TAG, ThreadLocalRandom.current().nextLong());
    var rows =
        sql.rows(
            "SELECT id, ai_complete('%s' || id || ': ' || body) FROM tickets WHERE id >= %d LIMIT %d"
                .formatted(prompt, from, LIMIT));
    checkState(rows.size() == LIMIT, "LIMIT %s gave %s rows", LIMIT, rows.size());
    for (var row : rows) {
      long id = Long.parseLong(row.get(0));
      checkState(
          id >= from
              && Answers.to(prompt + id + ": " + tickets.get(id).body())
                  .text(rig.job.variant().answerTokens())
                  .equals(row.get(1)),
          "ticket %s has a wrong answer",
          id);
    }
  }
}
