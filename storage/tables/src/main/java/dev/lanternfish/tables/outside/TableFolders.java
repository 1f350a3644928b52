package dev.lanternfish.tables.outside;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.outside.CatalogConfig.IcebergRest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.TableMetadataParser.Codec;

/**
 * Keeps a catalog's table to the folders that the catalog allows, and out of other tables' folders.
 * Whoever writes a table chooses its paths, which nodes would open with their own keys.
 */
final class TableFolders {
  private static final int MOST_FOLDERS = 100_000;

  /** Owns a folder with manifests whose catalog keeps the metadata elsewhere. */
  private static final String UNKNOWN_TABLE = "unknown";

  private final Locations locations;
  private final AsyncLoadingCache<CatalogConfig, List<String>> allowed;

  /** The UUID of the table that has last written its metadata in a folder. */
  private final AsyncLoadingCache<String, Optional<String>> owners;

  /**
   * @param present gives a catalog's newest options
   */
  TableFolders(Locations locations, UnaryOperator<CatalogConfig> present) {
    this.locations = locations;
    allowed =
        Caffeine.newBuilder()
            .executor(Thread::startVirtualThread)
            .expireAfterWrite(Duration.ofSeconds(5))
            .buildAsync(
                planned ->
                    requireNonNullElse(
                        ((IcebergRest) present.apply(planned)).locations(),
                        List.of(IcebergRest.WAREHOUSE)));
    owners =
        Caffeine.newBuilder()
            .executor(Thread::startVirtualThread)
            .maximumSize(MOST_FOLDERS)
            .expireAfterWrite(Duration.ofMinutes(1))
            .buildAsync(this::owner);
  }

  /**
   * Fails with 42501 unless the table may have the file. Keys that it came with decide for
   * themselves.
   */
  Location requireOf(IcebergSnapshot table, Location file) {
    if ((table.vended() && file.isRemote()) || allows(table, file)) {
      return file;
    }
    // The option may have just been widened.
    allowed.synchronous().invalidate(table.catalog());
    if (allows(table, file)) {
      return file;
    }
    throw new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied: table \"%s\" names \"%s\", which lies in another table's folder, or outside the locations of catalog \"%s\": add its folder to that option"
            .formatted(table.name(), file.uri(), table.catalog().name()));
  }

  private boolean allows(IcebergSnapshot table, Location file) {
    List<Path> roots = holding(file, table.foldersIn(await(allowed.get(table.catalog()))));
    if (roots.isEmpty() || file.uri().contains("/../")) {
      return false;
    }
    Path path = path(file.uri());
    List<Path> home = holding(file, table.home().stream().toList());
    if (home.stream()
        .anyMatch(
            own ->
                path.startsWith(own.resolve("data")) || path.startsWith(own.resolve("metadata")))) {
      return true;
    }
    return Stream.iterate(
            path.getParent(),
            folder -> folder != null && !roots.contains(folder) && !home.contains(folder),
            Path::getParent)
        .flatMap(folder -> await(owners.get((file.isRemote() ? "s3:/" : "") + folder)).stream())
        .allMatch(table.metadata().path("table-uuid").asText()::equals);
  }

  private static List<Path> holding(Location file, List<String> folders) {
    return folders.stream()
        .map(folder -> folder.replaceFirst("^s3[an]:", "s3:"))
        .filter(folder -> folder.startsWith("s3:") == file.isRemote())
        .map(TableFolders::path)
        .filter(path(file.uri())::startsWith)
        .toList();
  }

  private static Path path(String uri) {
    return uri.startsWith("s3:")
        ? Confinement.normalized(uri)
        : Confinement.realPath(Locations.localPath(uri));
  }

  private Optional<String> owner(String folder) {
    Location metadata = locations.resolve(folder + "/metadata");
    List<ObjectStore.Listed> files =
        metadata.store().list(metadata.key() + "/").stream()
            .filter(file -> file.key().lastIndexOf('/') == metadata.key().length())
            .toList();
    return files.stream()
        .filter(
            file ->
                file.key().endsWith(".metadata.json") || file.key().endsWith(".metadata.json.gz"))
        .max(Comparator.comparing(ObjectStore.Listed::modified))
        .map(file -> uuidIn(new Location(metadata.store(), file.key()), file.size()))
        .or(
            () ->
                files.stream()
                    .filter(file -> file.key().endsWith(".avro"))
                    .findAny()
                    .map(_ -> UNKNOWN_TABLE));
  }

  /** Reads no further than it must, since the history that follows can be long. */
  private static String uuidIn(Location file, long size) {
    try (InputStream stored = file.stream(size);
        JsonParser json =
            Json.MAPPER.createParser(
                Codec.fromFileName(file.key()) == Codec.GZIP
                    ? new GZIPInputStream(stored)
                    : stored)) {
      json.nextToken();
      while (json.nextValue() != null && !"table-uuid".equals(json.currentName())) {
        json.skipChildren();
      }
      return json.getValueAsString(UNKNOWN_TABLE);
    } catch (IOException e) {
      throw StoreException.damaged(file.uri(), e);
    }
  }

  private static <T> T await(CompletableFuture<T> loading) {
    try {
      return loading.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }
}
