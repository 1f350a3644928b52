package dev.lanternfish.operators.join;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.nearest.UnitVectors;
import io.trino.spi.Page;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of a similarity join that may be wanted. It multiplies tiles of vectors in single
 * precision, and leaves out only the pairs that lose even after the largest possible rounding. The
 * operators above compute the exact measure of the rest.
 */
final class NearPairs implements PairSource {
  /** Multiples of the kernel's steps. A tile's left vectors stay in the second-level cache. */
  private static final int TILE_LEFT = 48;

  private static final int TILE_RIGHT = 192;

  private static final int MOST_WAITING = 1 << 16;

  /** For each owner, the best scores that its matches are sure to have. */
  static final class Best {
    private final int count;
    private final double[] bounds;
    private final @Nullable DoubleHeapPriorityQueue[] scores;

    Best(Nearness nearness, int owners) {
      count = nearness.count();
      bounds = new double[owners];
      Arrays.fill(bounds, nearness.leastScore());
      scores = new DoubleHeapPriorityQueue[owners];
    }

    double bound(int owner) {
      return bounds[owner];
    }

    /** These owners have met all the other side, so only their bounds are still needed. */
    void finish(int from, int to) {
      Arrays.fill(scores, from, to, null);
    }

    void add(int owner, double score) {
      if (score <= bounds[owner]) {
        return;
      }
      DoubleHeapPriorityQueue kept =
          scores[owner] == null ? new DoubleHeapPriorityQueue() : scores[owner];
      scores[owner] = kept;
      kept.enqueue(score);
      if (kept.size() > count) {
        kept.dequeueDouble();
      }
      if (kept.size() == count) {
        bounds[owner] = kept.firstDouble();
      }
    }
  }

  private final Nearness nearness;
  private final UnitVectors left;
  private final UnitVectors right;
  private final int leftCount;
  private final int rightCount;
  private final Best best;
  private final Condition condition;
  private final float[][] cosines = new float[TILE_LEFT][TILE_RIGHT];
  private final IntArrayList waitingLeft = new IntArrayList();
  private final IntArrayList waitingRight = new IntArrayList();
  private final DoubleArrayList waitingScores = new DoubleArrayList();
  private int leftFrom;
  private int rightFrom;
  private int handedOut;

  NearPairs(
      Nearness nearness, SqlType type, Page page, JoinTable table, Best best, Condition condition) {
    this.nearness = nearness;
    this.best = best;
    this.condition = condition;
    right = table.unitVectors();
    left = new UnitVectors(type, page.getBlock(nearness.leftColumn()), right.dimensions());
    rightCount = table.size();
    leftCount = rightCount == 0 ? 0 : page.getPositionCount();
  }

  @Override
  public boolean isFinished() {
    return leftFrom >= leftCount && waitingLeft.isEmpty();
  }

  @Override
  public int next(int[] leftRows, int[] rightRows) {
    // Pairs wait until their left rows have met all the right ones, when most can be dropped.
    if (waitingLeft.isEmpty() || (rightFrom > 0 && waitingLeft.size() < MOST_WAITING)) {
      tile(leftRows, rightRows);
      return 0;
    }
    int count = 0;
    for (; handedOut < waitingLeft.size() && count < leftRows.length; handedOut++) {
      leftRows[count] = waitingLeft.getInt(handedOut);
      rightRows[count] = waitingRight.getInt(handedOut);
      count +=
          waitingScores.getDouble(handedOut)
                  >= best.bounds[owner(leftRows[count], rightRows[count])]
              ? 1
              : 0;
    }
    if (handedOut == waitingLeft.size()) {
      waitingLeft.clear();
      waitingRight.clear();
      waitingScores.clear();
      handedOut = 0;
    }
    return count;
  }

  private void tile(int[] leftRows, int[] rightRows) {
    int leftTo = Math.min(leftCount, leftFrom + TILE_LEFT);
    int rightTo = Math.min(rightCount, rightFrom + TILE_RIGHT);
    UnitVectors.cosines(left, leftFrom, leftTo, right, rightFrom, rightTo, cosines);
    double error = right.error();
    int count = 0;
    for (int r = rightFrom; r < rightTo; r++) {
      for (int l = leftFrom; l < leftTo; l++) {
        if (score(l, r, error, 1) >= best.bounds[owner(l, r)]) {
          leftRows[count] = l;
          rightRows[count++] = r;
          if (count == leftRows.length) {
            admit(leftRows, rightRows, count, error);
            count = 0;
          }
        }
      }
    }
    admit(leftRows, rightRows, count, error);
    rightFrom = rightTo == rightCount ? 0 : rightTo;
    if (rightFrom == 0 && nearness.leftOwns()) {
      best.finish(leftFrom, leftTo);
    }
    leftFrom = rightFrom == 0 ? leftTo : leftFrom;
  }

  /** Only a pair that is a match can push others out. */
  private void admit(int[] leftRows, int[] rightRows, int count, double error) {
    int matches =
        nearness.count() == 0 || count == 0 ? count : condition.keep(leftRows, rightRows, count);
    for (int i = 0; i < matches; i++) {
      int l = leftRows[i];
      int r = rightRows[i];
      waitingLeft.add(l);
      waitingRight.add(r);
      waitingScores.add(score(l, r, error, 1));
      if (nearness.count() > 0) {
        best.add(owner(l, r), score(l, r, error, -1));
      }
    }
  }

  private double score(int l, int r, double error, int side) {
    return left.length(l) == 0 || right.length(r) == 0
        ? side * Double.POSITIVE_INFINITY
        : nearness.score(
            cosines[l - leftFrom][r - rightFrom], error, left.length(l), right.length(r), side);
  }

  private int owner(int l, int r) {
    return nearness.leftOwns() ? l : r;
  }
}
