package dev.lanternfish.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A process to run in a folder. */
record Command(List<String> words, Path folder) {
  /** A test has its own timeout. This one ends a process that ignores it. */
  private static final int LIMIT_HOURS = 1;

  private static boolean ending;

  /** Adds its output and the CPU time it took to the log. Any status but 0 is one failure. */
  Counts run(Path log) throws IOException, InterruptedException {
    // Linux shares the cores among sessions first. In a session of its own, a class with few busy
    // threads is not starved by one with many.
    List<String> command = new ArrayList<>(List.of("setsid", "bash", "-c", "time \"$@\"", "bash"));
    command.addAll(words);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    builder.environment().put("TIMEFORMAT", "CPU time: %1U s user, %1S s system");
    Process process = start(builder);
    if (!process.waitFor(LIMIT_HOURS, TimeUnit.HOURS)) {
      process.descendants().toList().forEach(ProcessHandle::destroyForcibly);
      return Counts.failure("did not end within an hour");
    }
    int status = process.exitValue();
    return status == 0 ? Counts.NONE : Counts.failure("exited with status " + status);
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
}
