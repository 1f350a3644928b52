package dev.lanternfish.tables.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.base.Throwables;
import dev.lanternfish.core.LargeStep;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.ByteRange;
import dev.lanternfish.tables.io.CountedCaches;
import dev.lanternfish.tables.io.Excerpt;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.io.Locations.CacheKey;
import dev.lanternfish.tables.io.SharedRanges;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.text.Loss;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.reader.MetadataReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionVisitors;
import org.apache.parquet.ParquetRuntimeException;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Opens Parquet files, and remembers their footers, since a file is read a row group at a time. */
public final class ParquetFiles {
  /** A chunk's metadata takes about a kilobyte of heap. */
  private static final int CACHED_COLUMN_CHUNKS = 24_000;

  private static final int HEAP_PER_FOOTER_BYTE = 12;
  private static final int SMALL_FILES_BYTES = 8 << 20;

  /** A reader waits this long for a fetch that is under way, and then makes its own request. */
  private static final long PREFETCH_PATIENCE_MILLIS = 500;

  private static final int VERIFIED_AT_ONCE = 4 << 20;

  private static final int CACHED_INDEX_BYTES = 16 << 20;

  private final Locations locations;
  private final @Nullable SharedRanges shared;
  private final Cache<CacheKey<ScanSource.File>, Footer> footers =
      CountedCaches.named("footers")
          .maximumWeight(CACHED_COLUMN_CHUNKS)
          .<CacheKey<ScanSource.File>, Footer>weigher((_, footer) -> weight(footer))
          .build();

  /** Those of which that cache can keep few, while anyone holds them. */
  private final Cache<CacheKey<ScanSource.File>, Footer> largeInUse =
      Caffeine.newBuilder().weakValues().build();

  /** Holds the last that it cannot keep at all, or each of its splits would read it again. */
  private final Cache<CacheKey<ScanSource.File>, Footer> lastOversize =
      Caffeine.newBuilder()
          .expireAfterWrite(Duration.ofSeconds(10))
          .scheduler(Scheduler.systemScheduler())
          .build();

  private final Map<ScanSource.File, CompletableFuture<Boolean>> prefetching =
      new ConcurrentHashMap<>();

  /** The whole of each remote table file that came with its footer, until its rows are read. */
  private final Cache<ScanSource.File, Slice> smallFiles =
      Caffeine.newBuilder()
          .maximumWeight(SMALL_FILES_BYTES)
          .expireAfterWrite(Duration.ofMinutes(1))
          .<ScanSource.File, Slice>weigher((_, bytes) -> bytes.length())
          .build();

  private final Cache<CacheKey<ScanSource.File>, PageIndexes> indexes =
      CountedCaches.named("page_indexes")
          .maximumWeight(CACHED_INDEX_BYTES)
          .<CacheKey<ScanSource.File>, PageIndexes>weigher(
              (key, read) -> key.file().uri().length() + read.retainedBytes())
          .build();

  /** Reads every file from its store. */
  public ParquetFiles(Locations locations) {
    this(locations, null);
  }

  public ParquetFiles(Locations locations, @Nullable SharedRanges shared) {
    this.shared = shared;
    this.locations = locations;
  }

  public Footer footer(ScanSource.File file) {
    if (prefetching.get(file) instanceof CompletableFuture<?> underWay) {
      underWay
          .copy()
          .completeOnTimeout(null, PREFETCH_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
    return cachedFooter(file);
  }

  public <T> CacheKey<T> cacheKey(T file) {
    return locations.cacheKey(file);
  }

  private static int weight(Footer footer) {
    return (footer.rowGroups().size() + 1) * footer.schema().getFieldCount()
        + footer.checksums().map(Checksums::retainedBytes).orElse(0) / 1024;
  }

  private Footer cachedFooter(ScanSource.File file) {
    Footer footer =
        footers.getIfPresent(cacheKey(file)) instanceof Footer usual
            ? usual
            : largeInUse.getIfPresent(cacheKey(file));
    if (footer == null) {
      footer = readSharedFooter(file);
      footers.put(cacheKey(file), footer);
    }
    return footer;
  }

  /**
   * Fetches those that take one request each, side by side. A failure is left for their readers.
   */
  public void prefetchSmall(List<ScanSource.File> files) {
    try {
      Requests.forEach(
          files.stream()
              .filter(file -> isSmall(file) && !footers.asMap().containsKey(cacheKey(file)))
              .toList(),
          this::cachedFooter);
    } catch (SqlException _) {
      // The scan may never need that file.
    }
  }

  /** Starts to fetch a file that takes one request, and says whether it is such a file. */
  public boolean fetchIfSmall(ScanSource.File file) {
    boolean small = isSmall(file);
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    if (small
        && !footers.asMap().containsKey(cacheKey(file))
        && prefetching.putIfAbsent(file, done) == null) {
      Thread.startVirtualThread(
          () -> {
            try {
              prefetchSmall(List.of(file));
            } finally {
              prefetching.remove(file, done);
              done.complete(true);
            }
          });
    }
    return small;
  }

  private boolean isSmall(ScanSource.File file) {
    return file.bytes() <= TailReader.TAIL_BYTES && locations.isRemoteTableFile(file.uri());
  }

  /** Reads every byte of a file. Without checksums, it shows only that the footer is sound. */
  public void verify(ScanSource.File file, Consumer<byte[]> content) {
    try (StoreDataSource source = open(file, readFooter(file))) {
      for (long start = 0; start < file.bytes(); start += VERIFIED_AT_ONCE) {
        int length = (int) Math.min(VERIFIED_AT_ONCE, file.bytes() - start);
        content.accept(source.readFully(start, length).getBytes());
      }
    }
  }

  StoreDataSource open(ScanSource.File file, Footer footer) {
    Location location = locations.resolve(file);
    if (smallFiles.getIfPresent(file) instanceof Slice whole) {
      return new StoreDataSource(new InMemory(whole), location, file, footer.checksums(), null);
    }
    return new StoreDataSource(
        location.open(), location, file, footer.checksums(), sharedFor(file));
  }

  /** Only a table's files are certain never to change under their names. */
  private @Nullable SharedRanges sharedFor(ScanSource.File file) {
    return locations.isTableFile(file.uri()) ? shared : null;
  }

  /** If the caches' copy is not sound, the store has the last word. */
  private Footer readSharedFooter(ScanSource.File file) {
    if (sharedFor(file) instanceof SharedRanges ranges) {
      String key = locations.resolve(file).key();
      try {
        return readFooter(
            file, range -> ranges.read(key, List.of(Excerpt.whole(range))).getFirst());
      } catch (SqlException e) {
        if (e.state() != SqlState.DATA_CORRUPTED) {
          throw e;
        }
        ranges.discard(key);
      }
    }
    return readFooter(file);
  }

  private Footer readFooter(ScanSource.File file) {
    try (ObjectStore.Reader reader = locations.resolve(file).open()) {
      return readFooter(
          file, range -> Checksums.readUnverified(reader, range.position(), range.length()));
    }
  }

  private Footer readFooter(ScanSource.File file, Function<ByteRange, Slice> bytes) {
    Location location = locations.resolve(file);
    try (var step = new LargeStep(4)) {
      TailReader tail = new TailReader(bytes, file.bytes());
      Optional<Checksums> checksums = Checksums.read(tail, file.bytes(), file.uri());
      if (checksums.isEmpty() && location.promisesChecksums()) {
        throw StoreException.damaged(file.uri(), null);
      }
      StoreDataSource source = new StoreDataSource(tail, location, file, checksums, null);
      step.expect(HEAP_PER_FOOTER_BYTE * footerBytes(tail, file.bytes()));
      if (largeInUse.getIfPresent(cacheKey(file)) instanceof Footer readMeanwhile) {
        return readMeanwhile;
      }
      Footer footer = footer(metadata(source, tail, file.bytes()), checksums, file.uri());
      if (weight(footer) > CACHED_COLUMN_CHUNKS / 16) {
        largeInUse.put(cacheKey(file), footer);
      }
      if (weight(footer) > CACHED_COLUMN_CHUNKS) {
        lastOversize.invalidateAll();
        lastOversize.put(cacheKey(file), footer);
      }
      if (isSmall(file)) {
        keepIfSound(file, tail.bytes(), checksums);
      }
      return footer;
    } catch (IOException | RuntimeException e) {
      throw failure(file, e);
    }
  }

  private static ParquetMetadata metadata(StoreDataSource source, TailReader tail, long size)
      throws IOException {
    ParquetReaderOptions options = StoreDataSource.options().build();
    try {
      return MetadataReader.readFooter(source, options, Optional.empty(), Optional.empty());
    } catch (RuntimeException e) {
      int length = Math.toIntExact(footerBytes(tail, size));
      if (e instanceof SqlException || length == 0) {
        throw e;
      }
      byte[] footer = new byte[length];
      tail.readFully(size - 2 * Integer.BYTES - length, footer, 0, length);
      return UnknownTypes.leftOutOf(new ByteArrayInputStream(footer), source.getId())
          .orElseThrow(() -> e);
    }
  }

  /** Damage outside the footer is left for the reader of those rows, who can ask the store. */
  private void keepIfSound(ScanSource.File file, Slice whole, Optional<Checksums> checksums) {
    if (checksums.isEmpty() || checksums.get().match(new ByteRange(0, whole.length()), whole)) {
      smallFiles.put(file, whole);
    }
  }

  /** Zero for a file that does not end as Parquet does, which its reader then reports. */
  private static long footerBytes(TailReader file, long size) {
    byte[] end = new byte[2 * Integer.BYTES];
    if (size >= end.length) {
      file.readFully(size - end.length, end, 0, end.length);
    }
    long length = Slices.wrappedBuffer(end).getUnsignedInt(0);
    return length < size && new String(end, ISO_8859_1).endsWith("PAR1") ? length : 0;
  }

  private static Footer footer(ParquetMetadata metadata, Optional<Checksums> checksums, String uri)
      throws IOException {
    try {
      return Footer.of(metadata, checksums);
    } catch (ParquetRuntimeException e) {
      // This is how Trino's reader fails on two columns of one name and different types.
      requireUniqueNames(metadata.getFileMetaData().getSchema(), uri);
      throw e;
    }
  }

  private static void requireUniqueNames(GroupType group, String uri) {
    for (Type field : group.getFields()) {
      Footer.requireUnique(group, field.getName(), uri);
      if (!field.isPrimitive()) {
        requireUniqueNames(field.asGroupType(), uri);
      }
    }
  }

  /** The file's row groups that start in the split's range. */
  public List<BlockMetadata> rowGroups(Split split) {
    return footer(split.file()).rowGroups().stream()
        .filter(
            group ->
                Footer.start(group) >= split.start()
                    && Footer.start(group) < split.start() + split.length())
        .toList();
  }

  /**
   * The rows of a split that its scan's filter may keep, going by the bounds of row groups and
   * pages, and by the draws of a sample.
   *
   * @param filter the scan's, in the schema's terms
   * @param channels the scan's
   */
  public List<RowSelection> select(
      Scan scan,
      Split split,
      Schema schema,
      List<FileColumn> columns,
      Expression filter,
      List<Channel> channels) {
    ScanSource.File file = split.file();
    List<RowSelection> rows = withinBounds(split, schema, columns, filter);
    if (DrawnRows.condition(scan).orElse(null) instanceof Expr drawn) {
      // The draws read only hidden columns, so no other is opened.
      List<Channel> hidden =
          IntStream.rangeClosed(0, channels.size())
              .mapToObj(
                  i ->
                      i < channels.size() && scan.columns().get(i) < 0
                          ? channels.get(i)
                          : Channel.Hidden.ROW_NUMBER)
              .toList();
      rows =
          narrow(
              file,
              rows,
              some -> {
                try (PageSource pages = read(file, List.of(some), hidden, Loss.REFUSED)) {
                  return DrawnRows.find(scan, drawn, pages, some.rowGroup());
                }
              });
    }
    return rows;
  }

  /** The rows of a split that the bounds of row groups and pages do not rule out. */
  public List<RowSelection> withinBounds(
      Split split, Schema schema, List<FileColumn> columns, Expression filter) {
    List<RowSelection> rows =
        RowSelection.all(RowGroupMetrics.matching(rowGroups(split), schema, columns, filter));
    if (filter.op() == Expression.Operation.TRUE || rows.isEmpty()) {
      return rows;
    }
    ScanSource.File file = split.file();
    Expression bound = Binder.bind(schema.asStruct(), filter, true);
    Origin origin = footer(file).origin();
    return narrow(
        file,
        rows,
        some ->
            ExpressionVisitors.visit(
                bound, new PagePruning(some.rowGroup(), columns, origin, () -> indexes(file))));
  }

  private static List<RowSelection> narrow(
      ScanSource.File file, List<RowSelection> rows, Function<RowSelection, RoaringBitmap> kept) {
    try {
      return rows.stream().flatMap(some -> some.narrow(kept.apply(some)).stream()).toList();
    } catch (RuntimeException e) {
      throw failure(file, e);
    }
  }

  /** Fetches the footers and page indexes that are not yet known, side by side. */
  public void prefetchIndexes(List<ScanSource.File> files) {
    Requests.forEach(
        files.stream().filter(file -> !indexes.asMap().containsKey(cacheKey(file))).toList(),
        this::indexes);
  }

  PageIndexes indexes(ScanSource.File file) {
    PageIndexes read = indexes.getIfPresent(cacheKey(file));
    if (read == null) {
      Footer footer = footer(file);
      try (StoreDataSource source = open(file, footer)) {
        read = PageIndexes.read(footer, source);
      }
      indexes.put(cacheKey(file), read);
    }
    return read;
  }

  public PageSource read(
      ScanSource.File file, List<BlockMetadata> rowGroups, List<Channel> channels) {
    return new ParquetPageSource(this, file, footer(file), RowSelection.all(rowGroups), channels);
  }

  /** Reads just these rows, in the file's order. {@link RowSelection#at} selects by position. */
  public PageSource read(
      ScanSource.File file, List<RowSelection> rows, List<Channel> channels, Loss loss) {
    return new ParquetPageSource(this, file, footer(file).with(loss), rows, channels);
  }

  static SqlException failure(ScanSource.File file, Exception failure) {
    return Throwables.getCausalChain(failure).stream().anyMatch(SqlException.class::isInstance)
        ? SqlException.from(failure)
        : new SqlException(
            SqlState.DATA_CORRUPTED,
            "\"" + file.uri() + "\" is not a readable Parquet file: " + failure.getMessage(),
            failure);
  }

  private record InMemory(Slice bytes) implements ObjectStore.Reader {
    @Override
    public void readFully(long position, byte[] buffer, int offset, int length) {
      bytes.getBytes((int) position, buffer, offset, length);
    }

    @Override
    public void close() {}
  }
}
