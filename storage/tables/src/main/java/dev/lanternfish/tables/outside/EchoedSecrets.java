package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Hides a secret that a server repeats in an error, also as a URL, a form or JSON escapes it. */
final class EchoedSecrets {
  private EchoedSecrets() {}

  static String mask(String message, String secret) {
    return message.replaceAll(
        secret.codePoints().mapToObj(EchoedSecrets::spellings).collect(joining()), "***");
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
