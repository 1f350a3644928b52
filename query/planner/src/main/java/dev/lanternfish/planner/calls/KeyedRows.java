package dev.lanternfish.planner.calls;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * A numbered copy of a relation. After joins have repeated its rows, grouping by {@code keys} gives
 * each back once, in the variables that nodes above know.
 *
 * @param renamed each variable of the original, and its copy
 */
record KeyedRows(Rel rel, List<Assignment> keys, Map<Variable, Variable> renamed) {
  /**
   * The {@code linking} variables are the first keys, so rows that share partners are asked about
   * together.
   */
  static KeyedRows of(Rel original, List<Variable> linking) {
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel rows = Rels.copy(original, renamed);
    List<Assignment> keys = new ArrayList<>();
    Sets.union(new LinkedHashSet<>(linking), Rels.variables(original))
        .forEach(
            variable -> keys.add(new Assignment(variable, requireNonNull(renamed.get(variable)))));
    Variable id = new Variable("row", SqlType.BYTEA);
    keys.add(new Assignment(id.fresh(), id));
    return new KeyedRows(new Rel.Numbered(rows, id), keys, renamed);
  }

  /** A term about the original's rows, put to the copy's. */
  Term rename(Term term) {
    return Terms.substitute(term, renamed);
  }
}
