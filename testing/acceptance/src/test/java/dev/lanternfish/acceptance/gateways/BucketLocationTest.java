package dev.lanternfish.acceptance.gateways;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.AtomicLongMap;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.core.attachment.AttachmentSource;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.attachment.UnusableFile;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.Minio;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.outside.ConfinedFiles;
import dev.lanternfish.tables.outside.NodeEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketLocationTest {
  private static final String BUCKET = "s3://" + Minio.BUCKET;

  @Test
  void onlyObjectsUnderThePrefixAndOutsideTheStoreAreRead(@TempDir Path directory)
      throws IOException {
    try (Minio minio = new Minio(directory);
        ObjectStore store = ObjectStores.open(BUCKET + "/store", minio.settings());
        Locations locations = new Locations(store, minio.settings())) {
      for (String key : List.of("uploads/é +%20?.png", "uploads-private/a", "store/head")) {
        locations.bucket(Minio.BUCKET).put(key, key.getBytes(UTF_8));
      }
      var files = new ConfinedFiles(store, locations, NodeEnvironment.NONE);

      assertThat(
              files
                  .find(new AttachmentSource.File("l", BUCKET + "/uploads/", "é +%20?.png"))
                  .content()
                  .get())
          .asString(UTF_8)
          .isEqualTo("uploads/é +%20?.png");
      var replaced = new AtomicBoolean();
      LocationFiles replacedOnceFound =
          file -> {
            LocationFiles.Found found = files.find(file);
            if (!replaced.getAndSet(true)) {
              locations.bucket(Minio.BUCKET).replace(file.path(), new byte[1000]);
            }
            return found;
          };
      var growing = new AttachmentSource.File("l", BUCKET, "uploads-private/a");
      assertThatThrownBy(() -> replacedOnceFound.read(growing))
          .hasMessageContaining("changed while it was read");
      assertThat(replacedOnceFound.read(growing)).hasSize(1000);
      Requests.forEach(
          List.of(
              "gone",
              "-private/a",
              "../uploads-private/a",
              "%2e%2e/uploads-private/a",
              "/a",
              "a//b",
              "a\nb",
              "a\r",
              "a/",
              "",
              "x".repeat(300)),
          path ->
              assertThatThrownBy(
                      () -> files.find(new AttachmentSource.File("l", BUCKET + "/uploads", path)))
                  .as(path)
                  .isInstanceOf(UnusableFile.class));
      assertThatThrownBy(() -> files.find(new AttachmentSource.File("l", BUCKET, "store/head")))
          .hasMessageContaining("leads out");
      assertThatThrownBy(() -> files.find(new AttachmentSource.File("l", "s3://no-bucket", "a")))
          .isInstanceOf(StoreException.class)
          .hasMessageNotContaining("no-bucket");
      assertThatThrownBy(() -> files.checkUrl(BUCKET + "/store"))
          .hasMessageContaining("may not lie in the store");
    }
  }

  @Test
  void anObjectThatIsDeniedAtFirstIsAskedForAgain(@TempDir Path directory) throws IOException {
    readThroughDenials(directory, _ -> {});
  }

  @Test
  void soIsOneJustAfterAnotherWasReallyMissing(@TempDir Path directory) throws IOException {
    readThroughDenials(
        directory,
        files ->
            assertThatThrownBy(() -> files.find(new AttachmentSource.File("l", BUCKET, "gone")))
                .isInstanceOf(UnusableFile.class));
  }

  /** The bucket has one object, and denies it in three of each four requests of a method. */
  private static void readThroughDenials(Path directory, Consumer<LocationFiles> before)
      throws IOException {
    AtomicLongMap<String> requests = AtomicLongMap.create();
    HttpServer bucket =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bucket.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (!exchange.getRequestURI().getPath().endsWith("/there")
                || requests.incrementAndGet(exchange.getRequestMethod()) % 4 != 0) {
              reply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
            } else {
              reply(exchange, 200, "x");
            }
          }
        });
    bucket.start();
    var settings =
        new S3Settings(
            URI.create("http://127.0.0.1:" + bucket.getAddress().getPort()), Minio.CREDENTIALS);
    try (ObjectStore store = new DirectoryStore(directory);
        Locations locations = new Locations(store, settings)) {
      var files = new ConfinedFiles(store, locations, NodeEnvironment.NONE);
      before.accept(files);
      assertThat(files.read(new AttachmentSource.File("l", BUCKET, "there")))
          .asString(UTF_8)
          .isEqualTo("x");
    } finally {
      bucket.stop(0);
    }
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    exchange.getResponseHeaders().set("ETag", "\"1\"");
    exchange.getResponseHeaders().set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT");
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.getResponseHeaders().set("Content-Length", String.valueOf(body.length()));
      exchange.sendResponseHeaders(status, -1);
    } else {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
