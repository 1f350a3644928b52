package dev.lanternfish.planner.refresh;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.Phase;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the calls that ask all rows one question, such as that of labels from a table. It reads a
 * plan, since only the planner says in which order a question has such a list.
 */
public final class ConstantQuestions {
  private final PlannedQuery plan;
  private final List<Term.ModelAnswer> calls;
  private final Map<Variable, Term> definitions = new HashMap<>();

  /** The sides of joins that give all rows the same values. */
  private final List<Rel> sides = new ArrayList<>();

  public ConstantQuestions(PlannedQuery plan) {
    this.plan = plan;
    Query query = plan.after(Phase.DECORRELATE);
    calls = new ColumnLineage(query).calls();
    for (Rel node : SharedQueries.nodes(query.rel())) {
      if (node instanceof Rel.Compute compute) {
        definitions.putAll(Terms.definitions(compute.assignments()));
      } else if (node instanceof Rel.Join join) {
        noteSides(join);
      }
    }
  }

  private void noteSides(Rel.Join join) {
    boolean isInner = join.kind() == JoinKind.INNER;
    boolean padsAllOrNone =
        join.condition().equals(Logic.TRUE)
            && (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.SINGLE);
    if (isInner && Rels.hasAtMostOneRow(join.left()) && repeats(join.left())) {
      sides.add(join.left());
    }
    if ((isInner || padsAllOrNone)
        && (join.kind() == JoinKind.SINGLE || Rels.hasAtMostOneRow(join.right()))
        && repeats(join.right())) {
      sides.add(join.right());
    }
  }

  /** Whether it is sure to give here what it gives in the plan. */
  private static boolean repeats(Rel side) {
    return Rels.free(side).isEmpty()
        && SharedQueries.relations(side).stream()
            .noneMatch(each -> Rels.hasCalls(each) || Rels.draws(each))
        && SharedQueries.nodes(side).stream()
            .noneMatch(
                node ->
                    node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Remote);
  }

  /** Yields one row, of a call's arguments after its text. Empty if rows may differ in them. */
  public Optional<PlannedQuery> of(int written) {
    return calls.stream()
        .filter(call -> call.written() == written)
        .findFirst()
        .flatMap(call -> over(call.arguments().subList(1, call.arguments().size())))
        .map(query -> plan.part(Phase.DECORRELATE, query));
  }

  private Optional<Query> over(List<Term> arguments) {
    List<Term> values = arguments.stream().map(this::resolve).toList();
    Set<Variable> lacking = new HashSet<>(Terms.variables(values));
    Rel row = Rel.ONE_ROW;
    for (Rel side : sides) {
      if (!Collections.disjoint(Rels.variables(side), lacking)) {
        lacking.removeAll(Rels.variables(side));
        row = new Rel.Join(JoinKind.SINGLE, row, side, Logic.TRUE);
      }
    }
    if (!lacking.isEmpty()
        || values.stream().anyMatch(value -> Terms.hasCalls(value) || Terms.isVolatile(value))) {
      return Optional.empty();
    }
    List<Assignment> named = values.stream().map(value -> Assignment.of("value", value)).toList();
    return Optional.of(
        new Query(
            Rels.compute(row, named), named.stream().<Term>map(Assignment::variable).toList()));
  }

  private Term resolve(Term term) {
    return Terms.rewrite(
        term,
        part ->
            part instanceof Variable variable
                    && sides.stream().noneMatch(side -> Rels.variables(side).contains(variable))
                    && definitions.get(variable) instanceof Term value
                    && Terms.canInline(value)
                ? resolve(value)
                : part);
  }
}
