package dev.lanternfish.bench.session;

import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One thread's connection, which is made again when its coordinator is lost. */
public final class RetryingSession implements AutoCloseable {
  /** A power cut leaves the connection open, so only silence reveals it. */
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(60);

  private static final Duration OUTAGE_LIMIT = Duration.ofMinutes(3);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  public interface Connector {
    Sql connect() throws SQLException;
  }

  public interface Work<T> {
    T run(Sql sql) throws SQLException;
  }

  private final Connector connector;
  private final Multiset<String> errors;
  private @Nullable Sql sql;

  /**
   * @param errors gets the SQLSTATE of each piece of work that an outage interrupted
   */
  public RetryingSession(Connector connector, Multiset<String> errors) {
    this.connector = connector;
    this.errors = errors;
  }

  /** Whether the manual tells a client to try again after this error. */
  public static boolean isTransient(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("08...|4000[13]|53000|57P..");
  }

  /** Repeats the work until it succeeds, so it must be safe to repeat. */
  @CanIgnoreReturnValue
  public <T> T call(Work<T> work) throws SQLException, InterruptedException {
    Instant giveUp = null;
    while (true) {
      try {
        return work.run(connected());
      } catch (SQLException e) {
        if (!isTransient(e) || (giveUp != null && Instant.now().isAfter(giveUp))) {
          throw e;
        } else if (giveUp == null) {
          errors.add(e.getSQLState());
          giveUp = Instant.now().plus(OUTAGE_LIMIT);
        } else {
          Thread.sleep(RETRY_PAUSE);
        }
        close();
      }
    }
  }

  /** Repeats the statement until it succeeds. */
  public void run(String statement) throws SQLException, InterruptedException {
    call(
        connection -> {
          connection.run(statement);
          return true;
        });
  }

  private Sql connected() throws SQLException {
    if (sql == null) {
      sql = connector.connect();
      sql.connection().setNetworkTimeout(Runnable::run, (int) SILENCE_LIMIT.toMillis());
    }
    return sql;
  }

  @Override
  public void close() throws SQLException {
    if (sql != null) {
      sql.close();
      sql = null;
    }
  }
}
