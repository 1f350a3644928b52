package dev.lanternfish.expr.library;

import com.google.common.math.BigIntegerMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Overload;
import dev.lanternfish.expr.type.TypeNames;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.value.Integers;
import dev.lanternfish.expr.value.Transcendentals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.DoubleUnaryOperator;

/** Rounding, roots, logarithms, trigonometry and bits. */
final class MathFunctions {
  private MathFunctions() {}

  static void declare(Library library) {
    declareIntegers(library);
    declareNumerics(library);
    declareFloats(library);
    library.alias("ceiling", "ceil");
    library.alias("pow", "power");
    library.alias("^", "power");
    library.alias("@", "abs");

    library.alias("||/", "cbrt");
  }

  private static void declareIntegers(Library library) {
    for (String name : Arithmetic.INTEGER_TYPES) {
      SqlType type = TypeNames.resolve(name, List.of());
      BiConsumer<String, Kernel> add =
          (declaration, kernel) -> library.addKernel(declaration.replace("T", name), kernel);
      add.accept("abs(T) T", Loops.map(value -> Integers.check(Math.absExact(value), type)));
      add.accept("~(T) T", Loops.map(value -> ~value));
      add.accept("&(T, T) T", Loops.zip((a, b) -> a & b));
      add.accept("|(T, T) T", Loops.zip((a, b) -> a | b));
      add.accept("#(T, T) T", Loops.zip((a, b) -> a ^ b));
      add.accept(
          "<<(T, int4) T",
          Loops.zip(
              (a, b) ->
                  switch (type.kind()) {
                    case SMALLINT -> (short) ((int) a << (int) b);
                    case INTEGER -> (int) a << (int) b;
                    default -> a << b;
                  }));
      add.accept(
          ">>(T, int4) T",
          Loops.zip((a, b) -> type.kind() == Kind.BIGINT ? a >> b : (int) a >> (int) b));
      if (type.kind() != Kind.SMALLINT) {
        add.accept("gcd(T, T) T", Loops.zip((a, b) -> Integers.check(gcd(a, b), type)));
        add.accept(
            "lcm(T, T) T",
            Loops.zip(
                (a, b) ->
                    a == 0 || b == 0
                        ? 0
                        : Integers.check(
                            Math.absExact(Math.multiplyExact(a / gcd(a, b), b)), type)));
      }
    }
  }

  private static void declareNumerics(Library library) {
    library.add("abs(numeric) numeric", row -> row.numeric(0).abs());
    library.add("sign(numeric) numeric", row -> BigDecimal.valueOf(row.numeric(0).signum()));
    Map.of(
            "round(numeric, int4?)",
            RoundingMode.HALF_UP,
            "trunc(numeric, int4?)",
            RoundingMode.DOWN,
            "ceil(numeric)",
            RoundingMode.CEILING,
            "floor(numeric)",
            RoundingMode.FLOOR)
        .forEach(
            (call, mode) ->
                library.add(
                    call + " numeric",
                    row ->
                        Decimals.round(
                            row.numeric(0), row.count() > 1 ? row.integer(1) : 0, mode)));
    library.add(
        "div(numeric, numeric) numeric",
        row -> row.numeric(0).divide(Decimals.nonZero(row.numeric(1)), 0, RoundingMode.DOWN));
    library.add("scale(numeric) int4", row -> row.numeric(0).scale());
    library.add(
        "min_scale(numeric) int4", row -> Math.max(0, row.numeric(0).stripTrailingZeros().scale()));
    library.add(
        "trim_scale(numeric) numeric", row -> Decimals.check(row.numeric(0).stripTrailingZeros()));
    library.add("sqrt(numeric) numeric", row -> Transcendentals.sqrt(row.numeric(0)));
    library.add("exp(numeric) numeric", row -> Transcendentals.exp(row.numeric(0)));
    library.add("ln(numeric) numeric", row -> Transcendentals.ln(row.numeric(0)));
    library.add(
        "log10(numeric) numeric", row -> Transcendentals.log(BigDecimal.TEN, row.numeric(0)));
    library.add(
        "log(numeric, numeric) numeric",
        row -> Transcendentals.log(row.numeric(0), row.numeric(1)));
    library.add(
        "power(numeric, numeric) numeric",
        row -> Transcendentals.power(row.numeric(0), row.numeric(1)));
    library.add("factorial(int8) numeric", row -> factorial(row.whole(0)));
  }

  private static void declareFloats(Library library) {
    library.addKernel("abs(float4) float4", Loops.mapFloats(Math::abs));
    Map.<String, DoubleUnaryOperator>of(
            "abs",
            Math::abs,
            "ceil",
            Math::ceil,
            "floor",
            Math::floor,
            "round",
            Math::rint,
            "trunc",
            x -> x < 0 ? Math.ceil(x) : Math.floor(x),
            "sign",
            x -> x > 0 ? 1 : x < 0 ? -1 : 0,
            "cbrt",
            Math::cbrt,
            "atan",
            Math::atan,
            "tanh",
            Math::tanh)
        .forEach((name, function) -> addFloat(library, name, function));
    Map.<String, DoubleUnaryOperator>of(
            "sin",
            Math::sin,
            "cos",
            Math::cos,
            "tan",
            Math::tan,
            "cot",
            x -> 1 / Math.tan(x),
            "asin",
            Math::asin,
            "acos",
            Math::acos,
            "sinh",
            Math::sinh,
            "cosh",
            Math::cosh)
        .forEach(
            (name, function) ->
                addFloat(library, name, x -> inDomain(x, function.applyAsDouble(x))));
    addFloat(
        library, "degrees", x -> Floats.check(x / (Math.PI / 180), Double.isInfinite(x), true));
    addFloat(library, "radians", x -> x * (Math.PI / 180));
    addFloat(
        library, "exp", x -> Floats.check(Math.exp(x), Double.isInfinite(x), Double.isInfinite(x)));
    addFloat(library, "ln", x -> Math.log(Transcendentals.checkLogarithm(x)));
    addFloat(library, "log10", x -> Math.log10(Transcendentals.checkLogarithm(x)));
    library.alias("log", "log10");
    addFloat(library, "sqrt", MathFunctions::sqrt);
    addFloat(library, "|/", MathFunctions::sqrt);
    library.add("atan2(float8, float8) float8", row -> Math.atan2(row.real(0), row.real(1)));
    library.add("power(float8, float8) float8", row -> power(row.real(0), row.real(1)));
    library.add("pi() float8", _ -> Math.PI);
    library.add("random() float8", _ -> ThreadLocalRandom.current().nextDouble()).volatileResult();
    library
        .add(
            "random_normal(float8?, float8?) float8",
            row ->
                (row.count() > 0 ? row.real(0) : 0)
                    + (row.count() > 1 ? row.real(1) : 1)
                        * ThreadLocalRandom.current().nextGaussian())
        .volatileResult();
  }

  private static double sqrt(double x) {
    if (x < 0) {
      throw Transcendentals.negativeRoot();
    }
    return Math.sqrt(x);
  }

  private static long gcd(long a, long b) {
    return BigInteger.valueOf(a).gcd(BigInteger.valueOf(b)).longValueExact();
  }

  private static BigDecimal factorial(long n) {
    if (n < 0 || n > 32_177) {
      throw Errors.outOfRange(SqlType.NUMERIC);
    }
    return new BigDecimal(BigIntegerMath.factorial((int) n));
  }

  private static double inDomain(double input, double result) {
    if (Double.isNaN(result) && !Double.isNaN(input)) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
    }
    return result;
  }

  private static double power(double base, double exponent) {
    Transcendentals.checkPower(
        base, exponent, Math.floor(exponent) == exponent || Double.isNaN(exponent));
    boolean infinite = Double.isInfinite(base) || Double.isInfinite(exponent);
    return base == 1 || (base == -1 && infinite)
        ? 1
        : Floats.check(Math.pow(base, exponent), infinite, infinite || base == 0);
  }

  private static Overload addFloat(Library library, String name, DoubleUnaryOperator function) {
    return library.addKernel(name + "(float8) float8", Loops.mapFloats(function));
  }
}
