package dev.lanternfish.sql.bind;

import dev.lanternfish.plan.logical.Term;
import java.util.List;

/**
 * A row that is used as one value.
 *
 * @param present true, or NULL where an outer join found no row
 */
record WholeRow(List<Field> fields, Term present) {
  List<Term> values() {
    return fields.stream().map(Field::value).toList();
  }

  /** The value, or NULL if there is no row. */
  Term ifPresent(Term value) {
    return present.equals(Terms.TRUE)
        ? value
        : Terms.choose(List.of(present, value), Terms.nullOf(value.type()));
  }
}
