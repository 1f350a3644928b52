package dev.lanternfish.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What some tests came to.
 *
 * @param failures one line for each test that failed
 */
record Counts(long passed, long skipped, List<String> failures) {
  static final Counts NONE = new Counts(0, 0, List.of());

  static Counts failure(String line) {
    return new Counts(0, 0, List.of(line));
  }

  Counts plus(Counts other) {
    return new Counts(
        passed + other.passed,
        skipped + other.skipped,
        Stream.concat(failures.stream(), other.failures.stream()).toList());
  }

  void write(Path file) throws IOException {
    Files.write(
        file, Stream.concat(Stream.of("" + passed, "" + skipped), failures.stream()).toList());
  }

  static Counts read(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    return new Counts(
        Long.parseLong(lines.get(0)), Long.parseLong(lines.get(1)), lines.subList(2, lines.size()));
  }

  @Override
  public String toString() {
    return "%d passed, %d failed, %d skipped".formatted(passed, failures.size(), skipped);
  }
}
