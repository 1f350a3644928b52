package dev.lanternfish.acceptance.execution;

import dev.lanternfish.acceptance.quota.ScriptedGateway;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;

/** A gateway that answers each request with a new number, so no two of its answers are equal. */
public final class NumberingGateway implements AutoCloseable {
  /** The name of its model, which takes a random answer for each row. */
  public static final String MODEL = "numbering";

  /** So many answers can be on their way, and so be lost, when a statement fails. */
  public static final int OPEN_CALLS = 2;

  private final AtomicLong replies = new AtomicLong();
  private final ScriptedGateway gateway;

  public NumberingGateway() {
    try {
      gateway =
          new ScriptedGateway(_ -> ScriptedGateway.Reply.answer("" + replies.incrementAndGet(), 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void createModel(Sql sql) throws SQLException {
    sql.run(
        "CREATE GATEWAY %s WITH (url = '%s', requests_per_second = 2000, max_in_flight = %d)"
            .formatted(MODEL, gateway.url(), OPEN_CALLS));
    sql.run("CREATE MODEL %1$s WITH (gateway = '%1$s', temperature = 0.7)".formatted(MODEL));
  }

  /** How many it has given, which is also the number of the last. */
  public long replies() {
    return replies.get();
  }

  @Override
  public void close() {
    gateway.close();
  }
}
