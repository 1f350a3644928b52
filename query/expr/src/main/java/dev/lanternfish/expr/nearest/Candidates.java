package dev.lanternfish.expr.nearest;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that may be near a probe, likeliest first. The caller measures a few exactly, and comes
 * back with the score that is now to be reached. Until it has one, no row is left out, so a filter
 * can never make a search come up short. For one thread.
 */
public final class Candidates {
  /** Lists are opened until there are so many rows to choose each one from. */
  private static final int CHOICE = 32;

  private final Probe probe;
  private final Codes codes;

  private final boolean filtered;

  /** The distance from which the gaps of lists are counted. */
  private double nearest = Double.POSITIVE_INFINITY;

  // Both hold a float in the high half, least first, and a list or a row in the low half.
  private @Nullable LongHeapPriorityQueue lists;
  private final LongHeapPriorityQueue rows = new LongHeapPriorityQueue();

  /**
   * @param filtered whether the caller wants only some of the table's rows, so that no list may be
   *     skipped
   */
  public Candidates(Probe probe, Codes codes, boolean filtered) {
    this.probe = probe;
    this.codes = codes;
    this.filtered = filtered;
  }

  /**
   * Puts more rows at the start of the array, and returns how many, which is 0 at the end.
   *
   * @param score a measure, negated where less is nearer. It may only rise from call to call.
   * @param wanted says which rows count at all
   */
  public int take(int[] taken, int most, double score, IntPredicate wanted) {
    double cosine = probe.leastCosine(score, codes);
    if (lists == null) {
      lists = listsWithin(probe.widestGap(cosine));
    }
    double reach = nearest + probe.widestGap(cosine);
    long worst = entry(Math.nextUp((float) -score), Integer.MAX_VALUE);
    if (!rows.isEmpty() && rows.firstLong() > worst) {
      rows.clear();
    }
    while (rows.size() < (long) CHOICE * most
        && !lists.isEmpty()
        && probe.distance((int) lists.firstLong()) <= reach) {
      open((int) lists.dequeueLong(), cosine, worst, wanted);
    }
    int count = 0;
    while (count < most && !rows.isEmpty() && rows.firstLong() <= worst) {
      taken[count++] = (int) rows.dequeueLong();
    }
    return count;
  }

  private LongHeapPriorityQueue listsWithin(double gap) {
    float[] distances = new float[probe.lists()];
    for (int list = 0; list < distances.length; list++) {
      distances[list] = probe.distance(list);
      if (!filtered && distances[list] < nearest && hasRows(list)) {
        nearest = distances[list];
      }
    }
    LongHeapPriorityQueue near = new LongHeapPriorityQueue();
    for (int list = 0; list < distances.length; list++) {
      if (distances[list] <= nearest + gap && hasRows(list)) {
        near.enqueue(entry(distances[list], list));
      }
    }
    return near;
  }

  private boolean hasRows(int list) {
    return codes.starts[list] < codes.starts[list + 1];
  }

  private void open(int list, double leastCosine, long worst, IntPredicate wanted) {
    float[] cosines = probe.highestCosines(codes, list);
    for (int i = 0, code = codes.starts[list]; i < cosines.length; i++, code++) {
      if (cosines[i] >= leastCosine && wanted.test(codes.rows[code])) {
        long entry = entry((float) -probe.score(cosines[i], codes.lengths[code]), codes.rows[code]);
        if (entry <= worst) {
          rows.enqueue(entry);
        }
      }
    }
  }

  private static long entry(float key, int value) {
    int bits = Float.floatToRawIntBits(key);
    return ((long) (bits < 0 ? bits ^ Integer.MAX_VALUE : bits) << Integer.SIZE) | value;
  }
}
