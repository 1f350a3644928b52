package dev.lanternfish.planner.candidates;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rows of several relations, in their own variables. Those that a branch lacks are NULL.
 *
 * @param number each row's branch, from 0
 */
record Branches(Rel rel, Variable number) {
  static Branches of(List<Rel> branches) {
    return of(branches.stream().map(branch -> new Query(branch, List.of())).toList(), List.of());
  }

  /** With one more variable for each of the branches' outputs. */
  static Branches of(List<Query> branches, List<Variable> outputs) {
    Variable number = new Variable("branch", SqlType.BIGINT);
    Set<Variable> columns = new LinkedHashSet<>();
    branches.forEach(branch -> columns.addAll(Rels.variables(branch.rel())));
    List<Query> copies = new ArrayList<>();
    for (Query branch : branches) {
      Set<Variable> own = Rels.variables(branch.rel());
      List<Term> values = new ArrayList<>(branch.outputs());
      columns.forEach(
          column -> values.add(own.contains(column) ? column : Terms.nullOf(column.type())));
      values.add(Terms.bigint(copies.size()));
      Map<Variable, Variable> renamed = new HashMap<>();
      Rel copy = Rels.copy(branch.rel(), renamed);
      values.replaceAll(value -> Terms.substitute(value, renamed));
      copies.add(new Query(copy, values));
    }
    List<Variable> all =
        Streams.concat(outputs.stream(), columns.stream(), Stream.of(number)).toList();
    return new Branches(new Rel.SetOperation(Rel.SetKind.UNION_ALL, copies, all), number);
  }

  /** The candidates of a UNION ALL, from those of its branches. */
  static Candidates union(Rel.SetOperation union, List<Candidates> inputs) {
    Unknowns unknowns = inputs.getFirst().unknowns();
    List<Map<Variable, Term>> columns =
        Streams.zip(
                union.branches().stream(),
                inputs.stream(),
                (branch, rows) -> Maps.transformValues(union.columnsOf(branch), rows::inline))
            .toList();
    List<Variable> plain =
        union.variables().stream()
            .filter(
                variable ->
                    columns.stream()
                        .map(own -> Terms.substitute(variable, own))
                        .allMatch(value -> unknowns.isPlain(value) && Terms.cannotFail(value)))
            .toList();
    Branches all =
        of(
            Streams.zip(
                    inputs.stream(),
                    columns.stream(),
                    (rows, own) -> new Query(rows.rel(), plain.stream().map(own::get).toList()))
                .toList(),
            plain);
    Map<Variable, Term> values = new LinkedHashMap<>();
    List<Term> conditions = new ArrayList<>();
    for (int branch = 0; branch < inputs.size(); branch++) {
      conditions.add(all.ifFrom(branch, inputs.get(branch).test()));
      Term isOwn = all.isFrom(branch);
      for (Variable variable : union.variables()) {
        if (!plain.contains(variable)) {
          values.merge(
              variable,
              Terms.substitute(variable, columns.get(branch)),
              (earlier, own) -> Logic.choose(isOwn, own, earlier));
        }
      }
    }
    return Candidates.of(unknowns, all.rel).with(values).testing(conditions);
  }

  Term isFrom(int branch) {
    return Logic.compare(number, "=", Terms.bigint(branch));
  }

  /** A condition that only the rows of one branch have to meet. */
  Term ifFrom(int branch, Term condition) {
    return Logic.or(List.of(Logic.not(isFrom(branch)), condition));
  }
}
