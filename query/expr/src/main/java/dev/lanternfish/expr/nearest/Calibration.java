package dev.lanternfish.expr.nearest;

import com.google.common.collect.Lists;
import dev.lanternfish.core.CancellationCheck;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/**
 * How far from a query's own list its neighbours lie, as measured on a table's vectors.
 *
 * <p>A list's gap is how much further its centroid is from the query than the nearest one. A vector
 * at distance d is in a list whose gap is at most 2d, and usually a small part of that. This is the
 * distribution of that part, for each band of distances. It does not depend on how many neighbours
 * are wanted, which only changes d. It does not hold under a filter, which may keep just the rare
 * rows of far lists. See journal/vector-index.md.
 */
final class Calibration {
  private static final int BANDS = 64;
  private static final int PARTS = 256;
  static final int BYTES = (BANDS * PARTS + 1) * Float.BYTES;

  private static final int QUERIES = 1000;

  /** A band in which fewer queries found anything borrows from those beyond it. */
  private static final int FEWEST_QUERIES = 100;

  /** By band and part. Each query adds 1 to a band, so that a crowd does not outweigh the rest. */
  private final float[][] weights = new float[BANDS][PARTS];

  /** The furthest that a query was from its own centroid. */
  private float furthest;

  private Calibration() {}

  /** Takes unit vectors, in random order, from which the centroids were not learned. */
  static Calibration measure(Centroids centroids, List<float[]> sample) {
    Calibration calibration = new Calibration();
    int[] lists = centroids.listsOf(sample);
    int self = 0;
    for (List<float[]> tile :
        Lists.partition(sample.subList(0, Math.min(QUERIES, sample.size())), Centroids.TILE)) {
      CancellationCheck.spend(sample.size());
      float[][] cosines = UnitVectors.products(tile, sample);
      for (Centroids.Located query : centroids.locate(tile)) {
        float nearest = centroids.distance(query, query.list());
        calibration.furthest = Math.max(calibration.furthest, nearest);
        int[][] counts = new int[BANDS][PARTS];
        for (int row = 0; row < lists.length; row++) {
          double distance = distance(cosines[self % Centroids.TILE][row]);
          // A copy is always in the query's own list, and says nothing about its other neighbours.
          if (distance > 0.002) {
            double part = (centroids.distance(query, lists[row]) - nearest) / (2 * distance);
            counts[band(distance)][Math.clamp((int) (part * PARTS), 0, PARTS - 1)]++;
          }
        }
        calibration.add(counts);
        self++;
      }
    }
    return calibration;
  }

  private void add(int[][] counts) {
    for (int band = 0; band < BANDS; band++) {
      float total = Math.max(1, Arrays.stream(counts[band]).sum());
      for (int part = 0; part < PARTS; part++) {
        weights[band][part] += counts[band][part] / total;
      }
    }
  }

  /** For a cosine, the gap within which this share of the vectors that are as near will lie. */
  DoubleUnaryOperator gaps(double share) {
    double[] gaps = new double[BANDS];
    double widest = 0;
    for (int band = 0; band < BANDS; band++) {
      double distance = 2.0 * (band + 1) / BANDS;
      widest = Math.max(widest, 2 * distance * quantile(band, share));
      gaps[band] = widest;
    }
    return cosine -> cosine <= -1 ? Double.POSITIVE_INFINITY : gaps[band(distance(cosine))];
  }

  private double quantile(int first, double share) {
    double[] pooled = new double[PARTS];
    double total = 0;
    double enough = Math.max(FEWEST_QUERIES, 2 / (1 - share));
    for (int band = first; band < BANDS && total < enough; band++) {
      for (int part = 0; part < PARTS; part++) {
        pooled[part] += weights[band][part];
        total += weights[band][part];
      }
    }
    // As if one more query had lost all: a share that the sample cannot vouch for gets the sure
    // bound.
    double missing = share * (total + 1);
    int parts = 0;
    while (parts < PARTS && (missing > 0 || total < FEWEST_QUERIES)) {
      missing -= pooled[parts++];
    }
    return (double) parts / PARTS;
  }

  private static double distance(double cosine) {
    return Math.sqrt(Math.max(0, 2 - 2 * cosine));
  }

  private static int band(double distance) {
    return Math.min(BANDS - 1, (int) (distance / 2 * BANDS));
  }

  /** Whether it holds for a query at this distance from its own centroid. */
  boolean covers(float distance) {
    return distance <= furthest;
  }

  void write(FloatBuffer out) {
    out.put(furthest);
    Arrays.stream(weights).forEach(out::put);
  }

  static Calibration read(FloatBuffer in) {
    Calibration calibration = new Calibration();
    calibration.furthest = in.get();
    Arrays.stream(calibration.weights).forEach(in::get);
    return calibration;
  }
}
