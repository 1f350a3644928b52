package dev.lanternfish.calls.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.lanternfish.calls.wire.CallKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers on this node's disk, in RocksDB, with a note of which segments they came from. There is
 * no write-ahead log: a crash loses the latest answers and their notes together, and both come back
 * from the store. Answers are replaceable, so a failure of the disk reads as a miss. Methods block.
 */
final class LocalAnswers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalAnswers.class);
  private static final byte ANSWER = 0;
  private static final byte NOTE = 1;
  private static final int HASHED_KEY_BYTES = Long.BYTES + 1 + Long.BYTES;
  private static final int BYTES_PER_BUCKET = 128;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int AGE_SAMPLE = 10_000;
  private static final int DELETES_PER_BATCH = 10_000;

  private interface Work<T> {
    T on(RocksDB db) throws RocksDBException;
  }

  private final long maxDiskBytes;
  private final RecentAnswers recent;
  private final LRUCache cache;
  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final Options options;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final RocksDB db;

  /** Keeps {@link #close} from freeing native memory under a running call. */
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

  private volatile boolean closed;
  private volatile boolean failing;

  static LocalAnswers open(Path directory, long memoryBytes, long maxDiskBytes)
      throws IOException, RocksDBException {
    Files.createDirectories(directory);
    // Unpacked here and not under /tmp, where each killed node would leave a copy.
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    RocksDB.loadLibrary();
    return new LocalAnswers(directory.resolve("v1").toString(), memoryBytes, maxDiskBytes);
  }

  /**
   * A third of the memory holds recent answers, a third buffers writes, and a fifth caches files.
   */
  private LocalAnswers(String path, long memoryBytes, long maxDiskBytes) throws RocksDBException {
    this.maxDiskBytes = maxDiskBytes;
    long writeBufferBytes = Math.min(64 << 20, memoryBytes / 6);
    recent = new RecentAnswers(memoryBytes / 3);
    cache = new LRUCache(memoryBytes / 5, 2);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(writeBufferBytes)
            .setMaxWriteBufferNumber(2)
            // Keys are random, so each insert into the default skip list misses the cache all the
            // way down.
            .useFixedLengthPrefixExtractor(HASHED_KEY_BYTES)
            .setMemTableConfig(
                new HashLinkedListMemTableConfig()
                    .setBucketCount(writeBufferBytes / BYTES_PER_BUCKET)
                    .setIfLogBucketDistWhenFlush(false))
            .setAllowConcurrentMemtableWrite(false)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setMaxOpenFiles(512)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setFilterPolicy(filter)
                    .setWholeKeyFiltering(false)
                    .setBlockRestartInterval(4)
                    .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash)
                    .setPinL0FilterAndIndexBlocksInCache(true)
                    .setCacheIndexAndFilterBlocks(true));
    db = openOrReplace(path);
  }

  private RocksDB openOrReplace(String path) throws RocksDBException {
    try {
      return RocksDB.open(options, path);
    } catch (RocksDBException e) {
      LOG.warn("starting the answers on disk afresh: {}", e.getMessage());
      RocksDB.destroyDB(path, options);
      return RocksDB.open(options, path);
    }
  }

  static byte[] key(Shelf shelf, CallKey key) {
    return key.write(prefix(shelf, ANSWER, CallKey.BYTES)).array();
  }

  List<@Nullable Stored> get(Shelf shelf, List<CallKey> keys) {
    return get(keys.stream().map(key -> key(shelf, key)).toList());
  }

  List<@Nullable Stored> get(List<byte[]> keys) {
    return use(db -> get(db, keys), Collections.nCopies(keys.size(), null));
  }

  private List<@Nullable Stored> get(RocksDB db, List<byte[]> keys) throws RocksDBException {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    List<byte[]> older = new ArrayList<>();
    for (byte[] key : keys) {
      values.add(recent.get(key));
      if (values.getLast() == null) {
        older.add(key);
      }
    }
    Iterator<byte[]> fromDisk = (older.isEmpty() ? older : db.multiGetAsList(older)).iterator();
    List<@Nullable Stored> found = new ArrayList<>(keys.size());
    for (byte[] inMemory : values) {
      byte[] value = inMemory == null ? fromDisk.next() : inMemory;
      found.add(value == null ? null : Stored.decode(value));
    }
    return found;
  }

  void put(List<Entry> entries) {
    use(
        db -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Entry entry : entries) {
              byte[] key = key(entry.shelf(), entry.key());
              byte[] value = entry.stored().encode();
              recent.put(key, value);
              batch.put(key, value);
            }
            db.write(unlogged, batch);
          }
          return true;
        },
        false);
  }

  /** The shards for which the segment has nothing more to give. */
  BitSet taken(Shelf shelf, Segment.Name segment) {
    Stored note = get(List.of(noteKey(shelf, segment))).getFirst();
    return note == null ? new BitSet() : BitSet.valueOf(note.value());
  }

  /** A note outlasts evictions, or what was evicted would be loaded again. */
  void noteTaken(Shelf shelf, Segment.Name segment, BitSet shards) {
    Stored note = new Stored(Long.MAX_VALUE, segment.expiresAtMillis(), 0, shards.toByteArray());
    use(
        db -> {
          db.put(unlogged, noteKey(shelf, segment), note.encode());
          return true;
        },
        false);
  }

  void forget(Shelf shelf, Segment.Name segment) {
    use(
        db -> {
          db.delete(unlogged, noteKey(shelf, segment));
          return true;
        },
        false);
  }

  void erase(Shelf shelf) {
    byte[] from = Longs.toByteArray(shelf.id());
    byte[] to = prefix(shelf, (byte) (NOTE + 1), 0).array();
    use(
        db -> {
          recent.clear();
          db.deleteRange(unlogged, from, to);
          db.compactRange(from, to);
          return true;
        },
        false);
  }

  boolean isOverCap() {
    return use(db -> db.getLongProperty("rocksdb.live-sst-files-size"), 0L) > maxDiskBytes;
  }

  /** Deletes what has expired and, if the files are over their cap, the oldest third. */
  void trim(long nowMillis) {
    boolean evict = isOverCap();
    use(
        db -> {
          try (ReadOptions uncached =
                  new ReadOptions().setFillCache(false).setTotalOrderSeek(true);
              RocksIterator all = db.newIterator(uncached)) {
            if (deleteOld(all, nowMillis, evict ? oldestThird(all) : Long.MIN_VALUE) || evict) {
              recent.clear();
              db.compactRange();
            }
          }
          return true;
        },
        false);
  }

  private long oldestThird(RocksIterator all) {
    long stride = 1 + use(db -> db.getLongProperty("rocksdb.estimate-num-keys"), 0L) / AGE_SAMPLE;
    List<Long> sample = new ArrayList<>();
    long position = 0;
    for (all.seekToFirst(); all.isValid() && !closed; all.next()) {
      if (position++ % stride == 0 && all.key()[Long.BYTES] == ANSWER) {
        sample.add(Stored.decode(all.value()).storedAtMillis());
      }
    }
    Collections.sort(sample);
    return sample.isEmpty() ? Long.MIN_VALUE : sample.get(sample.size() / 3);
  }

  private boolean deleteOld(RocksIterator all, long nowMillis, long storedUpTo)
      throws RocksDBException {
    boolean any = false;
    try (WriteBatch batch = new WriteBatch()) {
      for (all.seekToFirst(); all.isValid() && !closed; all.next()) {
        Stored stored = Stored.decode(all.value());
        if (stored.expiresAtMillis() <= nowMillis || stored.storedAtMillis() <= storedUpTo) {
          any = true;
          batch.delete(all.key());
        }
        if (batch.count() >= DELETES_PER_BATCH) {
          db.write(unlogged, batch);
          batch.clear();
        }
      }
      db.write(unlogged, batch);
    }
    return any && !closed;
  }

  private static byte[] noteKey(Shelf shelf, Segment.Name segment) {
    byte[] name = segment.toString().getBytes(UTF_8);
    return prefix(shelf, NOTE, name.length).put(name).array();
  }

  private static ByteBuffer prefix(Shelf shelf, byte kind, int moreBytes) {
    return ByteBuffer.allocate(Long.BYTES + 1 + moreBytes).putLong(shelf.id()).put(kind);
  }

  private <T> T use(Work<T> work, T otherwise) {
    lifetime.readLock().lock();
    try {
      return closed ? otherwise : work.on(db);
    } catch (RocksDBException e) {
      if (!failing) {
        failing = true;
        LOG.warn("the answers on disk fail, so calls may be repeated: {}", e.getMessage());
      }
      return otherwise;
    } finally {
      lifetime.readLock().unlock();
    }
  }

  /** Closing writes out what is buffered. */
  @Override
  public void close() {
    closed = true;
    lifetime.writeLock().lock();
    try (recent;
        cache;
        filter;
        options;
        unlogged) {
      db.close();
    } finally {
      lifetime.writeLock().unlock();
    }
  }
}
