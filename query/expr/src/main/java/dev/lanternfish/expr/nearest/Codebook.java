package dev.lanternfish.expr.nearest;

import com.google.common.collect.Iterators;
import dev.lanternfish.core.type.SqlType;
import io.trino.spi.block.Block;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** What all the codes of one index share. It covers vectors of one size. Immutable. */
public final class Codebook {
  /** Fewer vectors than this are not worth an index, and could not calibrate one. */
  public static final int FEWEST_VECTORS = 1000;

  private static final int MOST_LISTS = 1024;
  private static final int SAMPLE_PER_LIST = 48;

  /** One in so many of the sample is kept for the calibration. */
  private static final int HELD_OUT = 3;

  private final int dimensions;
  private final Rotation rotation;
  final Centroids centroids;
  final Calibration calibration;

  private Codebook(int dimensions, Centroids centroids, Calibration calibration) {
    this.dimensions = dimensions;
    this.rotation = new Rotation(dimensions);
    this.centroids = centroids;
    this.calibration = calibration;
  }

  /** How many of so many vectors to learn from. */
  public static int sampleSize(double vectors) {
    return SAMPLE_PER_LIST * (int) Math.min(MOST_LISTS, Math.sqrt(vectors));
  }

  /** The vectors in a block that have a direction, at length 1. */
  public static List<float[]> directions(SqlType type, Block vectors) {
    List<float[]> found = new ArrayList<>();
    for (int row = 0; row < vectors.getPositionCount(); row++) {
      UnitVectors one = UnitVectors.of(type, vectors.getRegion(row, 1));
      if (one.length(0) > 0) {
        found.add(Arrays.copyOf(one.unit(0), one.dimensions()));
      }
    }
    return found;
  }

  /** Takes a random sample of {@link #directions} of one size, and overwrites that list. */
  public static Codebook learn(List<float[]> sample) {
    int dimensions = sample.getFirst().length;
    Collections.shuffle(sample, new Random(1));
    sample.replaceAll(new Rotation(dimensions)::apply);
    int held = sample.size() / HELD_OUT;
    Centroids centroids =
        Centroids.learn(
            sample.subList(held, sample.size()),
            Math.clamp(sample.size() / SAMPLE_PER_LIST, 1, MOST_LISTS));
    return new Codebook(
        dimensions, centroids, Calibration.measure(centroids, sample.subList(0, held)));
  }

  public int dimensions() {
    return dimensions;
  }

  public int lists() {
    return centroids.size();
  }

  /** The longs in a code. */
  int words() {
    return rotation.width() / Long.SIZE;
  }

  /** Rotates some rows and finds their lists, a tile at a time. */
  Iterator<Centroids.Located> locate(UnitVectors vectors, int from, int to) {
    Iterator<float[]> rotated =
        IntStream.range(from, to).mapToObj(row -> rotation.apply(vectors.unit(row))).iterator();
    return Iterators.concat(
        Iterators.transform(
            Iterators.partition(rotated, Centroids.TILE),
            tile -> centroids.locate(tile).iterator()));
  }

  public byte[] toBytes() {
    ByteBuffer out =
        ByteBuffer.allocate(
            2 * Integer.BYTES + lists() * rotation.width() * Float.BYTES + Calibration.BYTES);
    FloatBuffer floats = out.putInt(dimensions).putInt(lists()).asFloatBuffer();
    IntStream.range(0, lists()).forEach(list -> floats.put(centroids.get(list)));
    calibration.write(floats);
    return out.array();
  }

  public static Codebook read(ByteBuffer in) {
    int dimensions = in.getInt();
    List<float[]> centres = List.of(new float[in.getInt()][new Rotation(dimensions).width()]);
    FloatBuffer floats = in.asFloatBuffer();
    centres.forEach(floats::get);
    return new Codebook(dimensions, new Centroids(centres), Calibration.read(floats));
  }
}
