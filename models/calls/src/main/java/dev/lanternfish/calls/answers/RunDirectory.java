package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The layout of a run: a file of answers in the order of their {@linkplain #position positions}.
 *
 * <p>A run is a sequence of {@link Records}. Answers form pages. After some pages comes an index
 * block, with a tag of 32 bits for each of their answers, so a miss reads no answer. The file ends
 * with two copies of this directory, and then its length twice.
 */
final class RunDirectory {
  private static final int BITS_IN_SHARD = 53;
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;
  private static final int STRETCH_BYTES = 1 << 20;
  private static final int MOST_PAGES_IN_A_STRETCH = 32;
  private static final int FIRST_PAGE = Records.HEADER_BYTES + Integer.BYTES;

  /** A larger directory is kept in a scratch file, since a billion answers have 80 MB of them. */
  private static final int HEAP_BYTES = 128 << 10;

  /**
   * Consecutive answers of one shard. No two pages share a position.
   *
   * @param firstTag where its tags begin in its index block
   * @param uniform whether its answers are equally long, as vectors are
   */
  record Page(
      long first,
      long last,
      long offset,
      int bytes,
      int count,
      int block,
      int firstTag,
      boolean uniform) {
    private static final int BYTES = 3 * Long.BYTES + 4 * Integer.BYTES + 1;

    /** The leading bits of a position within this page's range. Tags rise, as unsigned numbers. */
    int tag(long position) {
      return (int)
          ((position - first)
              >>> Math.max(0, Integer.SIZE - Long.numberOfLeadingZeros(last - first)));
    }
  }

  record IndexBlock(long offset, int bytes) {
    private static final int BYTES = Long.BYTES + Integer.BYTES;
  }

  final List<Page> pages;
  final List<IndexBlock> blocks;
  final long newestMillis;
  final long firstExpiryMillis;

  /** The directory as the file has it. A page is decoded whenever it is needed. */
  private final ByteBuffer record;

  private final int[] firstPageOfShard = new int[ShardAssignment.SHARDS + 1];

  private RunDirectory(ByteBuffer record) {
    this.record = record;
    int count = record.getInt(Records.HEADER_BYTES);
    pages =
        new AbstractList<>() {
          @Override
          public Page get(int number) {
            return pageAt(FIRST_PAGE + Objects.checkIndex(number, count) * Page.BYTES);
          }

          @Override
          public int size() {
            return count;
          }
        };
    ByteBuffer in = record.duplicate().position(FIRST_PAGE + count * Page.BYTES);
    blocks =
        Stream.generate(() -> new IndexBlock(in.getLong(), in.getInt()))
            .limit(in.getInt())
            .toList();
    newestMillis = in.getLong();
    firstExpiryMillis = in.getLong();

    for (int page = 0; page < count; page++) {
      firstPageOfShard[shardOf(lastPosition(page)) + 1]++;
    }
    for (int shard = 0; shard < ShardAssignment.SHARDS; shard++) {
      firstPageOfShard[shard + 1] += firstPageOfShard[shard];
    }
  }

  private Page pageAt(int at) {
    int counts = at + 3 * Long.BYTES;
    return new Page(
        record.getLong(at),
        record.getLong(at + Long.BYTES),
        record.getLong(at + 2 * Long.BYTES),
        record.getInt(counts),
        record.getInt(counts + Integer.BYTES),
        record.getInt(counts + 2 * Integer.BYTES),
        record.getInt(counts + 3 * Integer.BYTES),
        record.get(counts + 4 * Integer.BYTES) == 1);
  }

  private long lastPosition(int page) {
    return record.getLong(FIRST_PAGE + page * Page.BYTES + Long.BYTES);
  }

  /** The same directory, off the heap if it is large and the folder's disk takes it. */
  RunDirectory keptIn(Path folder) {
    if (record.limit() <= HEAP_BYTES) {
      return this;
    }
    try (var file = new SparseFile(folder)) {
      file.write(0, record.array());
      return new RunDirectory(file.mapWhileReachable());
    } catch (IOException | UncheckedIOException e) {
      return this;
    }
  }

  /** A key's shard, followed by most of its fingerprint. */
  static long position(CallKey key) {
    return position(key.first(), key.second());
  }

  static long position(long first, long second) {
    return (long) ShardAssignment.shardOf(first) << BITS_IN_SHARD
        | second >>> (Long.SIZE - BITS_IN_SHARD);
  }

  static int shardOf(long position) {
    return (int) (position >>> BITS_IN_SHARD);
  }

  /** The number of the page whose range has the position, or -1. */
  int pageOf(long position) {
    int shard = shardOf(position);
    int end = firstPageOfShard[shard + 1];
    int page = firstPageOfShard[shard];
    for (int above = end; page < above; ) {
      int middle = (page + above) >>> 1;
      if (lastPosition(middle) < position) {
        page = middle + 1;
      } else {
        above = middle;
      }
    }
    return page < end && pages.get(page).first() <= position ? page : -1;
  }

  /** Consecutive pages of one shard that one request can fetch. */
  record Stretch(int firstPage, int endPage) {}

  /** A page always belongs to the same one. */
  Stretch stretchOf(int page) {
    int shard = shardOf(lastPosition(page));
    int first = firstPageOfShard[shard];
    int length = Math.clamp(STRETCH_BYTES / pages.get(first).bytes(), 1, MOST_PAGES_IN_A_STRETCH);
    int start = first + (page - first) / length * length;
    return new Stretch(start, Math.min(start + length, firstPageOfShard[shard + 1]));
  }

  List<Page> pagesOf(BitSet shards) {
    return shards.stream()
        .mapToObj(shard -> pages.subList(firstPageOfShard[shard], firstPageOfShard[shard + 1]))
        .flatMap(List::stream)
        .toList();
  }

  /** All that follows the last index block. */
  byte[] encode() {
    return encode(pages, blocks, newestMillis, firstExpiryMillis);
  }

  static byte[] encode(
      List<Page> pages, List<IndexBlock> blocks, long newestMillis, long firstExpiryMillis) {
    int length =
        Records.HEADER_BYTES
            + 2 * Long.BYTES
            + 2 * Integer.BYTES
            + pages.size() * Page.BYTES
            + blocks.size() * IndexBlock.BYTES;
    ByteBuffer out = ByteBuffer.allocate(2 * length + TRAILER_BYTES).position(Records.HEADER_BYTES);
    out.putInt(pages.size());
    for (Page page : pages) {
      out.putLong(page.first()).putLong(page.last()).putLong(page.offset());
      out.putInt(page.bytes()).putInt(page.count()).putInt(page.block()).putInt(page.firstTag());
      out.put((byte) (page.uniform() ? 1 : 0));
    }
    out.putInt(blocks.size());
    blocks.forEach(block -> out.putLong(block.offset()).putInt(block.bytes()));
    Records.seal(out.putLong(newestMillis).putLong(firstExpiryMillis), 0, Records.Kind.DIRECTORY);
    return out.put(out.array(), 0, length).putInt(length).putInt(length).array();
  }

  /** Blocks, and fails with the file's name if both copies are damaged. */
  static RunDirectory read(ObjectStore store, ObjectStore.Listed file) {
    long end = file.size() - TRAILER_BYTES;
    if (end > 0) {
      // This is mostly enough for one copy: a page for each shard, and one for each 30 KB.
      int guess =
          (int) Math.min(file.size(), (ShardAssignment.SHARDS + 64 + end / 30_000) * Page.BYTES);
      byte[] tail = Fetch.DIRECTORY.from(store, file, file.size() - guess, guess);
      ByteBuffer lengths = ByteBuffer.wrap(tail).position(guess - TRAILER_BYTES);
      for (long copy = 1; copy <= 2; copy++) {
        int length = lengths.getInt();
        // The directory is far smaller than that, so a damaged length cannot fill the heap.
        if (length > 0 && 2L * length <= end && length < (1 << 20) + end / 256) {
          long inTail = guess - TRAILER_BYTES - copy * length;
          byte[] record =
              inTail >= 0
                  ? Arrays.copyOfRange(tail, (int) inTail, (int) inTail + length)
                  : Fetch.DIRECTORY.from(store, file, end - copy * length, length);
          if (Records.is(Records.Kind.DIRECTORY, record)) {
            return new RunDirectory(ByteBuffer.wrap(record));
          }
        }
      }
    }
    throw StoreException.damaged(store.uri(file.key()), null);
  }
}
