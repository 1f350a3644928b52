package dev.lanternfish.acceptance.store;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.store.Minio;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The stores that scripts/write-old-store made. */
final class OldStore {
  static final String LOCATION = "s3://lanternfish/old";

  private OldStore() {}

  static void upload(String archive, Minio minio, String location) throws IOException {
    try (ObjectStore store = ObjectStores.open(location, minio.settings())) {
      filesOf(archive).forEach(store::put);
    }
  }

  static Map<String, byte[]> filesOf(String archive) throws IOException {
    Map<String, byte[]> contents = new HashMap<>();
    try (ZipInputStream files =
        new ZipInputStream(requireNonNull(OldStore.class.getResourceAsStream("/" + archive)))) {
      for (ZipEntry file = files.getNextEntry(); file != null; file = files.getNextEntry()) {
        contents.put(file.getName(), files.readAllBytes());
      }
    }
    return contents;
  }

  static TestCluster clusterOn(Minio minio, String location) {
    return clusterOn(minio, location, Map.of());
  }

  static TestCluster clusterOn(Minio minio, String location, Map<String, String> variables) {
    Map<String, String> environment = new HashMap<>(Minio.CREDENTIALS);
    environment.putAll(variables);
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
        environment);
  }
}
