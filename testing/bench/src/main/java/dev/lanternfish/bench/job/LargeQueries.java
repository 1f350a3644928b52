package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Analysts who each ask a question of their own about every ticket, all at once, and give up. */
final class LargeQueries {
  static final String TAG = "greedy";

  private static final String CANCELLED = "57014";

  record Span(Instant start, Instant end) {
    boolean contains(Instant time) {
      return !time.isBefore(start) && time.isBefore(end);
    }
  }

  private LargeQueries() {}

  static String statement(String question) {
    return "SELECT count(ai_complete('[tag:%s] %s' || body)) FROM tickets".formatted(TAG, question);
  }

  /** Returns when they ran. Each must have ended by its cancel, or with its result. */
  static Span run(Rig rig, int count, Duration delay, Duration lasting)
      throws SQLException, InterruptedException, ExecutionException {
    List<Statement> statements = new ArrayList<>();
    List<Future<?>> queries = new ArrayList<>();
    Thread.sleep(delay);
    for (int i = 0; i < count; i++) {
      Sql sql = rig.connect("analyst" + i, Analysts.PASSWORD);
      statements.add(sql.connection().createStatement());
    }
    Instant start = Instant.now();
    Span span = new Span(start, start.plus(lasting));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Statement statement : statements) {
        String question = "Question %d at %s: ".formatted(queries.size(), start);
        queries.add(threads.submit(() -> ask(statement, question)));
      }
      Thread.sleep(lasting);
      for (Statement statement : statements) {
        queries.add(threads.submit(() -> cancel(statement)));
      }
    }
    for (Future<?> query : queries) {
      query.get();
    }
    for (Statement statement : statements) {
      statement.getConnection().close();
    }
    return span;
  }

  private static boolean ask(Statement statement, String question) {
    try {
      return statement.execute(statement(question));
    } catch (SQLException e) {
      checkState(CANCELLED.equals(e.getSQLState()), "a large query failed: %s", e);
      return false;
    }
  }

  private static boolean cancel(Statement statement) throws SQLException {
    statement.cancel();
    return true;
  }
}
