package dev.lanternfish.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs one part's commands, and measures them. Linux shares the cores among sessions first, so in a
 * session of its own, a class with few busy threads is not starved by one with many.
 */
final class Session {
  /** A test has its own timeout. This one ends a process that ignores it. */
  private static final Duration LIMIT = Duration.ofHours(1);

  private static final Duration SAMPLE = Duration.ofSeconds(2);

  /** Takes the session's nice value, a file for its CPU time, and the command. */
  private static final String SCRIPT =
      """
      echo "$1" 2>/dev/null >/proc/self/autogroup
      TIMEFORMAT='%3U %3S'
      { time "${@:3}" 2>&1; } 2>"$2"
      """;

  private static boolean ending;

  private final Path log;
  private final boolean timeCritical;
  private double cpuSeconds;
  private long kilobytes;

  /**
   * @param timeCritical gives it three times another's share while the cores are all busy
   */
  Session(Path log, boolean timeCritical) {
    this.log = log;
    this.timeCritical = timeCritical;
  }

  /** Adds the command's output to the log. Any status but 0 is one failure. */
  Counts run(List<String> words, Path folder) throws IOException, InterruptedException {
    Path times = file("times");
    List<String> command = new ArrayList<>(List.of("setsid", "bash", "-c", SCRIPT, "bash"));
    command.addAll(List.of(timeCritical ? "0" : "5", times.toString()));
    command.addAll(words);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    Process process = start(builder);
    long deadline = System.nanoTime() + LIMIT.toNanos();
    while (!process.waitFor(SAMPLE.toMillis(), TimeUnit.MILLISECONDS)) {
      if (System.nanoTime() > deadline) {
        process.descendants().toList().forEach(ProcessHandle::destroyForcibly);
        return Counts.failure("did not end within an hour");
      }
      kilobytes = Math.max(kilobytes, process.descendants().mapToLong(Session::kilobytesOf).sum());
    }
    cpuSeconds +=
        Stream.of(Files.readAllLines(times).getLast().split(" "))
            .mapToDouble(Double::parseDouble)
            .sum();
    Files.delete(times);
    int status = process.exitValue();
    return status == 0 ? Counts.NONE : Counts.failure("exited with status " + status);
  }

  /** A file of this session's own, beside its log. */
  Path file(String extension) {
    return log.resolveSibling(log.getFileName() + "." + extension);
  }

  Cost cost(long seconds, String version) {
    return new Cost(seconds, Math.round(cpuSeconds), kilobytes >> 10, version);
  }

  /** Ends every command, and lets no other start. Ctrl-C does not reach their sessions. */
  static synchronized void endAll() {
    ending = true;
    ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroy);
  }

  private static synchronized Process start(ProcessBuilder builder)
      throws IOException, InterruptedException {
    if (ending) {
      throw new InterruptedException();
    }
    return builder.start();
  }

  /** The memory that the kernel cannot take back from a process. */
  private static long kilobytesOf(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException ended) {
      return 0;
    }
  }
}
