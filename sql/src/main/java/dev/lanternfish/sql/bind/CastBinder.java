package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.CastContext;
import dev.lanternfish.expr.Category;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.TypeName;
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
          : scope.findings().nested(() -> convert(cast.type(), "in", operand));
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

  /** The term, or if it was written as a cast to a type such as regclass, the object's name. */
  Term printed(Expression written, Term term) {
    return written instanceof Expression.Cast cast && cast.type().isObjectName()
        ? convert(cast.type(), "out", term)
        : term;
  }

  private Term convert(TypeName type, String direction, Term operand) {
    return new CatalogCallBinder(scope)
        .bind(type.name() + direction, List.of(operand))
        .orElseThrow(() -> SqlException.unsupported("type " + type.name()));
  }

  private Term explicit(Term term, SqlType type) {
    return typing.cast(term, type, CastContext.EXPLICIT);
  }
}
