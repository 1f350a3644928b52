package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads some shards of one {@link Segment}, a bounded piece at a time. Where it meets damage it
 * scans the whole file instead, so only the answers that were hit are lost. Methods block.
 */
final class SegmentReader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

  /** Reading through a gap this small is quicker than another request. */
  private static final int BRIDGED_BYTES = 256 << 10;

  private static final int PIECE_BYTES = 2 << 20;

  private record Range(int from, int to) {}

  private final ObjectStore store;
  private final ObjectStore.Listed file;
  private final Fetch reason;

  /** The directory, or all of a small file that is mostly wanted. */
  private final byte[] head;

  /** Each is empty if the file has no such offsets, or they are damaged. */
  private final int[] answerOffsets;

  private final int[] fingerprintOffsets;

  /** The shard that each of those offsets belongs to. */
  private final int[] order;

  /** For a reader of any shards. */
  SegmentReader(ObjectStore store, ObjectStore.Listed file) {
    this(store, file, Segment.allShards(), Fetch.SEGMENT);
  }

  /** For an owner of these shards, which leaves the other owners' shares unread. */
  SegmentReader(ObjectStore store, ObjectStore.Listed file, BitSet wanted, Fetch reason) {
    this.reason = reason;
    this.store = store;
    this.file = file;
    head = fetchHead(wanted);
    int version = versionOf(head);
    int body = Integer.BYTES + Records.HEADER_BYTES;
    int end = head.length < body ? 0 : body + ByteBuffer.wrap(head).getInt(Integer.BYTES);
    boolean hasDirectory =
        (version == Segment.VERSION_2 || version == Segment.VERSION_3)
            && end > body
            && end <= head.length
            && Records.is(Records.Kind.DIRECTORY, Arrays.copyOfRange(head, Integer.BYTES, end));
    if (hasDirectory && version == Segment.VERSION_3) {
      order = new int[(end - Segment.pooledHeadBytes(0)) / Segment.SLOT_BYTES];
      ByteBuffer shards = ByteBuffer.wrap(head).position(end - order.length * Short.BYTES);
      Arrays.setAll(order, _ -> shards.getShort());
    } else {
      order = Segment.allShards().stream().toArray();
    }
    if (hasDirectory) {
      answerOffsets = offsets(body);
      fingerprintOffsets = offsets(body + (order.length + 1) * Integer.BYTES);
    } else {
      answerOffsets = version == Segment.VERSION_1 ? offsets(Integer.BYTES) : new int[0];
      fingerprintOffsets = new int[0];
    }
  }

  private byte[] fetchHead(BitSet wanted) {
    BitSet held =
        Segment.Name.parse(file.key())
            .map(Segment.Name::possibleShards)
            .orElseGet(Segment::allShards);
    int pooled = Segment.pooledHeadBytes(held.cardinality());
    if (file.size() > BRIDGED_BYTES) {
      return fetch(new Range(0, Math.max(pooled, Segment.HEAD_BYTES)));
    }
    if (4 * SegmentLoader.missing(held, wanted).cardinality() > held.cardinality()) {
      byte[] directory = fetch(new Range(0, (int) Math.min(pooled, file.size())));
      if (versionOf(directory) == Segment.VERSION_3) {
        return directory;
      }
      // One buyer's shards are not in the order of their next owners, so a range would save little.
    }
    return fetch(new Range(0, (int) file.size()));
  }

  private static int versionOf(byte[] head) {
    return head.length < Integer.BYTES ? 0 : ByteBuffer.wrap(head).getInt();
  }

  private IntStream slotsOf(BitSet shards) {
    return IntStream.range(0, order.length).filter(slot -> shards.get(order[slot]));
  }

  /**
   * Hands over the fingerprints of the shards, and of no others. One may come twice.
   *
   * @return false if damage may have cost some
   */
  @CanIgnoreReturnValue
  boolean fingerprints(BitSet shards, Consumer<List<Fingerprint>> reader) {
    boolean sound = fingerprintOffsets.length > 0;
    for (Range range : ranges(fingerprintOffsets, shards)) {
      byte[] bytes = read(range);
      List<Fingerprint> found = new ArrayList<>();
      for (int slot : slotsOf(shards).toArray()) {
        int from = fingerprintOffsets[slot] - range.from();
        int to = fingerprintOffsets[slot + 1] - range.from();
        if (from >= 0 && to > from && to <= bytes.length) {
          sound &= decodeFingerprints(Arrays.copyOfRange(bytes, from, to), found);
        }
      }
      reader.accept(found);
    }
    return sound
        || entries(
            shards,
            entries ->
                reader.accept(
                    entries.stream()
                        .filter(entry -> shards.get(entry.key().shard()))
                        .map(Fingerprint::of)
                        .toList()));
  }

  /**
   * The shards' answers, if they are sound and take no more requests than their fingerprints would.
   */
  Optional<List<Entry>> entriesIfFew(BitSet shards) {
    List<Range> ranges = ranges(answerOffsets, shards);
    List<Entry> found = new ArrayList<>();
    if (fingerprintOffsets.length == 0
        || !isWhole()
        || ranges.size() > 1
        || !ranges.stream()
            .allMatch(
                all -> all.to() - all.from() <= BRIDGED_BYTES && Entry.scan(read(all), found))) {
      return Optional.empty();
    }
    found.removeIf(entry -> !shards.get(entry.shard()));
    return Optional.of(found);
  }

  /**
   * Hands over the answers of the shards, and any that are read with them. One may come twice.
   *
   * @return false if damage may have cost some
   */
  @CanIgnoreReturnValue
  boolean entries(BitSet shards, Consumer<List<Entry>> reader) {
    boolean sound = answerOffsets.length > 0;
    for (Range range :
        ranges(answerOffsets, head.length == file.size() ? Segment.allShards() : shards)) {
      List<Entry> found = new ArrayList<>();
      sound &= Entry.scan(read(range), found);
      reader.accept(found);
    }
    if (!sound) {
      LOG.warn("{} is damaged: the answers that are not will be used", store.uri(file.key()));
      List<Entry> all = Entry.salvage(read(new Range(0, Math.toIntExact(file.size()))));
      Lists.partition(all, 4096).forEach(reader);
    }
    return sound;
  }

  /** All its answers, in a run's order. Fails if it meets damage. */
  List<Entry> sorted() {
    List<Entry> entries = new ArrayList<>();
    if (!hasSoundDirectory()
        || !ranges(answerOffsets, Segment.allShards(), Integer.MAX_VALUE).stream()
            .allMatch(range -> Entry.scan(read(range), entries))) {
      throw StoreException.damaged(store.uri(file.key()), null);
    }
    entries.sort(Entry.RUN_ORDER);
    return entries;
  }

  /**
   * Whether every answer lies where the directory says that its shard does. Version 1 has no
   * checksum of that, so it is read whole.
   */
  private boolean hasSoundDirectory() {
    if (!isWhole() || fingerprintOffsets.length > 0) {
      return isWhole();
    }
    int at = (1 + Segment.OFFSETS) * Integer.BYTES;
    for (Range range : ranges(answerOffsets, Segment.allShards())) {
      for (Entry entry : Entry.salvage(read(range))) {
        int shard = entry.key().shard();
        if (at < answerOffsets[shard] || at >= answerOffsets[shard + 1]) {
          return false;
        }
        at += entry.bytes().length;
      }
    }
    return at == file.size();
  }

  private boolean isWhole() {
    return answerOffsets.length > 0 && answerOffsets[order.length] == file.size();
  }

  boolean isSound() {
    return isWhole()
        && holdsOnly(Records.Kind.FINGERPRINTS, fingerprintOffsets)
        && holdsOnly(Records.Kind.ANSWER, answerOffsets);
  }

  private boolean holdsOnly(Records.Kind kind, int[] offsets) {
    return ranges(offsets, Segment.allShards()).stream()
        .allMatch(range -> Records.scan(read(range), kind, _ -> {}));
  }

  private static boolean decodeFingerprints(byte[] record, List<Fingerprint> into) {
    if (!Records.is(Records.Kind.FINGERPRINTS, record)) {
      return false;
    }
    ByteBuffer in = ByteBuffer.wrap(record).position(Records.HEADER_BYTES);
    while (in.remaining() >= Fingerprint.BYTES) {
      into.add(new Fingerprint(in.getLong(), in.getLong()));
    }
    return true;
  }

  /** Offsets are trusted only if they rise and stay within the file. */
  private int[] offsets(int at) {
    if (head.length < at + (order.length + 1) * Integer.BYTES) {
      return new int[0];
    }
    int[] offsets = new int[order.length + 1];
    ByteBuffer.wrap(head).position(at).asIntBuffer().get(offsets);
    boolean sound =
        offsets[0] > 0
            && offsets[order.length] <= file.size()
            && IntStream.range(0, order.length).allMatch(i -> offsets[i] <= offsets[i + 1]);
    return sound ? offsets : new int[0];
  }

  private List<Range> ranges(int[] offsets, BitSet shards) {
    return ranges(offsets, shards, PIECE_BYTES);
  }

  private List<Range> ranges(int[] offsets, BitSet shards, int pieceBytes) {
    List<Range> ranges = new ArrayList<>();
    for (int slot = 0; slot < offsets.length - 1; slot++) {
      int start = offsets[slot];
      int end = offsets[slot + 1];
      if (start < end && shards.get(order[slot])) {
        boolean joins =
            !ranges.isEmpty()
                && start - ranges.getLast().to() <= BRIDGED_BYTES
                && end - ranges.getLast().from() <= pieceBytes;
        ranges.add(new Range(joins ? ranges.removeLast().from() : start, end));
      }
    }
    return ranges;
  }

  private byte[] read(Range range) {
    return range.to() <= head.length
        ? Arrays.copyOfRange(head, range.from(), range.to())
        : fetch(range);
  }

  private byte[] fetch(Range range) {
    return reason.from(store, file, range.from(), range.to() - range.from());
  }
}
