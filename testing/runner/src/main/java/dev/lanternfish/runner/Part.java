package dev.lanternfish.runner;

import java.io.IOException;
import java.nio.file.Path;

/** A test class or a check, which can run beside any other. */
record Part(String name, Work work) {
  interface Work {
    Counts run(Path log) throws IOException, InterruptedException;
  }
}
