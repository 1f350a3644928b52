package dev.lanternfish.expr.search;

import java.util.Arrays;

/**
 * The BM25 formula for one query and one column. A score is the sum of its terms' parts in the
 * query's order, so that an index and a scan give the same bits.
 */
public final class Bm25 {
  private static final double K1 = 1.2;
  private static final double B = 0.75;

  private final double dampingPerWord;
  private final double[] bounds;

  Bm25(long texts, long words, long[] having) {
    dampingPerWord = words == 0 ? 0 : K1 * B * texts / words;
    bounds =
        Arrays.stream(having)
            .mapToDouble(n -> (K1 + 1) * StrictMath.log1p((texts - n + 0.5) / (n + 0.5)))
            .toArray();
  }

  /** No part of this term is greater. */
  public double bound(int term) {
    return bounds[term];
  }

  /** Grows with a text's length in words, and lowers each of its parts. */
  public double damping(int length) {
    return K1 * (1 - B) + dampingPerWord * length;
  }

  public double part(int term, int frequency, double damping) {
    return bounds[term] * frequency / (frequency + damping);
  }
}
