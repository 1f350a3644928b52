package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.calls.answers.SyntheticAnswers;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.ObjectStore;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Doubles the owners of many stored answers, half of which are still to be compacted. Analysts then
 * ask about stored texts, while one statement after another buys new answers.
 */
final class OwnerChange {
  private static final int STORED_TEXTS = 100_000;
  private static final int TEXTS_IN_A_QUERY = 100;
  private static final int NEW_TEXTS_AT_ONCE = 5000;
  private static final int ANALYSTS = 4;
  private static final Duration THINKING = Duration.ofMillis(250);

  /** Counts the rows that have the fake model's answer to their own text. */
  private static final String ASK =
      """
      SELECT count(*) FILTER (WHERE ai_complete(t)
        = 'A' || left(encode(sha256(convert_to(t, 'UTF8')), 'hex'), 16))
      FROM (SELECT '%s ' || i AS t FROM generate_series(%d, %d) i) texts""";

  private OwnerChange() {}

  /** Runs on a new cluster that starts with half the workers, and prints what it has measured. */
  static void run(RigOptions options, int workers, long storedAnswers, Duration time)
      throws Exception {
    options.workers = Math.ceilDiv(workers, 2);
    try (Rig rig = new Rig(options)) {
      try (Sql sql = rig.connect()) {
        ask(sql, "stored", 0, STORED_TEXTS);
      }
      rig.cluster().down();
      try (ObjectStore store = rig.openStore()) {
        var answers = new SyntheticAnswers(store);
        answers.add(storedAnswers / 2, true);
        answers.add(storedAnswers / 2, false);
      }
      rig.cluster().up();
      try (Sql sql = rig.connect()) {
        ask(sql, "stored", 0, TEXTS_IN_A_QUERY);
      }
      rig.cluster().up(rig.cluster().shape().orElseThrow().withWorkers(workers));

      try (var watch = NodeWatch.of(rig)) {
        double[] waits = askFor(rig, System.nanoTime() + time.toNanos());
        NodeCounts counts = watch.sinceStart();
        System.out.printf(
            "%d workers become %d, on %,d stored answers%n%s"
                + "%,d requests; %,d queries of stored answers, median %.2f s, longest %.2f s%n",
            options.workers,
            workers,
            storedAnswers,
            counts.table(),
            counts.requests(),
            waits.length,
            waits[waits.length / 2],
            waits[waits.length - 1]);
      }
    }
  }

  /** Returns the seconds that each query of stored answers took, in rising order. */
  private static double[] askFor(Rig rig, long endNanos) throws Exception {
    List<Callable<List<Double>>> sessions = new ArrayList<>();
    sessions.add(() -> buy(rig, endNanos));
    for (int i = 0; i < ANALYSTS; i++) {
      sessions.add(() -> askAgain(rig, endNanos));
    }
    List<Double> waits = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<Double>> session : threads.invokeAll(sessions)) {
        waits.addAll(session.get());
      }
    }
    return waits.stream().mapToDouble(Double::doubleValue).sorted().toArray();
  }

  private static List<Double> buy(Rig rig, long endNanos) throws SQLException {
    try (Sql sql = rig.connect()) {
      for (int first = 0; System.nanoTime() < endNanos; first += NEW_TEXTS_AT_ONCE) {
        ask(sql, "new", first, NEW_TEXTS_AT_ONCE);
      }
    }
    return List.of();
  }

  private static List<Double> askAgain(Rig rig, long endNanos)
      throws SQLException, InterruptedException {
    List<Double> waits = new ArrayList<>();
    try (Sql sql = rig.connect()) {
      // So a query fails if it would buy a stored answer again.
      sql.run("SET max_model_calls = 0");
      while (System.nanoTime() < endNanos) {
        int first = ThreadLocalRandom.current().nextInt(STORED_TEXTS - TEXTS_IN_A_QUERY);
        long start = System.nanoTime();
        ask(sql, "stored", first, TEXTS_IN_A_QUERY);
        waits.add((System.nanoTime() - start) / 1e9);
        Thread.sleep(THINKING);
      }
    }
    return waits;
  }

  private static void ask(Sql sql, String text, int first, int count) throws SQLException {
    checkState(
        sql.number(ASK.formatted(text, first, first + count - 1)) == count,
        "a row has a wrong answer");
  }
}
