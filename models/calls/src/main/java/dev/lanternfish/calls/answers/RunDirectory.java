package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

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
  private final long[] lastPositions;
  private final int[] firstPageOfShard = new int[ShardAssignment.SHARDS + 1];

  RunDirectory(
      List<Page> pages, List<IndexBlock> blocks, long newestMillis, long firstExpiryMillis) {
    this.pages = pages;
    this.blocks = blocks;
    this.newestMillis = newestMillis;
    this.firstExpiryMillis = firstExpiryMillis;
    lastPositions = pages.stream().mapToLong(Page::last).toArray();
    pages.forEach(page -> firstPageOfShard[shardOf(page.first()) + 1]++);
    for (int shard = 0; shard < ShardAssignment.SHARDS; shard++) {
      firstPageOfShard[shard + 1] += firstPageOfShard[shard];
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
    int found = Arrays.binarySearch(lastPositions, firstPageOfShard[shard], end, position);
    int page = found < 0 ? -found - 1 : found;
    return page < end && pages.get(page).first() <= position ? page : -1;
  }

  List<Page> pagesOf(BitSet shards) {
    return pages.stream().filter(page -> shards.get(shardOf(page.first()))).toList();
  }

  /** All that follows the last index block. */
  byte[] encode() {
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
      ByteBuffer lengths = ByteBuffer.wrap(Records.fetch(store, file, end, TRAILER_BYTES));
      for (long copy = 1; copy <= 2; copy++) {
        int length = lengths.getInt();
        // The directory is far smaller than that, so a damaged length cannot fill the heap.
        if (length > 0 && 2L * length <= end && length < (1 << 20) + end / 256) {
          byte[] record = Records.fetch(store, file, end - copy * length, length);
          if (Records.is(Records.Kind.DIRECTORY, record)) {
            return decode(ByteBuffer.wrap(record).position(Records.HEADER_BYTES));
          }
        }
      }
    }
    throw StoreException.damaged(store.uri(file.key()), null);
  }

  private static RunDirectory decode(ByteBuffer in) {
    List<Page> pages = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      pages.add(
          new Page(
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getInt(),
              in.getInt(),
              in.getInt(),
              in.getInt(),
              in.get() == 1));
    }
    List<IndexBlock> blocks = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      blocks.add(new IndexBlock(in.getLong(), in.getInt()));
    }
    return new RunDirectory(pages, blocks, in.getLong(), in.getLong());
  }
}
