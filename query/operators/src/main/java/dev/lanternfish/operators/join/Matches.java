package dev.lanternfish.operators.join;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.page.RowSizes;
import dev.lanternfish.expr.eval.Node;
import dev.lanternfish.expr.eval.Rows;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.JoinKind;
import io.trino.spi.Page;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The pairs that one page of left rows makes with a table, a page at a time. It records each left
 * row's outcome.
 */
final class Matches extends AbstractIterator<Page> {
  static final byte NONE = 0;
  static final byte FOUND = 1;

  /** No match, but the residual was NULL for some pair. */
  static final byte UNKNOWN = 2;

  private static final long MAX_PAGE_BYTES = 2 * Pages.TARGET_BYTES;

  private final JoinSpec spec;
  private final JoinTable table;
  private final @Nullable Node residual;
  private final Page left;
  private final byte[] outcomes;
  private final int[] candidates;

  /** How many more matches each left row wants, if a few are enough. */
  private final long @Nullable [] lacking;

  private final int pairsPerPage;
  private final @Nullable PairSource near;
  private final long widestPairBytes;
  private Iterator<Page> pairs = Pages.none();
  private int row;

  /** In a search for any match, the left rows take turns, each twice as long as the last. */
  private long pairsPerTurn = 4;

  private long triedInTurn;
  private boolean turnsLeft;

  Matches(
      JoinSpec spec,
      JoinTable table,
      @Nullable Node residual,
      Page left,
      byte[] outcomes,
      NearPairs.@Nullable Best best) {
    this.spec = spec;
    this.table = table;
    this.residual = residual;
    this.left = left;
    this.outcomes = outcomes;
    this.candidates = table.firstMatches(left);
    this.lacking = spec.node().enough() instanceof Integer column ? counts(left, column) : null;
    int matching = 0;
    for (int candidate : candidates) {
      matching += ~candidate >>> 31;
    }
    this.row = matching == 0 ? candidates.length : 0;
    int fitting =
        spec.putsOutPairs() || residual != null
            ? Pages.rowsPerPage(
                Pages.TARGET_BYTES, Pages.bytesPerRow(left) + table.bytesPerRow(), 1)
            : Pages.MAX_ROWS;
    this.pairsPerPage = table.hasUniqueKeys() ? Math.min(matching + 1, fitting) : fitting;
    this.widestPairBytes =
        table.widestRowBytes() + (table.hasUniqueKeys() ? 0 : RowSizes.widest(left));
    this.near =
        best != null && residual != null && spec.nearness() instanceof Nearness nearness
            ? nearPairs(
                nearness,
                best,
                (leftRows, rightRows, count) -> filter(residual, leftRows, rightRows, count))
            : null;
  }

  private static long[] counts(Page rows, int column) {
    long[] counts = new long[rows.getPositionCount()];
    Arrays.setAll(
        counts,
        row ->
            Values.read(SqlType.BIGINT, rows.getBlock(column), row) instanceof Long count
                ? Math.max(count, 1)
                : Long.MAX_VALUE);
    return counts;
  }

  private PairSource nearPairs(
      Nearness nearness, NearPairs.Best best, PairSource.Condition condition) {
    SqlType type = spec.leftTypes().get(nearness.leftColumn());
    return table.codes().orElse(null) instanceof HeldCodes codes
            && codes.paysAfter(left.getPositionCount())
        ? new IndexedPairs(nearness, type, left, table, codes, condition)
        : new NearPairs(nearness, type, left, table, best, condition);
  }

  @Override
  protected @Nullable Page computeNext() {
    if (pairs.hasNext()) {
      return pairs.next();
    }
    if (near == null ? row == candidates.length : near.isFinished()) {
      return endOfData();
    }
    int[] leftRows = new int[pairsPerPage];
    int[] rightRows = new int[pairsPerPage];
    boolean oneEach =
        table.hasUniqueKeys() || (residual == null && !spec.putsOutPairs() && !spec.marksRight());
    int count =
        near != null
            ? near.next(leftRows, rightRows)
            : oneEach
                ? firstPairs(leftRows, rightRows)
                : spec.putsOutPairs() && lacking == null
                    ? allPairs(leftRows, rightRows)
                    : undecidedPairs(leftRows, rightRows);
    if (residual != null && count > 0) {
      count = filter(residual, leftRows, rightRows, count);
    }
    record(leftRows, rightRows, count);
    if (count == 0 || !spec.putsOutPairs()) {
      return Pages.PAUSE;
    }
    pairs = pages(leftRows, rightRows, count);
    return pairs.next();
  }

  private Iterator<Page> pages(int[] leftRows, int[] rightRows, int count) {
    return Pages.inRanges(
        count,
        from -> end(leftRows, rightRows, from, count),
        (from, to) -> {
          int[] lefts = range(leftRows, from, to);
          return Pages.of(
              Pages.sideBySide(
                  isEachRowOnce(lefts, to - from) ? left : Pages.select(left, lefts, to - from),
                  table.select(range(rightRows, from, to), to - from)));
        });
  }

  /** Pairs are chosen by the average row, so those that repeat a long one make several pages. */
  private int end(int[] leftRows, int[] rightRows, int from, int count) {
    if ((count - from) * widestPairBytes <= MAX_PAGE_BYTES) {
      return count;
    }
    Page chosen =
        Pages.sideBySide(Pages.select(left, leftRows, count), table.view(rightRows, count));
    return RowSizes.end(chosen, from, count, MAX_PAGE_BYTES);
  }

  private static int[] range(int[] rows, int from, int to) {
    return from == 0 ? rows : Arrays.copyOfRange(rows, from, to);
  }

  /** One pair for each row that has any, in a loop with no branch to mispredict. */
  private int firstPairs(int[] leftRows, int[] rightRows) {
    int count = 0;
    int current = row;
    for (; current < candidates.length && count < leftRows.length; current++) {
      leftRows[count] = current;
      rightRows[count] = candidates[current];
      count += ~candidates[current] >>> 31;
    }
    row = current;
    return count;
  }

  private int allPairs(int[] leftRows, int[] rightRows) {
    int count = 0;
    int current = row;
    while (current < candidates.length && count < leftRows.length) {
      int right = candidates[current];
      if (right != JoinTable.END) {
        leftRows[count] = current;
        rightRows[count++] = right;
        right = table.nextMatch(right);
        candidates[current] = right;
      }
      current += right == JoinTable.END ? 1 : 0;
    }
    row = current;
    return count;
  }

  /** Leaves out the pairs that cannot change whether their row has enough matches. */
  private int undecidedPairs(int[] leftRows, int[] rightRows) {
    boolean aboutRight = spec.marksRight();
    int count = 0;
    for (int steps = 0;
        row < candidates.length && count < leftRows.length && steps < Pages.MAX_ROWS * 8;
        steps++) {
      int right = candidates[row];
      boolean decided = right == JoinTable.END || (!aboutRight && hasEnough(row));
      if (decided || (!aboutRight && triedInTurn == pairsPerTurn)) {
        turnsLeft |= !decided;
        triedInTurn = 0;
        row++;
      } else if (aboutRight && table.isMatched(right)) {
        // Without a residual, whoever marked this row goes on to mark the rest of its chain.
        candidates[row] = residual == null ? JoinTable.END : table.nextMatch(right);
      } else {
        leftRows[count] = row;
        rightRows[count++] = right;
        candidates[row] = table.nextMatch(right);
        triedInTurn++;
      }
    }
    if (row == candidates.length && turnsLeft) {
      row = 0;
      turnsLeft = false;
      pairsPerTurn *= 2;
    }
    return count;
  }

  private boolean hasEnough(int leftRow) {
    return lacking == null ? outcomes[leftRow] == FOUND : lacking[leftRow] <= 0;
  }

  private int filter(Node condition, int[] leftRows, int[] rightRows, int count) {
    int kept = 0;
    for (int from = 0, to; from < count; from = to) {
      to = end(leftRows, rightRows, from, count);
      Vector verdicts =
          evaluate(condition, range(leftRows, from, to), range(rightRows, from, to), to - from);
      long[] values = verdicts.longs();
      boolean[] nulls = verdicts.nulls();
      for (int pair = from; pair < to; pair++) {
        if (nulls != null && nulls[pair - from]) {
          outcomes[leftRows[pair]] = outcomes[leftRows[pair]] == FOUND ? FOUND : UNKNOWN;
        } else if (values[pair - from] != 0) {
          leftRows[kept] = leftRows[pair];
          rightRows[kept++] = rightRows[pair];
        }
      }
    }
    return kept;
  }

  private Vector evaluate(Node condition, int[] leftRows, int[] rightRows, int count) {
    int width = left.getChannelCount();
    return condition.evaluate(
        new Rows(
            column ->
                column < width
                    ? Blocks.select(left.getBlock(column), leftRows, count)
                    : table.column(column - width, rightRows, count),
            count));
  }

  private void record(int[] leftRows, int[] rightRows, int count) {
    boolean single = spec.kind() == JoinKind.SINGLE;
    for (int pair = 0; spec.kind() != JoinKind.INNER && pair < count; pair++) {
      if (single && outcomes[leftRows[pair]] == FOUND) {
        throw new SqlException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
      outcomes[leftRows[pair]] = FOUND;
    }
    for (int pair = 0; lacking != null && pair < count; pair++) {
      lacking[leftRows[pair]]--;
    }
    for (int pair = 0; spec.marksRight() && pair < count; pair++) {
      table.markMatched(rightRows[pair]);
    }
  }

  private boolean isEachRowOnce(int[] leftRows, int count) {
    return count == candidates.length
        && Arrays.equals(leftRows, 0, count, Blocks.sequence(count), 0, count);
  }
}
