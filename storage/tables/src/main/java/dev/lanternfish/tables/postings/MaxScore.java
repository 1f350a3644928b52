package dev.lanternfish.tables.postings;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.search.Bm25;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Ranks a segment's rows by Turtle and Flood's MaxScore. The commonest terms, which together cannot
 * lift a row among the best, propose no rows. They are only looked up in those that others propose.
 */
final class MaxScore {
  /** Bounds are summed in another order than scores, so rounding must not make one too low. */
  private static final double MARGIN = 1 + 1e-9;

  private final Segment segment;
  private final Bm25 formula;
  private final Lengths lengths;

  /** The terms from the weakest on. The other arrays follow this order. */
  private final int[] terms;

  private final Postings.Cursor[] cursors;

  /** The most that a term and all weaker ones can add. */
  private final double[] bounds;

  /** In the query's order, in which a score is summed. */
  private final double[] parts;

  MaxScore(Segment segment, Lengths lengths, List<Postings> postings, Bm25 formula) {
    this.segment = segment;
    this.formula = formula;
    this.lengths = lengths;
    terms =
        IntStream.range(0, postings.size())
            .filter(term -> postings.get(term).count() > 0)
            .boxed()
            .sorted(Comparator.comparingDouble(formula::bound))
            .mapToInt(Integer::intValue)
            .toArray();
    cursors = new Postings.Cursor[terms.length];
    bounds = new double[terms.length];
    for (int i = 0; i < terms.length; i++) {
      cursors[i] = postings.get(terms[i]).cursor();
      bounds[i] = formula.bound(terms[i]) + (i == 0 ? 0 : bounds[i - 1]);
    }
    parts = new double[postings.size()];
  }

  void offer(RoaringBitmap allowed, Ranking ranking) {
    int end = Math.min(segment.rows, allowed.last() + 1 - segment.firstRow);
    int row = Math.max(0, allowed.first() - segment.firstRow);
    CancellationCheck.spend(end - row);
    for (int weak = 0; ; row++) {
      while (weak < terms.length && bounds[weak] * MARGIN <= ranking.toBeat()) {
        weak++;
      }
      int proposed = RowCursor.END;
      for (int i = weak; i < terms.length; i++) {
        proposed = Math.min(proposed, cursors[i].advance(row));
      }
      if (proposed >= end) {
        return;
      }
      row = proposed;
      double score = score(row, ranking.toBeat());
      if (score > ranking.toBeat() && allowed.contains(segment.firstRow + row)) {
        ranking.offer(segment.firstRow + row, score);
      }
    }
  }

  /** Gives up with negative infinity once the row cannot reach a score. */
  private double score(int row, double toBeat) {
    double damping = formula.damping(lengths.of(row));
    double sum = 0;
    for (int i = terms.length - 1; i >= 0; i--) {
      if ((sum + bounds[i]) * MARGIN <= toBeat) {
        return Double.NEGATIVE_INFINITY;
      }
      double part =
          cursors[i].advance(row) == row
              ? formula.part(terms[i], cursors[i].frequency(), damping)
              : 0;
      parts[terms[i]] = part;
      sum += part;
    }
    double score = 0;
    for (double part : parts) {
      score += part;
    }
    return score;
  }
}
