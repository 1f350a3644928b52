package dev.lanternfish.expr.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.vector.Vector;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.data.Percentage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Float aggregates are exact until their last step, however their rows are ordered and split. */
class FloatAggregatesTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"0, 1", "-30, 60", "-300, 600", "-1074, 30", "-1074, 2080"})
  void aSumIsTheNearestFloat(int lowestExponent, int exponents) {
    for (int round = 0; round < 30; round++) {
      List<Double> values = draw(1 + random.nextInt(200), lowestExponent, exponents);
      values.addAll(values.subList(0, values.size() / 2).stream().map(x -> -x).toList());
      double exact = sum(values.stream().map(BigDecimal::new)).doubleValue();
      assertThat(shuffled("sum", SqlType.DOUBLE, values)).isEqualTo(exact);
      assertThat(shuffled("avg", SqlType.DOUBLE, values)).isEqualTo(exact / values.size());
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 1", "1e15, 0, 3", "0, -200, 400"})
  void aVarianceDoesNotCancel(double mean, int lowestExponent, int exponents) {
    List<Double> values = draw(300, lowestExponent, exponents).stream().map(x -> x + mean).toList();
    BigDecimal n = BigDecimal.valueOf(values.size());
    double exact =
        sum(values.stream().map(x -> new BigDecimal(x).pow(2)))
            .multiply(n)
            .subtract(sum(values.stream().map(BigDecimal::new)).pow(2))
            .divide(n.pow(2), MathContext.DECIMAL128)
            .doubleValue();
    assertThat((Double) shuffled("var_pop", SqlType.DOUBLE, values))
        .isCloseTo(exact, Percentage.withPercentage(1e-13));
  }

  @Test
  void aMeanOfVectorsIgnoresTheirOrder() {
    List<List<Double>> vectors = Stream.generate(() -> draw(3, -60, 120)).limit(100).toList();
    assertThat((List<?>) shuffled("avg", SqlType.arrayOf(SqlType.DOUBLE), vectors))
        .last()
        .isEqualTo(sum(vectors.stream().map(v -> new BigDecimal(v.getLast()))).doubleValue() / 100);
  }

  @Test
  void onlyTheWholeSumCanOverflow() {
    double most = Double.MAX_VALUE;
    assertThat(shuffled("sum", SqlType.DOUBLE, List.of(most, most, -most, -most, 1.0)))
        .isEqualTo(1.0);
    assertThatThrownBy(() -> shuffled("sum", SqlType.DOUBLE, List.of(most, most, 1.0)))
        .hasMessageContaining("overflow");
    assertThat(shuffled("sum", SqlType.DOUBLE, List.of(most, most, Double.NEGATIVE_INFINITY)))
        .isEqualTo(Double.NEGATIVE_INFINITY);
    assertThat((Double) shuffled("sum", SqlType.DOUBLE, List.of(1 / 0.0, 1.0, -1 / 0.0))).isNaN();
    assertThat((Double) shuffled("var_pop", SqlType.DOUBLE, List.of(1 / 0.0, 1.0))).isNaN();
  }

  @Test
  void aSumIsNegativeZeroOnlyIfEveryTermIs() {
    assertThat(shuffled("sum", SqlType.DOUBLE, List.of(-0.0, -0.0, -0.0))).hasToString("-0.0");
    assertThat(shuffled("sum", SqlType.DOUBLE, List.of(-0.0, 0.0, -0.0))).hasToString("0.0");
    assertThat(shuffled("sum", SqlType.DOUBLE, List.of(-0.0, 1.0, -1.0))).hasToString("0.0");
  }

  /** A sliding window merges each state into the next, thousands deep. */
  @Test
  void aStateDoesNotGrowWithItsMerges() {
    Accumulator chain = accumulator("var_pop", SqlType.DOUBLE);
    for (double value : draw(2000, 0, 10)) {
      Accumulator next = accumulator("var_pop", SqlType.DOUBLE);
      add(next, SqlType.DOUBLE, List.of(value - 5000));
      merge(next, chain);
      chain = next;
    }
    assertThat(chain.bytes()).isLessThan(500);
  }

  private List<Double> draw(int count, int lowestExponent, int exponents) {
    return new ArrayList<>(
        random
            .doubles(count, -1, 1)
            .mapToObj(x -> Math.scalb(x, lowestExponent + random.nextInt(exponents)))
            .toList());
  }

  private static BigDecimal sum(Stream<BigDecimal> values) {
    return values.reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** The one result that ten random orders and splits all give. */
  private @Nullable Object shuffled(String function, SqlType type, List<?> values) {
    List<@Nullable Object> results = new ArrayList<>();
    for (int run = 0; run < 10; run++) {
      List<?> order = new ArrayList<>(values);
      Collections.shuffle(order, random);
      Accumulator whole = accumulator(function, type);
      for (List<?> part : Lists.partition(order, 1 + random.nextInt(order.size()))) {
        Accumulator partial = accumulator(function, type);
        add(partial, type, part);
        merge(whole, partial);
      }
      results.add(whole.result(0));
    }
    assertThat(results.stream().distinct()).hasSize(1);
    return results.getFirst();
  }

  private static Accumulator accumulator(String function, SqlType type) {
    Accumulator created =
        Functions.aggregate(function, List.of(type))
            .accumulator(List.of(type), type, ZoneOffset.UTC);
    created.growTo(1);
    return created;
  }

  private static void add(Accumulator target, SqlType type, List<?> values) {
    Vector column = Vector.of(type, Values.block(type, values));
    target.add(new int[values.size()], List.of(column), 0, values.size());
  }

  private static void merge(Accumulator target, Accumulator source) {
    target.merge(new int[1], Vector.of(SqlType.BYTEA, source.states(SqlType.BYTEA, 0, 1)));
  }
}
