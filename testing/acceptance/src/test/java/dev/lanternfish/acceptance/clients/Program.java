package dev.lanternfish.acceptance.clients;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lanternfish.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A client program that is running, with its output and errors in one file. */
record Program(Process process, Path output) {
  static Program start(Path dir, Map<String, String> environment, String tool, String... arguments)
      throws IOException {
    return start(dir, environment, TestCluster.tool(tool), arguments);
  }

  static Program start(Path dir, Map<String, String> environment, Path tool, String... arguments)
      throws IOException {
    Path output = Files.createTempFile(dir, tool.getFileName().toString(), ".out");
    var builder =
        new ProcessBuilder(Lists.asList(tool.toString(), arguments))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.environment().putAll(environment);
    return new Program(builder.start(), output);
  }

  static String resource(String name) {
    return Path.of("src/test/resources/clients", name).toString();
  }

  /** Waits for the exit code, and returns the output. */
  String finish(int expectedCode) throws IOException, InterruptedException {
    try {
      assertThat(process.waitFor(120, SECONDS)).as("ends in time").isTrue();
      String text = Files.readString(output);
      assertThat(process.exitValue()).as(text).isEqualTo(expectedCode);
      return text;
    } finally {
      process.destroyForcibly();
    }
  }
}
