package dev.lanternfish.planner.calls;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes a FULL JOIN as one stream in which the rows of both sides look for their partners. The
 * model predicates of both can then wait until after the join. Each side is read twice.
 *
 * <pre>
 * Join full on a.k = b.k    Filter is_left OR no partner
 *   a                         Join left on key = key AND is_left = for_left
 *   b                           Union of a and b
 *                               Union of a and b
 * </pre>
 */
final class FullJoinAsLeft {
  private FullJoinAsLeft() {}

  /** The join's rows with these values computed. Empty if it has no key to hash. */
  static Optional<Rel> apply(Rel.Join join, List<Assignment> values) {
    Set<Variable> left = Rels.variables(join.left());
    Set<Variable> right = Rels.variables(join.right());
    List<Equality> keys = new ArrayList<>();
    List<Term> others = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(join.condition())) {
      Equality.between(conjunct, left, right)
          .filter(key -> key.left().type().equals(key.right().type()))
          .ifPresentOrElse(keys::add, () -> others.add(conjunct));
    }
    if (keys.isEmpty()) {
      return Optional.empty();
    }
    BothSides rows = BothSides.of(join, keys, join.left());
    BothSides partners = BothSides.of(join, keys, join.right());
    Map<Variable, Term> inPair = new HashMap<>();
    for (Variable column : Rels.variables(join)) {
      Term own = rows.column(column);
      Term partner = partners.column(column);
      inPair.put(
          column,
          left.contains(column)
              ? Logic.choose(rows.mark, own, partner)
              : Logic.choose(rows.mark, partner, own));
    }
    List<Term> conditions = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      conditions.add(
          keys.get(i).nullsEqual()
              ? Logic.notDistinct(rows.keys.get(i), partners.keys.get(i))
              : Logic.compare(rows.keys.get(i), "=", partners.keys.get(i)));
    }
    conditions.add(Logic.compare(rows.mark, "=", partners.mark));
    conditions.add(Terms.substitute(Logic.and(others), inPair));
    // A right row's pairs are also found from their left rows.
    Rel kept =
        new Rel.Filter(
            new Rel.Join(JoinKind.LEFT, rows.rel, partners.rel, Logic.and(conditions)),
            Logic.or(List.of(rows.mark, Logic.isNull(partners.mark))));
    left.forEach(column -> inPair.put(column, rows.column(column)));
    Rel joined =
        Rels.compute(
            kept,
            Rels.variables(join).stream()
                .map(column -> new Assignment(column, Terms.substitute(column, inPair)))
                .toList());
    // A key that is merged from both sides is known before the join, so rows can be sorted by it.
    Map<Term, Term> merged = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      if (keys.get(i) instanceof Equality(Variable first, Variable second, _)) {
        merged.put(Logic.coalesce(first, second), rows.keys.get(i));
      }
    }
    return Optional.of(
        Rels.compute(
            joined,
            values.stream()
                .map(
                    one ->
                        new Assignment(
                            one.variable(), merged.getOrDefault(one.value(), one.value())))
                .toList()));
  }

  /**
   * The rows of both sides, each with NULL in the other's columns.
   *
   * @param mark true in the rows of one side
   */
  private record BothSides(
      Rel rel, Variable mark, List<Variable> keys, Map<Variable, Variable> columns) {
    static BothSides of(Rel.Join join, List<Equality> equalities, Rel marked) {
      Variable mark = new Variable("side", SqlType.BOOLEAN);
      List<Variable> keys =
          equalities.stream().map(key -> new Variable("key", key.left().type())).toList();
      Map<Variable, Variable> columns = Maps.toMap(Rels.variables(join), Variable::fresh);
      List<Query> branches = new ArrayList<>();
      for (Rel side : Rels.inputs(join)) {
        Set<Variable> own = Rels.variables(side);
        List<Term> outputs = new ArrayList<>(List.of(side == marked ? Logic.TRUE : Logic.FALSE));
        equalities.forEach(key -> outputs.add(side == join.left() ? key.left() : key.right()));
        columns
            .keySet()
            .forEach(
                column -> outputs.add(own.contains(column) ? column : Terms.nullOf(column.type())));
        Map<Variable, Variable> renamed = new HashMap<>();
        Rel copy = Rels.copy(side, renamed);
        outputs.replaceAll(output -> Terms.substitute(output, renamed));
        branches.add(new Query(copy, outputs));
      }
      List<Variable> variables =
          Streams.concat(Stream.of(mark), keys.stream(), columns.values().stream()).toList();
      return new BothSides(
          new Rel.SetOperation(Rel.SetKind.UNION_ALL, branches, variables), mark, keys, columns);
    }

    Term column(Variable original) {
      return Terms.substitute(original, columns);
    }
  }
}
