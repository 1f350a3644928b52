package dev.lanternfish.tables.postings;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.base.Suppliers;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.search.Language;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.expr.search.Words;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.io.CountedCaches;
import dev.lanternfish.tables.io.Flights;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * The {@link DerivedFiles} of text indexes. The root is empty. A data file's companion has the
 * extents of its segments, their directory, and a trailer that finds the directory. It is read in
 * parts, and those in use stay in memory. Thread-safe.
 */
public final class PostingsFiles {
  /** A build writes a segment once it holds this much. */
  private static final long SEGMENT_BYTES = 64 << 20;

  /** The directory's extent, and the checksum of the whole file. */
  private static final int TRAILER_BYTES = Long.BYTES + 4 * Integer.BYTES;

  /** The first read takes this much, which is all of a small file. */
  private static final int TAIL_BYTES = 32 << 10;

  private static final int ENTRY_BYTES = 300;

  private record Key(String file, Object part) {}

  private record Held(Object value, int bytes) {}

  private record Merge(int firstRow, TextQuery.Term prefix) {}

  private record Opened(List<Segment> segments, int bytes) {}

  private final ObjectStore store;
  private final long segmentBytes;
  private final SearchMemory memory;
  private final Flights<Key, Held> flights = new Flights<>();
  private final Cache<Key, Held> cache =
      CountedCaches.named("text_postings")
          .maximumWeight(Runtime.getRuntime().maxMemory() / 10)
          .expireAfterAccess(Duration.ofMinutes(10))
          .<Key, Held>weigher((_, held) -> ENTRY_BYTES + held.bytes)
          .build();

  public PostingsFiles(ObjectStore store) {
    this(store, SEGMENT_BYTES, Runtime.getRuntime().maxMemory() / 10);
  }

  PostingsFiles(ObjectStore store, long segmentBytes, long searchBytes) {
    memory = new SearchMemory(searchBytes);
    this.store = store;
    this.segmentBytes = segmentBytes;
  }

  /** Writes the root, unless it is there and intact. */
  public void ensureRoot(String root) {
    if (DerivedFiles.read(store, root).isEmpty()) {
      DerivedFiles.write(store, root, new byte[0]);
    }
  }

  /**
   * @param texts all of the data file's rows in order, with the text as their only column
   */
  public void write(String root, String dataFile, Language language, PageSource texts) {
    String key = DerivedFiles.companion(root, dataFile);
    try (var file = new DerivedFiles.Output(store, key)) {
      byte[] directory;
      try {
        directory = writeSegments(file, language, texts);
      } catch (Unusable _) {
        // A file without segments is always scanned, and is not built again.
        directory = new byte[0];
      }
      Extent listed = Extent.write(file, directory);
      file.write(
          ByteBuffer.allocate(TRAILER_BYTES - Integer.BYTES)
              .putLong(listed.position())
              .putInt(listed.length())
              .putInt(listed.rawLength())
              .putInt(seal(key, listed.rawLength(), listed.checksum()))
              .array());
      file.finish();
    }
  }

  /** Returns their directory. */
  @SuppressWarnings("ThreadPriorityCheck")
  private byte[] writeSegments(DerivedFiles.Output file, Language language, PageSource texts) {
    var directory = new Encoder();
    SegmentWriter segment = null;
    for (SourcePage page = texts.next(); page != null; page = texts.next()) {
      Block column = page.getBlock(0);
      for (int row = 0; row < column.getPositionCount(); row++) {
        segment = segment == null ? new SegmentWriter(language) : segment;
        segment.add((String) Values.read(SqlType.TEXT, column, row));
        if (segment.retainedBytes() >= segmentBytes) {
          segment.finish(file, directory);
          segment = null;
        }
      }
      // In a merge, other requests share this virtual thread's carrier, and come first.
      Thread.yield();
    }
    if (segment != null) {
      segment.finish(file, directory);
    }
    return directory.toBytes();
  }

  /**
   * Is its own inverse. It makes a trailer fail its check if its length is damaged, if it is
   * another file's, or if the words were split by other rules.
   */
  private static int seal(String key, int rawLength, int checksum) {
    return checksum ^ key.hashCode() ^ rawLength ^ Integer.reverse(Words.VERSION);
  }

  /** Empty if the data file has no usable index, or it cannot answer this question. */
  public <T> Optional<T> ask(String root, String dataFile, Function<FileSearch, T> question) {
    try {
      String key = DerivedFiles.companion(root, dataFile);
      Opened file = cached(new Key(key, ""), Opened.class, () -> open(key), Opened::bytes);
      return file.segments.isEmpty()
          ? Optional.empty()
          : Optional.of(question.apply(new FileSearch(file.segments, memory)));
    } catch (Unusable _) {
      return Optional.empty();
    }
  }

  private <T> T cached(Key key, Class<T> type, Supplier<T> make, ToIntFunction<T> bytes) {
    Held held = cache.getIfPresent(key);
    if (held == null) {
      held =
          flights.share(
              key,
              () -> {
                T value = make.get();
                var made = new Held(value, bytes.applyAsInt(value));
                cache.put(key, made);
                return made;
              });
    }
    return type.cast(held.value);
  }

  private Opened open(String key) {
    long size =
        DerivedFiles.rootOf(key).flatMap(_ -> store.stat(key)).orElseThrow(Unusable::new).size();
    if (size < TRAILER_BYTES) {
      throw damaged(key);
    }
    var file = new OpenFile(key, size);
    ByteBuffer trailer =
        ByteBuffer.wrap(file.tail, file.tail.length - TRAILER_BYTES, TRAILER_BYTES);
    long position = trailer.getLong();
    int length = trailer.getInt();
    int rawLength = trailer.getInt();
    if (position < 0 || length < 0 || position + length != size - TRAILER_BYTES) {
      throw damaged(key);
    }
    var listed = new Extent(position, length, rawLength, seal(key, rawLength, trailer.getInt()));
    List<Segment> segments = new ArrayList<>();
    int firstRow = 0;
    for (var directory = new Decoder(file.fetch(listed)); directory.hasMore(); ) {
      segments.add(new Segment(firstRow, directory, file));
      firstRow += segments.getLast().rows;
    }
    return new Opened(segments, file.tail.length + 4 * rawLength);
  }

  private Unusable damaged(String key) {
    cache.invalidate(new Key(key, ""));
    DerivedFiles.discard(store, key);
    return new Unusable();
  }

  private final class OpenFile implements Segment.Source {
    private final String key;
    private final long tailStart;
    private final byte[] tail;

    OpenFile(String key, long size) {
      this.key = key;
      tailStart = Math.max(0, size - TAIL_BYTES);
      tail = request(tailStart, (int) (size - tailStart));
    }

    @Override
    public Part part(Extent extent) {
      var name = new Key(key, extent);
      Supplier<byte[]> bytes =
          Suppliers.memoize(
              () -> cached(name, byte[].class, () -> fetch(extent), raw -> raw.length));
      return new Part() {
        @Override
        public byte[] get() {
          return bytes.get();
        }

        @Override
        public long bytesToFetch() {
          return (long) extent.length() + extent.rawLength();
        }

        @Override
        public boolean isAtHand() {
          return extent.position() >= tailStart || cache.asMap().containsKey(name);
        }
      };
    }

    @Override
    public Postings merged(int firstRow, TextQuery.Term prefix, Supplier<Postings> merge) {
      return cached(
          new Key(key, new Merge(firstRow, prefix)), Postings.class, merge, Postings::bytes);
    }

    byte[] fetch(Extent extent) {
      CancellationCheck.spend(extent.length());
      int inTail = (int) Math.max(-1, extent.position() - tailStart);
      byte[] packed =
          inTail >= 0
              ? Arrays.copyOfRange(tail, inTail, inTail + extent.length())
              : request(extent.position(), extent.length());
      if (!extent.isIntact(packed)) {
        throw damaged(key);
      }
      return extent.unpack(packed);
    }

    private byte[] request(long position, int length) {
      byte[] bytes = new byte[length];
      try (ObjectStore.Reader reader = store.open(key)) {
        reader.readFully(position, bytes, 0, length);
        return bytes;
      } catch (StoreException e) {
        if (e.state() != SqlState.UNDEFINED_FILE && e.state() != SqlState.DATA_CORRUPTED) {
          throw e;
        }
        // The next reader looks afresh at what is there.
        cache.invalidate(new Key(key, ""));
        throw new Unusable();
      }
    }
  }
}
