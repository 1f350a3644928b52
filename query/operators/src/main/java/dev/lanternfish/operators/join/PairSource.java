package dev.lanternfish.operators.join;

/** The pairs of a similarity join that may be wanted, for one page of left rows. */
interface PairSource {
  /** Keeps the pairs that meet the rest of the join's condition at the front, and counts them. */
  interface Condition {
    int keep(int[] leftRows, int[] rightRows, int count);
  }

  /** Does a little work, and returns how many pairs it has put in the arrays, which may be none. */
  int next(int[] leftRows, int[] rightRows);

  boolean isFinished();
}
