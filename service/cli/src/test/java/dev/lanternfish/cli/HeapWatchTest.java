package dev.lanternfish.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlException;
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

  /** Runs out of memory while a class is first used, and then uses it again. */
  static final class Spoiled {
    private static final class Table {
      static final long[] CELLS = new long[1 << 28];
    }

    public static void main(String[] arguments) throws InterruptedException {
      for (int use = 0; use < 2; use++) {
        try {
          System.out.println(Table.CELLS.length);
        } catch (OutOfMemoryError | NoClassDefFoundError e) {
          System.out.println("The statement failed with " + SqlException.from(e).state());
        }
      }
      HeapWatch.run();
    }
  }

  @Test
  void onlyALackOfMemoryThatNothingHandlesEndsTheNode() throws Exception {
    assertExits(Hungry.class);
  }

  @Test
  void aClassThatALackOfMemoryHasSpoiledEndsTheNode() throws Exception {
    assertExits(Spoiled.class);
  }

  private static void assertExits(Class<?> main) throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName())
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
