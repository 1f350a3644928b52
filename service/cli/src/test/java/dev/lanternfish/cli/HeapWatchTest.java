package dev.lanternfish.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HeapWatchTest {
  /** Runs out of memory twice: first where that is handled, as in a statement, and then not. */
  static final class Hungry {
    public static void main(String[] arguments) throws InterruptedException {
      Thread.ofPlatform().start(Hungry::starve);
      HeapWatch.run();
    }

    private static void starve() {
      while (Thread.getDefaultUncaughtExceptionHandler() == null) {
        Thread.onSpinWait();
      }
      try {
        System.out.println(new long[1 << 28].length);
      } catch (OutOfMemoryError _) {
        System.out.println("The statement failed");
      }
      System.out.println(new long[1 << 28].length);
    }
  }

  @Test
  void onlyALackOfMemoryThatNothingHandlesEndsTheNode() throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                Hungry.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(node.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(node.exitValue()).isEqualTo(3);
      assertThat(new String(node.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("The statement failed", "The node is out of memory");
    } finally {
      node.destroyForcibly();
    }
  }
}
