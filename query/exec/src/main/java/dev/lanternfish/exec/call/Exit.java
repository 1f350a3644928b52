package dev.lanternfish.exec.call;

import com.google.common.primitives.Ints;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where rows that have done all their steps wait to leave the call operator. */
sealed interface Exit {
  /** Notes a row that starts on its steps, in the order of the input. */
  default void enter(WaitingRow row) {}

  void keep(Page wide, List<WaitingRow> rows);

  /** Notes rows that have failed, and are not needed yet. */
  default void fail(Page wide, List<WaitingRow> rows) {}

  /** As {@link dev.lanternfish.exec.Operator#failedRow}. */
  default @Nullable PendingFailure failedRow() {
    return null;
  }

  /** The next rows that may leave, no more than so many. */
  @Nullable Page take(long maxRows);

  /** What the kept rows hold. */
  long bytes();

  boolean isEmpty();

  /** Each row leaves as soon as it is kept. */
  final class AsAnswered implements Exit {
    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    private final int[] outputs;

    AsAnswered(ModelCall node) {
      outputs = node.outputs().stream().mapToInt(Integer::intValue).toArray();
    }

    @Override
    public void keep(Page wide, List<WaitingRow> rows) {
      pages.add(wide.getColumns(outputs));
    }

    @Override
    public @Nullable Page take(long maxRows) {
      Page page = pages.poll();
      if (page == null || page.getPositionCount() <= maxRows) {
        return page;
      }
      pages.addFirst(page.getRegion((int) maxRows, page.getPositionCount() - (int) maxRows));
      return page.getRegion(0, (int) maxRows);
    }

    @Override
    public long bytes() {
      return pages.stream().mapToLong(Page::getRetainedSizeInBytes).sum();
    }

    @Override
    public boolean isEmpty() {
      return pages.isEmpty();
    }
  }

  /** A row leaves once all that came before it have left or been dropped. */
  final class InOrder implements Exit {
    private static final int ROW_OVERHEAD_BYTES = 80;

    private final ArrayDeque<WaitingRow> rows = new ArrayDeque<>();
    private final RowCodec codec;
    private final int[] outputs;
    private final boolean paced;
    private final Map<WaitingRow, Page> failed = new HashMap<>();
    private long keptBytes;

    InOrder(ModelCall node) {
      codec = new RowCodec(node.wideTypes(), node.outputs());
      outputs = Ints.toArray(node.outputs());
      paced = node.pace() != Pace.NONE;
    }

    @Override
    public void fail(Page wide, List<WaitingRow> failures) {
      for (int position = 0; position < failures.size(); position++) {
        failed.put(failures.get(position), wide.getColumns(outputs).getRegion(position, 1));
      }
    }

    @Override
    public @Nullable PendingFailure failedRow() {
      return paced && rows.peek() instanceof WaitingRow row && row.failure != null
          ? PendingFailure.of(row.failure, failed.getOrDefault(row, new Page(1)))
          : null;
    }

    @Override
    public void enter(WaitingRow row) {
      rows.add(row);
    }

    @Override
    public void keep(Page wide, List<WaitingRow> kept) {
      for (int position = 0; position < kept.size(); position++) {
        byte[] encoded = codec.encode(wide, position);
        kept.get(position).carried = encoded;
        keptBytes += encoded.length;
      }
    }

    @Override
    public @Nullable Page take(long maxRows) {
      List<byte[]> leaving = new ArrayList<>();
      long floor = keptBytes - CallOperator.PAGE_BYTES;
      while (leaving.size() < Math.min(maxRows, CallOperator.PAGE_ROWS)
          && keptBytes > floor
          && !rows.isEmpty()) {
        WaitingRow row = rows.element();
        if (row.failure != null && leaving.isEmpty() && !paced) {
          throw row.failure;
        }
        if (row.failure != null || row.fate == WaitingRow.Fate.UNDECIDED) {
          break;
        }
        if (rows.remove().fate == WaitingRow.Fate.KEPT) {
          leaving.add(row.carried);
          keptBytes -= row.carried.length;
        }
      }
      return leaving.isEmpty() ? null : new Page(leaving.size(), codec.decode(leaving));
    }

    @Override
    public long bytes() {
      return keptBytes + (long) rows.size() * ROW_OVERHEAD_BYTES;
    }

    @Override
    public boolean isEmpty() {
      return rows.isEmpty();
    }
  }
}
