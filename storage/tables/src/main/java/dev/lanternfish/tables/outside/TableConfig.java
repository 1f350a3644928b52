package dev.lanternfish.tables.outside;

import com.google.common.collect.Comparators;
import dev.lanternfish.store.S3Settings;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.StorageCredential;
import org.apache.iceberg.io.SupportsStorageCredentials;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.jspecify.annotations.Nullable;

/**
 * What a catalog says about reading one table. Iceberg's client passes that only to the table's
 * {@link FileIO}, so this stands in for one, and opens no file.
 */
final class TableConfig implements FileIO, SupportsStorageCredentials {
  /** For keys whose end the catalog does not give. It is the least that Amazon's last. */
  private static final Duration ASSUMED_LIFE = Duration.ofMinutes(15);

  /** A way to files on S3. */
  record Grant(
      S3Settings.Keys keys, Instant expires, @Nullable URI endpoint, @Nullable String region) {}

  /**
   * The ways to a table's files.
   *
   * @param own for its location, and for files under none of the prefixes
   */
  record Vended(Grant own, Map<String, Grant> byPrefix) {
    /** The longest that a file has, or the empty one. */
    String prefixOf(String uri) {
      return closest(byPrefix.keySet(), uri);
    }

    Grant at(String prefix) {
      return byPrefix.getOrDefault(prefix, own);
    }

    Instant expires() {
      return byPrefix.values().stream().map(Grant::expires).reduce(own.expires, Comparators::min);
    }
  }

  private final transient Map<String, String> properties;
  private transient List<StorageCredential> credentials = List.of();

  TableConfig(Map<String, String> properties) {
    this.properties = properties;
  }

  /** Such a catalog may hide rows or files, so reading its manifests could give other rows. */
  boolean plansScansItself() {
    return "server".equalsIgnoreCase(properties.get(RESTCatalogProperties.SCAN_PLANNING_MODE));
  }

  Optional<Vended> vended(String tableLocation) {
    Map<String, Grant> byPrefix = new HashMap<>();
    for (StorageCredential each : credentials) {
      grant(each.config()).ifPresent(grant -> byPrefix.putIfAbsent(plain(each.prefix()), grant));
    }
    return Optional.ofNullable(byPrefix.get(closest(byPrefix.keySet(), tableLocation)))
        .or(() -> grant(Map.of()))
        .map(own -> new Vended(own, byPrefix));
  }

  private static String closest(Set<String> prefixes, String uri) {
    return prefixes.stream()
        .filter((plain(uri) + "/")::startsWith)
        .max(Comparator.comparingInt(String::length))
        .orElse("");
  }

  private static String plain(String uri) {
    return uri.replaceFirst("^s3[an]", "s3");
  }

  private Optional<Grant> grant(Map<String, String> config) {
    Map<String, String> all = new HashMap<>(properties);
    all.putAll(config);
    String id = all.get("s3.access-key-id");
    String secret = all.get("s3.secret-access-key");
    if (id == null || secret == null) {
      return Optional.empty();
    }
    return Optional.of(
        new Grant(
            new S3Settings.Keys(id, secret, all.get("s3.session-token")),
            all.get("s3.session-token-expires-at-ms") instanceof String millis
                ? Instant.ofEpochMilli(Long.parseLong(millis))
                : Instant.now().plus(ASSUMED_LIFE),
            all.get("s3.endpoint") instanceof String endpoint ? URI.create(endpoint) : null,
            all.getOrDefault("client.region", all.get("s3.region"))));
  }

  @Override
  public void setCredentials(List<StorageCredential> given) {
    credentials = given;
  }

  @Override
  public List<StorageCredential> credentials() {
    return credentials;
  }

  @Override
  public InputFile newInputFile(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deleteFile(String path) {
    throw new UnsupportedOperationException();
  }
}
