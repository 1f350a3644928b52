package dev.lanternfish.server;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.S3Settings;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How to run one node. */
public record NodeConfig(
    String name,
    Member.Role role,
    Store store,
    Path dir,
    Addresses addresses,
    NodeMemory memory,
    long answerDiskBytes,
    long dataDiskBytes,
    long resultCacheBytes,
    Secrets secrets,
    @Nullable Certificate certificate) {
  /** PEM files for SQL clients and the console. Without them the node signs its own certificate. */
  public record Certificate(Path chain, Path key) {}

  /** A directory or {@code s3://bucket/prefix}. */
  public record Store(String location, @Nullable URI s3Endpoint) {
    public ObjectStore open(Map<String, String> environment) {
      return ObjectStores.open(location, new S3Settings(s3Endpoint, environment));
    }
  }

  /** A port of 0 takes any that is free. */
  public record Addresses(
      String listenHost, String advertiseHost, int port, int sqlPort, int httpPort) {}
}
