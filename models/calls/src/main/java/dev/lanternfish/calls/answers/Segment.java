package dev.lanternfish.calls.answers;

import com.google.common.base.Joiner;
import com.google.common.io.BaseEncoding;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A file of answers in the store, sorted by shard so that an owner reads only its own. It starts
 * with a magic number and version, and the offset of each shard and of the end. An entry is its
 * length, a CRC-32C, its key and the stored answer.
 */
final class Segment {
  private static final int MAGIC_AND_VERSION = 0x4C464101;
  private static final int INDEX_BYTES = (Deal.SHARDS + 2) * Integer.BYTES;
  private static final int ENTRY_HEADER_BYTES = 2 * Integer.BYTES;

  /** Reading through a gap this small is quicker than another request. */
  private static final int BRIDGED_BYTES = 256 << 10;

  /**
   * Names sort by age. They say when the last answer in the file expires and which shards it has,
   * so that a listing is enough to pass over most files.
   *
   * @param shards a bit for each shard, folded so that the name fits a file system's 255 bytes
   */
  record Name(long createdAtMillis, long expiresAtMillis, long nonce, BitSet shards) {
    private static final int SHARD_BITS = 512;
    private static final BaseEncoding BITS = BaseEncoding.base64Url().omitPadding();
    private static final Pattern FORM =
        Pattern.compile(".*/(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-([\\w-]*)");
    private static final long NONCES = 1_000_000_000_000_000_000L;

    static Name of(List<Entry> entries) {
      BitSet shards = new BitSet();
      entries.forEach(entry -> shards.set(entry.key().shard() % SHARD_BITS));
      return new Name(
          entries.stream().mapToLong(entry -> entry.stored().storedAtMillis()).max().orElse(0),
          entries.stream().mapToLong(entry -> entry.stored().expiresAtMillis()).max().orElse(0),
          ThreadLocalRandom.current().nextLong(NONCES),
          shards);
    }

    static Optional<Name> parse(String key) {
      Matcher parts = FORM.matcher(key);
      if (!parts.matches() || !BITS.canDecode(parts.group(4))) {
        return Optional.empty();
      }
      return Optional.of(
          new Name(
              Long.parseLong(parts.group(1)),
              Long.parseLong(parts.group(2)),
              Long.parseLong(parts.group(3)),
              BitSet.valueOf(BITS.decode(parts.group(4)))));
    }

    boolean mayHoldAny(BitSet wanted) {
      return wanted.stream().anyMatch(shard -> shards.get(shard % SHARD_BITS));
    }

    @Override
    public String toString() {
      return Joiner.on('-')
          .join(createdAtMillis, expiresAtMillis, nonce, BITS.encode(shards.toByteArray()));
    }
  }

  record Range(int from, int to) {}

  /**
   * Where some shards are in a file.
   *
   * @param exhausted those shards, and the ones that the file does not have
   */
  record Selection(Shelf shelf, Name name, List<Range> ranges, BitSet exhausted) {
    long bytes() {
      return ranges.stream().mapToLong(range -> range.to() - range.from()).sum();
    }
  }

  private Segment() {}

  static BitSet allShards() {
    BitSet all = new BitSet();
    all.set(0, Deal.SHARDS);
    return all;
  }

  static byte[] encode(List<Entry> entries) {
    List<Entry> sorted = new ArrayList<>(entries);
    sorted.sort(Comparator.comparingInt(entry -> entry.key().shard()));
    List<byte[]> values = sorted.stream().map(entry -> entry.stored().encode()).toList();
    int size =
        values.stream().mapToInt(value -> ENTRY_HEADER_BYTES + CallKey.BYTES + value.length).sum();
    ByteBuffer out =
        ByteBuffer.allocate(INDEX_BYTES + size).putInt(MAGIC_AND_VERSION).position(INDEX_BYTES);
    int next = 0;
    for (int shard = 0; shard <= Deal.SHARDS; shard++) {
      out.putInt(slot(shard), out.position());
      for (; next < sorted.size() && sorted.get(next).key().shard() == shard; next++) {
        int start = out.position();
        int length = CallKey.BYTES + values.get(next).length;
        sorted.get(next).key().write(out.putInt(length).putInt(0)).put(values.get(next));
        out.putInt(
            start + Integer.BYTES, checksum(out.array(), start + ENTRY_HEADER_BYTES, length));
      }
    }
    return out.array();
  }

  /** Reads the index. */
  static Selection select(ObjectStore store, Shelf shelf, Name name, BitSet shards) {
    String key = shelf.prefix() + name;
    ByteBuffer index = read(store, key, new Range(0, INDEX_BYTES));
    if (index.getInt(0) != MAGIC_AND_VERSION) {
      throw damaged(key);
    }
    BitSet exhausted = (BitSet) shards.clone();
    List<Range> ranges = new ArrayList<>();
    for (int shard = 0; shard < Deal.SHARDS; shard++) {
      int start = index.getInt(slot(shard));
      int end = index.getInt(slot(shard + 1));
      if (start == end) {
        exhausted.set(shard);
      } else if (shards.get(shard)) {
        boolean near = !ranges.isEmpty() && start - ranges.getLast().to() <= BRIDGED_BYTES;
        ranges.add(new Range(near ? ranges.removeLast().from() : start, end));
      }
    }
    return new Selection(shelf, name, ranges, exhausted);
  }

  /** Leaves out what has expired. */
  static List<Entry> read(ObjectStore store, Selection selection, long nowMillis) {
    String key = selection.shelf().prefix() + selection.name();
    List<Entry> entries = new ArrayList<>();
    for (Range range : selection.ranges()) {
      decode(read(store, key, range), selection.shelf(), key, entries);
    }
    entries.removeIf(
        entry ->
            !selection.exhausted().get(entry.key().shard())
                || entry.stored().expiresAtMillis() <= nowMillis);
    return entries;
  }

  private static ByteBuffer read(ObjectStore store, String key, Range range) {
    byte[] bytes = new byte[range.to() - range.from()];
    try (ObjectStore.Reader reader = store.open(key)) {
      reader.readFully(range.from(), bytes, 0, bytes.length);
    }
    return ByteBuffer.wrap(bytes);
  }

  private static void decode(ByteBuffer in, Shelf shelf, String key, List<Entry> entries) {
    while (in.hasRemaining()) {
      int length = in.getInt();
      int checksum = in.getInt();
      if (length < CallKey.BYTES
          || length > in.remaining()
          || checksum != checksum(in.array(), in.position(), length)) {
        throw damaged(key);
      }
      CallKey callKey = CallKey.read(in);
      byte[] stored = new byte[length - CallKey.BYTES];
      in.get(stored);
      entries.add(new Entry(shelf, callKey, Stored.decode(stored)));
    }
  }

  private static int slot(int shard) {
    return (shard + 1) * Integer.BYTES;
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  private static SqlException damaged(String key) {
    return new SqlException(SqlState.DATA_CORRUPTED, key + " is not a valid segment of answers");
  }
}
