package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EnumValues;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The order of some values among which are an enum's.
 *
 * @param mixed whether other texts may be among them too
 */
record EnumOrder(List<String> labels, boolean mixed) {
  /** One order that keeps each enum's own. */
  static List<String> merge(Set<List<String>> enums) {
    List<String> all =
        enums.stream()
            .sorted(Comparator.comparing(each -> -each.size()))
            .flatMap(List::stream)
            .distinct()
            .toList();
    if (!enums.stream()
        .allMatch(each -> all.stream().filter(Set.copyOf(each)::contains).toList().equals(each))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "values of different enums have no common order: cast them to text");
    }
    return all;
  }

  Term key(Term value) {
    return call("enum_key", value);
  }

  List<Term> keys(List<Term> values) {
    return values.stream().map(this::key).toList();
  }

  /** As on the server, a comparison fails on a text that is no label. */
  List<Term> comparedKeys(List<Term> values) {
    return mixed
        ? values.stream().map(value -> call("enum_checked_key", value)).toList()
        : keys(values);
  }

  Term valueOf(Term key) {
    return call("enum_of_key", key);
  }

  /** A variable for the key of a result. Notes how the result follows from it. */
  Variable keyFor(Variable result, List<Assignment> chosen) {
    var key = new Variable("rank", result.type());
    chosen.add(new Assignment(result, valueOf(key)));
    return key;
  }

  private Term call(String function, Term value) {
    return EnumValues.canHoldLabels(value)
        ? new Term.Call(
            function,
            List.of(new Term.Literal(SqlType.arrayOf(SqlType.TEXT), labels), value),
            value.type())
        : value;
  }
}
