package dev.lanternfish.engine.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ClusterSetting;
import java.security.Key;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An OpenID provider, whose signed tokens stand for passwords. See journal/token-logins.md. */
record Issuer(String url, String audience, String userClaim, String groupsClaim, String caFile) {
  static final int LONGEST_TOKEN = 16_384;
  static final Duration SKEW = Duration.ofSeconds(60);

  private static final Set<JWSAlgorithm> ALGORITHMS =
      Set.of(JWSAlgorithm.RS256, JWSAlgorithm.ES256);

  /** Those of ID tokens and access tokens. An issuer signs other things too, such as logouts. */
  private static final Pattern TYPES = Pattern.compile("(?i)(application/)?(at\\+)?jwt");

  /** A JSON object in base64, and two more parts. */
  private static final Pattern SHAPE = Pattern.compile("\\s*+eyJ[\\w-]++\\.[^.]*+\\.");

  sealed interface Verdict {}

  record Valid(Set<String> groups) implements Verdict {}

  /**
   * @param reason quotes nothing of the token
   */
  record Invalid(String reason) implements Verdict {}

  static Optional<Issuer> of(CatalogView catalog) {
    return Optional.of(
            new Issuer(
                ClusterSetting.OIDC_ISSUER.get(catalog),
                ClusterSetting.OIDC_AUDIENCE.get(catalog),
                ClusterSetting.OIDC_USER_CLAIM.get(catalog),
                ClusterSetting.OIDC_GROUPS_CLAIM.get(catalog),
                ClusterSetting.OIDC_CA_FILE.get(catalog)))
        .filter(issuer -> !issuer.url.isEmpty() && !issuer.audience.isEmpty());
  }

  static boolean looksLikeToken(String text) {
    return SHAPE.matcher(text).lookingAt();
  }

  /** The user that a token claims to be for. Nothing is checked. */
  Optional<String> claimedUser(String token) {
    return parse(token)
        .flatMap(Issuer::claims)
        .map(claims -> claims.getClaim(userClaim))
        .filter(String.class::isInstance)
        .map(String.class::cast)
        .filter(DirectoryRoles::isUserName);
  }

  /** The signature is checked last, so a token that is wrong in itself never waits for the keys. */
  Verdict check(String user, String token, JWKSource<SecurityContext> keys, Instant now) {
    if (token.length() > LONGEST_TOKEN) {
      return new Invalid("is longer than " + LONGEST_TOKEN + " bytes");
    }
    if (!(parse(token).orElse(null) instanceof SignedJWT jwt)
        || !ALGORITHMS.contains(jwt.getHeader().getAlgorithm())
        || !(claims(jwt).orElse(null) instanceof JWTClaimsSet claims)) {
      return new Invalid("is no JWT that is signed with RS256 or ES256");
    }
    if (jwt.getHeader().getType() != null
        && !TYPES.matcher(jwt.getHeader().getType().getType()).matches()) {
      return new Invalid("is neither an access token nor an ID token");
    }
    return flaw(user, claims, now)
        .<Verdict>map(Invalid::new)
        .orElseGet(
            () ->
                isSigned(jwt, keys)
                    ? new Valid(groups(claims))
                    : new Invalid("is not signed by a key of the issuer"));
  }

  private Optional<String> flaw(String user, JWTClaimsSet claims, Instant now) {
    if (!url.equals(claims.getIssuer())) {
      return Optional.of("is not from oidc_issuer");
    }
    if (!claims.getAudience().contains(audience)) {
      return Optional.of("is not for oidc_audience");
    }
    if (claims.getExpirationTime() == null
        || !claims.getExpirationTime().toInstant().plus(SKEW).isAfter(now)) {
      return Optional.of("has expired, or has no expiry");
    }
    if (claims.getNotBeforeTime() != null
        && claims.getNotBeforeTime().toInstant().minus(SKEW).isAfter(now)) {
      return Optional.of("is not valid yet");
    }
    if (!user.equals(claims.getClaim(userClaim))) {
      return Optional.of("does not name that user in oidc_user_claim");
    }
    if (!DirectoryRoles.isUserName(user)) {
      return Optional.of("names a user with more than lower-case letters, digits and . _ @ -");
    }
    // At some issuers anyone can enter any address. A few write the flag as a string.
    if (userClaim.equals("email")
        && String.valueOf(claims.getClaim("email_verified")).equals("false")) {
      return Optional.of("has an address that is not verified");
    }
    if (leavesGroupsOut(claims)) {
      return Optional.of("says that it leaves the user's groups out: have the issuer list fewer");
    }
    return Optional.empty();
  }

  /** Entra says so if there are too many. Taking that for none would revoke the user's roles. */
  private boolean leavesGroupsOut(JWTClaimsSet claims) {
    return claims.getClaim(groupsClaim) == null
        && ((claims.getClaim("_claim_names") instanceof Map<?, ?> elsewhere
                && elsewhere.containsKey(groupsClaim))
            || (groupsClaim.equals("groups")
                && Objects.equals(claims.getClaim("hasgroups"), true)));
  }

  private Set<String> groups(JWTClaimsSet claims) {
    Object claim = claims.getClaim(groupsClaim);
    return (claim instanceof List<?> several ? several.stream() : Stream.ofNullable(claim))
        .filter(String.class::isInstance)
        .map(name -> ((String) name).toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
  }

  /** Only the issuer's keys count, whatever keys or addresses the token's header offers. */
  private static boolean isSigned(SignedJWT jwt, JWKSource<SecurityContext> keys) {
    try {
      var selector = new JWSVerificationKeySelector<>(ALGORITHMS, keys);
      for (Key key : selector.selectJWSKeys(jwt.getHeader(), null)) {
        if (jwt.verify(new DefaultJWSVerifierFactory().createJWSVerifier(jwt.getHeader(), key))) {
          return true;
        }
      }
      return false;
    } catch (JOSEException _) {
      return false;
    }
  }

  private static Optional<SignedJWT> parse(String token) {
    try {
      return token.length() > LONGEST_TOKEN
          ? Optional.empty()
          : Optional.of(SignedJWT.parse(token));
    } catch (ParseException | RuntimeException _) {
      // The parser's exceptions can quote the token, so none may travel on.
      return Optional.empty();
    }
  }

  private static Optional<JWTClaimsSet> claims(SignedJWT jwt) {
    try {
      return Optional.of(jwt.getJWTClaimsSet());
    } catch (ParseException | RuntimeException _) {
      return Optional.empty();
    }
  }
}
