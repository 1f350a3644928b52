package dev.lanternfish.acceptance.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cli.Main;
import dev.lanternfish.store.Minio;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What a run of the lanternfish command came to. */
record Cli(int exitCode, String output) {
  static Cli run(String... arguments) throws IOException, InterruptedException {
    if (Arrays.stream(arguments).anyMatch(argument -> argument.contains("s3://"))) {
      return runWithCredentials(arguments);
    }
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode = Main.commandLine(new Main()).setOut(writer).setErr(writer).execute(arguments);
    return new Cli(exitCode, output.toString());
  }

  /** Only another process can be given variables. */
  private static Cli runWithCredentials(String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:TieredStopAtLevel=1");
    command.add("--add-modules=jdk.incubator.vector");
    command.add(Main.class.getName());
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putAll(Minio.CREDENTIALS);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Cli(process.waitFor(), output);
  }

  static String succeed(String... arguments) throws IOException, InterruptedException {
    Cli run = run(arguments);
    assertThat(run.exitCode()).as(run.output()).isZero();
    return run.output();
  }
}
