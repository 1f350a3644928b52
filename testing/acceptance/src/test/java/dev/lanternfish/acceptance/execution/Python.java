package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs a script that writes a test's files with Arrow. Its errors go to the test's own. */
public final class Python {
  private Python() {}

  /** Returns what it printed. */
  @CanIgnoreReturnValue
  public static String run(String script, String... arguments)
      throws IOException, InterruptedException {
    // An ordinary exit can hang while a thread of Arrow's still holds a buffer of Python's.
    var command =
        new ProcessBuilder(
            TestCluster.tool("python").toString(), "-u", "-c", script + "\nimport os; os._exit(0)");
    command.command().addAll(List.of(arguments));
    Path output = Files.createTempFile("python", ".out");
    Process python =
        command
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      assertThat(python.waitFor(Duration.ofMinutes(2))).as("Python ends").isTrue();
      assertThat(python.exitValue()).isZero();
      return Files.readString(output);
    } finally {
      python.destroyForcibly();
      Files.delete(output);
    }
  }
}
