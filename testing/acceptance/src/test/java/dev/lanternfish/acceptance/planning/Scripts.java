package dev.lanternfish.acceptance.planning;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** The SQL files of these tests. */
final class Scripts {
  private Scripts() {}

  static String read(String name) throws IOException {
    return Resources.toString(Resources.getResource("planning/" + name), StandardCharsets.UTF_8);
  }
}
