package dev.lanternfish.acceptance.store;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.store.Minio;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import java.io.IOException;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The store that scripts/write-format-1-store made. */
final class OldStore {
  static final String LOCATION = "s3://lanternfish/old";

  private OldStore() {}

  static void upload(Minio minio, String location) throws IOException {
    try (ObjectStore store = ObjectStores.open(location, minio.settings());
        ZipInputStream files =
            new ZipInputStream(
                requireNonNull(OldStore.class.getResourceAsStream("/format-1-store.zip")))) {
      for (ZipEntry file = files.getNextEntry(); file != null; file = files.getNextEntry()) {
        store.put(file.getName(), files.readAllBytes());
      }
    }
  }

  static TestCluster clusterOn(Minio minio, String location) {
    return TestCluster.start(
        1,
        1,
        shape ->
            new ClusterShape(
                shape.workers(),
                shape.coordinators(),
                shape.port(),
                new NodeConfig.Store(location, minio.endpoint()),
                shape.workerMemory(),
                shape.coordinatorMemory()),
        Minio.CREDENTIALS);
  }
}
