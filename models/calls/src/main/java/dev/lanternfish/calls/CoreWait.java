package dev.lanternfish.calls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** How long one thread has been ready to run with no core free for it, as Linux counts that. */
final class CoreWait {
  private volatile @Nullable Path statistics;

  void followCurrentThread() {
    try {
      statistics = Path.of("/proc/thread-self/schedstat").toRealPath();
    } catch (IOException _) {
      // The system does not count it.
    }
  }

  /** Zero where it is unknown. */
  long nanos() {
    try {
      return statistics instanceof Path file
          ? Long.parseLong(Files.readString(file).split(" ", -1)[1])
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
