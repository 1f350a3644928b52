package dev.lanternfish.tables.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.CountedCaches;
import dev.lanternfish.tables.io.Flights;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.io.Locations.CacheKey;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/**
 * Iceberg's metadata files, manifest lists and manifests. They never change, so they are read whole
 * and remembered.
 */
public final class MetadataFiles implements FileIO {
  private static final long CACHED_BYTES = 32 << 20;
  private static final int CACHED_TABLES = 256;
  private static final int NEWEST_FORMAT = 3;
  private static final Pattern PIN = Pattern.compile("#[0-9a-f]{32}$");

  private final transient Locations locations;
  private final transient Cache<CacheKey<String>, byte[]> contents =
      CountedCaches.named("metadata_files")
          .maximumWeight(CACHED_BYTES)
          .<CacheKey<String>, byte[]>weigher((_, bytes) -> bytes.length)
          .build();
  private final transient Cache<String, TableMetadata> tables =
      CountedCaches.named("table_metadata").maximumSize(CACHED_TABLES).build();

  private final transient Flights<CacheKey<String>, byte[]> flights = new Flights<>();
  private final transient ManifestIndex index = new ManifestIndex(this);
  private final transient RecentVersions recent =
      new RecentVersions((uri, content) -> contents.put(cacheKey(uri), content));

  public MetadataFiles(Locations locations) {
    this.locations = locations;
  }

  <T> CacheKey<T> cacheKey(T file) {
    return locations.cacheKey(file);
  }

  public ManifestIndex index() {
    return index;
  }

  public RecentVersions recent() {
    return recent;
  }

  public TableMetadata table(String uri) {
    TableMetadata metadata = tables.getIfPresent(uri);
    return metadata == null ? parse(uri) : metadata;
  }

  /** The same, unless that would take a request. */
  Optional<TableMetadata> knownTable(String uri) {
    return Optional.ofNullable(tables.policy().getIfPresentQuietly(uri));
  }

  /**
   * Names a metadata file as it is now. Another engine may drop a table and reuse its file names,
   * so the name that is planned with, and that workers remember, includes a hash of the content.
   */
  String pin(String uri) {
    Location file = locations.resolve(uri);
    byte[] content = file.store().get(file.key()).orElseThrow(() -> StoreException.missing(uri));
    String pinned = pinned(uri, verified(file, content));
    contents.put(cacheKey(pinned), content);
    return pinned;
  }

  private static String pinned(String uri, byte[] content) {
    return uri + "#" + Hashing.murmur3_128().hashBytes(content);
  }

  private byte[] loadUnlessCached(CacheKey<String> key) {
    byte[] content = contents.policy().getIfPresentQuietly(key);
    if (content == null) {
      content = load(key.file());
      contents.put(key, content);
    }
    return content;
  }

  private byte[] load(String name) {
    String uri = PIN.matcher(name).replaceFirst("");
    Location file = locations.resolve(uri);
    byte[] content = verified(file, file.read());
    if (!uri.equals(name) && !pinned(uri, content).equals(name)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "\"" + uri + "\" was replaced after the statement began");
    }
    return content;
  }

  private static byte[] verified(Location file, byte[] content) {
    if (file.promisesChecksums() && !MetadataChecksums.match(file.key(), content)) {
      throw StoreException.damaged(file.uri(), null);
    }
    return content;
  }

  private TableMetadata parse(String uri) {
    InputFile file = newInputFile(uri);
    TableMetadata metadata;
    try {
      metadata = TableMetadataParser.read(file);
    } catch (RuntimeException e) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "\"" + file.location() + "\" is not the metadata of an Iceberg table",
          e);
    }
    requireKnownFormat(metadata);
    tables.put(uri, metadata);
    return metadata;
  }

  public static void requireKnownFormat(TableMetadata metadata) {
    if (metadata.formatVersion() > NEWEST_FORMAT) {
      throw SqlException.unsupported("Iceberg format " + metadata.formatVersion());
    }
  }

  void write(String uri, byte[] content) {
    Location location = locations.resolve(uri);
    location.store().put(location.key(), content);
    contents.put(cacheKey(uri), content);
  }

  @Override
  public InputFile newInputFile(String uri) {
    CacheKey<String> key = cacheKey(uri);
    byte[] content = contents.getIfPresent(key);
    if (content == null) {
      content = flights.share(key, () -> loadUnlessCached(key));
    }
    return new InMemoryInputFile(PIN.matcher(uri).replaceFirst(""), content);
  }

  @Override
  public OutputFile newOutputFile(String uri) {
    return newOutputFile(uri, this::write);
  }

  /** A file whose content goes to a sink when it is closed. */
  OutputFile newOutputFile(String uri, BiConsumer<String, byte[]> sink) {
    return new OutputFile() {
      @Override
      public PositionOutputStream create() {
        return new Buffer(uri, sink);
      }

      @Override
      public PositionOutputStream createOrOverwrite() {
        return create();
      }

      @Override
      public String location() {
        return uri;
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(uri);
      }
    };
  }

  /** Leaves it to the collector, which alone knows what is still needed. */
  @Override
  public void deleteFile(String uri) {}

  private final class Buffer extends PositionOutputStream {
    private final String uri;
    private final BiConsumer<String, byte[]> sink;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private boolean stored;

    Buffer(String uri, BiConsumer<String, byte[]> sink) {
      this.sink = sink;
      this.uri = uri;
    }

    @Override
    public long getPos() {
      return bytes.size();
    }

    @Override
    public void write(int oneByte) {
      bytes.write(oneByte);
    }

    @Override
    public void write(byte[] from, int offset, int length) {
      bytes.write(from, offset, length);
    }

    @Override
    public void close() {
      if (!stored) {
        byte[] content = bytes.toByteArray();
        if (locations.resolve(uri).promisesChecksums()) {
          MetadataChecksums.mark(content);
        }
        sink.accept(uri, content);
        stored = true;
      }
    }
  }
}
