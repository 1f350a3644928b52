package dev.lanternfish.pgwire;

import java.util.Optional;

/** Decides who may log in. A refusal is a SqlException, and may take a while to come. */
public interface Authenticator {
  /** One SCRAM exchange. */
  interface Challenge {
    /** The user's stored password, or one that nothing matches. */
    ScramVerifier verifier();

    /** Throws unless the user may log in, which takes a proof of the password. */
    void admit(boolean proved);
  }

  /** Empty if another service checks this user's password, so that the client must send it. */
  Optional<Challenge> challenge(String user, String address);

  void admit(String user, String address, String password);
}
