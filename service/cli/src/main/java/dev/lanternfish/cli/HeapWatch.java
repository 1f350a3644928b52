package dev.lanternfish.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.Heap;
import org.slf4j.LoggerFactory;

/**
 * Ends a node whose memory has run out beyond repair. A statement that asks for too much only
 * fails, so the JVM is not told to exit at the first OutOfMemoryError.
 */
final class HeapWatch {
  /** As for -XX:+ExitOnOutOfMemoryError. */
  private static final int EXIT_CODE = 3;

  private static final int PATIENCE_SECONDS = 10;
  private static final byte[] LAST_WORDS = "The node is out of memory, and exits\n".getBytes(UTF_8);

  private HeapWatch() {}

  /** Never returns. */
  static void run() throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (failure instanceof OutOfMemoryError) {
            exit();
          }
          LoggerFactory.getLogger(HeapWatch.class)
              .error("Thread {} failed", thread.getName(), failure);
        });
    for (int seconds = 0; seconds < PATIENCE_SECONDS; seconds = isExhausted() ? seconds + 1 : 0) {
      Thread.sleep(1000);
    }
    exit();
  }

  private static boolean isExhausted() {
    try {
      return Heap.isExhausted();
    } catch (OutOfMemoryError _) {
      return true;
    }
  }

  private static void exit() {
    System.err.write(LAST_WORDS, 0, LAST_WORDS.length);
    Runtime.getRuntime().halt(EXIT_CODE);
  }
}
