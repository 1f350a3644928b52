package dev.lanternfish.engine.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.lanternfish.knownbugs.KnownBug;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** The oracle is the list of what was done wrong in making each token. */
class IssuerTest {
  private static final String URL = "https://login.example.com/";
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  private enum Flaw {
    ISSUER,
    AUDIENCE,
    EXPIRED,
    EARLY,
    USER,
    UNVERIFIED,
    GROUPS_ELSEWHERE,
    TYPE,
    OVERSIZED,
    UNSIGNED,
    PUBLIC_KEY_AS_SECRET,
    OTHER_ALGORITHM,
    OTHER_KEY
  }

  private final Issuer issuer = new Issuer(URL, "lanternfish", "email", "teams", "");
  private final RSAKey rsa = new RSAKeyGenerator(2048).keyID("rsa").generate();
  private final JWK curve = new ECKeyGenerator(Curve.P_256).keyID("curve").generate();
  private final JWK strangers = new RSAKeyGenerator(2048).keyID("rsa").generate();
  private final Random random = new Random(66);
  private int lookUps;

  IssuerTest() throws JOSEException {}

  @Test
  void aTokenCountsOnlyWithoutAnyFlawAndOneThatIsWrongInItselfNeedsNoKeys() throws JOSEException {
    for (int round = 0; round < 400; round++) {
      Set<Flaw> flaws = EnumSet.noneOf(Flaw.class);
      for (int i = random.nextInt(3); i > 0; i--) {
        flaws.add(pick(Flaw.values()));
      }
      lookUps = 0;
      String token = token(flaws);
      Issuer.Verdict verdict = check(token);

      assertThat(Issuer.looksLikeToken(token)).isTrue();
      if (flaws.isEmpty()) {
        assertThat(verdict).as(token).isEqualTo(new Issuer.Valid(Set.of("analysts")));
      } else {
        assertThat(verdict).as("%s in %s", flaws, token).isInstanceOf(Issuer.Invalid.class);
        assertThat(lookUps > 0).as("%s", flaws).isEqualTo(flaws.equals(Set.of(Flaw.OTHER_KEY)));
      }
    }
  }

  @Test
  void noChangedOrShortenedTokenCounts() throws JOSEException {
    List<String> tokens =
        List.of(token(Set.of()), token(Set.of()), token(Set.of()), token(Set.of()));
    for (int round = 0; round < 400; round++) {
      String token = tokens.get(round % tokens.size());
      // The last character has spare bits.
      int at = random.nextInt(token.length() - 1);
      String other = pick("A", "z", "9", ".", "{", "é", "\0");
      String changed = token.substring(0, at) + other + token.substring(at + 1);
      if (!changed.equals(token)) {
        assertThat(check(changed)).as(changed).isInstanceOf(Issuer.Invalid.class);
      }
      assertThat(check(token.substring(0, at))).isInstanceOf(Issuer.Invalid.class);
    }
  }

  @Test
  @KnownBug(value = "Z6114", failure = "email_verified is False. .* Valid\\[")
  void anAddressIsUnverifiedHoweverTheIssuerSaysSo() throws JOSEException {
    for (Object flag : List.of("False", 0)) {
      String token = signed(new JWSHeader(JWSAlgorithm.RS256), flag);
      assertThat(check(token)).as("email_verified is " + flag).isInstanceOf(Issuer.Invalid.class);
    }
  }

  @Test
  @KnownBug(value = "Z6109", failure = "but was: Invalid\\[reason=is not signed by a key")
  void aTokenMayCarryAThumbprintThatItsKeyLacks() throws JOSEException {
    JWSHeader header =
        new JWSHeader.Builder(JWSAlgorithm.RS256)
            .keyID(rsa.getKeyID())
            .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]))
            .build();

    assertThat(check(signed(header, true))).isEqualTo(new Issuer.Valid(Set.of()));
  }

  @Test
  @KnownBug(value = "Z6109", failure = "but was: Invalid\\[reason=is not signed by a key")
  void aNewKeyIsFetchedThoughTheTokenNamesNone() throws JOSEException {
    var published = new AtomicReference<>(strangers);
    var nanos = new AtomicLong();
    var keys = new IssuerKeys(() -> new JWKSet(published.get().toPublicJWK()), nanos::get);
    String token = signed(new JWSHeader(JWSAlgorithm.RS256), true);
    assertThat(issuer.check("ana@example.com", token, keys, NOW))
        .isInstanceOf(Issuer.Invalid.class);

    published.set(rsa);
    nanos.addAndGet(IssuerKeys.BETWEEN_FETCHES.toNanos());

    assertThat(issuer.check("ana@example.com", token, keys, NOW))
        .isEqualTo(new Issuer.Valid(Set.of()));
  }

  private String signed(JWSHeader header, Object verified) throws JOSEException {
    var jwt =
        new SignedJWT(
            header,
            new JWTClaimsSet.Builder()
                .issuer(URL)
                .audience("lanternfish")
                .claim("exp", NOW.getEpochSecond() + 3600)
                .claim("email", "ana@example.com")
                .claim("email_verified", verified)
                .build());
    jwt.sign(new DefaultJWSSignerFactory().createJWSSigner(rsa, header.getAlgorithm()));
    return jwt.serialize();
  }

  private Issuer.Verdict check(String token) {
    return issuer.check(
        "ana@example.com",
        token,
        (wanted, _) -> {
          lookUps++;
          return wanted.select(new JWKSet(List.of(rsa, curve)).toPublicJWKSet());
        },
        NOW);
  }

  private String token(Set<Flaw> flaws) throws JOSEException {
    long now = NOW.getEpochSecond();
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .claim(
                "iss",
                flaws.contains(Flaw.ISSUER)
                    ? pick(null, URL + "x", "https://login.example.com")
                    : URL)
            .claim(
                "aud",
                flaws.contains(Flaw.AUDIENCE)
                    ? pick(null, "lanternfish2", List.of(), List.of("payroll"), 7)
                    : pick("lanternfish", List.of("payroll", "lanternfish")))
            .claim(
                "exp",
                flaws.contains(Flaw.EXPIRED)
                    ? pick(null, now - 60, -1, "never")
                    : pick(now - 59, now + 3600))
            .claim(
                "nbf", flaws.contains(Flaw.EARLY) ? pick(now + 61, "soon") : pick(null, now + 60))
            .claim("sub", "ana@example.com")
            .claim(
                "email",
                flaws.contains(Flaw.USER)
                    ? pick(null, "bo@example.com", "Ana@example.com", List.of("ana@example.com"))
                    : "ana@example.com")
            .claim(
                "email_verified",
                flaws.contains(Flaw.UNVERIFIED) ? pick(false, "false") : pick(null, true))
            .claim(
                "teams",
                flaws.contains(Flaw.GROUPS_ELSEWHERE)
                    ? null
                    : pick("Analysts", Arrays.asList("analysts", 7, null)))
            .claim(
                "_claim_names",
                flaws.contains(Flaw.GROUPS_ELSEWHERE)
                    ? Map.of("teams", "src1")
                    : pick(null, Map.of("other", "src1")))
            .claim("note", "x".repeat(flaws.contains(Flaw.OVERSIZED) ? Issuer.LONGEST_TOKEN : 1))
            .build();
    if (flaws.contains(Flaw.UNSIGNED)) {
      return new PlainJWT(claims).serialize();
    }
    JWK key = flaws.contains(Flaw.OTHER_KEY) ? strangers : pick(rsa, curve);
    JWSAlgorithm algorithm = key.equals(curve) ? JWSAlgorithm.ES256 : JWSAlgorithm.RS256;
    if (flaws.contains(Flaw.OTHER_ALGORITHM)) {
      key = rsa;
      algorithm = pick(JWSAlgorithm.RS512, JWSAlgorithm.PS256);
    }
    boolean isSymmetric = flaws.contains(Flaw.PUBLIC_KEY_AS_SECRET);
    String type = flaws.contains(Flaw.TYPE) ? "logout+jwt" : pick(null, "JWT", "at+jwt");
    var jwt =
        new SignedJWT(
            new JWSHeader.Builder(isSymmetric ? JWSAlgorithm.HS256 : algorithm)
                .keyID(pick(null, key.getKeyID()))
                .jwk(pick(null, key.toPublicJWK()))
                .type(type == null ? null : new JOSEObjectType(type))
                .build(),
            claims);
    jwt.sign(
        isSymmetric
            ? new MACSigner(rsa.toPublicKey().getEncoded())
            : new DefaultJWSSignerFactory().createJWSSigner(key, algorithm));
    return jwt.serialize();
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
