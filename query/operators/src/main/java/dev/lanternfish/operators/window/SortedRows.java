package dev.lanternfish.operators.window;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.operators.sort.PageOrder;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.Spilling;
import dev.lanternfish.operators.window.Chunk.Contents;
import dev.lanternfish.operators.window.Chunk.Run;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sorted rows that a window still needs, by their numbers from 0. When memory is refused they
 * go to disk, and are read back as they are asked for.
 */
final class SortedRows {
  private static final long CACHE_BYTES = 16 << 20;

  private final List<SqlType> types;
  private final Map<Run, List<SortKey>> keys;
  private final OperatorContext context;
  private final List<Chunk> chunks = new ArrayList<>();

  /** The chunks that were read back, the least recently used first. */
  private final SequencedSet<Chunk> cached = new LinkedHashSet<>();

  private long cachedBytes;
  private long heldBytes;
  private int spilledChunks;
  private @Nullable Segment segment;
  private @Nullable Chunk recent;

  SortedRows(
      List<SqlType> types,
      List<SortKey> partitionKeys,
      List<SortKey> allKeys,
      OperatorContext context) {
    this.types = types;
    this.keys = Map.of(Run.PARTITION, partitionKeys, Run.PEERS, allKeys);
    this.context = context;
  }

  /** Adds the next rows. The stream holds only pauses. */
  Iterator<Page> add(Page page) {
    Chunk last = chunks.isEmpty() ? null : chunks.getLast();
    Page before = last == null ? null : contents(last).page();
    Contents added =
        index(
            page,
            run ->
                before == null
                    || new RowOrder(types, requireNonNull(keys.get(run)))
                            .compare(before, before.getPositionCount() - 1, page, 0)
                        != 0);
    chunks.add(new Chunk(last, added));
    heldBytes += added.bytes();
    // The newest chunk stays, since the next is compared with it.
    return Spilling.mayGrow(context.memory(), heldBytes + cachedBytes)
        ? Pages.none()
        : Pages.inRanges(chunks.size() - 1 - spilledChunks, 1, (_, _) -> spillNext());
  }

  private Iterator<Page> spillNext() {
    Chunk chunk = chunks.get(spilledChunks++);
    Contents contents = requireNonNull(chunk.contents);
    if (segment == null || segment.isFull()) {
      segment = new Segment(context);
    }
    chunk.segment = segment;
    chunk.numberInSegment = segment.append(contents.page());
    chunk.contents = null;
    heldBytes -= contents.bytes();
    account();
    return Pages.none();
  }

  /** Lets go of the chunks that end before the row, other than the newest. */
  void dropBefore(long row) {
    int count = 0;
    for (; count < chunks.size() - 1 && chunks.get(count).endRow <= row; count++) {
      Chunk chunk = chunks.get(count);
      if (chunk.segment == null) {
        heldBytes -= requireNonNull(chunk.contents).bytes();
      } else {
        evict(chunk);
        spilledChunks--;
        if (chunk.segment.release(chunk.numberInSegment) && chunk.segment == segment) {
          segment = null;
        }
      }
    }
    chunks.subList(0, count).clear();
    account();
  }

  long size() {
    return chunks.isEmpty() ? 0 : chunks.getLast().endRow;
  }

  /** Where the last partition so far starts, which more rows may continue. */
  long lastPartitionStart() {
    return start(Run.PARTITION, chunks.getLast().summary(Run.PARTITION).after() - 1);
  }

  /** The first row of the run with this number, as far as the rows reach. */
  long start(Run run, long number) {
    if (number >= chunks.getLast().summary(run).after()) {
      return size();
    }
    if (number < chunks.getFirst().summary(run).before()) {
      return chunks.getFirst().firstRow;
    }
    Chunk chunk = first(each -> each.summary(run).after() > number);
    Chunk.Summary summary = chunk.summary(run);
    return chunk.firstRow
        + (number == summary.before()
            ? summary.firstStart()
            : contents(chunk).starts(run)[(int) (number - summary.before())]);
  }

  @Nullable Object value(int column, long row) {
    Chunk chunk = chunkOf(row);
    return contents(chunk).columns().get(column).get((int) (row - chunk.firstRow));
  }

  Chunk chunkOf(long row) {
    if (recent == null || row < recent.firstRow || row >= recent.endRow) {
      recent = first(each -> each.endRow > row);
    }
    return recent;
  }

  Contents contents(Chunk chunk) {
    if (chunk.segment == null) {
      return requireNonNull(chunk.contents);
    }
    cached.addLast(chunk);
    if (chunk.contents == null) {
      chunk.contents =
          index(
              chunk.segment.read(chunk.numberInSegment),
              run -> chunk.summary(run).firstStart() == 0);
      cachedBytes += chunk.contents.bytes();
      while (cachedBytes > CACHE_BYTES && cached.size() > 2) {
        evict(cached.getFirst());
      }
      account();
    }
    return requireNonNull(chunk.contents);
  }

  private void evict(Chunk chunk) {
    if (cached.remove(chunk)) {
      cachedBytes -= requireNonNull(chunk.contents).bytes();
      chunk.contents = null;
    }
  }

  private void account() {
    context.memory().forceResize(heldBytes + cachedBytes);
  }

  /** The first chunk that passes a test which all later ones pass too. */
  private Chunk first(Predicate<Chunk> test) {
    int low = 0;
    for (int high = chunks.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(chunks.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return chunks.get(low);
  }

  private Contents index(Page page, Predicate<Run> startsAtFirstRow) {
    Map<Run, int[]> starts = new EnumMap<>(Run.class);
    keys.forEach(
        (run, itsKeys) -> {
          IntComparator order = PageOrder.of(page, types, itsKeys);
          IntArrayList found = new IntArrayList();
          for (int row = 0; row < page.getPositionCount(); row++) {
            if (row == 0 ? startsAtFirstRow.test(run) : order.compare(row - 1, row) != 0) {
              found.add(row);
            }
          }
          starts.put(run, found.toIntArray());
        });
    return new Contents(page, Pages.vectors(page, types), starts);
  }
}
