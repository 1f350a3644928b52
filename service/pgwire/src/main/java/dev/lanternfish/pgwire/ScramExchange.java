package dev.lanternfish.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of SCRAM-SHA-256 (RFC 5802), without channel binding. */
final class ScramExchange {
  static final String NAME = "SCRAM-SHA-256";

  // The user name is ignored, as in PostgreSQL: libpq leaves it empty.
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[^,]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<signed>c=(?<header>[^,]+),r=(?<nonce>[^,]+)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final ScramVerifier verifier;
  private final Matcher clientFirst;
  private final String nonce;

  ScramExchange(ScramVerifier verifier, String clientFirst) {
    this.verifier = verifier;
    this.clientFirst = match(CLIENT_FIRST, clientFirst);
    this.nonce = this.clientFirst.group("nonce") + ScramVerifier.randomText(18);
  }

  String serverFirst() {
    return "r=" + nonce + ",s=" + verifier.salt() + ",i=" + verifier.iterations();
  }

  /** The server's own proof, or empty if the client's is wrong. */
  Optional<String> serverFinal(String clientFinal) {
    Matcher reply = match(CLIENT_FINAL, clientFinal);
    String signed = clientFirst.group("bare") + "," + serverFirst() + "," + reply.group("signed");
    String header = ScramVerifier.encode(clientFirst.group("header").getBytes(UTF_8));
    if (!reply.group("nonce").equals(nonce)
        || !reply.group("header").equals(header)
        || !ScramFunctions.verifyClientProof(
            ScramVerifier.MECHANISM,
            ScramVerifier.decode(reply.group("proof")),
            ScramVerifier.decode(verifier.storedKey()),
            signed)) {
      return Optional.empty();
    }
    byte[] signature =
        ScramFunctions.serverSignature(
            ScramVerifier.MECHANISM, ScramVerifier.decode(verifier.serverKey()), signed);
    return Optional.of("v=" + ScramVerifier.encode(signature));
  }

  private static Matcher match(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return matcher;
  }
}
