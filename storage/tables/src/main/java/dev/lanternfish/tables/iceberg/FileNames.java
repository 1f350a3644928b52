package dev.lanternfish.tables.iceberg;

import dev.lanternfish.tables.io.Location;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;

/**
 * Names the files of tables. Each name starts with the catalog version on which its transaction
 * began, which tells the collector, without any clock, whether it could still be committed.
 */
public record FileNames(long catalogVersion) {
  public static final String ROOT = "tables/";
  private static final Pattern NAME =
      Pattern.compile(ROOT + "[^/]+/(?:data|metadata)/(\\d{1,18})-[^/]+");

  /** Empty for a key that this class did not make. */
  public static OptionalLong catalogVersion(String key) {
    Matcher name = NAME.matcher(key);
    return name.matches() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
  }

  String data(TableMetadata table) {
    return table.location() + "/data/" + catalogVersion + "-" + UUID.randomUUID() + Location.CHECKSUMMED + ".parquet";
  }

  String metadata(TableMetadata table, String name) {
    return table.location() + "/metadata/" + catalogVersion + "-" + name.replace(".avro", Location.CHECKSUMMED + ".avro");
  }
}
