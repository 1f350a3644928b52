package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Futures;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Sessions of one user that each repeat a query and check its answer, until they are closed. */
final class Repeaters implements AutoCloseable {

  /** A query that gives one number. */
  record Question(String sql, double answer) {}

  private final List<Sql> sessions = new ArrayList<>();
  private final List<Future<?>> loops = new ArrayList<>();
  private final Queue<Analysts.Query> answered = new ConcurrentLinkedQueue<>();
  private final Map<Sql, Instant> asked = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean closed;

  Repeaters(Rig rig, String user, int count, Question question, Duration pause)
      throws SQLException {
    for (int i = 0; i < count; i++) {
      sessions.add(rig.connect(user, Analysts.PASSWORD));
    }
    sessions.forEach(sql -> loops.add(threads.submit(() -> repeat(sql, question, pause))));
  }

  private boolean repeat(Sql sql, Question question, Duration pause) throws InterruptedException {
    try {
      while (!closed) {
        Instant start = Instant.now();
        asked.put(sql, start);
        double answer = sql.number(question.sql());
        checkState(answer == question.answer(), "%s gave %s", question, answer);
        asked.remove(sql);
        answered.add(since(start));
        Thread.sleep(pause);
      }
    } catch (SQLException e) {
      checkState(closed, "%s failed: %s", question, e);
    }
    return true;
  }

  private static Analysts.Query since(Instant start) {
    return new Analysts.Query(start, Duration.between(start, Instant.now()).toNanos() / 1e9, false);
  }

  int answers() {
    return answered.size();
  }

  /** A query that is still open counts with its wait so far. */
  Analysts.Waits waits() {
    return new Analysts.Waits(
        Stream.concat(answered.stream(), asked.values().stream().map(Repeaters::since)).toList(),
        Map.of());
  }

  @Override
  public void close() throws SQLException {
    closed = true;
    for (Sql sql : sessions) {
      sql.connection().abort(Runnable::run);
    }
    threads.close();
    loops.forEach(Futures::getUnchecked);
  }
}
