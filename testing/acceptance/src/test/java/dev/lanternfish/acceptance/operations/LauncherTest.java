package dev.lanternfish.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lanternfish.server.Secrets;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lanternfish script, laid out as in a release or a checkout. */
class LauncherTest {
  @TempDir Path release;

  @Test
  void withNoLocaleLettersBeyondAsciiAreKept() throws Exception {
    Path script =
        Files.copy(
            Path.of("../../lanternfish"),
            Files.createDirectory(release.resolve("bin")).resolve("lanternfish"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(
            Files.newOutputStream(Files.createDirectory(release.resolve("lib")).resolve("all.jar")),
            manifest)
        .close();
    ProcessBuilder command =
        new ProcessBuilder(
            "bash",
            "-c",
            "LANTERNFISH_SECRET=$'secret \\xd0\\xb6' bash \"$0\" admin-password",
            script.toString());
    command
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("LANG") || name.startsWith("LC_"));
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));

    assertThat(new String(command.start().getInputStream().readAllBytes(), UTF_8).strip())
        .isEqualTo(new Secrets(Map.of(Secrets.CLUSTER_SECRET, "secret ж")).adminPassword());
  }

  @Test
  void commandsThatStartTogetherBuildOnce(@TempDir Path checkout) throws Exception {
    Path script = Files.copy(Path.of("../../lanternfish"), checkout.resolve("lanternfish"));
    Files.createFile(checkout.resolve("pom.xml"));
    Path maven =
        Files.writeString(
            checkout.resolve("mvn"),
            """
            #!/bin/sh
            echo build >>builds
            sleep 1
            mkdir -p service/cli/target/lib
            touch service/cli/target/lanternfish-cli.jar
            """);
    assertThat(maven.toFile().setExecutable(true)).isTrue();
    var command = new ProcessBuilder("bash", script.toString(), "--help");
    command.environment().put("PATH", checkout + File.pathSeparator + System.getenv("PATH"));
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));

    for (Process process : List.of(command.start(), command.start())) {
      process.waitFor();
    }

    assertThat(checkout.resolve("builds")).hasContent("build");
    assertThat(checkout.resolve("service/cli/target/built")).exists();
  }
}
