package dev.lanternfish.tables.io;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.S3Store;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the store that holds a path or URI. */
public final class Locations implements AutoCloseable {
  private static final Pattern S3 = Pattern.compile("s3[an]?://([^/]+)/?(.*)", Pattern.DOTALL);
  private static final Pattern SLASHES_AFTER_BUCKET = Pattern.compile("^(s3://[^/]+/)/+");
  private static final ObjectStore LOCAL = new DirectoryStore(Path.of("/"));
  private static final int CACHED_BUCKETS = 64;

  /** What a cache knows a file by, so that it gives one reader nothing that another has read. */
  public record CacheKey<T>(List<String> reader, T file) {}

  private final ObjectStore own;
  private final S3Settings s3;
  private final Cache<String, ObjectStore> buckets =
      Caffeine.newBuilder().maximumSize(CACHED_BUCKETS).build();

  private final @Nullable Function<String, Location> resolver;
  private final Supplier<List<String>> reader;

  public Locations(ObjectStore own, S3Settings s3) {
    this(own, s3, null, List::of);
  }

  /** Finds everything in one store, under the key that a function gives for each URI. */
  public static Locations within(ObjectStore store, UnaryOperator<String> keys) {
    return new Locations(
        store, S3Settings.NONE, uri -> new Location(store, keys.apply(uri)), List::of);
  }

  /**
   * Finds the same files, but opens a bucket for a key in another way, and passes each file through
   * a check.
   *
   * @param reader names whoever is reading now, whose keys and check those are
   */
  public Locations restricted(
      BiFunction<String, String, ObjectStore> openBucket,
      UnaryOperator<Location> check,
      Supplier<List<String>> reader) {
    return new Locations(own, s3, uri -> check.apply(find(uri, openBucket)), reader);
  }

  private Locations(
      ObjectStore own,
      S3Settings s3,
      @Nullable Function<String, Location> resolver,
      Supplier<List<String>> reader) {
    this.resolver = resolver;
    this.reader = reader;
    this.own = own;
    this.s3 = s3;
  }

  private Location find(String uri, BiFunction<String, String, ObjectStore> openBucket) {
    String root = own.uri("");
    if (uri.startsWith(root) && !uri.contains("..")) {
      return new Location(own, uri.substring(root.length()));
    }
    Matcher bucket = S3.matcher(uri);
    if (bucket.matches()) {
      return new Location(openBucket.apply(bucket.group(1), bucket.group(2)), bucket.group(2));
    }
    return local(localPath(uri));
  }

  public static Location local(Path absolute) {
    return new Location(LOCAL, absolute.toString().substring(1));
  }

  public static Path localPath(String uri) {
    String path = uri.replaceFirst("^file:(//)?", "");
    if (!path.startsWith("/")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"" + uri + "\" is neither an absolute path nor s3://bucket/key");
    }
    return Path.of(path).normalize();
  }

  public <T> CacheKey<T> cacheKey(T file) {
    return new CacheKey<>(reader.get(), file);
  }

  public Location resolve(String uri) {
    return resolver == null ? find(uri, (name, _) -> bucket(name)) : resolver.apply(uri);
  }

  /** A file whose reads fail if it is no longer the version that was found. */
  public Location resolve(ScanSource.File file) {
    Location location = resolve(file.uri());
    return file.version() == 0 && file.tag() == null
        ? location
        : new Location(location.store(), location.key(), file);
  }

  /** A found file's URI without the slashes that start its key. Any other spelling is gone. */
  public static String plain(String uri) {
    return SLASHES_AFTER_BUCKET.matcher(uri).replaceFirst("$1");
  }

  /**
   * Whether two URIs with the same {@link #plain} form name one file. MinIO ignores those slashes
   * and Amazon does not, so the store is asked.
   */
  public boolean areOneFile(String uri, String other) {
    return uri.equals(other)
        || (stat(uri).orElse(null) instanceof ObjectStore.Listed one
            && stat(other).orElse(null) instanceof ObjectStore.Listed two
            && one.modified().equals(two.modified())
            && Objects.equals(one.tag(), two.tag()));
  }

  private Optional<ObjectStore.Listed> stat(String uri) {
    Location location = resolve(uri);
    return location.store().stat(location.key());
  }

  /** Whether a file is among those of this store's tables, where no name is used twice. */
  public boolean isTableFile(String uri) {
    Location location = resolve(uri);
    return location.store() == own && location.isTableData();
  }

  /** The same, if this store is over a network. It opens no other store, and never fails. */
  public boolean isRemoteTableFile(String uri) {
    return resolver == null
        && Location.isRemote(own)
        && uri.startsWith(own.uri(""))
        && !uri.contains("..")
        && isTableFile(uri);
  }

  /** A bucket, with the node's own credentials. */
  public ObjectStore bucket(String name) {
    return buckets.get(name, _ -> S3Store.onSharedConnections(name, s3));
  }

  @Override
  public void close() {
    buckets.asMap().values().forEach(ObjectStore::close);
  }
}
