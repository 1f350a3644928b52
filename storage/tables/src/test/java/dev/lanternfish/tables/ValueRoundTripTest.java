package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import io.airlift.slice.Slices;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ValueRoundTripTest {
  private final Warehouse warehouse = new Warehouse(new InMemoryStore());

  static Stream<Arguments> samples() {
    List<Arguments> samples = new ArrayList<>();
    for (Kind kind : EnumSet.complementOf(EnumSet.of(Kind.ARRAY))) {
      samples.add(Arguments.of(SqlType.of(kind), values(kind)));
    }
    for (int precision : new int[] {5, 18, 19, 38, 50}) {
      BigDecimal largest = new BigDecimal(new BigInteger("9".repeat(precision)), 2);
      samples.add(
          Arguments.of(
              SqlType.numeric(precision, 2),
              row(largest, largest.negate(), new BigDecimal("0.00"))));
    }
    return samples.stream();
  }

  private static List<Object> values(Kind kind) {
    return switch (kind) {
      case BOOLEAN -> row(true, false);
      case SMALLINT -> row(-32768L, 32767L);
      case INTEGER -> row((long) Integer.MIN_VALUE, (long) Integer.MAX_VALUE);
      case OID -> row(0L, 4294967295L);
      case DATE -> row(-2_440_588L, 0L, 2_145_042_905L);
      case BIGINT, TIMESTAMP, TIMESTAMPTZ -> row(Long.MIN_VALUE, -719162L, 0L, Long.MAX_VALUE);
      case TIME -> row(0L, 86_400_000_000L);
      case REAL, DOUBLE -> row((double) 0.1f, -0.0, Double.NaN, Double.NEGATIVE_INFINITY);
      case NUMERIC -> row(new BigDecimal("1.50"), new BigDecimal("-" + "7".repeat(60) + ".001"));
      case BYTEA -> row(Slices.wrappedBuffer(new byte[] {0, -1}), Slices.EMPTY_SLICE);
      case UUID -> row("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
      case INTERVAL -> row(new Interval(-1, 2, 3));
      default -> row("", "naïve 😀", "x".repeat(5_000));
    };
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("samples")
  void valuesAndArraysOfThemComeBackAsWritten(SqlType type, List<Object> values) {
    warehouse.create("", column("Value", type), column("value", SqlType.arrayOf(type)));
    List<List<Object>> rows = new ArrayList<>(List.of(row(null, null), row(null, List.of())));
    values.forEach(value -> rows.add(row(value, row(value, null, value))));
    warehouse.insert(rows);

    assertThat(warehouse.read()).isEqualTo(rows);
    assertThat(warehouse.table().columns().getFirst().type()).isEqualTo(type);
    assertThat(warehouse.storage.statistics(scanAll(warehouse.table().source(), null)).rows())
        .isEqualTo(rows.size());
  }
}
