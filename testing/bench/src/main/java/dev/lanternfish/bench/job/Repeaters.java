package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.util.concurrent.Futures;
import dev.lanternfish.bench.session.RetryingSession;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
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

  private final RetryingSession.Connector connector;
  private final List<Sql> sessions = new ArrayList<>();
  private final List<Future<?>> loops = new ArrayList<>();
  private final Queue<Analysts.Query> answered = new ConcurrentLinkedQueue<>();
  private final Map<Sql, Instant> asked = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean closed;

  /** Reads every ticket's text. A feed's tickets, whose ids are negative, do not count. */
  static Question largeScan(Tickets tickets) {
    return new Question(
        "SELECT count(*) FROM tickets WHERE id >= 0 AND md5(upper(body)) <> ''", tickets.rows());
  }

  Repeaters(Rig rig, String user, int count, Question question, Duration pause)
      throws SQLException {
    this(rig, user, count);
    start(question, pause);
  }

  /** Only logs the sessions in, so that they can all {@link #start} at one moment. */
  Repeaters(Rig rig, String user, int count) throws SQLException {
    connector = () -> rig.connect(user, Analysts.PASSWORD);
    for (int i = 0; i < count; i++) {
      sessions.add(connector.connect());
    }
  }

  void start(Question question, Duration pause) {
    List.copyOf(sessions)
        .forEach(sql -> loops.add(threads.submit(() -> repeat(sql, question, pause))));
  }

  /** It does without a {@link RetryingSession}, since a queued query may be silent for any time. */
  private boolean repeat(Sql first, Question question, Duration pause) throws InterruptedException {
    for (Sql sql = first; !closed; ) {
      try {
        Instant start = asked.computeIfAbsent(first, _ -> Instant.now());
        sql = sql.connection().isClosed() ? keep(connector.connect()) : sql;
        double answer = sql.number(question.sql());
        checkState(answer == question.answer(), "%s gave %s", question, answer);
        asked.remove(first);
        answered.add(since(start));
        Thread.sleep(pause);
      } catch (SQLException e) {
        checkState(closed || RetryingSession.isTransient(e), "%s failed: %s", question, e);
        Thread.sleep(200);
      }
    }
    return true;
  }

  private synchronized Sql keep(Sql sql) throws SQLException {
    sessions.add(sql);
    if (closed) {
      sql.close();
    }
    return sql;
  }

  private static Analysts.Query since(Instant start) {
    return new Analysts.Query(
        start,
        Duration.between(start, Instant.now()).toNanos() / 1e9,
        AnalystQuestion.Kind.SMALL,
        1,
        List.of(),
        Map.of());
  }

  int answers() {
    return answered.size();
  }

  /** A query that is still open counts with its wait so far. */
  Analysts.Waits waits() {
    return new Analysts.Waits(
        Stream.concat(answered.stream(), asked.values().stream().map(Repeaters::since)).toList(),
        ImmutableMultiset.of());
  }

  @Override
  public void close() throws SQLException {
    synchronized (this) {
      closed = true;
      for (Sql sql : sessions) {
        sql.connection().abort(Runnable::run);
      }
    }
    threads.close();
    loops.forEach(Futures::getUnchecked);
  }
}
