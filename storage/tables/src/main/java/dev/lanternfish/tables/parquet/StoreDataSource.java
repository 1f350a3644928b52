package dev.lanternfish.tables.parquet;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.io.ByteRange;
import dev.lanternfish.tables.io.Excerpt;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.RangeFetch;
import dev.lanternfish.tables.io.SharedRanges;
import io.airlift.slice.Slice;
import io.airlift.units.DataSize;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.DiskRange;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.reader.ChunkedInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ranges of one file, checked against its checksums. Trino reads the footer through it. */
final class StoreDataSource implements ParquetDataSource {
  static final int FOOTER_READ_BYTES = 112 << 10;

  private final ObjectStore.Reader reader;
  private final Location location;
  private final ScanSource.File file;
  private final Optional<Checksums> checksums;
  private final @Nullable SharedRanges shared;
  private final boolean remote;

  /**
   * @param shared null if the file is not cached
   */
  StoreDataSource(
      ObjectStore.Reader reader,
      Location location,
      ScanSource.File file,
      Optional<Checksums> checksums,
      @Nullable SharedRanges shared) {
    this.reader = reader;
    this.location = location;
    this.file = file;
    this.checksums = checksums;
    this.shared = shared;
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
    return remote ? RangeFetch.GAP_BYTES : Checksums.BLOCK_BYTES;
  }

  /** Whether a part can be had without a request to the store or to another node. */
  boolean isAtHand(ByteRange part) {
    return shared != null && shared.isAtHand(location.key(), asCached(Excerpt.whole(part)));
  }

  /** Reads parts that lie close together, in the file's order, with at most one request. */
  List<Slice> readParts(List<ByteRange> parts) {
    return readShared(Lists.transform(parts, Excerpt::whole))
        .orElseGet(
            () -> {
              ByteRange all =
                  ByteRange.between(
                      parts.getFirst().position(),
                      parts.stream().mapToLong(ByteRange::end).max().orElseThrow());
              Slice bytes = read(all);
              return parts.stream().map(part -> part.cutFrom(all, bytes)).toList();
            });
  }

  /** Over a network, the requests are made side by side. */
  List<Slice> readPages(List<Excerpt> pages) {
    List<ByteRange> ranges = Lists.transform(pages, Excerpt::range);
    return readShared(pages)
        .orElseGet(
            () ->
                remote
                    ? Requests.map(ranges, this::read)
                    : ranges.stream().map(this::read).toList());
  }

  private Slice read(ByteRange range) {
    return readFully(range.position(), range.length());
  }

  /** Empty unless the caches give sound bytes. The store then has the last word. */
  private Optional<List<Slice>> readShared(List<Excerpt> wanted) {
    if (shared == null) {
      return Optional.empty();
    }
    List<Excerpt> asked = wanted.stream().map(this::asCached).toList();
    List<Slice> given = shared.read(location.key(), asked);
    List<Slice> cut = new ArrayList<>();
    for (int i = 0; i < asked.size(); i++) {
      ByteRange blocks = asked.get(i).range();
      if (checksums.isPresent() && !checksums.get().match(blocks, given.get(i))) {
        shared.discard(location.key());
        return Optional.empty();
      }
      cut.add(wanted.get(i).range().cutFrom(blocks, given.get(i)));
    }
    return Optional.of(cut);
  }

  /** Caches hold whole blocks of the checksums, and the file's tail as one part. */
  private Excerpt asCached(Excerpt wanted) {
    ByteRange part = around(wanted.part());
    ByteRange tail = TailReader.range(file.bytes());
    return new Excerpt(around(wanted.range()), tail.contains(part) ? tail : part);
  }

  private ByteRange around(ByteRange range) {
    return checksums.isPresent() ? checksums.get().around(range) : range;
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
