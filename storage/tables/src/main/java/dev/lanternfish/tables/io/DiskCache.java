package dev.lanternfish.tables.io;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.annotations.VisibleForTesting;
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

  private static final Counter HIT_BYTES = counter("hit");
  private static final Counter MISS_BYTES = counter("miss");

  private record Range(String key, long position, int length) {
    int weight() {
      return Math.max(LEAST_WEIGHT, length);
    }
  }

  private record Copy(long number, int crc) {}

  private final Scrambler scrambler = new Scrambler();
  private final Path directory;
  private final long limitBytes;
  private final LongSupplier freeBytes;
  private final Cache<Range, Copy> copies;
  private final Policy.Eviction<Range, Copy> size;

  /** Ranges that were turned away once because the cache was full. */
  private final Cache<Range, Boolean> turnedAway;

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
    turnedAway =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(limitBytes)
            .<Range, Boolean>weigher((range, _) -> range.weight())
            .build();
  }

  private static Counter counter(String result) {
    return Metrics.counter("lanternfish.data.cache.bytes", "result", result);
  }

  @Override
  public @Nullable Slice get(String key, long position, int length) {
    Range range = new Range(key, position, length);
    Copy copy = copies.getIfPresent(range);
    if (copy == null) {
      return null;
    }
    Slice bytes = Slices.allocate(length);
    if (!read(copy, bytes.byteArray()) || crc(bytes) != copy.crc()) {
      copies.asMap().remove(range, copy);
      return null;
    }
    HIT_BYTES.increment(length);
    return bytes;
  }

  private boolean read(Copy copy, byte[] bytes) {
    Cipher cipher = scrambler.forFile(copy.number());
    byte[] stored = new byte[Math.min(IO_BYTES, bytes.length)];
    try (InputStream in = new FileInputStream(path(copy).toFile())) {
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
    MISS_BYTES.increment(bytes.length());
    Range range = new Range(key, position, bytes.length());
    if (!admits(range)) {
      return;
    }
    Copy copy = new Copy(numbers.incrementAndGet(), crc(bytes));
    diskBytes.addAndGet(range.length());
    Cipher cipher = scrambler.forFile(copy.number());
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
  }

  /** A full cache takes a range at its second miss, so a scan larger than it writes little. */
  private boolean admits(Range range) {
    long most =
        Math.min(limitBytes, (long) ((freeBytes.getAsLong() + diskBytes.get()) * DISK_SHARE));
    size.setMaximum(most);
    return size.weightedSize().orElseThrow() + range.weight() <= most
        || (range.weight() <= most && turnedAway.asMap().put(range, true) != null);
  }

  private static OutputStream create(Path file) throws IOException {
    return Channels.newOutputStream(
        Files.newByteChannel(
            file,
            Set.of(CREATE_NEW, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))));
  }

  @Override
  public void erase(Set<String> keys) {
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

  private static int crc(Slice bytes) {
    return Crc32c.of(bytes.byteArray(), bytes.byteArrayOffset(), bytes.length());
  }
}
