package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.TypeName;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Explicit casts. We have no type such as regclass: its value is an oid, which turns into its name
 * where it is cast to text or returned to the client.
 */
final class CastBinder {
  private static final Set<String> FUNCTION_COLUMNS =
      Set.of("typinput", "typoutput", "typreceive", "typsend");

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
    SqlType type = resolve(cast.type());
    if (cast.operand() instanceof Expression.ArrayOf array && type.kind() == Kind.ARRAY) {
      List<Term> elements =
          scope.bindAll(array.elements()).stream()
              .map(element -> explicit(ExpressionBinder.element(element), type.elementType()))
              .toList();
      return new Term.Special(Expr.Form.ARRAY, elements, type);
    }
    if (cast.operand()
            instanceof
            Expression.Cast(
                Expression text,
                TypeName(String name, List<Integer> size, boolean isArray))
        && name.equals("bit")
        && !isArray
        && size.size() == 1
        && size.getFirst() > 0
        && (type.kind() == Kind.INTEGER || type.kind() == Kind.BIGINT)) {
      return throughBits(typing.typed(scope.bind(text)), size.getFirst(), type);
    }
    RowBinder rows = new RowBinder(scope);
    if (Category.of(type) == Category.STRING && rows.isRow(cast.operand())) {
      return explicit(rows.text(cast.operand()), type);
    }
    Term operand = scope.bind(cast.operand());
    if (type.kind() == Kind.OID
        && Category.of(operand.type()) == Category.STRING
        && objectType(cast.operand()).equals(Optional.of("regproc"))) {
      return convert("regproc", "_lookup", operand);
    }
    if (cast.type().equals(TypeName.of(TypeName.ONE_BYTE))) {
      return explicit(typing.call("one_byte", typing.typed(operand)), type);
    }
    return explicit(
        Category.of(type) == Category.STRING ? printed(cast.operand(), operand) : operand, type);
  }

  /** {@code ('x' || md5(id))::bit(64)::bigint}, which BI tools write. It needs no type for bits. */
  private Term throughBits(Term text, int size, SqlType type) {
    if (Category.of(text.type()) != Category.STRING) {
      throw SqlException.unsupported("type bit");
    }
    return typing.call("bits_as_" + type.kind().catalogName(), text, Terms.integer(size));
  }

  private SqlType resolve(TypeName type) {
    try {
      return type.resolve();
    } catch (SqlException e) {
      if (e.state() == SqlState.UNDEFINED_OBJECT
          && scope
              .environment()
              .catalog()
              .relation(new QualifiedName(null, type.name()))
              .isPresent()) {
        throw SqlException.unsupported("the row type of \"" + type.name() + "\"");
      }
      throw e;
    }
  }

  /** pg_type's columns of type regproc hold names, which stand for oids beside a number. */
  Term beside(Expression written, Term term, Term other) {
    return written instanceof Expression.ColumnName(List<String> parts)
            && FUNCTION_COLUMNS.contains(parts.getLast())
            && Category.of(term.type()) == Category.STRING
            && Category.of(other.type()) == Category.NUMBER
        ? convert("regproc", "_oid", term)
        : term;
  }

  /** The term, or the object's name if PostgreSQL would give it a type such as regclass. */
  Term printed(Expression written, Term term) {
    Optional<String> type =
        term.type().oid() == Kind.OID.oid() || term.type().oid() == Kind.OID.arrayOid()
            ? objectType(written)
            : Optional.empty();
    if (type.isPresent() && term.type().kind() == Kind.ARRAY) {
      if (type.get().equals("regtype")) {
        return convert("regtype", "sout", term);
      }
      throw SqlException.unsupported("printing an array of " + type.get());
    }
    return type.map(name -> convert(name, "out", term)).orElse(term);
  }

  /** The type of the cast or the to_regclass that an expression takes its value from. */
  private static Optional<String> objectType(Expression written) {
    return switch (written) {
      case Expression.Cast cast when TypeName.of(cast.type().name()).isObjectName() ->
          Optional.of(cast.type().name());
      case Expression.Call call when call.name().startsWith("to_reg") ->
          Optional.of(call.name().substring("to_".length()));
      default ->
          sources(written).stream()
              .map(CastBinder::objectType)
              .flatMap(Optional::stream)
              .findFirst();
    };
  }

  private static List<Expression> sources(Expression written) {
    return switch (written) {
      case Expression.Call call
          when call.name()
              .matches(
                  "coalesce|nullif|greatest|least|array_agg|any_value|unnest|lag|lead|\\w+_value") ->
          call.arguments();
      case Expression.Case choice ->
          Terms.concat(
              choice.branches().stream().map(Expression.When::result).toList(),
              List.of(choice.otherwise()));
      case Expression.ArrayOf array -> array.elements();
      case Expression.Subscript subscript -> List.of(subscript.array());
      case Expression.ScalarQuery scalar -> selected(scalar.query());
      case Expression.ArrayQuery array -> selected(array.query());
      default -> List.of();
    };
  }

  private static List<Expression> selected(QueryExpression query) {
    return query.body() instanceof QueryBody.Select select
        ? select.items().stream().map(QueryBody.SelectItem::value).toList()
        : List.of();
  }

  private Term convert(String type, String direction, Term operand) {
    return new CatalogCallBinder(scope)
        .bind(type + direction, List.of(operand))
        .orElseThrow(() -> SqlException.unsupported("type " + type));
  }

  private Term explicit(Term term, SqlType type) {
    // An enum, and a file's column without values, are bound as text. So only this cast shows that
    // they are to be treated as text.
    return term.type().equals(type)
            && (scope.findings().mayBeEnum(term) || Typing.hasNoValues(term))
        ? new Term.Special(Expr.Form.CAST, List.of(term), type)
        : typing.cast(term, type, CastContext.EXPLICIT);
  }
}
