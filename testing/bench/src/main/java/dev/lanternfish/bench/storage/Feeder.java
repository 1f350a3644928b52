package dev.lanternfish.bench.storage;

import com.google.common.base.Stopwatch;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cluster.Member.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Many writers that insert a few rows each into one table, beside one client that updates scattered
 * rows of it and one that writes to the table {@code other}.
 */
final class Feeder {
  static final int ROWS_PER_COMMIT = 10;
  private static final int COMMITS_PER_UPDATE = 100;

  /**
   * @param row the values of the row with a number
   * @param update changes the row with a number
   */
  record Target(String table, String row, String update) {
    String insert(int commit) {
      return IntStream.range(0, ROWS_PER_COMMIT)
          .mapToObj(i -> row.formatted(commit * ROWS_PER_COMMIT + i))
          .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
    }
  }

  private interface Step {
    void take(Sql session) throws Exception;
  }

  final Timings inserts = new Timings("an insert");
  final Timings others = new Timings("an insert into another table");
  private final Timings updates = new Timings("an update of one row");
  private final AtomicInteger next = new AtomicInteger();
  private final AtomicInteger updatedRows = new AtomicInteger();
  private final Target target;

  Feeder(Target target) {
    this.target = target;
  }

  /** Feeds until the condition holds. Prints the times, and returns the commits a second. */
  double run(LocalCluster cluster, int writers, BooleanSupplier done) throws Exception {
    List<Step> clients = new ArrayList<>(Collections.<Step>nCopies(writers, this::insert));
    clients.addAll(List.of(this::insertElsewhere, this::updateIfDue));
    int coordinators = cluster.nodes(Role.COORDINATOR).size();

    Stopwatch elapsed = Stopwatch.createStarted();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> running = new ArrayList<>();
      for (Step step : clients) {
        int coordinator = running.size() % coordinators;
        running.add(
            threads.submit(
                () -> {
                  try (Sql session = new Sql(cluster.connect(coordinator))) {
                    while (!done.getAsBoolean()) {
                      step.take(session);
                    }
                  }
                  return true;
                }));
      }
      for (Future<?> client : running) {
        client.get();
      }
    }

    double rate = inserts.count() * 1e3 / elapsed.elapsed().toMillis();
    System.out.printf("%d writers: %.1f commits/s%n", writers, rate);
    List.of(inserts, others, updates).forEach(Timings::print);
    return rate;
  }

  int rows() {
    return inserts.count() * ROWS_PER_COMMIT;
  }

  int updatedRows() {
    return updatedRows.get();
  }

  private void insert(Sql session) throws Exception {
    String insert = target.insert(next.getAndIncrement());
    inserts.time(() -> session.run(insert));
  }

  private void insertElsewhere(Sql session) throws Exception {
    others.time(() -> session.run("INSERT INTO other VALUES (1)"));
    Thread.sleep(200);
  }

  private void updateIfDue(Sql session) throws Exception {
    int commits = next.get();
    if (commits / COMMITS_PER_UPDATE > updates.count()) {
      String update =
          target.update.formatted(ThreadLocalRandom.current().nextInt(commits * ROWS_PER_COMMIT));
      updates.time(() -> updatedRows.addAndGet(session.rows(update + " RETURNING id").size()));
    }
    Thread.sleep(50);
  }
}
