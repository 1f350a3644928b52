package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A relation and its named columns. A literal or parameter among them may still lack a type. */
record Output(Rel rel, List<Field> fields) {
  static Output of(Rel rel, List<Variable> variables) {
    return new Output(
        rel, variables.stream().map(variable -> new Field(variable.name(), variable)).toList());
  }

  List<Term> values() {
    return fields.stream().map(Field::value).toList();
  }

  List<String> names() {
    return fields.stream().map(Field::name).toList();
  }

  Query query() {
    return new Query(rel, values());
  }

  Output over(Rel other) {
    return new Output(other, fields);
  }

  /** With only its first columns. */
  Output first(int count) {
    return new Output(rel, fields.subList(0, count));
  }

  Output withValues(List<? extends Term> values) {
    return new Output(
        rel,
        IntStream.range(0, fields.size())
            .mapToObj(i -> fields.get(i).withValue(values.get(i)))
            .toList());
  }

  /** With its columns placed as these are. */
  Output placedAs(List<Field> others) {
    return new Output(rel, others).withValues(values());
  }

  /** With new names for its first columns. */
  Output renamed(String table, List<String> names) {
    if (names.size() > fields.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(table, fields.size(), names.size()));
    }
    FileStars.requirePlaces(fields.subList(0, names.size()), names, "a list of aliases");
    List<Field> renamed = new ArrayList<>(fields);
    for (int i = 0; i < names.size(); i++) {
      renamed.set(i, new Field(names.get(i), fields.get(i).value()));
    }
    return new Output(rel, renamed);
  }

  /**
   * With a new variable for each column. An outer join above can then make the column NULL, even
   * where it is a constant, and a volatile value is computed once.
   */
  Output computed() {
    List<Assignment> assignments =
        fields.stream().map(field -> Assignment.of(field.name(), field.value())).toList();
    return withValues(assignments.stream().map(Assignment::variable).toList())
        .over(new Rel.Compute(rel, assignments));
  }
}
