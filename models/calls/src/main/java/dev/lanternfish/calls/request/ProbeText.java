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
    String text = start(nonce) + FILLER.repeat((int) (bytes / FILLER.length()) + 1);
    return Arrays.copyOf(text.getBytes(UTF_8), (int) bytes);
  }

  private static String start(long nonce) {
    return "Reply with OK. #" + HexFormat.of().toHexDigits(nonce, 10);
  }
}
