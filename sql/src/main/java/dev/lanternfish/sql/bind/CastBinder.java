package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.CastContext;
import dev.lanternfish.expr.Category;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import java.util.List;

/**
 * Explicit casts. We have no type such as regclass: its value is an oid, which turns into its name
 * where it is cast to text or returned to the client.
 */
final class CastBinder {
  private final Scope scope;
  private final Typing typing;

  CastBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  Term bind(Expression.Cast cast) {
    if (cast.type().isObjectName()) {
      Term operand = scope.bind(cast.operand());
      return Category.of(operand.type()) == Category.NUMBER
          ? explicit(operand, SqlType.OID)
          : scope.findings().nested(() -> convert(cast.type().name(), "in", operand));
    }
    SqlType type = cast.type().resolve();
    if (cast.operand() instanceof Expression.ArrayOf array && type.kind() == Kind.ARRAY) {
      List<Term> elements =
          scope.bindAll(array.elements()).stream()
              .map(element -> explicit(ExpressionBinder.element(element), type.elementType()))
              .toList();
      return new Term.Special(Expr.Form.ARRAY, elements, type);
    }
    Term operand = scope.bind(cast.operand());
    return explicit(
        Category.of(type) == Category.STRING ? printed(cast.operand(), operand) : operand, type);
  }

  /**
   * The term, or if it is a cast to a type such as regclass or a to_regclass, the object's name.
   */
  Term printed(Expression written, Term term) {
    return switch (written) {
      case Expression.Cast cast when cast.type().isObjectName() ->
          convert(cast.type().name(), "out", term);
      case Expression.Call call when call.function().name().startsWith("to_reg") ->
          convert(call.function().name().substring("to_".length()), "out", term);
      default -> term;
    };
  }

  private Term convert(String type, String direction, Term operand) {
    return new CatalogCallBinder(scope)
        .bind(type + direction, List.of(operand))
        .orElseThrow(() -> SqlException.unsupported("type " + type));
  }

  private Term explicit(Term term, SqlType type) {
    return typing.cast(term, type, CastContext.EXPLICIT);
  }
}
