package dev.lanternfish.core.type;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.expr.Expr.Constant;
import io.airlift.slice.Slices;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class ValuesTest {
  static final List<Constant> CONSTANTS =
      List.of(
          new Constant(SqlType.BOOLEAN, true),
          new Constant(SqlType.INTEGER, 7L),
          new Constant(SqlType.INTEGER, null),
          new Constant(SqlType.DOUBLE, Double.NaN),
          new Constant(SqlType.NUMERIC, new BigDecimal("-1.50")),
          new Constant(SqlType.NUMERIC, new BigDecimal("92233720368547758.08")),
          new Constant(SqlType.TEXT, "naïve 🐟"),
          new Constant(SqlType.BYTEA, Slices.wrappedBuffer((byte) 0, (byte) -1)),
          new Constant(SqlType.INTERVAL, new Interval(1, -2, 3)),
          new Constant(SqlType.arrayOf(SqlType.TEXT), Arrays.asList("a", null)));

  @ParameterizedTest
  @FieldSource("CONSTANTS")
  void survivesABlock(Constant constant) {
    var block = Values.block(constant.type(), Collections.singletonList(constant.value()));
    assertThat(Values.read(constant.type(), block, 0)).isEqualTo(constant.value());
  }

  @ParameterizedTest
  @FieldSource("CONSTANTS")
  void survivesAPlansJson(Constant constant) {
    Expr call =
        new Expr.Call("f", List.of(constant, new Expr.ColumnRef(0, SqlType.DATE)), SqlType.TEXT);
    assertThat(Json.read(Json.write(call), Expr.class)).isEqualTo(call);
  }
}
