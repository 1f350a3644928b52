package dev.lanternfish.sql.bind;

import com.google.common.primitives.Longs;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.List;
import java.util.Set;

/** Turns an expression into a typed term. */
final class ExpressionBinder {
  private static final Set<String> BYTE_ORDER_COLLATIONS =
      Set.of("default", "C", "POSIX", "ucs_basic");

  private final Scope scope;
  private final Typing typing;
  private final PredicateBinder predicates;

  ExpressionBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
    this.predicates = new PredicateBinder(scope);
  }

  Term bind(Expression expression) {
    Findings findings = scope.findings();
    return findings.nested(() -> findings.draws().watch(() -> dispatch(expression)));
  }

  private Term dispatch(Expression expression) {
    return switch (expression) {
      case Expression.ColumnName name -> scope.column(name.parts());
      case Expression.NumberLiteral number -> number(number.text());
      case Expression.UntypedLiteral literal -> untyped(literal);
      case Expression.BooleanLiteral literal -> literal.value() ? Terms.TRUE : Terms.FALSE;
      case Expression.Parameter parameter ->
          scope
              .findings()
              .repeated(scope.environment().parameters().get(parameter.number(), scope));
      case Expression.Prefix prefix -> typing.call(prefix.operator(), bind(prefix.operand()));
      case Expression.Infix infix when infix.left() instanceof Expression.Row ->
          predicates.rowComparison(infix);
      case Expression.Infix infix when RangeBinder.applies(infix) ->
          new RangeBinder(scope).bind(infix);
      case Expression.Infix infix when infix.operator().equals("||") ->
          typing.call("||", printable(infix.left()), printable(infix.right()));
      case Expression.Infix infix -> {
        Term left = bind(infix.left());
        Term right = bind(infix.right());
        CastBinder casts = new CastBinder(scope);
        yield typing.call(
            infix.operator(),
            casts.beside(infix.left(), left, right),
            casts.beside(infix.right(), right, left));
      }
      case Expression.And and -> Terms.and(conditions(and.operands(), "AND"));
      case Expression.Or or -> Terms.or(conditions(or.operands(), "OR"));
      case Expression.Not not -> Terms.not(typing.condition(bind(not.operand()), "NOT"));
      case Expression.NullTest test -> predicates.nullTest(test);
      case Expression.BooleanTest test -> predicates.booleanTest(test);
      case Expression.IsDistinct test -> predicates.isDistinct(test);
      case Expression.Between between -> predicates.between(between);
      case Expression.InList in -> predicates.inList(in);
      case Expression.QuantifiedQuery quantified -> predicates.quantified(quantified);
      case Expression.QuantifiedArray quantified -> predicates.quantified(quantified);
      case Expression.Exists exists -> exists(exists.query());
      case Expression.ScalarQuery scalar -> subquery(Term.Subquery.Kind.SCALAR, scalar.query());
      case Expression.ArrayQuery array -> subquery(Term.Subquery.Kind.ARRAY, array.query());
      case Expression.QueryColumn _ ->
          throw new IllegalStateException("a column of a subquery outside SET");
      case Expression.ArrayOf array -> array(array);
      case Expression.Case choice ->
          scope
              .level()
              .generators(scope.clause())
              .forbidIn("CASE", () -> CaseBinder.bind(choice, scope));
      case Expression.Cast cast -> new CastBinder(scope).bind(cast);
      case Expression.Collate collate -> collate(collate);
      case Expression.Subscript subscript -> subscript(subscript);
      case Expression.ArraySlice slice ->
          typing.call(
              "array_slice",
              subscripted(slice.array(), bind(slice.array())),
              slice.low() == null ? Terms.integer(1) : index(slice.low()),
              slice.high() == null ? Terms.integer(Integer.MAX_VALUE) : index(slice.high()));
      case Expression.Call call -> new CallBinder(scope).bind(call);
      case Expression.FieldOf access -> new RowBinder(scope).field(access);
      case Expression.Row _, Expression.Star _ -> throw RowBinder.refusal();
      case Expression.Default _ ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
    };
  }

  /** An operand that may be turned into text. */
  Term printable(Expression expression) {
    return new CastBinder(scope).printed(expression, bind(expression));
  }

  private List<Term> conditions(List<Expression> operands, String construct) {
    return operands.stream().map(operand -> typing.condition(bind(operand), construct)).toList();
  }

  private Term untyped(Expression.UntypedLiteral literal) {
    Term term = new Term.Literal(SqlType.UNKNOWN, literal.text());
    if (!scope.environment().stored()) {
      scope.findings().timeLiterals().noteWritten(term, literal);
    }
    return term;
  }

  private Term number(String text) {
    Long whole = Longs.tryParse(text);
    if (whole == null) {
      return typing.argument(new Term.Literal(SqlType.UNKNOWN, text), SqlType.NUMERIC);
    }
    return whole == whole.intValue() ? Terms.integer(whole) : Terms.bigint(whole);
  }

  private Term exists(QueryExpression query) {
    return Terms.exists(QueryBinder.typed(query, scope).rel());
  }

  private Term subquery(Term.Subquery.Kind kind, QueryExpression query) {
    Output output = scope.findings().draws().subquery(() -> QueryBinder.typed(query, scope));
    if (output.fields().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    Term value = output.values().getFirst();
    return new Term.Subquery(
        kind, output.rel(), kind == Term.Subquery.Kind.ARRAY ? element(value) : value);
  }

  private Term array(Expression.ArrayOf array) {
    if (array.elements().isEmpty()) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
    }
    List<Term> elements = typing.unify("ARRAY", scope.bindAll(array.elements()));
    return Terms.array(elements.stream().map(ExpressionBinder::element).toList());
  }

  static Term element(Term term) {
    if (term.type().kind() == Kind.ARRAY) {
      throw SqlException.unsupported("an array of more than one dimension");
    }
    return term;
  }

  private Term collate(Expression.Collate collate) {
    if (!BYTE_ORDER_COLLATIONS.contains(collate.collation())) {
      throw SqlException.unsupported("collation \"" + collate.collation() + "\"");
    }
    Term operand = bind(collate.operand());
    SqlType type =
        operand.type().kind() == Kind.ARRAY ? operand.type().elementType() : operand.type();
    if (!Terms.isUntyped(operand) && Category.of(type) != Category.STRING) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + type);
    }
    return operand;
  }

  private Term subscript(Expression.Subscript subscript) {
    Term written = bind(subscript.array());
    Term base = Typing.hasNoValues(written) ? typing.argument(written, SqlType.JSONB) : written;
    return base.type().kind() == Kind.JSONB
        ? typing.call(
            "#>",
            base,
            Terms.array(
                List.of(typing.cast(bind(subscript.index()), SqlType.TEXT, CastContext.EXPLICIT))))
        : typing.call("array_get", subscripted(subscript.array(), base), index(subscript.index()));
  }

  private static Term subscripted(Expression written, Term base) {
    if (written instanceof Expression.Subscript || written instanceof Expression.ArraySlice) {
      throw SqlException.unsupported("a second subscript on an array");
    }
    if (base.type().kind() != Kind.ARRAY) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type " + base.type() + " because it does not support subscripting");
    }
    return base;
  }

  private Term index(Expression index) {
    return typing.required(bind(index), SqlType.INTEGER, "an array subscript");
  }
}
