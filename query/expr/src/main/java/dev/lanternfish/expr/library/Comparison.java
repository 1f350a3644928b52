package dev.lanternfish.expr.library;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.key.Canonical;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The six comparison operators, and the functions that are defined by them. */
public enum Comparison implements Kernel {
  LESS("<", 0b001),
  EQUAL("=", 0b010),
  LESS_OR_EQUAL("<=", 0b011),
  GREATER(">", 0b100),
  NOT_EQUAL("<>", 0b101),
  GREATER_OR_EQUAL(">=", 0b110);

  private final String symbol;

  /** A bit each for less, equal and greater, so that one loop without branches serves all six. */
  private final int outcomes;

  Comparison(String symbol, int outcomes) {
    this.symbol = symbol;
    this.outcomes = outcomes;
  }

  public static boolean isOperator(String name) {
    return of(name).isPresent();
  }

  static Optional<Comparison> of(String name) {
    return Arrays.stream(values()).filter(comparison -> comparison.symbol.equals(name)).findFirst();
  }

  /** Whether it holds of two values that compare with this sign. */
  boolean holds(int order) {
    return outcome(order) == 1;
  }

  static void declare(Library library) {
    List<String> operands =
        new ArrayList<>(List.of("float4, float8", "float8, float4", "T[], T[]"));
    for (Kind kind :
        EnumSet.complementOf(EnumSet.of(Kind.ARRAY, Kind.UNKNOWN, Kind.JSON, Kind.VARCHAR))) {
      operands.add(kind.catalogName() + ", " + kind.catalogName());
    }
    for (Comparison comparison : values()) {
      operands.forEach(
          pair -> library.addKernel(comparison.symbol + "(" + pair + ") bool", comparison));
      Quantifiers.declare(
          library,
          comparison.symbol,
          "O, T[]",
          row -> {
            Comparator<Object> order = Ordering.ofValues(row.type(0));
            return (left, right) -> comparison.holds(order.compare(left, right));
          });
    }

    library
        .add(
            "nullif(O, O) O",
            row ->
                row.nullable(0) != null
                        && row.nullable(1) != null
                        && Ordering.ofValues(row.type(0)).compare(row.value(0), row.value(1)) == 0
                    ? null
                    : row.nullable(0))
        .seesNulls();
    library
        .add(
            "greatest(O...) O",
            row -> present(row).max(Ordering.ofValues(row.type(0))).orElse(null))
        .seesNulls();
    library
        .add("least(O...) O", row -> present(row).min(Ordering.ofValues(row.type(0))).orElse(null))
        .seesNulls();
    library.add("num_nonnulls(any...) int4", row -> present(row).count()).seesNulls();
    library.add("num_nulls(any...) int4", row -> row.count() - present(row).count()).seesNulls();
  }

  private static Stream<Object> present(Row row) {
    return IntStream.range(0, row.count()).mapToObj(row::nullable).filter(Objects::nonNull);
  }

  @Override
  public Vector apply(Batch batch) {
    Vector left = batch.argument(0);
    Vector right = batch.argument(1);
    SqlType type = left.type();
    long[] result = new long[batch.size()];
    if (type.layout() == Layout.LONG || type.layout() == Layout.BOOLEAN) {
      compareLongs(left.longs(), right.longs(), result);
    } else if (type.layout() == Layout.DOUBLE) {
      compareLongs(Canonical.of(left).longs(), Canonical.of(right).longs(), result);
    } else if (Ordering.isBytewise(type)) {
      compareBytes(left.bytes(), right.bytes(), result);
    } else if (type.kind() != Kind.NUMERIC
        || !compareDecimals(left.decimals(), right.decimals(), result)) {
      Comparator<Object> order = Ordering.ofValues(type);
      Arrays.setAll(result, row -> outcome(order.compare(left.get(row), right.get(row))));
    }
    return batch.result(result);
  }

  /**
   * The rows that pass, in one pass, for the commonest filter: integers or times against a
   * constant. Else null.
   */
  public @Nullable Selection select(Vector left, Vector right) {
    if (!(right instanceof ConstantVector && right.get(0) instanceof Long constant)
        || left.nulls() != null) {
      return null;
    }
    long[] values = left.longs();
    long bound = constant;
    int[] rows = new int[left.size()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += outcome(values[row], bound);
    }
    return new Selection(rows, count);
  }

  /**
   * Goes by the sign of the difference, corrected for overflow, since a compiled comparison may
   * branch.
   */
  private int outcome(long left, long right) {
    long difference = left - right;
    long less = (difference ^ ((left ^ right) & (difference ^ left))) >> 63;
    return (outcomes >> (1 + (less | ((difference | -difference) >>> 63)))) & 1;
  }

  private long outcome(int order) {
    return (outcomes >> (Integer.signum(order) + 1)) & 1;
  }

  private void compareLongs(long[] left, long[] right, long[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] = outcome(left[row], right[row]);
    }
  }

  private void compareBytes(ByteRanges left, ByteRanges right, long[] result) {
    boolean unordered = this == EQUAL || this == NOT_EQUAL;
    for (int row = 0; row < result.length; row++) {
      result[row] =
          outcome(
              unordered && left.length(row) != right.length(row)
                  ? 1
                  : left.compare(row, right, row));
    }
  }

  /** False if some value does not fit a long at the common scale. */
  private boolean compareDecimals(
      @Nullable DecimalVector left, @Nullable DecimalVector right, long[] result) {
    Aligned aligned = Aligned.of(left, right);
    if (aligned != null) {
      compareLongs(aligned.left(), aligned.right(), result);
    }
    return aligned != null;
  }
}
