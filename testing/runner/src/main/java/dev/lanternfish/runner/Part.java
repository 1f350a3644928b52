package dev.lanternfish.runner;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A test class or a check, which can run beside any other.
 *
 * @param cores how many of the machine's are set aside for it while it runs
 */
record Part(String name, int cores, Work work) {
  /** A class and its cluster keep about 1.5 cores busy. */
  private static final int USUAL_CORES = 2;

  Part(String name, Work work) {
    this(name, USUAL_CORES, work);
  }

  /** Leaves room for its peaks, since a starved node misses deadlines. See journal/ci-time.md. */
  Part withSpareCores() {
    return new Part(name, 2 * cores, work);
  }

  interface Work {
    Counts run(Path log) throws IOException, InterruptedException;
  }
}
