package dev.lanternfish.calls.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.lanternfish.calls.wire.CallKey;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.EnvOptions;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Place} of every answer in the shards that this node has loaded, with a note of which
 * segments they came from, in RocksDB. Nothing is evicted, so a miss here is a miss in the store.
 * There is no write-ahead log: a crash loses the latest places and their notes together, and both
 * come back from the store. After any failure it starts afresh in the same way. Methods block.
 */
final class AnswerIndex implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerIndex.class);

  /** The byte after a key's namespace. The first two are what version 1 left on a node's disk. */
  private enum Kind {
    OLD_ANSWER,
    OLD_NOTE,
    PLACE,
    NOTE
  }

  private static final int HASHED_KEY_BYTES = Long.BYTES + 1 + Long.BYTES;
  private static final int BYTES_PER_BUCKET = 128;
  private static final int BLOOM_BITS_PER_KEY = 10;

  private static final int LEAST_INGESTED = 20_000;
  private static final Duration LATELY = Duration.ofMinutes(5);

  /** An answer that a segment has. */
  record Addition(long fingerprint, long storedAtMillis, Segment.Name segment) {
    private static final Comparator<Addition> KEY_THEN_NEWEST =
        (one, other) ->
            one.fingerprint == other.fingerprint
                ? Long.compare(other.storedAtMillis, one.storedAtMillis)
                : Long.compareUnsigned(one.fingerprint, other.fingerprint);

    private Place place() {
      return Place.inStore(storedAtMillis, segment.series(), segment.expiresAtMillis());
    }
  }

  private interface Work<T> {
    T on(RocksDB db) throws RocksDBException;
  }

  private interface Changes {
    void addTo(WriteBatch batch) throws RocksDBException;
  }

  private final String path;
  private final LRUCache cache;
  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final Options options;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final ReadOptions inOrder = new ReadOptions().setFillCache(false).setTotalOrderSeek(true);
  private final Set<Long> namespacesWithOldAnswers = new HashSet<>();

  /** Keeps native memory from being freed under a running call. */
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

  private @Nullable RocksDB db;
  private volatile boolean closed;
  private volatile boolean failed;
  private volatile int generation;
  private volatile long replacedAt;

  static AnswerIndex open(Path directory, long memoryBytes) throws IOException, RocksDBException {
    // Unpacked here and not under /tmp, where each killed node would leave a copy.
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    } catch (UnsatisfiedLinkError e) {
      throw new IOException(
          "a library there must load, so it cannot be mounted noexec: " + e.getMessage(), e);
    }
    RocksDB.loadLibrary();
    return new AnswerIndex(directory.resolve("v1").toString(), memoryBytes);
  }

  /** Half of the memory buffers writes, and a third caches files. */
  private AnswerIndex(String path, long memoryBytes) throws RocksDBException {
    this.path = path;
    long writeBufferBytes = Math.min(64 << 20, memoryBytes / 4);
    cache = new LRUCache(memoryBytes / 3, 2);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setMergeOperatorName("max")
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
    try {
      db = RocksDB.open(options, path);
    } catch (RocksDBException e) {
      LOG.warn("starting the index of answers afresh: {}", e.getMessage());
      db = openEmpty();
    }
    firstKeys().stream()
        .filter(key -> key[Long.BYTES] == Kind.OLD_ANSWER.ordinal())
        .forEach(key -> namespacesWithOldAnswers.add(Longs.fromByteArray(key)));
  }

  static byte[] key(long namespace, long fingerprint) {
    return key(namespace, Kind.PLACE, Long.BYTES).putLong(fingerprint).array();
  }

  List<@Nullable Place> get(List<byte[]> keys) {
    List<byte @Nullable []> none = Collections.nCopies(keys.size(), null);
    List<byte @Nullable []> found =
        keys.isEmpty() ? none : use(db -> db.multiGetAsList(keys), none);
    List<@Nullable Place> places = new ArrayList<>(keys.size());
    found.forEach(bytes -> places.add(bytes == null ? null : Place.decode(bytes)));
    return places;
  }

  void put(List<byte[]> keys, List<Place> places) {
    write(
        batch -> {
          for (int i = 0; i < keys.size(); i++) {
            batch.put(keys.get(i), places.get(i).encode());
          }
        });
  }

  /** Adds what segments have, except where a newer answer or a local copy is known. */
  void add(long namespace, List<Addition> additions) {
    if (additions.size() >= LEAST_INGESTED) {
      use(db -> ingest(db, namespace, additions), false);
      return;
    }
    write(
        batch -> {
          for (Addition each : additions) {
            batch.merge(key(namespace, each.fingerprint()), each.place().encode());
          }
        });
  }

  /** Sorting here and handing over a finished file is quicker than flushing the write buffer. */
  private synchronized boolean ingest(RocksDB db, long namespace, List<Addition> additions)
      throws RocksDBException {
    List<Addition> sorted = new ArrayList<>(additions);
    sorted.sort(Addition.KEY_THEN_NEWEST);
    String file = path + ".incoming";
    // After a crash it may be a second name of a file in the index.
    var _ = new File(file).delete();
    try (var environment = new EnvOptions();
        var writer = new SstFileWriter(environment, options);
        var how = new IngestExternalFileOptions()) {
      writer.open(file);
      for (int i = 0; i < sorted.size(); i++) {
        Addition each = sorted.get(i);
        if (i == 0 || each.fingerprint() != sorted.get(i - 1).fingerprint()) {
          writer.merge(key(namespace, each.fingerprint()), each.place().encode());
        }
      }
      writer.finish();
      db.ingestExternalFile(List.of(file), how.setMoveFiles(true));
    }
    return true;
  }

  /** An answer that version 1 kept on this disk, and may never have copied to the store. */
  @Nullable Stored oldAnswer(long namespace, CallKey key) {
    if (!namespacesWithOldAnswers.contains(namespace)) {
      return null;
    }
    byte[] bytes = value(key.write(key(namespace, Kind.OLD_ANSWER, CallKey.BYTES)).array());
    if (bytes.length == 0) {
      return null;
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    byte[] value = Arrays.copyOfRange(bytes, 3 * Long.BYTES, bytes.length);
    return new Stored(in.getLong(), in.getLong(), in.getLong(), value);
  }

  /** The shards whose fingerprints were taken from the segment. */
  BitSet taken(long namespace, Segment.Name segment) {
    ByteBuffer note = ByteBuffer.wrap(value(noteKey(namespace, segment)));
    return note.hasRemaining() ? BitSet.valueOf(note.position(Long.BYTES)) : new BitSet();
  }

  void noteTaken(long namespace, Segment.Name segment, BitSet shards) {
    byte[] bits = shards.toByteArray();
    var note = ByteBuffer.allocate(Long.BYTES + bits.length).putLong(segment.expiresAtMillis());
    write(batch -> batch.put(noteKey(namespace, segment), note.put(bits).array()));
  }

  void forget(long namespace, Segment.Name segment) {
    write(batch -> batch.delete(noteKey(namespace, segment)));
  }

  List<Long> namespaces() {
    return firstKeys().stream().map(Longs::fromByteArray).toList();
  }

  void erase(long namespace) {
    use(
        db -> {
          db.deleteRange(unlogged, Longs.toByteArray(namespace), endOf(namespace));
          db.compactRange(Longs.toByteArray(namespace), endOf(namespace));
          return true;
        },
        false);
  }

  long diskBytes() {
    return use(db -> db.getLongProperty("rocksdb.live-sst-files-size"), 0L);
  }

  /** Deletes what has expired, and returns the local files that still hold something else. */
  BitSet expire(long nowMillis) {
    BitSet files = new BitSet();
    use(
        db -> {
          boolean any = false;
          try (RocksIterator all = db.newIterator(inOrder)) {
            for (all.seekToFirst(); all.isValid() && !closed; all.next()) {
              Kind kind = Kind.values()[all.key()[Long.BYTES]];
              if (expiry(kind, all.value()) <= nowMillis) {
                any = true;
                db.delete(unlogged, all.key());
              } else if (kind == Kind.PLACE) {
                files.set(Place.decode(all.value()).file());
              }
            }
          }
          if (any && !closed) {
            db.compactRange();
          }
          return true;
        },
        false);
    return files;
  }

  /** Until it is replaced, a miss here says nothing. */
  boolean hasFailed() {
    return failed;
  }

  /** A disk that is full lets an empty index open, and fails it again once it is loaded. */
  boolean hasFailedLately() {
    return failed || (generation > 0 && System.nanoTime() - replacedAt < LATELY.toNanos());
  }

  /** How often it has been replaced. */
  int generation() {
    return generation;
  }

  /** Whether it is still of that generation, and has all that it was given. */
  boolean isSound(int generation) {
    return !failed && this.generation == generation;
  }

  /** After a failure, starts again with nothing. If it says so, every shard must be loaded anew. */
  boolean replaceIfFailed() {
    if (!failed) {
      return false;
    }
    lifetime.writeLock().lock();
    try {
      closeDatabase();
      if (!closed) {
        db = openEmpty();
        replacedAt = System.nanoTime();
        generation = generation() + 1;
        failed = false;
      }
    } catch (RocksDBException e) {
      LOG.debug("the index of answers still fails", e);
    } finally {
      lifetime.writeLock().unlock();
    }
    return !failed;
  }

  private RocksDB openEmpty() throws RocksDBException {
    RocksDB.destroyDB(path, options);
    return RocksDB.open(options, path);
  }

  private static long expiry(Kind kind, byte[] value) {
    return switch (kind) {
      case OLD_ANSWER -> ByteBuffer.wrap(value).getLong(Long.BYTES);
      case OLD_NOTE -> 0;
      case PLACE -> Place.decode(value).expiresAtMillis();
      case NOTE -> Longs.fromByteArray(value);
    };
  }

  /** The first key of each namespace. */
  private List<byte[]> firstKeys() {
    List<byte[]> keys = new ArrayList<>();
    return use(
        db -> {
          try (RocksIterator all = db.newIterator(inOrder)) {
            for (all.seekToFirst();
                all.isValid();
                all.seek(endOf(Longs.fromByteArray(all.key())))) {
              keys.add(all.key());
            }
          }
          return keys;
        },
        keys);
  }

  /** Empty if there is none. */
  private byte[] value(byte[] key) {
    return use(db -> db.get(key) instanceof byte[] found ? found : new byte[0], new byte[0]);
  }

  private static byte[] noteKey(long namespace, Segment.Name segment) {
    byte[] name = segment.toString().getBytes(UTF_8);
    return key(namespace, Kind.NOTE, name.length).put(name).array();
  }

  private static byte[] endOf(long namespace) {
    return ByteBuffer.allocate(Long.BYTES + 1).putLong(namespace).put(Byte.MAX_VALUE).array();
  }

  private static ByteBuffer key(long namespace, Kind kind, int moreBytes) {
    return ByteBuffer.allocate(Long.BYTES + 1 + moreBytes)
        .putLong(namespace)
        .put((byte) kind.ordinal());
  }

  private void write(Changes changes) {
    use(
        db -> {
          try (WriteBatch batch = new WriteBatch()) {
            changes.addTo(batch);
            db.write(unlogged, batch);
          }
          return true;
        },
        false);
  }

  private <T> T use(Work<T> work, T otherwise) {
    lifetime.readLock().lock();
    try {
      return db == null ? otherwise : work.on(db);
    } catch (RocksDBException e) {
      if (!failed) {
        failed = true;
        LOG.warn("the index of answers failed, and will be loaded anew: {}", e.getMessage());
      }
      return otherwise;
    } finally {
      lifetime.readLock().unlock();
    }
  }

  private void closeDatabase() {
    if (db != null) {
      db.close();
      db = null;
    }
  }

  /** Closing writes out what is buffered. */
  @Override
  public void close() {
    closed = true;
    lifetime.writeLock().lock();
    try (cache;
        filter;
        options;
        unlogged;
        inOrder) {
      closeDatabase();
    } finally {
      lifetime.writeLock().unlock();
    }
  }
}
