package dev.lanternfish.operators.join;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lanternfish.exec.page.RowSizes;
import dev.lanternfish.expr.nearest.UnitVectors;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.hash.KeyIndex;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.JoinKind;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Right rows in memory, chained by key. Any number of threads may probe it. */
final class JoinTable {
  static final int END = KeyIndex.ABSENT;

  /**
   * A table this small is handed on as a dictionary, which later operators can work on an entry at
   * a time.
   */
  private static final long DICTIONARY_BYTES = 64 << 10;

  private static final int COMMON_KEY_ROWS = 256;
  private static final int ROUND_PAIRS = 16_384;

  private final JoinSpec spec;
  private final Page rows;
  private final long dataBytes;
  private final long widestRowBytes;
  private final KeyIndex groups;

  private final int[] firstOfGroup;

  /** Null if no key repeats. */
  private final int @Nullable [] nextInGroup;

  /** Written by all the probing threads, only ever to true, and read once they have all ended. */
  private final boolean[] matched;

  private final Supplier<Boolean> commonKey = Suppliers.memoize(this::findCommonKey);
  private final Supplier<UnitVectors> unitVectors = Suppliers.memoize(this::scaleVectors);
  private final Supplier<Optional<HeldCodes>> codes = Suppliers.memoize(this::prepareCodes);

  JoinTable(JoinSpec spec, Page rows, KeyIndex groups, int[] groupOfRow) {
    this.spec = spec;
    this.rows = rows;
    this.dataBytes = rows.getSizeInBytes();
    this.widestRowBytes = RowSizes.widest(rows);
    this.groups = groups;
    int count = rows.getPositionCount();
    matched = new boolean[spec.marksRight() ? count : 0];
    firstOfGroup = new int[groups.size()];

    Arrays.fill(firstOfGroup, END);
    for (int row = count - 1; row >= 0; row--) {
      int group = groupOfRow[row];
      groupOfRow[row] = firstOfGroup[group];
      firstOfGroup[group] = row;
    }
    nextInGroup = groups.size() == count ? null : groupOfRow;
  }

  int size() {
    return rows.getPositionCount();
  }

  UnitVectors unitVectors() {
    return unitVectors.get();
  }

  Optional<HeldCodes> codes() {
    return codes.get();
  }

  private Optional<HeldCodes> prepareCodes() {
    return HeldCodes.of(spec, unitVectors(), size());
  }

  private UnitVectors scaleVectors() {
    int column = requireNonNull(spec.nearness()).rightColumn();
    return UnitVectors.of(spec.rightTypes().get(column), rows.getBlock(column));
  }

  long bytesPerRow() {
    return dataBytes / Math.max(1, size());
  }

  long widestRowBytes() {
    return widestRowBytes;
  }

  /** Some rows, without a copy. */
  Page view(int[] positions, int count) {
    return Pages.select(rows, positions, count);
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
    for (int row = 0; row < matches.length; row++) {
      matches[row] = matches[row] == END ? END : firstOfGroup[matches[row]];
    }
    return matches;
  }

  /** The rows whose keys some right row has, where NULL equals NULL. */
  Selection withKnownKeys(Page keys) {
    int[] rows = groups.find(keys);
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      int group = rows[row];
      rows[count] = row;
      count += group == END ? 0 : 1;
    }
    return new Selection(rows, count);
  }

  Block wholeColumn(int column) {
    return rows.getBlock(column);
  }

  boolean hasUniqueKeys() {
    return nextInGroup == null;
  }

  /** Whether some key has so many rows that a page of left rows could make millions of pairs. */
  boolean hasCommonKey() {
    return commonKey.get();
  }

  /**
   * Where a range of left rows ends: after its first if that has a common key, and otherwise before
   * it has too many pairs to sort quickly.
   */
  int endOfRound(int[] firstMatches, int from) {
    if (startsLongChain(firstMatches[from])) {
      return from + 1;
    }
    int pairs = 0;
    for (int left = from; left < firstMatches.length; left++) {
      for (int row = firstMatches[left]; row != END; row = nextMatch(row)) {
        if (++pairs > ROUND_PAIRS) {
          return left;
        }
      }
    }
    return firstMatches.length;
  }

  private boolean findCommonKey() {
    return !hasUniqueKeys() && Arrays.stream(firstOfGroup).anyMatch(this::startsLongChain);
  }

  private boolean startsLongChain(int first) {
    int row = first;
    for (int i = 0; i < COMMON_KEY_ROWS && row != END; i++) {
      row = nextMatch(row);
    }
    return row != END;
  }

  int nextMatch(int row) {
    return nextInGroup == null ? END : nextInGroup[row];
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
    boolean wanted = spec.kind() == JoinKind.RIGHT_SEMI;
    return Pages.inRanges(
        matched.length,
        from -> Pages.end(rows, from, Pages.TARGET_BYTES),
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
