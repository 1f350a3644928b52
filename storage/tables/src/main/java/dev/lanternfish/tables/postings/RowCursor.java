package dev.lanternfish.tables.postings;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Goes forward through a set of rows. */
interface RowCursor {
  int END = Integer.MAX_VALUE;

  /** The first row from the target on, or {@link #END}. Targets must not descend. */
  int advance(int target);

  static RowCursor anyOf(List<RowCursor> cursors) {
    return target -> {
      int first = END;
      for (RowCursor cursor : cursors) {
        first = Math.min(first, cursor.advance(target));
      }
      return first;
    };
  }

  /**
   * The rows that are in all sets and pass a test, during which all cursors stand on the row.
   *
   * @param end it looks no further, and gives {@link #END} for this row and later ones
   */
  static RowCursor allOf(List<? extends RowCursor> cursors, int end, IntPredicate test) {
    return remembering(
        target -> {
          int row = target;
          int agreeing = 0;
          while (row < end) {
            if (agreeing < cursors.size()) {
              int found = cursors.get(agreeing).advance(row);
              agreeing = found == row ? agreeing + 1 : 0;
              row = found;
            } else if (test.test(row)) {
              return row;
            } else {
              row++;
              agreeing = 0;
            }
          }
          return END;
        });
  }

  private static RowCursor remembering(IntUnaryOperator search) {
    return new RowCursor() {
      private int row = -1;

      @Override
      public int advance(int target) {
        row = row < target ? search.applyAsInt(target) : row;
        return row;
      }
    };
  }
}
