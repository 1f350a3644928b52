package dev.lanternfish.tables.io;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.util.concurrent.RateLimiter;
import dev.lanternfish.core.Crc32c;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ranges of objects that never change, each in a file on this node's disk. The index and checksums
 * are in memory, so nothing on the disk is trusted: any trouble with a file is a miss. The files
 * are encrypted under a key that dies with the process, since no erasure reaches the files of a
 * node that was killed.
 */
public final class DiskCache implements RangeCache {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);

  /** How long a range can outlive its object on a node that was not told of the deletion. */
  private static final Duration LIFETIME = Duration.ofHours(24);

  /** What a smaller range counts for, which bounds the index. */
  private static final int LEAST_WEIGHT = 128 << 10;

  /** Of the space that the disk would have free without the cache. */
  private static final double DISK_SHARE = 0.25;

  /** The JDK copies through a native buffer as large as each read or write. */
  private static final int IO_BYTES = 128 << 10;

  /** Each block of a copy has its own checksum, so that a page is read without its whole part. */
  private static final int BLOCK_BYTES = 16 << 10;

  /** Far longer than a fetch that began before an erasure can take. */
  private static final Duration REFUSED_AFTER_ERASURE = Duration.ofMinutes(10);

  private static final int MOST_REFUSED_KEYS = 20_000;

  /**
   * While there is room, a part is fetched whole once several reads have missed one byte in so
   * many.
   */
  private static final int EAGERNESS = 4;

  private static final Counter HIT_BYTES =
      Metrics.counter("lanternfish.data.cache.bytes", "result", "hit");

  private record Range(String key, long position, int length) {
    Range(String key, ByteRange range) {
      this(key, range.position(), range.length());
    }

    int weight() {
      return Math.max(LEAST_WEIGHT, length);
    }
  }

  private record Copy(long number, ImmutableIntArray crcs) {}

  private final Scrambler scrambler = new Scrambler();
  private final Path directory;
  private final long limitBytes;
  private final LongSupplier freeBytes;
  private final Cache<Range, Copy> copies;
  private final Policy.Eviction<Range, Copy> size;

  /** Ranges that were turned away once, because the cache was full or they were borrowed. */
  private final ConcurrentMap<Range, Boolean> turnedAway;

  /** How many bytes of each part were fetched without the rest. */
  private final ConcurrentMap<Range, Long> missedOfParts;

  /** The keys that were erased last. */
  private final ConcurrentMap<String, Boolean> erased;

  private final AtomicLong numbers = new AtomicLong();
  private final AtomicLong diskBytes = new AtomicLong();
  private final RateLimiter warnings = RateLimiter.create(1 / 600.0);

  /** Takes an empty directory. */
  public DiskCache(Path directory, long limitBytes) {
    this(directory, limitBytes, directory.toFile()::getUsableSpace, System::nanoTime);
  }

  @VisibleForTesting
  DiskCache(Path directory, long limitBytes, LongSupplier freeBytes, LongSupplier nanos) {
    this.directory = directory;
    this.limitBytes = limitBytes;
    this.freeBytes = freeBytes;
    copies =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(nanos::getAsLong)
            .scheduler(Scheduler.systemScheduler())
            .expireAfterWrite(LIFETIME)
            .maximumWeight(limitBytes)
            .<Range, Copy>weigher((range, _) -> range.weight())
            .<Range, Copy>removalListener(
                (range, copy, _) -> {
                  if (range != null && copy != null) {
                    delete(range, copy);
                  }
                })
            .build();
    size = copies.policy().eviction().orElseThrow();
    turnedAway = notes(limitBytes);
    missedOfParts = notes(limitBytes);
    erased =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterWrite(REFUSED_AFTER_ERASURE)
            .maximumSize(MOST_REFUSED_KEYS)
            .<String, Boolean>build()
            .asMap();
  }

  /**
   * Remembers something of the latest ranges, as many as the cache could hold. Caffeine would hold
   * on to some of a long scan's, which would then be written and evicted in every pass.
   */
  private static <V> ConcurrentMap<Range, V> notes(long limitBytes) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(limitBytes)
        .<Range, V>weigher((range, _) -> range.weight())
        .build()
        .asMap();
  }

  @Override
  public boolean has(String key, ByteRange range) {
    return copies.asMap().containsKey(new Range(key, range));
  }

  @Override
  public @Nullable Slice get(String key, Excerpt wanted) {
    Range part = new Range(key, wanted.part());
    Copy copy = copies.getIfPresent(part);
    if (copy == null) {
      return null;
    }
    int start = (int) (wanted.range().position() - part.position());
    int length = wanted.range().length();
    int from = start - start % BLOCK_BYTES;
    int to = Math.min(part.length(), Math.ceilDiv(start + length, BLOCK_BYTES) * BLOCK_BYTES);
    Slice blocks = Slices.allocate(to - from);
    if (!read(copy, from, blocks.byteArray())
        || !crcs(blocks)
            .equals(copy.crcs().subArray(from / BLOCK_BYTES, Math.ceilDiv(to, BLOCK_BYTES)))) {
      copies.asMap().remove(part, copy);
      return null;
    }
    HIT_BYTES.increment(length);
    return blocks.slice(start - from, length);
  }

  private boolean read(Copy copy, int from, byte[] bytes) {
    Cipher cipher = scrambler.forFile(copy.number(), from);
    byte[] stored = new byte[Math.min(IO_BYTES, bytes.length)];
    try (InputStream in = new FileInputStream(path(copy).toFile())) {
      in.skipNBytes(from);
      for (int done = 0; done < bytes.length; done += IO_BYTES) {
        int count = Math.min(IO_BYTES, bytes.length - done);
        if (in.readNBytes(stored, 0, count) < count) {
          return false;
        }
        Scrambler.apply(cipher, stored, 0, count, bytes, done);
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void put(String key, long position, Slice bytes) {
    if (wouldTake(key, new ByteRange(position, bytes.length()))) {
      write(new Range(key, position, bytes.length()), bytes);
    }
  }

  /** A full cache takes a range at its second miss, so a scan larger than it writes little. */
  @Override
  public boolean wouldTake(String key, ByteRange wanted) {
    Range range = new Range(key, wanted);
    return hasRoomFor(range) || isRepeated(range);
  }

  @Override
  public void putIfRepeated(String key, long position, Slice bytes) {
    Range range = new Range(key, position, bytes.length());
    if (isRepeated(range) && !copies.asMap().containsKey(range)) {
      put(key, position, bytes);
    }
  }

  /**
   * In a full cache, the pieces must have cost as many bytes as the whole will. Reads that are
   * spread over far more than it holds are forgotten before that, and so fetch only their pages.
   */
  @Override
  public boolean isWorthWhole(String key, ByteRange part, long missedBytes) {
    Range range = new Range(key, part);
    long missed = missedOfParts.merge(range, missedBytes, Long::sum);
    boolean busy = missed > missedBytes && missed >= part.length() / EAGERNESS;
    if (missed < part.length() && !(busy && hasRoomFor(range))) {
      return false;
    }
    missedOfParts.remove(range);
    turnedAway.put(range, true);
    return true;
  }

  private boolean hasRoomFor(Range range) {
    size.setMaximum(
        Math.min(limitBytes, (long) ((freeBytes.getAsLong() + diskBytes.get()) * DISK_SHARE)));
    return size.weightedSize().orElseThrow() + range.weight() <= size.getMaximum();
  }

  private boolean isRepeated(Range range) {
    return range.weight() <= size.getMaximum() && turnedAway.put(range, true) != null;
  }

  private void write(Range range, Slice bytes) {
    Copy copy = new Copy(numbers.incrementAndGet(), crcs(bytes));
    diskBytes.addAndGet(range.length());
    Cipher cipher = scrambler.forFile(copy.number(), 0);
    byte[] stored = new byte[Math.min(IO_BYTES, bytes.length())];
    try (OutputStream out = create(path(copy))) {
      for (int done = 0; done < bytes.length(); done += IO_BYTES) {
        int count = Math.min(IO_BYTES, bytes.length() - done);
        Scrambler.apply(
            cipher, bytes.byteArray(), bytes.byteArrayOffset() + done, count, stored, 0);
        out.write(stored, 0, count);
      }
    } catch (IOException e) {
      warn(e);
      delete(range, copy);
      return;
    }
    copies.put(range, copy);
    // An erasure notes its keys before it looks for copies, so one of the two sees the other.
    if (erased.containsKey(range.key())) {
      copies.invalidate(range);
    }
  }

  private static OutputStream create(Path file) throws IOException {
    return Channels.newOutputStream(
        Files.newByteChannel(
            file,
            Set.of(CREATE_NEW, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))));
  }

  @Override
  public void discard(String key) {
    deleteCopies(Set.of(key));
  }

  @Override
  public void erase(Set<String> keys) {
    keys.forEach(key -> erased.put(key, true));
    deleteCopies(keys);
  }

  private void deleteCopies(Set<String> keys) {
    copies.asMap().keySet().removeIf(range -> keys.contains(range.key()));
  }

  @Override
  public void clear() {
    copies.invalidateAll();
  }

  private void delete(Range range, Copy copy) {
    diskBytes.addAndGet(-range.length());
    try {
      Files.deleteIfExists(path(copy));
    } catch (IOException e) {
      warn(e);
    }
  }

  private void warn(IOException failure) {
    if (warnings.tryAcquire()) {
      LOG.warn("The cache of table data cannot use {}: {}", directory, failure.toString());
    }
  }

  private Path path(Copy copy) {
    return directory.resolve(Long.toString(copy.number()));
  }

  private static ImmutableIntArray crcs(Slice bytes) {
    var crcs = ImmutableIntArray.builder(Math.ceilDiv(bytes.length(), BLOCK_BYTES));
    for (int from = 0; from < bytes.length(); from += BLOCK_BYTES) {
      int length = Math.min(BLOCK_BYTES, bytes.length() - from);
      crcs.add(Crc32c.of(bytes.byteArray(), bytes.byteArrayOffset() + from, length));
    }
    return crcs.build();
  }
}
