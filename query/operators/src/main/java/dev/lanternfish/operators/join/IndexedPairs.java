package dev.lanternfish.operators.join;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.nearest.Candidates;
import dev.lanternfish.expr.nearest.Codes;
import dev.lanternfish.expr.nearest.Probe;
import dev.lanternfish.expr.nearest.UnitVectors;
import io.trino.spi.Page;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * As {@link NearPairs}, but each left row meets only the right rows that an index's lists and codes
 * propose, so some pairs are missed.
 */
final class IndexedPairs implements PairSource {
  private static final int STEPS_PER_CALL = 128;

  private final Nearness nearness;
  private final HeldCodes held;
  private final UnitVectors left;
  private final UnitVectors right;
  private final int leftCount;
  private final int rightCount;
  private final NearPairs.Best best;
  private final Condition condition;
  private final Iterator<Optional<Probe>> probes;

  // The right rows that the current left row may want, with their highest scores.
  private final IntArrayList waiting = new IntArrayList();
  private final DoubleArrayList waitingScores = new DoubleArrayList();

  private @Nullable Candidates candidates;
  private int row = -1;
  private int measured;

  IndexedPairs(
      Nearness nearness,
      SqlType type,
      Page page,
      JoinTable table,
      HeldCodes held,
      Condition condition) {
    this.nearness = nearness;
    this.held = held;
    this.condition = condition;
    right = table.unitVectors();
    left = new UnitVectors(type, page.getBlock(nearness.leftColumn()), right.dimensions());
    leftCount = page.getPositionCount();
    rightCount = table.size();
    best = new NearPairs.Best(nearness, leftCount);
    probes = held.probes.probes(left, leftCount);
  }

  @Override
  public boolean isFinished() {
    return row == leftCount - 1 && candidates == null && waiting.isEmpty();
  }

  @Override
  public int next(int[] leftRows, int[] rightRows) {
    Codes codes = held.advance();
    int count = 0;
    for (int step = 0;
        codes != null && step < STEPS_PER_CALL && count < leftRows.length && !isFinished();
        step++) {
      if (candidates != null) {
        measureSome(candidates, leftRows.length);
      } else if (waiting.isEmpty()) {
        startRow(codes);
      } else {
        count = handOut(leftRows, rightRows, count);
      }
    }
    return count;
  }

  private void startRow(Codes codes) {
    row++;
    measured = 0;
    Probe probe = probes.next().orElse(null);
    // A NULL meets no bound, but may sort first.
    boolean wantsNulls = nearness.leastScore() == Double.NEGATIVE_INFINITY;
    if (probe != null) {
      candidates = new Candidates(probe, codes, requireNonNull(nearness.index()).filtered());
      keepAll(codes.rowsWithoutCode());
      if (wantsNulls) {
        keepAll(codes.nullRows());
      }
    } else if (wantsNulls || !left.isNull(row)) {
      keepAll(IntStream.range(0, rightCount).toArray());
    }
  }

  private void keepAll(int[] rightRows) {
    for (int each : rightRows) {
      waiting.add(each);
      waitingScores.add(Double.POSITIVE_INFINITY);
    }
  }

  private void measureSome(Candidates from, int most) {
    int[] rightRows =
        new int
            [nearness.count() == 0 ? most : Math.clamp(nearness.count() + 1L + measured, 1, most)];
    int taken = from.take(rightRows, rightRows.length, best.bound(row), _ -> true);
    if (taken == 0) {
      candidates = null;
      best.finish(row, row + 1);
      return;
    }
    measured += taken;
    int count = 0;
    for (int i = 0; i < taken; i++) {
      if (score(rightRows[i], 1) >= best.bound(row)) {
        rightRows[count++] = rightRows[i];
      }
    }
    if (nearness.count() > 0 && count > 0) {
      // Only a pair that is a match can push others out.
      int[] leftRows = new int[count];
      Arrays.fill(leftRows, row);
      count = condition.keep(leftRows, rightRows, count);
    }
    for (int i = 0; i < count; i++) {
      waiting.add(rightRows[i]);
      waitingScores.add(score(rightRows[i], 1));
      if (nearness.count() > 0) {
        best.add(row, score(rightRows[i], -1));
      }
    }
  }

  private double score(int rightRow, int side) {
    return nearness.score(
        left.cosine(row, right, rightRow),
        right.error(),
        left.length(row),
        right.length(rightRow),
        side);
  }

  private int handOut(int[] leftRows, int[] rightRows, int filled) {
    int count = filled;
    while (count < leftRows.length && !waiting.isEmpty()) {
      leftRows[count] = row;
      rightRows[count] = waiting.popInt();
      count += waitingScores.popDouble() >= best.bound(row) ? 1 : 0;
    }
    return count;
  }
}
