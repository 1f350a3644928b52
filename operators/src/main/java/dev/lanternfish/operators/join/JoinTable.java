package dev.lanternfish.operators.join;

import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.hash.GroupTable;
import dev.lanternfish.operators.hash.Partitions;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.RowBuffer;
import dev.lanternfish.operators.stage.Spilling;
import dev.lanternfish.plan.Join;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Right rows in memory, chained by key. Any number of threads may probe it. */
final class JoinTable {
  static final int END = GroupTable.ABSENT;

  /**
   * A table this small is handed on as a dictionary, which later operators can work on an entry at
   * a time.
   */
  private static final long DICTIONARY_BYTES = 64 << 10;

  private final JoinSpec spec;
  private final Page rows;
  private final long dataBytes;
  private final GroupTable groups;

  /** Null if no key repeats, since each row's number is then its group's. */
  private final int @Nullable [] firstOfGroup;

  private final int[] nextInGroup;

  /** Written by all the probing threads, only ever to true, and read once they have all ended. */
  private final boolean[] matched;

  static final class Builder {
    private final JoinSpec spec;
    private final RowBuffer rows;
    private final GroupTable groups;
    private final IntArrayList groupOfRow = new IntArrayList();

    Builder(JoinSpec spec) {
      this.spec = spec;
      this.rows = new RowBuffer(spec.rightTypes());
      this.groups = new GroupTable(Pages.types(spec.rightTypes(), spec.rightKeys()));
    }

    /** Adds the rows, and says whether there is memory for more. */
    boolean add(Page page, Reservation memory) {
      rows.add(page);
      groupOfRow.addElements(groupOfRow.size(), groups.add(Pages.columns(page, spec.rightKeys())));
      return Spilling.mayGrow(
          memory, rows.retainedBytes() + groups.bytes() + 2L * Integer.BYTES * rows.rows());
    }

    JoinTable build() {
      return new JoinTable(spec, rows.take(), groups, groupOfRow.elements());
    }

    /** Gives up on the table, and moves its rows to disk. */
    Iterator<Page> spillTo(Partitions partitions) {
      return Pages.consume(Pages.split(rows.take()), partitions::add);
    }
  }

  private JoinTable(JoinSpec spec, Page rows, GroupTable groups, int[] groupOfRow) {
    this.spec = spec;
    this.rows = rows;
    this.dataBytes = rows.getSizeInBytes();
    this.groups = groups;
    int count = rows.getPositionCount();
    matched = new boolean[spec.marksRight() ? count : 0];
    if (groups.size() == count) {
      firstOfGroup = null;
      nextInGroup = new int[0];
      return;
    }
    firstOfGroup = new int[groups.size()];
    nextInGroup = groupOfRow;
    Arrays.fill(firstOfGroup, END);
    for (int row = count - 1; row >= 0; row--) {
      int group = groupOfRow[row];
      nextInGroup[row] = firstOfGroup[group];
      firstOfGroup[group] = row;
    }
  }

  int size() {
    return rows.getPositionCount();
  }

  long bytesPerRow() {
    return dataBytes / Math.max(1, size());
  }

  /** For each left row, the first right row with equal keys, or {@link #END}. */
  int[] firstMatches(Page left) {
    int[] matches = groups.find(Pages.columns(left, spec.leftKeys()));
    for (Join.Key key : spec.node().keys()) {
      boolean[] nulls =
          key.nullsEqual()
              ? null
              : Vector.of(spec.leftTypes().get(key.left()), left.getBlock(key.left())).nulls();
      for (int row = 0; nulls != null && row < matches.length; row++) {
        matches[row] = nulls[row] ? END : matches[row];
      }
    }
    for (int row = 0; firstOfGroup != null && row < matches.length; row++) {
      matches[row] = matches[row] == END ? END : firstOfGroup[matches[row]];
    }
    return matches;
  }

  int nextMatch(int row) {
    return firstOfGroup == null ? END : nextInGroup[row];
  }

  void markMatched(int row) {
    matched[row] = true;
  }

  boolean isMatched(int row) {
    return matched[row];
  }

  Block column(int column, int[] positions, int count) {
    Block block = rows.getBlock(column);
    return dataBytes <= DICTIONARY_BYTES
        ? block.getPositions(positions, 0, count)
        : block.copyPositions(positions, 0, count);
  }

  Page select(int[] positions, int count) {
    return new Page(
        count,
        IntStream.range(0, rows.getChannelCount())
            .mapToObj(column -> column(column, positions, count))
            .toArray(Block[]::new));
  }

  /** The right rows that the join puts out on their own, once all left rows have been tried. */
  Iterator<Page> loneRows() {
    boolean wanted = spec.kind() == Join.Kind.RIGHT_SEMI;
    return Pages.inRanges(
        matched.length,
        Pages.rowsPerPage(Pages.TARGET_BYTES, dataBytes, size()),
        (from, to) -> {
          int[] positions =
              IntStream.range(from, to).filter(row -> matched[row] == wanted).toArray();
          Page right = select(positions, positions.length);
          return Pages.of(
              spec.putsOutPairs()
                  ? Pages.sideBySide(Pages.nulls(spec.leftTypes(), positions.length), right)
                  : right);
        });
  }
}
