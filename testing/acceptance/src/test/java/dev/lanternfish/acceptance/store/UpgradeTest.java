package dev.lanternfish.acceptance.store;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Today's cluster on a store of format 1. */
class UpgradeTest extends UpgradeContract {
  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    // The old answers' keys hold the gateway's URL.
    startGateway(() -> "127.0.0.1", 9826);
    startCluster("format-1-store.zip", directory, Map.of());
  }
}
