package dev.lanternfish.sql.bind;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Signature;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tests and comparisons that are syntax, for single values and for rows. */
final class PredicateBinder {
  /** PostgreSQL compares within each of these without a cast, where we widen one side. */
  private static final List<Set<Kind>> MIXED_OPERATORS =
      List.of(
          Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT),
          Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ));

  private final Scope scope;
  private final Typing typing;
  private final Draws draws;

  PredicateBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
    this.draws = scope.findings().draws();
  }

  Term nullTest(Expression.NullTest test) {
    return Terms.and(
        new RowBinder(scope)
            .fields(test.operand()).stream()
                .map(
                    field ->
                        field instanceof Term.Literal
                            ? typing.typed(field)
                            : Typing.withClearNulls(field))
                .map(field -> test.negated() ? Terms.not(Terms.isNull(field)) : Terms.isNull(field))
                .toList());
  }

  Term booleanTest(Expression.BooleanTest test) {
    Boolean value = test.value();
    String name = value == null ? "IS UNKNOWN" : value ? "IS TRUE" : "IS FALSE";
    Term operand = scope.condition(test.operand(), name);
    return value == null
        ? Terms.isNull(operand)
        : Terms.not(Terms.isDistinct(operand, value ? Terms.TRUE : Terms.FALSE));
  }

  Term isDistinct(Expression.IsDistinct test) {
    if (scope.hasWholeRow(test.left()) && scope.hasWholeRow(test.right())) {
      return isDistinct(scope.wholeRow(test.left()), scope.wholeRow(test.right()));
    }
    return Terms.or(pairs(row(test.left()), row(test.right()), this::isDistinct));
  }

  /** The row that an outer join did not find is distinct from a row of NULLs. */
  private Term isDistinct(WholeRow left, WholeRow right) {
    FileStars.requirePlaces(Terms.concat(left.fields(), right.fields()), "a comparison of rows");
    Function<WholeRow, List<SqlType>> types =
        row -> row.values().stream().map(value -> value.type().unbounded()).toList();
    if (!types.apply(left).equals(types.apply(right))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "cannot compare rows whose columns differ in type");
    }
    return Terms.or(
        Terms.concat(
            List.of(Terms.isDistinct(left.present(), right.present())),
            pairs(left.values(), right.values(), this::isDistinct)));
  }

  private Term isDistinct(Term left, Term right) {
    Term bareNull = Terms.nullOf(SqlType.UNKNOWN);
    if (left.equals(bareNull) || right.equals(bareNull)) {
      Term tested = typing.typed(left.equals(bareNull) ? right : left);
      return Terms.not(Terms.isNull(Typing.withClearNulls(tested)));
    }
    List<Term> operands =
        typing.unify("IS DISTINCT FROM", typing.call("=", left, right).arguments());
    return Terms.isDistinct(operands.get(0), operands.get(1));
  }

  /** Its type is the left one of the operator that PostgreSQL would choose for the equality. */
  Term nullIf(Term left, Term right) {
    List<Term> compared = typing.call("=", left, right).arguments();
    SqlType type = compared.getFirst().type();
    boolean mixedOperator =
        MIXED_OPERATORS.stream()
            .anyMatch(kinds -> kinds.containsAll(List.of(left.type().kind(), type.kind())));
    Term result = typing.call("nullif", compared.toArray(Term[]::new));
    return typing.cast(result, mixedOperator ? left.type() : type, CastContext.EXPLICIT);
  }

  Term between(Expression.Between between) {
    List<Term> operand = row(between.operand());
    List<Term> low = row(between.low());
    List<Term> high = row(between.high());
    Term forward = within(operand, low, high);
    return between.symmetric()
        ? Terms.or(List.of(forward, within(again(operand), again(high), again(low))))
        : forward;
  }

  private Term within(List<Term> operand, List<Term> low, List<Term> high) {
    return Terms.and(List.of(compare(">=", operand, low), compare("<=", again(operand), high)));
  }

  /** Constants share one type and one lookup. Any other candidate is compared on its own. */
  Term inList(Expression.InList in) {
    List<Term> operand = row(in.operand());
    List<List<Term>> candidates = new ArrayList<>();
    // As in PostgreSQL, an outer query's column counts as a constant.
    Set<List<Term>> constants = Sets.newIdentityHashSet();
    for (Expression written : in.candidates()) {
      int readsBefore = scope.level().localReferences();
      List<Term> candidate = row(written);
      candidates.add(candidate);
      if (operand.size() == 1
          && candidate.size() == 1
          && scope.level().localReferences() == readsBefore) {
        constants.add(candidate);
      }
    }
    Predicate<List<Term>> isConstant = constants::contains;
    Optional<Term> lookup =
        lookup(
            operand.getFirst(),
            candidates.stream().filter(isConstant).map(List::getFirst).toList());
    Stream<Term> others =
        candidates.stream()
            .filter(candidate -> lookup.isEmpty() || !isConstant.test(candidate))
            .map(candidate -> compare("=", again(operand), candidate));
    return Terms.or(Stream.concat(lookup.stream(), others).toList());
  }

  private Optional<Term> lookup(Term operand, List<Term> constants) {
    Optional<SqlType> common =
        Casts.findCommonType(Terms.types(Terms.concat(List.of(operand), constants)));
    if (constants.size() < 2 || common.isEmpty()) {
      return Optional.empty();
    }
    // The list takes the common type, and then the operand and the list choose an operator.
    Signature equality = typing.resolve("=", List.of(operand, Terms.nullOf(common.get())));
    SqlType type = Casts.commonType("IN", equality.parameters()).unbounded();
    List<Term> operands =
        Stream.concat(
                Stream.of(operand),
                constants.stream().map(constant -> typing.argument(constant, common.get())))
            .map(term -> typing.cast(term, type, CastContext.IMPLICIT))
            .toList();
    return Optional.of(new Term.Special(Expr.Form.IN, operands, SqlType.BOOLEAN));
  }

  Term quantified(Expression.QuantifiedQuery test) {
    Output output = compared(test.query());
    // NOT IN keeps its equality, so that it can become a join.
    boolean notIn = test.all() && test.operator().equals("<>");
    Term any =
        against(
            row(test.left()),
            Term.Subquery.Kind.ANY,
            output,
            left -> {
              Term comparison = compare(notIn ? "=" : test.operator(), left, output.values());
              return test.all() && !notIn ? Terms.not(comparison) : comparison;
            });
    return test.all() ? Terms.not(any) : any;
  }

  /** A subquery that something is compared with. Its random answers belong to its own rows. */
  private Output compared(QueryExpression query) {
    Output output = draws.subquery(() -> QueryBinder.typed(query, scope));
    return output.values().stream().anyMatch(Draws::takesRandomAnswer) ? output.computed() : output;
  }

  /** The comparison is evaluated for each of the subquery's rows, so the left side draws before. */
  private Term against(
      List<Term> left, Term.Subquery.Kind kind, Output output, Function<List<Term>, Term> test) {
    checkWidth(left, output);
    return Draws.once(
        left,
        field -> draws.areIn(field) || Draws.takesRandomAnswer(field),
        values -> new Term.Subquery(kind, output.rel(), test.apply(values)));
  }

  Term quantified(Expression.QuantifiedArray test) {
    Term left = scope.bind(test.left());
    Term array = scope.bind(test.array());
    if (!Terms.isUntyped(array) && array.type().kind() != Kind.ARRAY) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    Term element = Terms.isUntyped(array) ? array : Terms.nullOf(array.type().elementType());
    List<SqlType> types = typing.resolve(test.operator(), List.of(left, element)).parameters();
    return typing.call(
        test.operator() + (test.all() ? " all" : " any"),
        typing.argument(left, types.get(0)),
        typing.argument(array, SqlType.arrayOf(types.get(1))));
  }

  Term rowComparison(Expression.Infix infix) {
    List<Term> left = row(infix.left());
    if (infix.right() instanceof Expression.ScalarQuery scalar) {
      Output output = compared(scalar.query());
      return against(
          left,
          Term.Subquery.Kind.SCALAR,
          output,
          values -> compare(infix.operator(), values, output.values()));
    }
    return compare(infix.operator(), left, row(infix.right()));
  }

  private static void checkWidth(List<Term> left, Output output) {
    FileStars.requirePlaces(output.fields(), "a comparison of rows");
    if (left.size() != output.fields().size()) {
      String amount = left.size() < output.fields().size() ? "many" : "few";
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery has too " + amount + " columns");
    }
  }

  private Term compare(String operator, List<Term> left, List<Term> right) {
    List<Term> each =
        pairs(left, right, (a, b) -> typing.condition(typing.call(operator, a, b), "a comparison"));
    if (each.size() == 1 || operator.equals("=")) {
      return Terms.and(each);
    }
    if (operator.equals("<>")) {
      return Terms.or(each);
    }
    if (!operator.matches("[<>]=?")) {
      throw SqlException.unsupported("comparing rows with " + operator);
    }
    StatementLimits.checkDepth(2 * each.size());
    return ordered(operator, left, right, each.getLast());
  }

  /** The first pair that is not equal decides, so each pair but the last is compared twice. */
  private Term ordered(String operator, List<Term> left, List<Term> right, Term last) {
    Term result = last;
    for (int i = left.size() - 2; i >= 0; i--) {
      Term rest = result;
      result =
          Draws.once(
              List.of(left.get(i), right.get(i)),
              draws::areIn,
              pair -> {
                Term equal = typing.call("=", again(pair).toArray(Term[]::new));
                Term decided = typing.call(operator.substring(0, 1), pair.toArray(Term[]::new));
                return Terms.or(List.of(decided, Terms.and(List.of(equal, rest))));
              });
    }
    return result;
  }

  private static List<Term> pairs(List<Term> left, List<Term> right, BinaryOperator<Term> combine) {
    if (left.size() != right.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    return IntStream.range(0, left.size())
        .mapToObj(i -> combine.apply(left.get(i), right.get(i)))
        .toList();
  }

  /** A row's fields, or a single value as a row of one. */
  private List<Term> row(Expression expression) {
    return expression instanceof Expression.Row row
        ? new RowBinder(scope).members(row.fields())
        : List.of(scope.bind(expression));
  }

  private List<Term> again(List<Term> terms) {
    return terms.stream().map(scope.findings()::repeated).toList();
  }
}
