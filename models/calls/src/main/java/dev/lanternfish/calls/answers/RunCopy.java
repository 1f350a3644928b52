package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.answers.RunDirectory.Page;
import dev.lanternfish.calls.wire.CallKey;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The index blocks and pages of one run that this node has on its disk. */
final class RunCopy implements AutoCloseable {
  /** Stands for an answer that the run may have, but that only the store can tell. */
  static final Entry UNREAD = new Entry(new byte[0]);

  private static final ValueLayout.OfInt TAG = ValueLayout.JAVA_INT.withOrder(ByteOrder.BIG_ENDIAN);

  final RunDirectory directory;
  private final Path folder;
  private final long[] blockOffsets;
  private final BitSet keptBlocks = new BitSet();
  private final BitSet keptPages = new BitSet();
  private @Nullable SparseFile indexFile;
  private MemorySegment index = MemorySegment.NULL;
  private volatile long indexBytes;

  /** Each page there is the offsets of its answers and of their end, and then the answers. */
  private @Nullable SparseFile pageFile;

  private long[] pageOffsets = new long[0];
  private volatile long pageBytes;
  private boolean closed;

  RunCopy(RunDirectory directory, Path folder) {
    this.directory = directory;
    this.folder = folder;
    blockOffsets = new long[directory.blocks.size() + 1];
    for (int i = 0; i < directory.blocks.size(); i++) {
      blockOffsets[i + 1] = blockOffsets[i] + directory.blocks.get(i).bytes();
    }
  }

  /** The key's answer, null if the run has none, or {@link #UNREAD}. */
  synchronized @Nullable Entry find(CallKey key) {
    long position = RunDirectory.position(key);
    int number = directory.pageOf(position);
    if (number < 0) {
      return null;
    }
    Page page = directory.pages.get(number);
    if (!keptBlocks.get(page.block())) {
      return UNREAD;
    }
    int tag = page.tag(position);
    for (int slot = firstSlot(page, tag); slot < page.count() && tagAt(page, slot) == tag; slot++) {
      Entry entry = read(number, slot);
      if (entry == null) {
        return UNREAD;
      } else if (entry.key().equals(key)) {
        return entry;
      }
    }
    return null;
  }

  /** Where in its page the key's answer most likely is. */
  synchronized int likelySlot(Page page, CallKey key) {
    return keptBlocks.get(page.block())
        ? Math.min(page.count() - 1, firstSlot(page, page.tag(RunDirectory.position(key))))
        : 0;
  }

  /** The first slot whose tag is no lower. Tags are spread evenly, so a guess is close. */
  private int firstSlot(Page page, int tag) {
    long range = Integer.toUnsignedLong(page.tag(page.last())) + 1;
    int slot = (int) (Integer.toUnsignedLong(tag) * page.count() / range);
    while (slot > 0 && Integer.compareUnsigned(tagAt(page, slot - 1), tag) >= 0) {
      slot--;
    }
    while (slot < page.count() && Integer.compareUnsigned(tagAt(page, slot), tag) < 0) {
      slot++;
    }
    return slot;
  }

  private int tagAt(Page page, int slot) {
    long inBlock = Records.HEADER_BYTES + (long) (page.firstTag() + slot) * Integer.BYTES;
    return index.get(TAG, blockOffsets[page.block()] + inBlock);
  }

  /** Null if the disk lacks it, or has damaged it. */
  private @Nullable Entry read(int page, int slot) {
    if (pageFile == null || !keptPages.get(page)) {
      return null;
    }
    try {
      long at = pageOffsets[page];
      var bounds =
          ByteBuffer.wrap(pageFile.read(at + (long) slot * Integer.BYTES, 2 * Integer.BYTES));
      int from = bounds.getInt();
      int length = bounds.getInt() - from;
      if (from > 0 && length > 0 && length <= directory.pages.get(page).bytes()) {
        byte[] record = pageFile.read(at + from, length);
        if (Records.is(Records.Kind.ANSWER, record)) {
          return new Entry(record);
        }
      }
    } catch (IOException e) {
      // The store has it.
    }
    keptPages.clear(page);
    return null;
  }

  synchronized boolean hasBlock(int block) {
    return keptBlocks.get(block);
  }

  synchronized void keepBlock(int block, byte[] record) throws IOException {
    if (closed) {
      return;
    }
    if (indexFile == null) {
      indexFile = new SparseFile(folder);
    }
    if (index.byteSize() == 0) {
      index = indexFile.map(blockOffsets[directory.blocks.size()]);
    }
    indexFile.write(blockOffsets[block], record);
    indexBytes = indexBytes() + record.length;
    keptBlocks.set(block);
  }

  /** Takes a page that is sound. */
  synchronized void keepPage(int page, byte[] records) throws IOException {
    if (closed || keptPages.get(page)) {
      return;
    }
    int start = (directory.pages.get(page).count() + 1) * Integer.BYTES;
    ByteBuffer out = ByteBuffer.allocate(start + records.length).put(start, records);
    for (int at = start; at < out.limit(); at += Records.HEADER_BYTES + out.getInt(at)) {
      out.putInt(at);
    }
    if (pageFile == null) {
      pageFile = new SparseFile(folder);
      pageOffsets = new long[directory.pages.size()];
    }
    pageFile.write(pageBytes, out.putInt(out.limit()).array());
    pageOffsets[page] = pageBytes;
    pageBytes = pageOffsets[page] + out.limit();
    keptPages.set(page);
  }

  long indexBytes() {
    return indexBytes;
  }

  long pageBytes() {
    return pageBytes;
  }

  synchronized void evictPages() {
    try (SparseFile _ = pageFile) {
      pageFile = null;
      pageBytes = 0;
      keptPages.clear();
    }
  }

  @Override
  public synchronized void close() {
    try (SparseFile _ = indexFile) {
      closed = true;
      indexFile = null;
      keptBlocks.clear();
      evictPages();
    }
  }
}
