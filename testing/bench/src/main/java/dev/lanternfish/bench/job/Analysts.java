package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.Answers;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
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
import java.util.function.Predicate;

/**
 * Users who each hold a connection, and now and then ask about 100 tickets that no one has asked
 * about.
 */
final class Analysts {
  static final String TAG = "analyst";
  static final int LIMIT = 100;

  static final String PASSWORD = "benchmark-only";

  private static final int EXAMPLES = 10;
  private static final int TRUE_PERCENT = 20;
  private static final int MAX_ATTEMPTS = 5;

  /**
   * @param seconds retries included
   * @param filtered whether it had a model predicate
   */
  record Query(Instant start, double seconds, boolean filtered) {}

  /** The queries, and the SQLSTATEs that were retried. */
  record Waits(List<Query> queries, Map<String, Integer> retried) {
    Waits of(Predicate<Query> which) {
      return new Waits(queries.stream().filter(which).toList(), retried);
    }

    double percentile(double percent) {
      double[] sorted = queries.stream().mapToDouble(Query::seconds).sorted().toArray();
      return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(sorted.length * percent / 100) - 1];
    }

    /** The calls that they need, on average. */
    long neededCalls() {
      return queries.stream()
          .mapToLong(query -> query.filtered ? EXAMPLES * 100 / TRUE_PERCENT : LIMIT)
          .sum();
    }

    @Override
    public String toString() {
      return "%,d queries: p50 %.2f s, p99 %.2f s, worst %.2f s; retried %s"
          .formatted(queries.size(), percentile(50), percentile(99), percentile(100), retried);
    }
  }

  private final Rig rig;
  private final Duration meanPause;
  private final double filteredShare;
  private final Queue<Query> queries = new ConcurrentLinkedQueue<>();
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

  /**
   * Connects them all, then lets them begin.
   *
   * @param filteredShare of the queries, which look for ten examples with a model predicate instead
   */
  Analysts(Rig rig, int count, Duration meanPause, double filteredShare) throws SQLException {
    this.filteredShare = filteredShare;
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
    return waitsAfter(0);
  }

  /** Of the queries that have ended, but for the first so many. */
  Waits waitsAfter(int first) {
    return new Waits(queries.stream().skip(first).toList(), retried);
  }

  private boolean work(String user, Sql first) throws SQLException, InterruptedException {
    Sql sql = first;
    while (!stop.await(
        (long) (meanPause.toMillis() * ThreadLocalRandom.current().nextExponential()),
        TimeUnit.MILLISECONDS)) {
      Instant begun = Instant.now();
      long start = System.nanoTime();
      boolean filtered = ThreadLocalRandom.current().nextDouble() < filteredShare;
      for (int attempt = 1; ; attempt++) {
        try {
          sql = sql.connection().isClosed() ? rig.connect(user, PASSWORD) : sql;
          ask(sql, filtered);
          break;
        } catch (SQLException e) {
          String state = String.valueOf(e.getSQLState());
          if (attempt == MAX_ATTEMPTS || !state.matches("08...|40001|57P..")) {
            throw e;
          }
          retried.merge(state, 1, Integer::sum);
        }
      }
      queries.add(new Query(begun, (System.nanoTime() - start) / 1e9, filtered));
    }
    sql.close();
    return true;
  }

  private void ask(Sql sql, boolean filtered) throws SQLException {
    Tickets tickets = rig.job.tickets();
    long from =
        ThreadLocalRandom.current()
            .nextLong(tickets.firstOfLastMonth(), tickets.rows() - 10 * LIMIT);
    String prompt =
        "[tag:%s] Question %x about ticket ".formatted(TAG, ThreadLocalRandom.current().nextLong());
    if (filtered) {
      findExamples(sql, tickets, from, prompt);
    } else {
      askAboutEach(sql, tickets, from, prompt);
    }
  }

  private static void findExamples(Sql sql, Tickets tickets, long from, String prompt)
      throws SQLException {
    var rows =
        sql.rows(
            "SELECT id FROM tickets WHERE id >= %d AND ai_filter('%s' || id || ': ' || body, 'Late?') LIMIT %d"
                .formatted(from, prompt, EXAMPLES));
    checkState(rows.stream().distinct().count() == EXAMPLES, "LIMIT %s gave %s", EXAMPLES, rows);
    for (var row : rows) {
      long id = Long.parseLong(row.get(0));
      checkState(
          id >= from && Answers.to(prompt + id + ": " + tickets.get(id).body()).yes(TRUE_PERCENT),
          "ticket %s does not pass",
          id);
    }
  }

  private void askAboutEach(Sql sql, Tickets tickets, long from, String prompt)
      throws SQLException {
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
