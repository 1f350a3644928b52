package dev.lanternfish.expr.library;

import com.google.common.collect.ImmutableList;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.Arrays;
import java.util.Optional;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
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
   * is not 0, than that of so many other matches of the same first (or second) vector's row. With
   * {@code (..., filtered, codebook, recall)} it may use an index, and need find only that share of
   * the rest.
   */
  public static final String AMONG_BEST = "among_best";

  /**
   * {@code via_index(key, offset, codebook, recall)} is its key, which is the offset plus or minus
   * a column's measure against a constant. It allows the scan under a top-k to use that column's
   * index.
   */
  public static final String VIA_INDEX = "via_index";

  /** The measure of two vectors with this cosine and these lengths. */
  public double of(double cosine, double leftLength, double rightLength) {
    double product = cosine * leftLength * rightLength;
    return switch (this) {
      case COSINE_SIMILARITY -> cosine;
      case COSINE -> 1 - cosine;
      case INNER_PRODUCT -> product;
      case NEGATIVE_INNER_PRODUCT -> -product;
      case EUCLIDEAN ->
          Math.sqrt(Math.max(0, leftLength * leftLength + rightLength * rightLength - 2 * product));
    };
  }

  static void declare(Library library) {
    library.addKernel(
        VIA_INDEX + "(float8, float8, text, float8) float8", batch -> batch.argument(0));
    library
        .add(AMONG_BEST + "(float8, bool, float8, int8, bool, bool, text, float8) bool", _ -> true)
        .seesNulls();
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
    Operand fixedLeft = lefts instanceof RunLengthEncodedBlock ? new Operand(type, lefts, 0) : null;
    Operand fixedRight =
        rights instanceof RunLengthEncodedBlock ? new Operand(type, rights, 0) : null;
    return Kernel.byRow(
            row ->
                between(
                    fixedLeft != null ? fixedLeft : new Operand(type, lefts, row.position()),
                    fixedRight != null ? fixedRight : new Operand(type, rights, row.position())))
        .apply(batch);
  }

  /** One vector, left where it lies if its elements are flat. */
  private static final class Operand {
    final long[] bits;
    final int offset;
    final int size;
    final boolean hasNull;
    private double squares = -1;

    Operand(SqlType type, Block vectors, int position) {
      Vector elements = Blocks.elements(type, vectors, position);
      size = elements.size();
      hasNull = elements.nulls() != null;
      if (elements.toBlock() instanceof LongArrayBlock flat) {
        bits = flat.getRawValues();
        offset = flat.getRawValuesOffset();
      } else {
        bits = elements.longs();
        offset = 0;
      }
    }

    double dot(Operand other) {
      return Distance.dot(bits, offset, other.bits, other.offset, size);
    }

    double squares() {
      if (squares < 0) {
        squares = dot(this);
      }
      return squares;
    }
  }

  private @Nullable Double between(Operand a, Operand b) {
    Errors.checkDimensions(a.size, b.size);
    if (a.hasNull || b.hasNull) {
      return null;
    }
    return switch (this) {
      case INNER_PRODUCT -> a.dot(b);
      case NEGATIVE_INNER_PRODUCT -> -a.dot(b);
      case EUCLIDEAN -> Math.sqrt(squaredDifference(a, b));
      case COSINE, COSINE_SIMILARITY -> {
        double squares = a.squares() * b.squares();
        double cosine = Math.clamp(a.dot(b) / Math.sqrt(squares), -1, 1);
        yield this == COSINE ? (Double) (1 - cosine) : squares == 0 ? null : (Double) cosine;
      }
    };
  }

  /**
   * Of the bits of doubles. Four sums, so that the additions overlap and every machine rounds
   * alike.
   */
  public static double dot(long[] a, long[] b, int size) {
    return dot(a, 0, b, 0, size);
  }

  private static double dot(long[] a, int aOffset, long[] b, int bOffset, int size) {
    DoubleVector low = DoubleVector.zero(DoubleVector.SPECIES_128);
    DoubleVector high = low;
    int i = 0;
    for (; i < size - 3; i += 4) {
      // No helper for the loads: a vector that crosses a call that is not inlined is boxed.
      low =
          low.add(
              LongVector.fromArray(LongVector.SPECIES_128, a, aOffset + i)
                  .reinterpretAsDoubles()
                  .mul(
                      LongVector.fromArray(LongVector.SPECIES_128, b, bOffset + i)
                          .reinterpretAsDoubles()));
      high =
          high.add(
              LongVector.fromArray(LongVector.SPECIES_128, a, aOffset + i + 2)
                  .reinterpretAsDoubles()
                  .mul(
                      LongVector.fromArray(LongVector.SPECIES_128, b, bOffset + i + 2)
                          .reinterpretAsDoubles()));
    }
    double first = low.lane(0);
    for (; i < size; i++) {
      first += at(a, aOffset + i) * at(b, bOffset + i);
    }
    return first + low.lane(1) + (high.lane(0) + high.lane(1));
  }

  private static double squaredDifference(Operand a, Operand b) {
    double sum = 0;
    for (int i = 0; i < a.size; i++) {
      double difference = at(a.bits, a.offset + i) - at(b.bits, b.offset + i);
      sum += difference * difference;
    }
    return sum;
  }

  private static double at(long[] bits, int index) {
    return Double.longBitsToDouble(bits[index]);
  }
}
