package dev.lanternfish.bench.job;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Futures;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.bench.job.AnalystQuestion.Kind;
import dev.lanternfish.bench.session.RetryingSession;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Users who each hold a connection, and now and then ask an {@link AnalystQuestion}. */
final class Analysts {
  static final String PASSWORD = "benchmark-only";

  private static final int STATEMENTS_A_COMMIT = 50;

  /**
   * @param seconds retries included
   * @param accuracy see {@link AnalystQuestion#ask}
   * @param failures the SQLSTATE of each attempt that failed
   * @param steps the seconds that its coordinator has accounted for, see {@link TimeNotice}, and
   *     those of failed tries and of logging in again
   */
  record Query(
      Instant start,
      double seconds,
      Kind kind,
      double accuracy,
      List<String> failures,
      Map<String, Double> steps) {
    boolean overlaps(Instant from, Instant to) {
      return start.isBefore(to) && start.plusMillis((long) (seconds * 1e3)).isAfter(from);
    }
  }

  /** The queries, and the SQLSTATEs that were retried. */
  record Waits(List<Query> queries, Multiset<String> retried) {
    Waits of(Predicate<Query> which) {
      return new Waits(queries.stream().filter(which).toList(), retried);
    }

    double percentile(double percent) {
      double[] sorted = queries.stream().mapToDouble(Query::seconds).sorted().toArray();
      return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(sorted.length * percent / 100) - 1];
    }

    /** How many queries failed first with each SQLSTATE. */
    Multiset<String> failed() {
      return queries.stream()
          .flatMap(query -> query.failures.stream().limit(1))
          .collect(toImmutableMultiset());
    }

    /** The calls that they need, on average. */
    long neededCalls() {
      return queries.stream().mapToLong(query -> query.kind.neededCalls).sum();
    }

    /** Where the queries spent their time that lie between these percentiles. */
    String steps(double from, double to) {
      double least = percentile(from);
      double most = percentile(to);
      return TimeNotice.mean(of(query -> query.seconds >= least && query.seconds <= most).queries);
    }

    String times() {
      return "%,d queries: p50 %.2f s, p99 %.2f s, worst %.2f s"
          .formatted(queries.size(), percentile(50), percentile(99), percentile(100));
    }

    @Override
    public String toString() {
      return times() + "; retried " + retried;
    }
  }

  private final Rig rig;
  private final Duration meanPause;
  private final Map<Kind, Double> otherQuestions;
  private final Queue<Query> queries = new ConcurrentLinkedQueue<>();
  private final Multiset<String> retried = ConcurrentHashMultiset.create();
  private final CountDownLatch stop = new CountDownLatch(1);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> users = new ArrayList<>();

  static void createUsers(Rig rig, int count) throws SQLException {
    int existing;
    try (Sql sql = rig.connect()) {
      existing = (int) sql.number("SELECT count(*) FROM pg_roles WHERE rolname LIKE 'analyst%'");
    }
    runForEach(
        rig,
        IntStream.range(existing, count),
        i ->
            "CREATE USER analyst%1$d PASSWORD '%2$s'; GRANT SELECT ON tickets TO analyst%1$d; GRANT USAGE ON MODEL small TO analyst%1$d"
                .formatted(i, PASSWORD));
  }

  /** Deals them out to resource groups of these weights. */
  static void divideIntoGroups(Rig rig, int count, int[] weights) throws SQLException {
    try (Sql sql = rig.connect()) {
      var existing = sql.rows("SELECT name FROM system.resource_groups");
      for (int i = 0; i < weights.length; i++) {
        if (!existing.contains(List.of("team" + i))) {
          sql.run("CREATE RESOURCE GROUP team%d WITH (weight = %d)".formatted(i, weights[i]));
        }
      }
    }
    runForEach(
        rig,
        IntStream.range(0, count),
        i -> "ALTER USER analyst%d SET resource_group = team%d".formatted(i, i % weights.length));
  }

  /** Each statement waits for a read of the catalog, which sessions side by side share. */
  private static void runForEach(Rig rig, IntStream users, IntFunction<String> statement)
      throws SQLException {
    sideBySide(
        Lists.partition(users.mapToObj(statement).toList(), STATEMENTS_A_COMMIT),
        some -> {
          try (Sql sql = rig.connect()) {
            sql.run(String.join("; ", some));
          }
        });
  }

  interface Task<T> {
    void run(T item) throws SQLException, InterruptedException;
  }

  static <T> void sideBySide(List<T> items, Task<T> task) throws SQLException {
    List<Future<?>> runs = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (T item : items) {
        runs.add(
            threads.submit(
                () -> {
                  task.run(item);
                  return true;
                }));
      }
    }
    for (Future<?> run : runs) {
      Futures.getChecked(run, SQLException.class);
    }
  }

  /**
   * Connects them all, then lets them begin.
   *
   * @param otherQuestions the share of each kind of question. The rest are small ones
   */
  Analysts(Rig rig, int count, Duration meanPause, Map<Kind, Double> otherQuestions)
      throws SQLException, InterruptedException {
    this.otherQuestions = otherQuestions;
    this.rig = rig;
    this.meanPause = meanPause;
    List<RetryingSession> sessions = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String user = "analyst" + i;
      sessions.add(
          new RetryingSession(() -> TimeNotice.askFor(rig.connect(user, PASSWORD)), retried));
    }
    sideBySide(sessions, session -> session.call(Sql::connection));
    sessions.forEach(session -> users.add(threads.submit(() -> work(session))));
  }

  /** Waits for the open queries. Fails if any query failed for good, or had a wrong answer. */
  @CanIgnoreReturnValue
  Waits finish() throws ExecutionException, InterruptedException {
    stop.countDown();
    threads.close();
    for (Future<?> user : users) {
      user.get();
    }
    return waitsAfter(0);
  }

  /** Of the queries that have ended, but for the first so many. */
  Waits waitsAfter(int first) {
    return new Waits(queries.stream().skip(first).toList(), retried);
  }

  private boolean work(RetryingSession session) throws SQLException, InterruptedException {
    try (session) {
      while (!stop.await(
          (long) (meanPause.toMillis() * ThreadLocalRandom.current().nextExponential()),
          TimeUnit.MILLISECONDS)) {
        Instant begun = Instant.now();
        long start = System.nanoTime();
        Kind kind = randomKind();
        var question = AnalystQuestion.random(rig.job, kind);
        List<String> failures = new ArrayList<>();
        Map<String, Double> steps = new HashMap<>();
        Stopwatch clock = Stopwatch.createStarted();
        double accuracy =
            session.call(
                sql -> {
                  if (!failures.isEmpty()) {
                    steps.merge("login", lap(clock), Double::sum);
                  }
                  try {
                    return question.ask(
                        new Sql(sql.connection(), notice -> TimeNotice.add(notice, steps)));
                  } catch (SQLException e) {
                    failures.add(String.valueOf(e.getSQLState()));
                    steps.merge("failed_tries", lap(clock), Double::sum);
                    throw e;
                  }
                });
        queries.add(
            new Query(begun, (System.nanoTime() - start) / 1e9, kind, accuracy, failures, steps));
      }
    }
    return true;
  }

  private static double lap(Stopwatch clock) {
    double seconds = clock.elapsed().toNanos() / 1e9;
    clock.reset().start();
    return seconds;
  }

  private Kind randomKind() {
    double draw = ThreadLocalRandom.current().nextDouble();
    for (var share : otherQuestions.entrySet()) {
      draw -= share.getValue();
      if (draw < 0) {
        return share.getKey();
      }
    }
    return Kind.SMALL;
  }
}
