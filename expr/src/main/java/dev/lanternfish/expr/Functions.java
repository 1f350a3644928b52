package dev.lanternfish.expr;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Overload;
import dev.lanternfish.expr.library.Builtins;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The built-in functions and operators, under PostgreSQL's names and its rules for overloads. */
public final class Functions {
  private Functions() {}

  /** Chooses among the overloads of a name, or fails with 42883 or 42725. */
  public static Signature resolve(String name, List<SqlType> argumentTypes) {
    return Builtins.LIBRARY.resolve(name, argumentTypes).signature();
  }

  public static Optional<FunctionKind> kindOf(String name) {
    return Builtins.LIBRARY.overloads(name).stream().findFirst().map(Overload::kind);
  }

  /** The columns of a set-returning function; none if the name is not one. */
  public static List<SetColumn> setColumns(String name) {
    return Builtins.LIBRARY.setColumns(name);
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
  public static boolean isVolatile(Expr expr) {
    return (expr instanceof Expr.Call call && signature(call).volatility() == Volatility.VOLATILE)
        || expr.arguments().stream().anyMatch(Functions::isVolatile);
  }

  /** Whether some row can make the expression raise an error. */
  public static boolean canFail(Expr expr) {
    boolean itself =
        switch (expr) {
          case Expr.Call call -> signature(call).canFail();
          case Expr.Special(Expr.Form form, List<Expr> arguments, SqlType type)
              when form == Expr.Form.CAST || form == Expr.Form.ASSIGN ->
              Casts.canFail(arguments.getFirst().type(), type);
          default -> false;
        };
    return itself || expr.arguments().stream().anyMatch(Functions::canFail);
  }

  public static List<SqlType> types(List<Expr> expressions) {
    return expressions.stream().map(Expr::type).toList();
  }

  private static Signature signature(Expr.Call call) {
    return resolve(call.function(), types(call.arguments()));
  }
}
