package dev.lanternfish.catalog;

/**
 * A folder, or a prefix in a bucket, whose files {@code read_file} gives to those with USAGE on it.
 */
public record LocationEntry(String name, String url, Access access) {
  public static final Keyspace<LocationEntry> KEYSPACE =
      Keyspace.of("location", LocationEntry.class);

  public LocationEntry withAccess(Access changed) {
    return new LocationEntry(name, url, changed);
  }
}
