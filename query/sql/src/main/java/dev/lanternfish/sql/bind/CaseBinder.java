package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CASE. */
final class CaseBinder {
  private CaseBinder() {}

  static Term bind(Expression.Case choice, Scope scope) {
    if (choice.operand() == null) {
      return bind(choice, null, scope);
    }
    return Draws.once(
        List.of(scope.typing().typed(scope.bind(choice.operand()))),
        scope.findings().draws()::areInSubquery,
        operand -> bind(choice, operand.getFirst(), scope));
  }

  private static Term bind(Expression.Case choice, @Nullable Term operand, Scope scope) {
    Typing typing = scope.typing();
    List<Term> conditions = new ArrayList<>();
    List<Term> results = new ArrayList<>();
    for (Expression.When branch : choice.branches()) {
      Term condition = scope.bind(branch.condition());
      conditions.add(
          operand == null
              ? typing.condition(condition, "CASE/WHEN")
              : typing.call("=", scope.findings().repeated(operand), condition));
      results.add(scope.bind(branch.result()));
    }
    // PostgreSQL weighs the ELSE first when it chooses the type.
    results.addFirst(scope.bind(choice.otherwise()));
    List<Term> unified = typing.unify("CASE", results);
    if (operand != null && conditions.size() > 1 && Typing.isVolatile(operand)) {
      return lookUp(operand, conditions, unified, typing);
    }
    List<Term> branches = new ArrayList<>();
    for (int i = 0; i < conditions.size(); i++) {
      branches.addAll(List.of(conditions.get(i), unified.get(i + 1)));
    }
    return Terms.choose(branches, unified.getFirst());
  }

  /**
   * Evaluates an operand such as {@code random()} once, by finding it in an array. Every result is
   * evaluated, so none may fail or cost a call.
   */
  private static Term lookUp(
      Term operand, List<Term> equalities, List<Term> results, Typing typing) {
    List<Term> candidates =
        equalities.stream().map(equality -> equality.arguments().getLast()).toList();
    if (candidates.stream()
            .anyMatch(
                candidate ->
                    typing.constant(candidate, "after a volatile operand of CASE, a WHEN") == null
                        && !typing.isDescribing())
        || !results.stream()
            .allMatch(
                result ->
                    result.type().kind() != Kind.ARRAY
                        && (result instanceof Variable
                            || (Typing.isConstant(result) && !Typing.isVolatile(result))))) {
      throw SqlException.unsupported(
          "after a volatile operand of CASE, anything but constants and columns");
    }
    Term place =
        typing.call("array_position", Terms.array(typing.unify("CASE", candidates)), operand);
    return typing.call(
        "array_get",
        Terms.array(results),
        typing.call("+", Terms.coalesce(List.of(place, Terms.integer(0))), Terms.integer(1)));
  }
}
