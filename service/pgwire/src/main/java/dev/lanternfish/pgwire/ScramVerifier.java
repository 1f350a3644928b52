package dev.lanternfish.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What is stored in place of a password: enough to check one, and not enough to log in. */
public record ScramVerifier(int iterations, String salt, String storedKey, String serverKey) {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final int ITERATIONS = 4096;
  private static final int SALT_BYTES = 16;
  private static final int KEY_BYTES = 32;
  private static final Pattern HASHED =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9]\\d{0,5}):([\\w+/]{22}==)\\$([\\w+/]{43}=):([\\w+/]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();

  public static ScramVerifier of(String password) {
    return derive(password, randomText(SALT_BYTES), ITERATIONS);
  }

  /**
   * Reads the text of a PASSWORD clause: a password, one that the client has hashed, or nothing.
   */
  public static Optional<ScramVerifier> parse(String text) {
    Matcher hashed = HASHED.matcher(text);
    if (hashed.matches()) {
      return Optional.of(
          new ScramVerifier(
              Integer.parseInt(hashed.group(1)),
              hashed.group(2),
              hashed.group(3),
              hashed.group(4)));
    }
    return text.isEmpty() ? Optional.empty() : Optional.of(of(text));
  }

  /**
   * Stands in for a user who does not exist, so that a failed login does not reveal which do.
   *
   * @param seed the same for each attempt on one name, and not computable by a client
   */
  public static ScramVerifier decoy(String seed) {
    byte[] salt = ScramFunctions.storedKey(MECHANISM, seed.getBytes(UTF_8));
    return new ScramVerifier(
        ITERATIONS,
        encode(Arrays.copyOf(salt, SALT_BYTES)),
        randomText(KEY_BYTES),
        randomText(KEY_BYTES));
  }

  public boolean matches(String password) {
    return !password.isEmpty()
        && MessageDigest.isEqual(
            decode(storedKey), decode(derive(password, salt, iterations).storedKey));
  }

  @Override
  public String toString() {
    return "ScramVerifier";
  }

  private static ScramVerifier derive(String password, String salt, int iterations) {
    byte[] salted =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            decode(salt),
            iterations);
    return new ScramVerifier(
        iterations,
        salt,
        encode(ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted))),
        encode(ScramFunctions.serverKey(MECHANISM, salted)));
  }

  static String randomText(int bytes) {
    byte[] random = new byte[bytes];
    RANDOM.nextBytes(random);
    return encode(random);
  }

  static String encode(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  static byte[] decode(String base64) {
    return Base64.getDecoder().decode(base64);
  }
}
