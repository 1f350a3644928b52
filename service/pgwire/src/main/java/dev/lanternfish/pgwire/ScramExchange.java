package dev.lanternfish.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.ongres.scram.common.ScramFunctions;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of SCRAM-SHA-256 (RFC 5802), which over TLS offers channel binding. */
final class ScramExchange {
  private static final String PLAIN = "SCRAM-SHA-256";
  private static final String BOUND = "SCRAM-SHA-256-PLUS";
  private static final String BOUND_HEADER = "p=tls-server-end-point,,";

  // The user name is ignored, as in PostgreSQL: libpq leaves it empty.
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>(n|y|p=[^,]*),,)(?<bare>n=[^,]*,r=(?<nonce>[^,]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<signed>c=(?<header>[^,]+),r=(?<nonce>[^,]+)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final ScramVerifier verifier;
  private final Matcher clientFirst;
  private final String nonce;
  private final String channel;

  /**
   * @param binding the hash of the connection's certificate, or null if there is none
   */
  ScramExchange(
      ScramVerifier verifier, byte @Nullable [] binding, String mechanism, String clientFirst) {
    if (!mechanisms(binding).contains(mechanism)) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "unknown SASL mechanism");
    }
    this.verifier = verifier;
    this.clientFirst = match(CLIENT_FIRST, clientFirst);
    this.nonce = this.clientFirst.group("nonce") + ScramVerifier.randomText(18);
    String header = this.clientFirst.group("header");
    boolean bound = mechanism.equals(BOUND);
    // "y" is from a client that could bind, but saw no offer: someone took it out on the way.
    boolean fits =
        bound
            ? header.equals(BOUND_HEADER)
            : header.equals("n,,") || (header.equals("y,,") && binding == null);
    if (!fits) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "SCRAM channel binding negotiation error");
    }
    channel =
        ScramVerifier.encode(
            Bytes.concat(header.getBytes(UTF_8), bound && binding != null ? binding : new byte[0]));
  }

  static List<String> mechanisms(byte @Nullable [] binding) {
    return binding == null ? List.of(PLAIN) : List.of(BOUND, PLAIN);
  }

  String serverFirst() {
    return "r=" + nonce + ",s=" + verifier.salt() + ",i=" + verifier.iterations();
  }

  /** The server's own proof, or empty if the client's is wrong. */
  Optional<String> serverFinal(String clientFinal) {
    Matcher reply = match(CLIENT_FINAL, clientFinal);
    String signed = clientFirst.group("bare") + "," + serverFirst() + "," + reply.group("signed");
    if (!reply.group("nonce").equals(nonce)
        || !reply.group("header").equals(channel)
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
