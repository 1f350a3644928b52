package dev.lanternfish.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.Heap;
import dev.lanternfish.net.Transport;
import org.slf4j.LoggerFactory;

/**
 * Ends a node whose memory has run out beyond repair, or that has lost a network thread. A
 * statement that asks for too much only fails, so the JVM is not told to exit at the first
 * OutOfMemoryError.
 */
final class HeapWatch {
  /** As for -XX:+ExitOnOutOfMemoryError. */
  private static final int EXIT_CODE = 3;

  private static final int PATIENCE_SECONDS = 10;
  private static final byte[] LAST_WORDS = "The node is out of memory, and exits\n".getBytes(UTF_8);

  private static final byte[] THREAD_LOST =
      "The node has lost a network thread, and exits\n".getBytes(UTF_8);

  private HeapWatch() {}

  /** Never returns. */
  static void run() throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (failure instanceof OutOfMemoryError || failure instanceof Transport.ThreadLost) {
            exit(failure instanceof OutOfMemoryError ? LAST_WORDS : THREAD_LOST);
          }
          Heap.noteFailure(failure);
          LoggerFactory.getLogger(HeapWatch.class)
              .error("Thread {} failed", thread.getName(), failure);
        });
    for (int seconds = 0;
        seconds < PATIENCE_SECONDS && !Heap.hasSpoiledAClass();
        seconds = isExhausted() ? seconds + 1 : 0) {
      Thread.sleep(1000);
    }
    exit(LAST_WORDS);
  }

  private static boolean isExhausted() {
    try {
      return Heap.isExhausted();
    } catch (OutOfMemoryError _) {
      return true;
    }
  }

  private static void exit(byte[] lastWords) {
    for (boolean said = false; ; ) {
      try {
        if (!said) {
          said = true;
          System.err.write(lastWords, 0, lastWords.length);
        }
        Runtime.getRuntime().halt(EXIT_CODE);
      } catch (OutOfMemoryError _) {
        // Even halting can need memory, and there may soon be some.
      }
    }
  }
}
