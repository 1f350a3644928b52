package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Hides a secret that a server repeats in an error, also in part, escaped, or in Base64 or hex. */
final class EchoedSecrets {
  /** A word that shares so many letters and digits in a row with a secret is hidden. */
  private static final int RUN = 8;

  private static final Pattern WORD = Pattern.compile("[^\\s\"']+");

  private EchoedSecrets() {}

  static String mask(String message, String secret) {
    String whole = secret.codePoints().mapToObj(EchoedSecrets::spellings).collect(joining());
    Set<String> runs = forms(secret).flatMap(EchoedSecrets::runs).collect(toSet());
    return WORD.matcher(message.replaceAll(whole, "***"))
        .replaceAll(word -> runs(word.group()).anyMatch(runs::contains) ? "***" : "$0");
  }

  /** Within a longer text, its Base64 has three forms. */
  private static Stream<String> forms(String secret) {
    byte[] bytes = secret.getBytes(UTF_8);
    return Stream.concat(
        Stream.of(secret, HexFormat.of().formatHex(bytes)),
        IntStream.range(0, Math.min(3, bytes.length))
            .mapToObj(
                start ->
                    Base64.getEncoder()
                        .encodeToString(Arrays.copyOfRange(bytes, start, bytes.length))));
  }

  private static Stream<String> runs(String text) {
    String plain =
        Ascii.toLowerCase(text)
            .replaceAll("%\\p{XDigit}{2}|\\\\u\\p{XDigit}{4}|&#?\\w+;|[^a-z0-9]", "");
    return IntStream.rangeClosed(RUN, plain.length())
        .mapToObj(end -> plain.substring(end - RUN, end));
  }

  /** A pattern for the ways to write one character. */
  private static String spellings(int codePoint) {
    String plain = Character.toString(codePoint);
    if (codePoint < 128 && Character.isLetterOrDigit(codePoint)) {
      return plain;
    }
    String inUrl = HexFormat.of().withPrefix("%").formatHex(plain.getBytes(UTF_8));
    String inJson = plain.chars().mapToObj("\\\\u%04x"::formatted).collect(joining());
    return "(?i:%s|%s|\\\\?%s)"
        .formatted(inUrl, inJson, codePoint == ' ' ? "[ +]" : Pattern.quote(plain));
  }
}
