package dev.lanternfish.tables.parquet;

import com.google.common.collect.ListMultimap;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.RangeCache;
import io.airlift.slice.Slice;
import io.airlift.units.DataSize;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.DiskRange;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.reader.ChunkedInputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ranges of one file, checked against its checksums. Trino reads the footer through it. */
final class StoreDataSource implements ParquetDataSource {
  static final int FOOTER_READ_BYTES = 112 << 10;

  /** Over a network, this many unwanted bytes cost less than one more request. */
  private static final int REMOTE_GAP_BYTES = 512 << 10;

  private final ObjectStore.Reader reader;
  private final Location location;
  private final ScanSource.File file;
  private final Optional<Checksums> checksums;
  private final RangeCache cache;
  private final boolean remote;

  StoreDataSource(
      ObjectStore.Reader reader,
      Location location,
      ScanSource.File file,
      Optional<Checksums> checksums,
      RangeCache cache) {
    this.reader = reader;
    this.location = location;
    this.file = file;
    this.checksums = checksums;
    this.cache = cache;
    remote = location.isRemote();
  }

  /** The Vector API unpacks bits no faster here, and is very slow until it is compiled. */
  static ParquetReaderOptions.Builder options() {
    return ParquetReaderOptions.builder()
        .withFooterReadSize(DataSize.ofBytes(FOOTER_READ_BYTES))
        .withUseColumnIndex(false)
        .withVectorizedDecodingEnabled(false)
        .withBloomFilter(false);
  }

  @Override
  public Slice readFully(long position, int length) {
    return checksums.isPresent()
        ? checksums.get().readVerified(reader, position, length, file.uri())
        : Checksums.readUnverified(reader, position, length);
  }

  @Override
  public Slice readTail(int length) {
    int bytes = (int) Math.min(length, file.bytes());
    return readFully(file.bytes() - bytes, bytes);
  }

  @Override
  public <K> Map<K, ChunkedInputStream> planRead(
      ListMultimap<K, DiskRange> ranges, AggregatedMemoryContext memory) {
    throw new UnsupportedOperationException("chunks are read by ChunkBytes");
  }

  /** How many unwanted bytes cost as much as one more request. */
  int gapBytes() {
    return remote ? REMOTE_GAP_BYTES : Checksums.BLOCK_BYTES;
  }

  @Nullable Slice cached(DiskRange range) {
    return cache.get(location.key(), range.offset(), (int) range.length());
  }

  void keep(long position, Slice bytes) {
    cache.put(location.key(), position, bytes);
  }

  Slice readCached(DiskRange range) {
    Slice bytes = cached(range);
    if (bytes == null) {
      bytes = readFully(range.offset(), Math.toIntExact(range.length()));
      keep(range.offset(), bytes);
    }
    return bytes;
  }

  /** Over a network, the requests are made side by side. */
  List<Slice> readCached(List<DiskRange> ranges) {
    return remote
        ? Requests.map(ranges, this::readCached)
        : ranges.stream().map(this::readCached).toList();
  }

  @Override
  public ParquetDataSourceId getId() {
    return new ParquetDataSourceId(file.uri());
  }

  @Override
  public long getEstimatedSize() {
    return file.bytes();
  }

  /** Trino's meters are not read. */
  @Override
  public long getReadBytes() {
    return 0;
  }

  @Override
  public long getReadTimeNanos() {
    return 0;
  }

  @Override
  public void close() {
    reader.close();
  }
}
