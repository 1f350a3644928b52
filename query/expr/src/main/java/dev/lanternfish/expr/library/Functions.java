package dev.lanternfish.expr.library;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.function.Declaration;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Overload;
import dev.lanternfish.expr.function.Resolved;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.function.SetFunction;
import dev.lanternfish.expr.function.Signature;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.expr.vector.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The built-in functions and operators, under PostgreSQL's names and its rules for overloads. */
public final class Functions {
  /** Only plans call these, so they leave their names to users. */
  private static final Set<String> OF_THE_PLANNER =
      Set.of(
          "attached_bytes",
          "attached_file",
          "count_interval",
          "enum_checked_key",
          "enum_key",
          "enum_of_key",
          "expect_rows",
          "likeness_between",
          "likeness_sketch",
          "mean_interval",
          "nth_largest",
          "origin_of_answer",
          "row_digest",
          "sample_draw",
          "sample_estimate",
          "sample_group",
          "sample_listed",
          "sample_path",
          "sample_rate",
          "sample_stream",
          "sample_suffices",
          "sample_takes",
          "search_bm25",
          "search_counts",
          "session_value",
          "share_interval",
          "sort_ties",
          "stored_digest",
          "stored_hash",
          "text_digest_at",
          "text_digests",
          "text_hash",
          "via_index",
          "with_attachments",
          "within_bounds",
          "without_time_word");

  private Functions() {}

  public static boolean isOfThePlanner(String name) {
    return OF_THE_PLANNER.contains(name);
  }

  /** Chooses among the overloads of a name, or fails with 42883 or 42725. */
  public static Signature resolve(String name, List<SqlType> argumentTypes) {
    return Builtins.LIBRARY.resolve(name, argumentTypes).signature();
  }

  /** Every function and operator that a statement can call. */
  public static List<Declaration> declarations() {
    return Builtins.LIBRARY.declarations().stream()
        .filter(function -> !isOfThePlanner(function.name()))
        .toList();
  }

  public static Optional<FunctionKind> kindOf(String name) {
    return Builtins.LIBRARY.overloads(name).stream().findFirst().map(Overload::kind);
  }

  /**
   * From its arguments, the rows of a set-returning function, made as they are asked for. Values
   * are in their {@link Values} form.
   */
  public static BiFunction<List<Vector>, Integer, Iterator<? extends List<?>>> rows(
      String name, List<SqlType> types, StatementContext context) {
    Resolved resolved = Builtins.LIBRARY.resolve(name, types);
    SqlType result = resolved.signature().result();
    return (arguments, row) ->
        rows(resolved, new Row(new Kernel.Batch(arguments, row + 1, result, context), row));
  }

  private static Iterator<? extends List<?>> rows(Resolved resolved, Row arguments) {
    for (int i = 0; resolved.signature().strict() && i < arguments.count(); i++) {
      boolean[] nulls = arguments.batch().argument(i).nulls();
      if (nulls != null && nulls[arguments.position()]) {
        return Collections.emptyIterator();
      }
    }
    Iterator<?> rows = resolved.as(SetFunction.class).apply(arguments).iterator();
    return Iterators.transform(
        rows,
        row ->
            resolved.signature().columns().size() == 1
                ? Collections.singletonList(row)
                : (List<?>) requireNonNull(row));
  }

  /**
   * The type that carries an aggregate's partial result, or null if it must see all of a group at
   * once.
   */
  public static @Nullable SqlType aggregateStateType(String name, List<SqlType> argumentTypes) {
    return switch (aggregate(name, argumentTypes).partial()) {
      case RESULT -> resolve(name, argumentTypes).result();
      case BYTES -> SqlType.BYTEA;
      case NONE -> null;
    };
  }

  public static AggregateFunction aggregate(String name, List<SqlType> argumentTypes) {
    List<SqlType> declared = new ArrayList<>(argumentTypes);
    if (kindOf(name).equals(Optional.of(FunctionKind.ORDERED_SET))) {
      // A plan has the sorted value first, and a declaration has it last.
      Collections.rotate(declared, -1);
    }
    return Builtins.LIBRARY.resolve(name, declared).as(AggregateFunction.class);
  }

  /** A call of a scalar function or operator, with the casts that its arguments need. */
  public static Expr call(String name, List<Expr> arguments) {
    Signature signature = resolve(name, types(arguments));
    List<Expr> cast = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      cast.add(Casts.coerce(arguments.get(i), signature.parameters().get(i), CastContext.IMPLICIT));
    }
    return new Expr.Call(name, List.copyOf(cast), signature.result());
  }

  /** Whether evaluating the expression twice on one row can give two results. */
  public static boolean draws(Expr expr) {
    return (expr instanceof Expr.Call call && draws(call.function(), types(call.arguments())))
        || expr.arguments().stream().anyMatch(Functions::draws);
  }

  /** {@code raise_error} is volatile only so that it is never folded. It gives no value. */
  public static boolean draws(String function, List<SqlType> argumentTypes) {
    return !function.equals("raise_error") && resolve(function, argumentTypes).isVolatile();
  }

  /**
   * Whether the expression must be evaluated where it stands, and not ahead of time or once for
   * several uses. That holds for one that {@link #draws(Expr)}, and for one that may raise an error
   * on purpose.
   */
  public static boolean isVolatile(Expr expr) {
    return (expr instanceof Expr.Call call && signature(call).isVolatile())
        || expr.arguments().stream().anyMatch(Functions::isVolatile);
  }

  public static List<SqlType> types(List<Expr> expressions) {
    return expressions.stream().map(Expr::type).toList();
  }

  private static Signature signature(Expr.Call call) {
    return resolve(call.function(), types(call.arguments()));
  }
}
