package dev.lanternfish.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs parts in their order, and reports on them. A failure stops no other part.
 *
 * @param logs the folder for each part's output
 */
record Schedule(Capacity capacity, Path logs, PrintStream out) {
  private static final int SHOWN_LINES = 80;

  record Result(String name, Cost cost, Counts counts) {}

  /** Returns the results, the longest first. */
  List<Result> run(List<Part> parts) throws InterruptedException, ExecutionException {
    List<Result> results = new ArrayList<>();
    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      List<Future<Result>> started = new ArrayList<>();
      for (Part part : parts) {
        capacity.take(part);
        started.add(
            pool.submit(
                () -> {
                  try {
                    return run(part);
                  } finally {
                    capacity.release(part);
                  }
                }));
      }
      for (Future<Result> result : started) {
        results.add(result.get());
      }
    }
    results.sort(comparing(result -> -result.cost().seconds()));
    return results;
  }

  /** Lists every failure and the totals, and returns whether tests ran and nothing failed. */
  boolean summarize(List<Result> results, Duration time) {
    Counts total = results.stream().map(Result::counts).reduce(Counts.NONE, Counts::plus);
    for (Result result : results) {
      if (!result.counts.failures().isEmpty()) {
        out.printf("%nFAILED %s (see %s)%n", result.name, log(result.name));
        result.counts.failures().forEach(failure -> out.println("  " + failure));
      }
    }
    long cpuSeconds = results.stream().mapToLong(result -> result.cost().cpuSeconds()).sum();
    out.printf(
        "%nThe parts took %d s, and %d s of CPU.%n%s%n", time.toSeconds(), cpuSeconds, total);
    return total.failures().isEmpty() && !total.equals(Counts.NONE);
  }

  private Result run(Part part) throws IOException, InterruptedException {
    long start = System.nanoTime();
    Path log = Files.write(log(part.name()), new byte[0]);
    Session session = new Session(log, part.timeCritical());
    Counts counts;
    try {
      counts = part.work().run(session);
    } catch (IOException | RuntimeException e) {
      counts = Counts.failure(e.toString());
    }
    long seconds = Duration.ofNanos(System.nanoTime() - start).toSeconds();
    String outcome = counts.equals(Counts.NONE) ? "done" : counts.toString();
    String report = "%4d s  %s: %s%n".formatted(seconds, part.name(), outcome);
    out.print(counts.failures().isEmpty() ? report : report + excerpt(log));
    return new Result(part.name(), session.cost(seconds, part.version()), counts);
  }

  /** The log from its first failed test on, or else its end. */
  private static String excerpt(Path log) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(log), UTF_8)
            .lines()
            .filter(line -> !line.matches("PASSED .*|\\s+at (org\\.junit|java\\.base).*"))
            .toList();
    List<String> failed = lines.stream().dropWhile(line -> !line.startsWith("FAILED ")).toList();
    List<String> shown =
        failed.isEmpty()
            ? lines.subList(Math.max(0, lines.size() - SHOWN_LINES), lines.size())
            : failed.subList(0, Math.min(failed.size(), SHOWN_LINES));
    return String.join("\n", shown).indent(8);
  }

  private Path log(String name) {
    return logs.resolve(name.replaceFirst("^\\W+", "").replaceAll("[^\\w.]+", "-") + ".log");
  }
}
