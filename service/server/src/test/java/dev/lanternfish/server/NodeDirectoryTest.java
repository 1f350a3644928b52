package dev.lanternfish.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDirectoryTest {
  @Test
  void answersServeOnlyTheStoreThatFirstAdoptedThem(@TempDir Path root) throws IOException {
    UUID first = UUID.randomUUID();
    Files.writeString(Files.createDirectories(root.resolve("answers")).resolve("spool"), "paid");
    try (var directory = new NodeDirectory(root)) {
      assertThat(directory.answers(first).resolve("spool")).hasContent("paid");
      assertThat(directory.answers(UUID.randomUUID()).resolve("spool")).doesNotExist();
      assertThat(directory.answers(first).resolve("spool")).hasContent("paid");
    }
  }
}
