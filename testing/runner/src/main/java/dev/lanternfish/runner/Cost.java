package dev.lanternfish.runner;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;

/**
 * What a part was measured to use.
 *
 * @param megabytes the most memory that its processes had together
 * @param version a checksum of the test's source at that time
 */
record Cost(long seconds, long cpuSeconds, long megabytes, String version) {
  /** A class with a cluster keeps one or two cores busy. */
  static final Cost UNKNOWN = new Cost(600, 1200, 3000, "unknown");

  /** A part that mostly waits still needs a core whenever it starts a JVM. */
  private static final double LEAST_CORES = 0.75;

  double cores() {
    return Math.max(LEAST_CORES, (double) cpuSeconds / Math.max(1, seconds));
  }

  String line(String part) {
    return "%d %d %d %s %s".formatted(seconds, cpuSeconds, megabytes, version, part);
  }

  /** Reads what {@link #line} has written, by part. */
  static Map<String, Cost> parse(List<String> lines) {
    return lines.stream()
        .map(line -> line.split(" ", 5))
        .collect(
            toMap(
                fields -> fields[4],
                fields ->
                    new Cost(
                        Long.parseLong(fields[0]),
                        Long.parseLong(fields[1]),
                        Long.parseLong(fields[2]),
                        fields[3])));
  }
}
