package dev.lanternfish.calls.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/** What a probe asks about in place of a row's text. */
final class ProbeText {
  static final int USUAL_BYTES = start(0).length();

  private static final String FILLER = " Skip this line of padding.";

  private ProbeText() {}

  static byte[] of(long nonce, long bytes) {
    return filled(nonce, FILLER, bytes);
  }

  /** No line of it is another probe's, since a server that cuts a text may keep only its end. */
  static byte[] uncachable(long nonce, long bytes) {
    return filled(nonce, " Skip line " + HexFormat.of().toHexDigits(nonce, 5) + ".", bytes);
  }

  private static byte[] filled(long nonce, String filler, long bytes) {
    String text = start(nonce) + filler.repeat((int) (bytes / filler.length()) + 1);
    return Arrays.copyOf(text.getBytes(UTF_8), (int) bytes);
  }

  private static String start(long nonce) {
    return "Reply with OK. #" + HexFormat.of().toHexDigits(nonce, 10);
  }
}
