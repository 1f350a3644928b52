package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;

/** Runs a script with the Python of scripts/install-test-tools, which has pandas and pyiceberg. */
final class Python {
  private Python() {}

  static String run(Path directory, String script) throws IOException, InterruptedException {
    return run("tools", directory, script);
  }

  static String run(String environment, Path directory, String script)
      throws IOException, InterruptedException {
    Path python =
        Path.of(System.getProperty("user.home"), ".cache/lanternfish", environment, "bin/python");
    ProcessBuilder command =
        new ProcessBuilder(python.toString(), "-W", "ignore", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    command.environment().put("no_proxy", "127.0.0.1");
    Process process = command.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
