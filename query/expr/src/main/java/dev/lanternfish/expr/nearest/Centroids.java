package dev.lanternfish.expr.nearest;

import com.google.common.collect.Lists;
import dev.lanternfish.core.CancellationCheck;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The centres of an index's lists. A vector belongs to the list of the nearest. */
final class Centroids {
  /** So many vectors stay in the cache while they meet all the centroids. */
  static final int TILE = 48;

  private static final int ITERATIONS = 8;

  private final List<float[]> centres;
  private final float[] squares;

  /** A unit vector, with its dot product with each centroid, and its list. */
  record Located(float[] vector, float[] products, int list) {}

  Centroids(List<float[]> centres) {
    this.centres = centres;
    squares = new float[centres.size()];
    for (int list = 0; list < squares.length; list++) {
      squares[list] = UnitVectors.dot(centres.get(list), centres.get(list));
    }
  }

  /** By k-means, from unit vectors in random order. */
  static Centroids learn(List<float[]> sample, int lists) {
    Centroids centroids = new Centroids(sample.subList(0, lists));
    for (int i = 0; i < ITERATIONS; i++) {
      CancellationCheck.spend(sample.size());
      centroids = centroids.movedToMeans(sample);
    }
    return centroids;
  }

  private Centroids movedToMeans(List<float[]> sample) {
    int[] lists = listsOf(sample);
    int[] sizes = new int[size()];
    Arrays.stream(lists).forEach(list -> sizes[list]++);
    float[][] means = new float[size()][];
    Arrays.setAll(means, list -> sizes[list] == 0 ? get(list) : new float[get(list).length]);
    for (int row = 0; row < lists.length; row++) {
      float[] vector = sample.get(row);
      float[] mean = means[lists[row]];
      float weight = 1f / sizes[lists[row]];
      for (int i = 0; i < mean.length; i++) {
        mean[i] += weight * vector[i];
      }
    }
    return new Centroids(List.of(means));
  }

  int[] listsOf(List<float[]> vectors) {
    return Lists.partition(vectors, TILE).parallelStream()
        .flatMapToInt(tile -> locate(tile).stream().mapToInt(Located::list))
        .toArray();
  }

  List<Located> locate(List<float[]> tile) {
    float[][] products = UnitVectors.products(tile, centres);
    return IntStream.range(0, tile.size())
        .mapToObj(row -> new Located(tile.get(row), products[row], nearest(products[row])))
        .toList();
  }

  private int nearest(float[] products) {
    int nearest = 0;
    float least = Float.POSITIVE_INFINITY;
    for (int list = 0; list < squares.length; list++) {
      float rank = squares[list] - 2 * products[list];
      if (rank < least) {
        least = rank;
        nearest = list;
      }
    }
    return nearest;
  }

  float distance(Located from, int list) {
    return (float) Math.sqrt(Math.max(0, 1 + (squares[list] - 2 * from.products[list])));
  }

  float[] get(int list) {
    return centres.get(list);
  }

  int size() {
    return squares.length;
  }
}
