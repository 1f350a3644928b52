package dev.lanternfish.store;

import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.LocalPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import software.amazon.awssdk.services.s3.S3Client;

/** A real MinIO on loopback, from scripts/install-test-tools, with one empty bucket. */
public final class Minio implements AutoCloseable {
  public static final String BUCKET = "lanternfish";
  public static final Map<String, String> CREDENTIALS =
      Map.of(
          "AWS_ACCESS_KEY_ID",
          "testkey",
          "AWS_SECRET_ACCESS_KEY",
          "testsecret123",
          "AWS_REGION",
          "us-east-1",
          "AWS_EC2_METADATA_DISABLED",
          "true");

  private final URI endpoint;
  private final Process process;

  public Minio(Path directory) throws IOException {
    endpoint = URI.create("http://127.0.0.1:" + LocalPorts.reserve(1));
    ProcessBuilder command =
        new ProcessBuilder(
                tool("minio").toString(),
                "server",
                "--address",
                endpoint.getAuthority(),
                "--certs-dir",
                directory.resolve("certs").toString(),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile());
    command
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", CREDENTIALS.get("AWS_ACCESS_KEY_ID"),
                "MINIO_ROOT_PASSWORD", CREDENTIALS.get("AWS_SECRET_ACCESS_KEY"),
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off"));
    process = command.start();
    try {
      await()
          .atMost(Duration.ofSeconds(60))
          .ignoreExceptions()
          .untilAsserted(() -> createBucket(BUCKET));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public static Path tool(String name) {
    return Path.of(System.getProperty("user.home"), ".cache/lanternfish/tools/bin", name);
  }

  public void createBucket(String name) {
    try (S3Client client = S3Clients.client(settings(), "")) {
      client.createBucket(create -> create.bucket(name));
    }
  }

  public URI endpoint() {
    return endpoint;
  }

  public S3Settings settings() {
    return new S3Settings(endpoint, CREDENTIALS);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
