package dev.lanternfish.exec.call;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.Spool;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.memory.DiskBuffer;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.exec.page.RowCodec;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a search has read and not yet started, in whole pages. They are numbered as they
 * came, and each can be taken once, in any order. Pages may be set aside on disk, except the
 * oldest.
 */
final class SearchPool implements AutoCloseable {
  private static final long MOST_DISK_BYTES = 1L << 30;

  private record Aside(Spool.Entry page, BitSet taken) {}

  private record Held(Page page, BitSet taken) {}

  private record Candidate(long row, double score) {
    /** Of equal scores, the earlier row is the better. */
    static final Comparator<Candidate> WORST_FIRST =
        comparingDouble(Candidate::score).thenComparingLong(candidate -> -candidate.row);
  }

  /** By the number of their first row. A page goes once all its rows are taken. */
  private final TreeMap<Long, Held> pages = new TreeMap<>();

  private final TreeMap<Long, Aside> aside = new TreeMap<>();
  private final Spool spool;
  private final DiskBuffer disk;
  private long lastRestored = -1;
  private long added;
  private int rows;
  private long bytes;

  SearchPool(TaskContext task) {
    spool = new Spool(task.spillDirectory());
    disk = task.memory().newDiskBuffer(task.spillDirectory());
  }

  void add(Page page) {
    hold(added, new Held(page, new BitSet()));
    added += page.getPositionCount();
  }

  private void hold(long firstRow, Held held) {
    pages.put(firstRow, held);
    rows += held.page.getPositionCount() - held.taken.cardinality();
    bytes += held.page.getRetainedSizeInBytes();
  }

  /** False if only the oldest was left, or the disk has no room. */
  boolean setPageAside() {
    if (pages.size() <= 1 || spool.bytes() >= MOST_DISK_BYTES || disk.isFull()) {
      return false;
    }
    Map.Entry<Long, Held> last = pages.pollLastEntry();
    Held held = last.getValue();
    Spool.Entry stored = spool.add(PageCodec.encode(held.page));
    disk.add(stored.length());
    aside.put(last.getKey(), new Aside(stored, held.taken));
    rows -= held.page.getPositionCount() - held.taken.cardinality();
    bytes -= held.page.getRetainedSizeInBytes();
    return true;
  }

  /** The pages on disk take turns. False if there is none. */
  boolean restorePage() {
    if (aside.isEmpty()) {
      return false;
    }
    lastRestored = requireNonNullElse(aside.higherKey(lastRestored), aside.firstKey());
    restore(lastRestored);
    return true;
  }

  private void restore(long firstRow) {
    Aside stored = requireNonNull(aside.remove(firstRow));
    hold(
        firstRow,
        new Held(PageCodec.decode(Slices.wrappedBuffer(stored.page.read())), stored.taken));
    stored.page.release();
    disk.add(-stored.page.length());
  }

  @Override
  public void close() {
    spool.close();
    disk.close();
  }

  /** Those in memory. With none, there are none on disk either. */
  int rows() {
    return rows;
  }

  long bytes() {
    return bytes;
  }

  long rowBytes() {
    Page page = pages.firstEntry().getValue().page;
    return page.getSizeInBytes() / page.getPositionCount();
  }

  long oldestRow() {
    return pages.firstKey() + pages.firstEntry().getValue().taken.nextClearBit(0);
  }

  /** Up to so many of the oldest rows. None may have been taken out of turn. */
  Page peekOldest(int count) {
    Held held = pages.firstEntry().getValue();
    int from = held.taken.length();
    return held.page.getRegion(from, Math.min(count, held.page.getPositionCount() - from));
  }

  /** Takes the first so many of the rows that {@link #peekOldest} gave. */
  void dropOldest(int count) {
    markTaken(pages.firstEntry(), pages.firstEntry().getValue().taken.length(), count);
  }

  /** The encoded row, or null if it has been taken before. */
  byte @Nullable [] take(long row, RowCodec codec) {
    Map.Entry<Long, Held> entry = pages.floorEntry(row);
    if (entry == null || row - entry.getKey() >= entry.getValue().page.getPositionCount()) {
      return null;
    }
    int position = (int) (row - entry.getKey());
    if (entry.getValue().taken.get(position)) {
      return null;
    }
    markTaken(entry, position, 1);
    return codec.encode(entry.getValue().page, position);
  }

  private void markTaken(Map.Entry<Long, Held> entry, int from, int count) {
    Held held = entry.getValue();
    held.taken.set(from, from + count);
    rows -= count;
    if (held.taken.nextClearBit(0) == held.page.getPositionCount()) {
      pages.remove(entry.getKey());
      bytes -= held.page.getRetainedSizeInBytes();
      if (!aside.isEmpty() && (pages.isEmpty() || aside.firstKey() < pages.firstKey())) {
        restore(aside.firstKey());
      }
    }
  }

  /** Finds the best of the oldest rows, a page at a time. No row may be taken meanwhile. */
  final class Ranking {
    private final Function<Page, List<@Nullable Slice>> textsOf;
    private final ToDoubleFunction<Slice> scorer;
    private final int wanted;
    private final PriorityQueue<Candidate> best = new PriorityQueue<>(Candidate.WORST_FIRST);
    private int unscored;
    private long lastPage = -1;

    /**
     * @param among how many rows to score
     * @param wanted how many of them to find
     */
    Ranking(
        Function<Page, List<@Nullable Slice>> textsOf,
        ToDoubleFunction<Slice> scorer,
        int among,
        int wanted) {
      this.textsOf = textsOf;
      this.scorer = scorer;
      this.wanted = wanted;
      unscored = among;
    }

    /** False if there was none left. */
    boolean scoreNextPage() {
      Map.Entry<Long, Held> entry = pages.higherEntry(lastPage);
      if (entry == null || unscored == 0) {
        return false;
      }
      lastPage = entry.getKey();
      BitSet taken = entry.getValue().taken;
      List<@Nullable Slice> texts = textsToScore(entry.getValue().page);
      for (int position = taken.nextClearBit(0);
          position < texts.size() && unscored > 0;
          position = taken.nextClearBit(position + 1), unscored--) {
        if (texts.get(position) instanceof Slice text) {
          offer(new Candidate(lastPage + position, scorer.applyAsDouble(text)));
        }
      }
      return true;
    }

    /**
     * None if one fails. The search may never need that row, so its page waits to be the oldest.
     */
    private List<@Nullable Slice> textsToScore(Page page) {
      try {
        return textsOf.apply(page);
      } catch (SqlException _) {
        return List.of();
      }
    }

    private void offer(Candidate candidate) {
      if (best.size() < wanted) {
        best.add(candidate);
      } else if (candidate.score > best.element().score) {
        best.remove();
        best.add(candidate);
      }
    }

    /** The rows' numbers, the best first. */
    Queue<Long> result() {
      ArrayDeque<Long> ranked = new ArrayDeque<>(best.size());
      while (!best.isEmpty()) {
        ranked.addFirst(best.remove().row);
      }
      return ranked;
    }
  }
}
