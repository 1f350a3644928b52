package dev.lanternfish.operators.join;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.RowSizes;
import dev.lanternfish.operators.hash.GroupTable;
import dev.lanternfish.operators.hash.KeyIndex;
import dev.lanternfish.operators.hash.RankIndex;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.RowBuffer;
import dev.lanternfish.operators.stage.Spilling;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** Collects right rows, and indexes them once it has them all and can tell which index suits. */
final class TableBuilder {
  /** A hash table's slots at their emptiest, and the chains. */
  private static final int INDEX_BYTES_PER_ROW = 32;

  private static final int ROWS_PER_STEP = 1 << 16;

  private final JoinSpec spec;
  private final RowBuffer rows;
  private final long bytesPerRow;
  private long keyBytes;

  /**
   * @param probers how many drivers will probe the table
   */
  TableBuilder(JoinSpec spec, int probers) {
    this.bytesPerRow = INDEX_BYTES_PER_ROW + probers * spec.proberBytesPerRow();
    this.spec = spec;
    this.rows = new RowBuffer(spec.rightTypes());
  }

  /** Adds the rows, and says whether there is memory for more. */
  boolean add(Page page, Reservation memory) {
    rows.add(page);
    keyBytes += RowSizes.bytes(Pages.columns(page, spec.rightKeys()), 0, page.getPositionCount());
    if (spec.nearness() instanceof Nearness nearness) {
      long floatBytes = page.getBlock(nearness.rightColumn()).getSizeInBytes() / 2;
      keyBytes += floatBytes;
      if (nearness.index() != null) {
        // The codes are held twice: in the rows' order, and by list.
        keyBytes +=
            2 * (floatBytes / Float.SIZE + (long) INDEX_BYTES_PER_ROW * page.getPositionCount());
      }
    }
    return Spilling.mayGrow(memory, rows.retainedBytes() + keyBytes + bytesPerRow * rows.rows());
  }

  /** Indexes the rows, with pauses, and goes on with the table. The builder is then empty. */
  Iterator<Page> build(Function<JoinTable, Iterator<Page>> use) {
    Page all = take();
    Page keys = Pages.columns(all, spec.rightKeys());
    List<SqlType> types = Pages.types(spec.rightTypes(), spec.rightKeys());
    KeyIndex index = RankIndex.of(keys, types).orElseGet(() -> new GroupTable(types));
    int[] groupOfRow = new int[all.getPositionCount()];
    Iterator<Page> indexing =
        Pages.inRanges(
            groupOfRow.length,
            ROWS_PER_STEP,
            (from, to) -> {
              Page part = keys.getRegion(from, to - from);
              System.arraycopy(
                  index instanceof GroupTable table ? table.add(part) : index.find(part),
                  0,
                  groupOfRow,
                  from,
                  to - from);
              return Pages.none();
            });
    return Pages.then(indexing, () -> use.apply(new JoinTable(spec, all, index, groupOfRow)));
  }

  /** The rows, for when the table is given up. The builder is then empty. */
  Page take() {
    keyBytes = 0;
    return rows.take();
  }
}
