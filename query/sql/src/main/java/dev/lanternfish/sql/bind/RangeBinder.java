package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** There is no range type. These are the tests of a range that is built where it is tested. */
final class RangeBinder {
  private static final Set<String> OPERATORS = Set.of("@>", "<@", "&&");
  private static final Map<String, SqlType> ELEMENT_TYPES =
      Map.of(
          "int4range", SqlType.INTEGER,
          "int8range", SqlType.BIGINT,
          "numrange", SqlType.NUMERIC,
          "daterange", SqlType.DATE,
          "tsrange", SqlType.TIMESTAMP,
          "tstzrange", SqlType.TIMESTAMPTZ);

  private final Scope scope;
  private final Typing typing;

  RangeBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  static boolean applies(Expression.Infix test) {
    return OPERATORS.contains(test.operator())
        && elementType(test.operator().equals("<@") ? test.right() : test.left()) != null;
  }

  Term bind(Expression.Infix test) {
    boolean reversed = test.operator().equals("<@");
    Expression outer = reversed ? test.right() : test.left();
    Expression inner = reversed ? test.left() : test.right();
    SqlType type = requireNonNull(elementType(outer));
    List<Term> ends = ends((Call) outer, type);
    if (type.equals(elementType(inner))) {
      return call(
          test.operator().equals("&&") ? "ends_overlap" : "ends_contain",
          ends,
          ends((Call) inner, type));
    }
    Term element = scope.bind(inner);
    if (Terms.isUntyped(element)) {
      throw SqlException.unsupported("a range as a literal or parameter");
    }
    if (test.operator().equals("&&") || element.type().kind() != type.kind()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "operator %s does not exist for %s and %s"
              .formatted(test.operator(), ((Call) outer).name(), element.type().unbounded()));
    }
    return call("ends_hold", ends, List.of(element));
  }

  private Term call(String function, List<Term> first, List<Term> second) {
    return typing.call(function, Terms.concat(first, second).toArray(Term[]::new));
  }

  private static @Nullable SqlType elementType(Expression range) {
    return range instanceof Call call ? ELEMENT_TYPES.get(call.name()) : null;
  }

  private List<Term> ends(Call range, SqlType type) {
    CallBinder.checkSchema(range);
    CallBinder.checkPlain(range);
    List<Term> written = scope.bindAll(CallBinder.positional(range));
    List<Term> arguments =
        written.size() == 2 ? Terms.concat(written, List.of(Terms.text("[)"))) : written;
    List<SqlType> types = List.of(type, type, SqlType.TEXT);
    if (!Typing.fit(arguments, types)) {
      throw CallBinder.undefined(range.name(), written);
    }
    return typing.arguments(arguments, types);
  }
}
