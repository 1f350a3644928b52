package dev.lanternfish.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.bench.Bench;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code lanternfish bench cut-writes}, which needs a process of its own. */
class LostHeadTest {
  @Test
  void aClusterOnADistributedMinioServesAgainAfterKillsInWritesOfTheHead(@TempDir Path dir)
      throws Exception {
    Path output = dir.resolve("output");
    var command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Djava.io.tmpdir=" + dir,
                Bench.class.getName(),
                "cut-writes",
                "--minio=" + TestCluster.tool("minio"),
                "--kills=5",
                "--cuts=4",
                "--exports=40")
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process bench = command.start();
    try {
      int status = bench.waitFor();

      assertThat(Files.readString(output))
          .contains(" 0 lost, 0 doubled; errors: []", ", 0 files lost");
      assertThat(status).isZero();
    } finally {
      bench.descendants().forEach(ProcessHandle::destroyForcibly);
      bench.destroyForcibly();
    }
  }
}
