package dev.lanternfish.pgwire;

import java.util.Map;

/** What the protocol server needs from a database. */
public interface Backend {
  Authenticator logins();

  /** Comes before each costly step of a login, and may hold it back while the node is busy. */
  default void awaitLoginTurn() {}

  /**
   * Opens a session for a user who has proved their password.
   *
   * @param settings the other parameters of the start-up message
   */
  Session open(String user, String database, Map<String, String> settings, Client client);

  /** Cancels the running statement of the session with this key, wherever that session is. */
  void cancel(CancelKey key);
}
