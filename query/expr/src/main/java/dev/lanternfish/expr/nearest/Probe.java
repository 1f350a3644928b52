package dev.lanternfish.expr.nearest;

import com.google.common.primitives.Floats;
import dev.lanternfish.expr.library.Distance;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/** One vector whose neighbours are sought, made ready to be compared with codes. Immutable. */
public final class Probe {
  /** The query has four bits for each number. */
  private static final int PLANES = 4;

  /** What signs leave unexplained of a random direction, squared. */
  private static final double UNEXPLAINED = 1 - 2 / Math.PI;

  /** Covers the rounding of floats. */
  private static final float SLACK = 1e-5f;

  /** Makes the probes of one search or join. */
  public static final class Factory {
    private final Codebook codebook;
    private final Distance measure;
    private final DoubleUnaryOperator gaps;

    /** How many standard errors are added to an estimate. */
    private final double errors;

    /** Half of the misses are allowed to the choice of lists, and half to the codes. */
    public Factory(Codebook codebook, Distance measure, double recall) {
      this.codebook = codebook;
      this.measure = measure;
      double share = (1 + recall) / 2;
      gaps = codebook.calibration.gaps(share);
      // Tukey's approximation of the normal quantile.
      errors = 4.91 * (Math.pow(share, 0.14) - Math.pow(1 - share, 0.14));
    }

    /** One for each of the first rows, or none where only the exact measure can judge. */
    public Iterator<Optional<Probe>> probes(UnitVectors vectors, int count) {
      Iterator<Centroids.Located> located = codebook.locate(vectors, 0, count);
      return IntStream.range(0, count)
          .mapToObj(row -> probe(located.next(), vectors.length(row)))
          .iterator();
    }

    private Optional<Probe> probe(Centroids.Located query, double length) {
      return Codes.canEncode(length)
          ? Optional.of(new Probe(this, query, length))
          : Optional.empty();
    }
  }

  private final Factory search;
  private final Centroids.Located query;
  private final double length;

  // Each number of the query is about low + step * level.
  private final float low;
  private final float step;
  private final long[] planes;
  private final float sum;
  private final float squaredRounding;

  private Probe(Factory search, Centroids.Located query, double length) {
    this.search = search;
    this.query = query;
    this.length = length;
    float[] vector = query.vector();
    low = Floats.min(vector);
    step = Math.max(Float.MIN_NORMAL, (Floats.max(vector) - low) / ((1 << PLANES) - 1));
    planes = new long[search.codebook.words() * PLANES];
    float total = 0;
    float squares = 0;
    for (int i = 0; i < vector.length; i++) {
      int level = (int) ((vector[i] - low) / step + 0.5f);
      float rounded = low + step * level;
      total += rounded;
      squares += (rounded - vector[i]) * (rounded - vector[i]);
      for (int plane = 0; plane < PLANES; plane++) {
        planes[i / Long.SIZE * PLANES + plane] |= (long) ((level >> plane) & 1) << i;
      }
    }
    sum = total;
    squaredRounding = squares;
  }

  int lists() {
    return search.codebook.lists();
  }

  float distance(int list) {
    return search.codebook.centroids.distance(query, list);
  }

  /** The widest gap of a list that is searched for this cosine. See {@link Calibration}. */
  double widestGap(double cosine) {
    return search.codebook.calibration.covers(distance(query.list()))
        ? search.gaps.applyAsDouble(cosine)
        : Double.POSITIVE_INFINITY;
  }

  /** The measure, negated where less is nearer. */
  double score(double cosine, double otherLength) {
    double value = search.measure.of(cosine, length, otherLength);
    return search.measure.isSimilarity() ? value : -value;
  }

  /** The least cosine at which one of these vectors could have the score. */
  double leastCosine(double score, Codes codes) {
    return switch (search.measure) {
      case COSINE_SIMILARITY -> score;
      case COSINE -> score + 1;
      case INNER_PRODUCT, NEGATIVE_INNER_PRODUCT ->
          score / length / (score > 0 ? codes.longest : codes.shortest);
      case EUCLIDEAN -> {
        double excess = length * length - score * score;
        double other =
            Math.max(codes.shortest, Math.min(codes.longest, Math.sqrt(Math.max(0, excess))));
        yield (excess + other * other) / (2 * length * other);
      }
    };
  }

  /** For each code of a list, a cosine that its vector is unlikely to exceed. */
  float[] highestCosines(Codes codes, int list) {
    int from = codes.starts[list];
    int count = codes.starts[list + 1] - from;
    int[] levels = new int[count];
    int[] ones = new int[count];
    for (int word = 0; word < codes.bits.length; word++) {
      long[] bits = codes.bits[word];
      long first = planes[word * PLANES];
      long second = planes[word * PLANES + 1];
      long third = planes[word * PLANES + 2];
      long fourth = planes[word * PLANES + 3];
      for (int i = 0; i < count; i++) {
        long code = bits[from + i];
        levels[i] +=
            Long.bitCount(code & first)
                + (Long.bitCount(code & second) << 1)
                + (Long.bitCount(code & third) << 2)
                + (Long.bitCount(code & fourth) << 3);
        ones[i] += Long.bitCount(code);
      }
    }
    float distance = distance(list);
    float shift =
        (float) (search.errors * Math.sqrt(UNEXPLAINED * distance * distance + squaredRounding))
            - sum;
    float base = query.products()[list] + SLACK;
    float[] cosines = new float[count];
    for (int i = 0; i < count; i++) {
      cosines[i] =
          base
              + codes.offsets[from + i]
              + codes.factors[from + i] * (2 * (step * levels[i] + low * ones[i]) + shift);
    }
    return cosines;
  }
}
