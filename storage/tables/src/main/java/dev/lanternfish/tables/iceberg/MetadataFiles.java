package dev.lanternfish.tables.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import java.io.ByteArrayOutputStream;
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

  private final transient Locations locations;
  private final transient Cache<String, byte[]> contents =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .<String, byte[]>weigher((_, bytes) -> bytes.length)
          .build();
  private final transient Cache<String, TableMetadata> tables =
      Caffeine.newBuilder().maximumSize(CACHED_TABLES).build();

  public MetadataFiles(Locations locations) {
    this.locations = locations;
  }

  public TableMetadata table(String uri) {
    TableMetadata metadata = tables.getIfPresent(uri);
    return metadata == null ? parse(uri) : metadata;
  }

  /** Reads past the cache: another engine may drop a table and reuse its file names. */
  TableMetadata reload(String uri) {
    contents.invalidate(uri);
    return parse(uri);
  }

  private TableMetadata parse(String uri) {
    InputFile file = newInputFile(uri);
    TableMetadata metadata;
    try {
      metadata = TableMetadataParser.read(file);
    } catch (RuntimeException e) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED, "\"" + uri + "\" is not the metadata of an Iceberg table", e);
    }
    if (metadata.formatVersion() > NEWEST_FORMAT) {
      throw SqlException.unsupported("Iceberg format " + metadata.formatVersion());
    }
    tables.put(uri, metadata);
    return metadata;
  }

  void write(String uri, byte[] content) {
    Location location = locations.resolve(uri);
    location.store().put(location.key(), content);
    contents.put(uri, content);
  }

  @Override
  public InputFile newInputFile(String uri) {
    byte[] content = contents.getIfPresent(uri);
    if (content == null) {
      Location location = locations.resolve(uri);
      content = location.store().get(location.key()).orElseThrow(() -> StoreException.missing(uri));
      contents.put(uri, content);
    }
    return new InMemoryInputFile(uri, content);
  }

  @Override
  public OutputFile newOutputFile(String uri) {
    return new OutputFile() {
      @Override
      public PositionOutputStream create() {
        return new Buffer(uri);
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
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private boolean stored;

    Buffer(String uri) {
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
        MetadataFiles.this.write(uri, bytes.toByteArray());
        stored = true;
      }
    }
  }
}
