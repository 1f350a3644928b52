package dev.lanternfish.calls.answers;

import com.google.common.base.Joiner;
import com.google.common.io.BaseEncoding;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.AnswerLifetime;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A file of answers in the store, sorted by shard so that an owner reads only its own. After a
 * magic number come {@link Records}: a directory, each shard's fingerprints, and the answers. The
 * directory has each shard's offset and the end's, first for answers and then for fingerprints.
 *
 * <p>Version 3 has several buyers' answers, and keeps each one's shards together. Every owner reads
 * its directory, so that has only the shards with answers, and ends with their order. Version 1 has
 * only the bare offsets of the answers, and the answers.
 */
final class Segment {
  static final int VERSION_1 = 0x4C464101;
  static final int VERSION_2 = 0x4C464102;

  /** No flipped bit turns it into another version, which would be read in the wrong order. */
  static final int VERSION_3 = 0x4C4641FC;

  /** What each shard takes in the directory of version 3. */
  static final int SLOT_BYTES = 2 * Integer.BYTES + Short.BYTES;

  static final int OFFSETS = ShardAssignment.SHARDS + 1;
  static final int HEAD_BYTES = Integer.BYTES + Records.HEADER_BYTES + 2 * OFFSETS * Integer.BYTES;

  /**
   * A name says when the last answer in the file expires and which shards it has, so that a listing
   * is enough to pass over most files.
   *
   * @param series by which an index points to the file. Before store format 5, the segments that
   *     one writer added in a row shared theirs
   * @param shards a bit for each shard, and one after those. Version 1 lacks that, and folds them
   *     in half. A further bit marks a file that replaces answers, and the last says that the
   *     writer set that wherever it was due, which those before store format 4 did not
   */
  record Name(long createdAtMillis, long expiresAtMillis, long series, BitSet shards) {
    private static final int FOLDED_BITS = 512;
    private static final int REPLACES = ShardAssignment.SHARDS + 1;
    private static final int MARKS_ALL = REPLACES + 1;
    private static final BaseEncoding BITS = BaseEncoding.base64Url().omitPadding();
    private static final Pattern FORM =
        Pattern.compile(".*/(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-([\\w-]*)");

    static Name of(long createdAtMillis, long series, List<Entry> entries) {
      BitSet shards = Entry.shardsOf(entries);
      shards.set(ShardAssignment.SHARDS);
      shards.set(MARKS_ALL);
      shards.set(REPLACES, entries.stream().anyMatch(Entry::replaces));
      long expiresAt = entries.stream().mapToLong(Entry::expiresAtMillis).max().orElse(0);
      return new Name(createdAtMillis, expiresAt, series, shards);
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

    boolean replaces() {
      return shards.get(REPLACES) || isOfEarlierFormat();
    }

    boolean isOfEarlierFormat() {
      return !shards.get(MARKS_ALL);
    }

    /** When the whole file may be deleted. It is no older than its answers. */
    long expiry(AnswerLifetime lifetime) {
      return lifetime.expiry(createdAtMillis, expiresAtMillis);
    }

    boolean mayReplace(int shard, Stored stored) {
      return replaces() && shards.get(shard) && stored.storedAtMillis() < createdAtMillis;
    }

    boolean mayHoldAny(BitSet wanted) {
      return possibleShards().intersects(wanted);
    }

    BitSet possibleShards() {
      if (shards.get(ShardAssignment.SHARDS)) {
        return shards.get(0, ShardAssignment.SHARDS);
      }
      BitSet both = shards.get(0, FOLDED_BITS);
      shards.get(0, FOLDED_BITS).stream().forEach(shard -> both.set(shard + FOLDED_BITS));
      return both;
    }

    @Override
    public String toString() {
      return Joiner.on('-')
          .join(createdAtMillis, expiresAtMillis, series, BITS.encode(shards.toByteArray()));
    }
  }

  private Segment() {}

  static long newSeries() {
    return ThreadLocalRandom.current().nextLong(1_000_000_000_000_000_000L);
  }

  static BitSet allShards() {
    BitSet all = new BitSet();
    all.set(0, ShardAssignment.SHARDS);
    return all;
  }

  /** The bytes up to the end of the directory, in version 3. */
  static int pooledHeadBytes(int shards) {
    return Integer.BYTES + Records.HEADER_BYTES + 2 * Integer.BYTES + shards * SLOT_BYTES;
  }

  static byte[] encode(List<Entry> entries) {
    return encodeGroups(List.of(entries));
  }

  static byte[] encodeGroups(List<List<Entry>> byBuyer) {
    boolean ordered = byBuyer.size() > 1;
    Stream<BitSet> groups =
        ordered ? byBuyer.stream().map(Entry::shardsOf) : Stream.of(allShards());
    int[] order = groups.flatMapToInt(BitSet::stream).distinct().toArray();
    int headBytes = ordered ? pooledHeadBytes(order.length) : HEAD_BYTES;
    List<Entry> entries = byBuyer.stream().flatMap(List::stream).toList();
    List<List<Entry>> shards =
        Stream.<List<Entry>>generate(ArrayList::new).limit(ShardAssignment.SHARDS).toList();
    entries.forEach(entry -> shards.get(entry.shard()).add(entry));
    long indexBytes =
        shards.stream().filter(shard -> !shard.isEmpty()).count() * Records.HEADER_BYTES
            + (long) entries.size() * Fingerprint.BYTES;
    ByteBuffer out =
        ByteBuffer.allocate(Math.toIntExact(headBytes + indexBytes + Entry.size(entries)));
    int ends = order.length + 1;
    int[] offsets = new int[2 * ends];

    out.position(headBytes);
    for (int slot = 0; slot < order.length; slot++) {
      offsets[ends + slot] = out.position();
      writeFingerprints(shards.get(order[slot]), out);
    }
    offsets[ends + order.length] = out.position();
    for (int slot = 0; slot < order.length; slot++) {
      offsets[slot] = out.position();
      shards.get(order[slot]).forEach(entry -> out.put(entry.bytes()));
    }
    offsets[order.length] = out.position();

    out.putInt(0, ordered ? VERSION_3 : VERSION_2).position(Integer.BYTES + Records.HEADER_BYTES);
    Arrays.stream(offsets).forEach(out::putInt);
    if (ordered) {
      Arrays.stream(order).forEach(shard -> out.putShort((short) shard));
    }
    Records.seal(out, Integer.BYTES, Records.Kind.DIRECTORY);
    return out.array();
  }

  private static void writeFingerprints(List<Entry> shard, ByteBuffer out) {
    if (shard.isEmpty()) {
      return;
    }
    int start = out.position();
    out.position(start + Records.HEADER_BYTES);
    for (Entry entry : shard) {
      out.putLong(Fingerprint.bitsOf(entry.key())).putLong(entry.storedAtMillis());
    }
    Records.seal(out, start, Records.Kind.FINGERPRINTS);
  }
}
