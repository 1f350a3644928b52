package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.Map;

/** Refuses every login, so that a client which knows other coordinators goes on to those. */
final class StartingBackend implements Backend {
  @Override
  public Authenticator logins() {
    throw starting();
  }

  @Override
  public Session open(String user, String database, Map<String, String> settings, Client client) {
    throw starting();
  }

  @Override
  public void cancel(CancelKey key) {}

  private static SqlException starting() {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW, "the coordinator is starting: use another one, or try again");
  }
}
