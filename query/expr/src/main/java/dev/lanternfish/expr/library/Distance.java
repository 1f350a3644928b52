package dev.lanternfish.expr.library;

import com.google.common.collect.ImmutableList;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.Block;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Measures between two vectors, under pgvector's names. Each is NULL if an element is. */
public enum Distance implements Kernel {
  COSINE_SIMILARITY("cosine_similarity"),
  COSINE("cosine_distance", "<=>"),
  EUCLIDEAN("l2_distance", "<->"),
  INNER_PRODUCT("inner_product"),
  NEGATIVE_INNER_PRODUCT("<#>");

  private final ImmutableList<String> names;

  Distance(String... names) {
    this.names = ImmutableList.copyOf(names);
  }

  public static Optional<Distance> named(String name) {
    return Arrays.stream(values()).filter(each -> each.names.contains(name)).findFirst();
  }

  /** Whether it grows as vectors come closer. */
  public boolean isSimilarity() {
    return this == COSINE_SIMILARITY || this == INNER_PRODUCT;
  }

  /**
   * {@code among_best(measure, largest, bound, count, ofFirst)} in a join's condition is true. It
   * allows the join to leave out the pairs whose measure is worse than the bound or, if the count
   * is not 0, than that of so many other matches of the same first (or second) vector's row.
   */
  public static final String AMONG_BEST = "among_best";

  static void declare(Library library) {
    library.add(AMONG_BEST + "(float8, bool, float8, int8, bool) bool", _ -> true).seesNulls();
    for (Distance distance : values()) {
      for (String name : distance.names) {
        library.addKernel(name + "(float4[], float4[]) float8", distance).preferred();
        library.addKernel(name + "(float8[], float8[]) float8", distance);
      }
    }
  }

  @Override
  public Vector apply(Batch batch) {
    SqlType type = batch.argument(0).type();
    Block lefts = batch.argument(0).toBlock();
    Block rights = batch.argument(1).toBlock();
    return Kernel.byRow(
            row ->
                between(
                    Blocks.elements(type, lefts, row.position()),
                    Blocks.elements(type, rights, row.position())))
        .apply(batch);
  }

  private @Nullable Double between(Vector left, Vector right) {
    Errors.checkDimensions(left.size(), right.size());
    if (left.nulls() != null || right.nulls() != null) {
      return null;
    }
    long[] a = left.longs();
    long[] b = right.longs();
    int size = left.size();
    return switch (this) {
      case INNER_PRODUCT -> dot(a, b, size);
      case NEGATIVE_INNER_PRODUCT -> -dot(a, b, size);
      case EUCLIDEAN -> Math.sqrt(squaredDifference(a, b, size));
      case COSINE, COSINE_SIMILARITY -> {
        double squares = dot(a, a, size) * dot(b, b, size);
        double cosine = Math.clamp(dot(a, b, size) / Math.sqrt(squares), -1, 1);
        yield this == COSINE ? (Double) (1 - cosine) : squares == 0 ? null : (Double) cosine;
      }
    };
  }

  /**
   * Of the bits of doubles. Four sums, so that the additions overlap and every machine rounds
   * alike.
   */
  public static double dot(long[] a, long[] b, int size) {
    double s0 = 0;
    double s1 = 0;
    double s2 = 0;
    double s3 = 0;
    int i = 0;
    for (; i + 4 <= size; i += 4) {
      s0 += at(a, i) * at(b, i);
      s1 += at(a, i + 1) * at(b, i + 1);
      s2 += at(a, i + 2) * at(b, i + 2);
      s3 += at(a, i + 3) * at(b, i + 3);
    }
    for (; i < size; i++) {
      s0 += at(a, i) * at(b, i);
    }
    return s0 + s1 + (s2 + s3);
  }

  private static double squaredDifference(long[] a, long[] b, int size) {
    double sum = 0;
    for (int i = 0; i < size; i++) {
      double difference = at(a, i) - at(b, i);
      sum += difference * difference;
    }
    return sum;
  }

  private static double at(long[] bits, int index) {
    return Double.longBitsToDouble(bits[index]);
  }
}
