package dev.lanternfish.bench.faults;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.server.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;

/** A real MinIO. One of four nodes survives the loss of one. The cluster talks to the first. */
public final class StoreNodes implements AutoCloseable {
  static final int COUNT = 4;

  private static final int MOST_PARITY = 4;
  private static final String BUCKET = "lanternfish";
  private static final String KEY = "faultcheck";
  private static final String SECRET = "faultcheck-secret";
  private static final Region REGION = Region.US_EAST_1;
  private static final Duration START_LIMIT = Duration.ofSeconds(90);

  /** What the cluster's nodes need to use it. */
  public static final Map<String, String> ENVIRONMENT =
      Map.of(
          "AWS_ACCESS_KEY_ID",
          KEY,
          "AWS_SECRET_ACCESS_KEY",
          SECRET,
          "AWS_REGION",
          REGION.id(),
          "AWS_EC2_METADATA_DISABLED",
          "true");

  private final Path program;
  private final Path dir;
  private final int drives;
  private final List<URI> urls = new ArrayList<>();
  private final Map<Integer, Process> running = new TreeMap<>();

  StoreNodes(Path program, Path dir, String address) throws IOException {
    this(program, dir, address, COUNT);
  }

  public StoreNodes(Path program, Path dir, String address, int count) throws IOException {
    this(program, dir, address, count, count);
  }

  StoreNodes(Path program, Path dir, String address, int count, int drives) throws IOException {
    this.drives = drives;
    this.program = program;
    this.dir = Files.createDirectories(dir);
    // Below the ports of outgoing connections, so that a restart finds its own free.
    ThreadLocalRandom.current()
        .ints(1000, 8000, 10_000)
        .distinct()
        .filter(port -> isFree(address, port))
        .limit(count)
        .forEach(port -> urls.add(URI.create("http://" + address + ":" + port)));
  }

  /** Starts the nodes, and returns the place of an empty bucket. */
  public NodeConfig.Store start() throws IOException, InterruptedException {
    for (int node = 0; node < urls.size(); node++) {
      launch(node);
    }
    for (URI url : urls) {
      awaitBucket(url);
    }
    return new NodeConfig.Store("s3://" + BUCKET + "/store", urls.getFirst());
  }

  /** Returns as soon as the new process exists, since its first seconds are part of the fault. */
  void restart(int node, Duration down) throws IOException, InterruptedException {
    requireNonNull(running.remove(node)).destroyForcibly().onExit().join();
    Thread.sleep(down);
    launch(node);
  }

  /** Whether too few drives have an object for it to be read. The path starts with its bucket. */
  boolean lacks(String path) {
    long copies =
        IntStream.range(0, drives)
            .filter(drive -> Files.exists(dir.resolve("drive-" + drive + path + "/xl.meta")))
            .count();
    return drives - copies > Math.min(drives / 2, MOST_PARITY);
  }

  List<ProcessHandle> processes() {
    return running.values().stream().map(Process::toHandle).toList();
  }

  private void launch(int node) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                program.toString(),
                "server",
                "--address=" + urls.get(node).getAuthority(),
                "--certs-dir=" + dir.resolve("certs")));
    for (int drive = 0; drive < drives; drive++) {
      command.add(
          (urls.size() == 1 ? "" : urls.get(drive % urls.size()))
              + dir.resolve("drive-" + drive).toString());
    }
    ProcessBuilder process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(node + ".log").toFile()));
    process
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", KEY,
                "MINIO_ROOT_PASSWORD", SECRET,
                // Lets the drives share the root disk.
                "MINIO_CI_CD", "on",
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off"));
    running.put(node, process.start());
  }

  private static void awaitBucket(URI url) throws InterruptedException {
    Instant deadline = Instant.now().plus(START_LIMIT);
    try (S3Client client =
        S3Client.builder()
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET)))
            .region(REGION)
            .defaultsMode(DefaultsMode.STANDARD)
            .endpointOverride(url)
            .forcePathStyle(true)
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .proxyConfiguration(
                        ProxyConfiguration.builder().useEnvironmentVariableValues(false).build()))
            .build()) {
      while (true) {
        try {
          client.createBucket(create -> create.bucket(BUCKET));
          return;
        } catch (BucketAlreadyOwnedByYouException _) {
          return;
        } catch (SdkException e) {
          checkState(Instant.now().isBefore(deadline), "MinIO did not start: %s", e);
          Thread.sleep(300);
        }
      }
    }
  }

  private static boolean isFree(String address, int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getByName(address))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() {
    running.values().forEach(process -> process.destroyForcibly().onExit().join());
  }
}
