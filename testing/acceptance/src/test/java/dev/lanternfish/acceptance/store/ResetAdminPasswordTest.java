package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResetAdminPasswordTest {
  private static final int NOBODY = 65_534;

  @TempDir Path folder;

  @Test
  void rootIsToldToRunItAsTheStoresOwner() throws Exception {
    assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "only root can give a file away");
    Cli.succeed("init", "--store", folder.toString());
    Files.setAttribute(folder.resolve("catalog"), "unix:uid", NOBODY);

    assertThat(refusal()).contains("sudo -u");
  }

  @Test
  void aStoreOfFormat1IsNotUpgraded() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("catalog/log")).resolve("00000000000000000001.json"),
        "{\"format\":1,\"id\":\"%s\",\"writes\":[]}".formatted(UUID.randomUUID()));

    assertThat(refusal()).contains("format 1");
  }

  private String refusal() throws Exception {
    ObjectStore store = new DirectoryStore(folder);
    var before = store.list("");
    Cli run = Cli.run("reset-admin-password", "--store", folder.toString());
    assertThat(run.exitCode()).isOne();
    assertThat(store.list("")).isEqualTo(before);
    return run.output();
  }
}
