package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.BaseEncoding;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EchoedSecretsTest {
  private static final String TOKEN = "k7Qp/2mZx+9Lw4Rt8Vb1Nc6=";

  static Stream<String> echoes() {
    return Stream.of(
        TOKEN.substring(0, 12) + "...",
        TOKEN.substring(9),
        TOKEN.toUpperCase(Locale.ROOT),
        TOKEN.replace("/", "&#x2F;"),
        HexFormat.of().formatHex(TOKEN.getBytes(UTF_8)),
        Base64.getEncoder().encodeToString(("Bearer " + TOKEN).getBytes(UTF_8)),
        Base64.getUrlEncoder().encodeToString(("a:" + TOKEN).getBytes(UTF_8)));
  }

  @ParameterizedTest
  @MethodSource("echoes")
  void aPartOrAnotherEncodingIsHidden(String echo) {
    assertThat(EchoedSecrets.mask("the token " + echo + " has expired", TOKEN))
        .isEqualTo("the token *** has expired");
  }

  @Test
  @KnownBug(value = "Z6021", failure = "but was: \"the token [A-Z2-7=]{40} has expired\"")
  void soIsAnEncodingThatItDoesNotKnow() {
    aPartOrAnotherEncodingIsHidden(BaseEncoding.base32().encode(TOKEN.getBytes(UTF_8)));
  }
}
