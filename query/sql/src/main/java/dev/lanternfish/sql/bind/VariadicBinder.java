package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.util.List;

/** Binds a call whose last arguments come as one array: {@code concat(VARIADIC parts)}. */
record VariadicBinder(Scope scope) {
  Term bind(Call call, Expression written) {
    Typing typing = scope.typing();
    String name = call.name();
    boolean path = name.matches("jsonb?_extract_path(_text)?");
    List<Term> fixed = scope.bindAll(call.arguments());
    Term array = scope.bind(written);
    int expected =
        path || name.matches("concat_ws|format")
            ? 1
            : name.matches("concat|num_(non)?nulls|jsonb?_build_(array|object)") ? 0 : -1;
    if (fixed.size() != expected || call.named().size() > 1) {
      throw CallBinder.undefined(name, Terms.concat(fixed, List.of(array)));
    }
    CallBinder.checkPlain(call);
    if (path) {
      return typing.call(
          name.endsWith("_text") ? "#>>" : "#>",
          typing.cast(
              fixed.getFirst(),
              name.startsWith("jsonb") ? SqlType.JSONB : SqlType.JSON,
              CastContext.IMPLICIT),
          array);
    }
    if (array.type().kind() != Kind.ARRAY) {
      throw new SqlException(SqlState.DATATYPE_MISMATCH, "VARIADIC argument must be an array");
    }
    return switch (name) {
      case "concat" -> typing.call("array_to_string", array, Terms.text(""));
      case "concat_ws" -> typing.call("array_to_string", array, fixed.getFirst());
      default -> typing.call(name, Terms.concat(fixed, elements(name, array)).toArray(Term[]::new));
    };
  }

  private static List<Term> elements(String function, Term array) {
    return switch (array) {
      case Term.Special listed when listed.form() == Expr.Form.ARRAY -> listed.arguments();
      case Term.Literal constant when constant.value() instanceof List<?> values ->
          values.stream()
              .<Term>map(value -> new Term.Literal(array.type().elementType(), value))
              .toList();
      default ->
          throw SqlException.unsupported(
              "VARIADIC in " + function + ", with an array whose elements are not written out,");
    };
  }
}
