package dev.lanternfish.bench.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.bench.session.RetryingSession;
import dev.lanternfish.bench.session.RetryingSession.Connector;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cluster.Member.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
public final class Feeder {
  /** These tickets are from after the overnight job's month. */
  public static final Target TICKETS =
      new Target("tickets", "localtimestamp, 1, 'open', 'other', 'ticket'", "status = 'closed'");

  private static final int ROWS_PER_COMMIT = 10;
  private static final int COMMITS_PER_UPDATE = 100;

  /**
   * A table whose first column is {@code id}. The fed rows' ids run down from -1.
   *
   * @param values of the other columns
   * @param assignment what an update sets
   */
  public record Target(String table, String values, String assignment) {
    String insert(int commit) {
      return IntStream.range(0, ROWS_PER_COMMIT)
          .mapToObj(i -> "(%d, %s)".formatted(id(commit, i), values))
          .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
    }

    String count(int commit) {
      return "SELECT count(*) FROM %s WHERE id BETWEEN %d AND %d"
          .formatted(table, id(commit, ROWS_PER_COMMIT - 1), id(commit, 0));
    }

    String update(int commit, int row) {
      return "UPDATE %s SET %s WHERE id = %d RETURNING id"
          .formatted(table, assignment, id(commit, row));
    }

    private static int id(int commit, int row) {
      return -1 - commit * ROWS_PER_COMMIT - row;
    }
  }

  private interface Step {
    void take(RetryingSession writer, RetryingSession reader) throws Exception;
  }

  /** From the sending of an insert until another session has counted its rows. */
  public final Timings visible = new Timings("an insert and a read of it");

  final Timings inserts = new Timings("an insert");
  final Timings others = new Timings("an insert into another table");
  private final Timings updates = new Timings("an update of one row");
  private final Multiset<String> retried = ConcurrentHashMultiset.create();
  private final AtomicInteger next = new AtomicInteger();
  private final AtomicInteger updatedRows = new AtomicInteger();
  private final Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
  private final Target target;
  private final Duration period;
  private volatile int lastAcknowledged = -1;

  /**
   * @param period how often each writer inserts, and has its rows read back. With zero it only
   *     inserts, as fast as it can
   */
  public Feeder(Target target, Duration period) {
    this.target = target;
    this.period = period;
  }

  /** Connects to each coordinator in turn. */
  static Connector inTurn(LocalCluster cluster) throws IOException {
    int coordinators = cluster.nodes(Role.COORDINATOR).size();
    AtomicInteger turn = new AtomicInteger();
    return () -> {
      try {
        return new Sql(cluster.connect(turn.getAndIncrement() % coordinators));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  /** Feeds until the condition holds. Prints the times, and returns the commits a second. */
  public double run(Connector connector, int writers, BooleanSupplier done) throws Exception {
    try (Sql sql = connector.connect()) {
      sql.run("CREATE TABLE IF NOT EXISTS other (i int)");
    }
    List<Step> clients = new ArrayList<>(Collections.<Step>nCopies(writers, this::insert));
    clients.add((writer, _) -> insertElsewhere(writer));
    clients.add((writer, _) -> updateIfDue(writer));

    Stopwatch elapsed = Stopwatch.createStarted();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> running = new ArrayList<>();
      for (Step step : clients) {
        running.add(
            threads.submit(
                () -> {
                  try (var writer = new RetryingSession(connector, retried);
                      var reader = new RetryingSession(connector, retried)) {
                    while (!done.getAsBoolean()) {
                      step.take(writer, reader);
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
    System.out.printf("%d writers: %.1f commits/s; retried %s%n", writers, rate, retried);
    List.of(inserts, others, updates).forEach(Timings::print);
    return rate;
  }

  int rows() {
    return inserts.count() * ROWS_PER_COMMIT;
  }

  int updatedRows() {
    return updatedRows.get();
  }

  /** Each acknowledged insert must be there once. One whose reply was lost may also be absent. */
  public void check(Sql sql) throws SQLException {
    Set<Integer> missing = new HashSet<>(acknowledged);
    String whole = Integer.toString(ROWS_PER_COMMIT);
    for (var row :
        sql.rows(
            "SELECT (-1 - id) / %d, count(*), count(DISTINCT id) FROM %s WHERE id < 0 GROUP BY 1"
                .formatted(ROWS_PER_COMMIT, target.table))) {
      int commit = Integer.parseInt(row.getFirst());
      checkState(
          commit < next.get() && whole.equals(row.get(1)) && whole.equals(row.get(2)),
          "an insert's number, rows and distinct rows are %s",
          row);
      missing.remove(commit);
    }
    checkState(missing.isEmpty(), "acknowledged inserts are lost: %s", missing);
  }

  private void insert(RetryingSession writer, RetryingSession reader) throws Exception {
    Stopwatch clock = Stopwatch.createStarted();
    int commit =
        writer.call(
            sql -> {
              // An attempt whose reply was lost may have committed, so each has rows of its own.
              int attempt = next.getAndIncrement();
              sql.run(target.insert(attempt));
              return attempt;
            });
    acknowledged.add(commit);
    lastAcknowledged = commit;
    inserts.add(clock.elapsed().toNanos() / 1e9);
    if (period.isPositive()) {
      readBack(reader, commit);
      visible.add(clock.elapsed().toNanos() / 1e9);
      Thread.sleep(period.minus(clock.elapsed()));
    }
  }

  /** Fails if the read is stale. */
  void readLastInsert(RetryingSession reader) throws Exception {
    int commit = lastAcknowledged;
    if (commit >= 0) {
      readBack(reader, commit);
    }
  }

  private void readBack(RetryingSession reader, int commit) throws Exception {
    int seen = reader.call(sql -> (int) sql.number(target.count(commit)));
    checkState(seen == ROWS_PER_COMMIT, "a later read saw %s rows of insert %s", seen, commit);
  }

  private void insertElsewhere(RetryingSession writer) throws Exception {
    others.time(() -> writer.run("INSERT INTO other VALUES (1)"));
    Thread.sleep(Duration.ofMillis(200).plus(period));
  }

  private void updateIfDue(RetryingSession writer) throws Exception {
    int commits = next.get();
    if (commits / COMMITS_PER_UPDATE > updates.count()) {
      var random = ThreadLocalRandom.current();
      String update = target.update(random.nextInt(commits), random.nextInt(ROWS_PER_COMMIT));
      updates.time(() -> updatedRows.addAndGet(writer.call(sql -> sql.rows(update)).size()));
    }
    Thread.sleep(50);
  }
}
