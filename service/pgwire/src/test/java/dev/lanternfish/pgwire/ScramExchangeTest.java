package dev.lanternfish.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ScramExchangeTest {
  private static final ScramVerifier VERIFIER = ScramVerifier.of("password");
  private static final byte[] CERTIFICATE = "ours".getBytes(StandardCharsets.UTF_8);
  private static final String BOUND = "p=tls-server-end-point,,";
  private static final String BARE = "n=,r=nonce";

  @Test
  void theRightPasswordFailsIfTheClientSawAnotherCertificate() {
    assertThat(logIn("ours")).isPresent();
    assertThat(logIn("a relay's")).isEmpty();
  }

  @Test
  void anOfferThatWasTakenOutOnTheWayIsNoticed() {
    assertThat(new ScramExchange(VERIFIER, null, "SCRAM-SHA-256", "y,," + BARE).serverFirst())
        .startsWith("r=nonce");
    assertThatThrownBy(
            () -> new ScramExchange(VERIFIER, CERTIFICATE, "SCRAM-SHA-256", "y,," + BARE))
        .hasMessageContaining("channel binding");
    assertThatThrownBy(
            () -> new ScramExchange(VERIFIER, CERTIFICATE, "SCRAM-SHA-256-PLUS", "n,," + BARE))
        .hasMessageContaining("channel binding");
  }

  private static Optional<String> logIn(String certificateSeen) {
    var exchange = new ScramExchange(VERIFIER, CERTIFICATE, "SCRAM-SHA-256-PLUS", BOUND + BARE);
    String first = exchange.serverFirst();
    String channel =
        ScramVerifier.encode((BOUND + certificateSeen).getBytes(StandardCharsets.UTF_8));
    String reply = "c=" + channel + "," + first.substring(0, first.indexOf(','));
    byte[] salted =
        ScramFunctions.saltedPassword(
            ScramVerifier.MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            "password".toCharArray(),
            ScramVerifier.decode(VERIFIER.salt()),
            VERIFIER.iterations());
    byte[] signature =
        ScramFunctions.clientSignature(
            ScramVerifier.MECHANISM,
            ScramVerifier.decode(VERIFIER.storedKey()),
            BARE + "," + first + "," + reply);
    byte[] proof =
        ScramFunctions.clientProof(
            ScramFunctions.clientKey(ScramVerifier.MECHANISM, salted), signature);
    return exchange.serverFinal(reply + ",p=" + ScramVerifier.encode(proof));
  }
}
