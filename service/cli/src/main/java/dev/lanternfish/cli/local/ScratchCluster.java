package dev.lanternfish.cli.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * A temporary directory and its cluster, both gone when this is closed or the program ends. Tests
 * and benchmarks repeat a query in order to run it, so the cluster caches no results unless its
 * environment says otherwise.
 */
public final class ScratchCluster implements AutoCloseable {
  public static final Map<String, String> NO_RESULT_CACHE =
      Map.of("LANTERNFISH_RESULT_CACHE", "0m");

  public static final Map<String, String> RESULT_CACHE = Map.of("LANTERNFISH_RESULT_CACHE", "32m");

  private final Path dir;
  private final LocalCluster cluster;

  public ScratchCluster() throws IOException {
    this(Map.of());
  }

  public ScratchCluster(Map<String, String> nodeEnvironment) throws IOException {
    this(nodeEnvironment, Hosts.LOOPBACK);
  }

  public ScratchCluster(Map<String, String> nodeEnvironment, Hosts hosts) throws IOException {
    dir = Files.createTempDirectory("lanternfish-");
    Map<String, String> environment = new HashMap<>(NO_RESULT_CACHE);
    environment.putAll(nodeEnvironment);
    cluster = new LocalCluster(dir, environment, hosts);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
                  close();
                }));
  }

  public LocalCluster start(int workers, int coordinators)
      throws IOException, InterruptedException {
    cluster.up(ClusterShape.onFreePorts(dir, workers, coordinators));
    return cluster;
  }

  public Path dir() {
    return dir;
  }

  public LocalCluster cluster() {
    return cluster;
  }

  @Override
  public synchronized void close() {
    try {
      if (cluster.shape().isPresent()) {
        cluster.kill();
      }
      if (Files.exists(dir)) {
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
