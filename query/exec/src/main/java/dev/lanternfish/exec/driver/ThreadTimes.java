package dev.lanternfish.exec.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long a thread has run, and how long it has waited for a core, as Linux counts them. */
record ThreadTimes(long ranNanos, long waitedNanos) {
  static final ThreadTimes UNKNOWN = new ThreadTimes(0, 0);

  private static final Path SCHEDSTAT = Path.of("/proc/thread-self/schedstat");
  private static final boolean COUNTED = Files.isReadable(SCHEDSTAT);

  static ThreadTimes ofCurrentThread() {
    if (!COUNTED) {
      return UNKNOWN;
    }
    try {
      String[] fields = Files.readString(SCHEDSTAT).split(" ", -1);
      return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException _) {
      return UNKNOWN;
    }
  }

  ThreadTimes since(ThreadTimes earlier) {
    return equals(UNKNOWN) || earlier.equals(UNKNOWN)
        ? UNKNOWN
        : new ThreadTimes(ranNanos - earlier.ranNanos, waitedNanos - earlier.waitedNanos);
  }
}
