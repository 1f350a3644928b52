package dev.lanternfish.cli.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A temporary directory and its cluster, both gone when this is closed or the program ends. */
public final class ScratchCluster implements AutoCloseable {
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
    cluster = new LocalCluster(dir, nodeEnvironment, hosts);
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
