package dev.lanternfish.calls.answers;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import dev.lanternfish.calls.answers.RunDirectory.IndexBlock;
import dev.lanternfish.calls.answers.RunDirectory.Page;
import dev.lanternfish.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Streams sorted answers into the file that {@link RunDirectory} describes. Methods block. */
final class RunWriter {
  private static final int ANSWERS_IN_A_PAGE = 512;
  private static final int PAGE_BYTES = 128 << 10;

  /**
   * A megabyte. A new owner reads all its blocks at once, and pays more by request than by byte.
   */
  private static final int MOST_TAGS_IN_A_BLOCK = 256 << 10;

  /** A block with so many ends with its shard, since the next shard has another owner. */
  private static final int ENOUGH_TAGS_IN_A_BLOCK = 32 << 10;

  private final ObjectStore.Upload upload;
  private final List<Page> pages = new ArrayList<>();
  private final List<IndexBlock> blocks = new ArrayList<>();
  private final List<Entry> page = new ArrayList<>();
  private ImmutableIntArray.Builder tags = ImmutableIntArray.builder();
  private int tagCount;
  private int pageBytes;
  private long offset;
  private long newestMillis = Long.MIN_VALUE;
  private long firstExpiryMillis = Long.MAX_VALUE;

  RunWriter(ObjectStore.Upload upload) {
    this.upload = upload;
  }

  void add(Entry entry) {
    if (!page.isEmpty()) {
      long last = page.getLast().position();
      checkArgument(last <= entry.position(), "answers out of order");
      boolean full = page.size() >= ANSWERS_IN_A_PAGE || pageBytes >= PAGE_BYTES;
      boolean endsShard = RunDirectory.shardOf(last) != RunDirectory.shardOf(entry.position());
      if (endsShard || (full && last < entry.position())) {
        writePage();
      }
      if (tagCount >= (endsShard ? ENOUGH_TAGS_IN_A_BLOCK : MOST_TAGS_IN_A_BLOCK)) {
        writeIndexBlock();
      }
    }
    page.add(entry);
    pageBytes += entry.bytes().length;
    newestMillis = Math.max(newestMillis, entry.storedAtMillis());
    firstExpiryMillis = Math.min(firstExpiryMillis, entry.expiresAtMillis());
  }

  /** Makes the file visible, and returns its size. It must have an answer. */
  long finish() {
    writePage();
    writeIndexBlock();
    write(RunDirectory.encode(pages, blocks, newestMillis, firstExpiryMillis));
    upload.finish();
    return offset;
  }

  private void writePage() {
    int firstBytes = page.getFirst().bytes().length;
    boolean uniform = page.stream().allMatch(entry -> entry.bytes().length == firstBytes);
    var written =
        new Page(
            page.getFirst().position(),
            page.getLast().position(),
            offset,
            pageBytes,
            page.size(),
            blocks.size(),
            tagCount,
            uniform);
    pages.add(written);
    page.forEach(entry -> tags.add(written.tag(entry.position())));
    tagCount += page.size();
    write(Entry.concat(page));
    page.clear();
    pageBytes = 0;
  }

  private void writeIndexBlock() {
    ByteBuffer out = ByteBuffer.allocate(Records.HEADER_BYTES + tagCount * Integer.BYTES);
    tags.build().forEach(out.position(Records.HEADER_BYTES)::putInt);
    Records.seal(out, 0, Records.Kind.FINGERPRINTS);
    blocks.add(new IndexBlock(offset, out.limit()));
    write(out.array());
    tags = ImmutableIntArray.builder();
    tagCount = 0;
  }

  private void write(byte[] bytes) {
    upload.write(bytes, 0, bytes.length);
    offset += bytes.length;
  }
}
