package dev.lanternfish.pgwire;

import java.util.Optional;

/** Decides who may log in. A refusal is a SqlException, and may take a while to come. */
public interface Authenticator {
  /**
   * The stored password of a user, or one that nothing matches. Empty if another service checks
   * this user's password, so that the client must send it.
   */
  Optional<ScramVerifier> verifier(String user);

  /** Ends a SCRAM exchange. It throws if the client has not proved the password. */
  void admit(String user, String address, boolean proved);

  void admit(String user, String address, String password);
}
