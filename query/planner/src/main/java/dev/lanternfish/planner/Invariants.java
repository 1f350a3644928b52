package dev.lanternfish.planner;

import static com.google.common.base.Verify.verify;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the passes promise each other. A breach throws a {@link VerifyException}. */
final class Invariants {
  private Invariants() {}

  /**
   * @param finished the phases whose last pass has run
   */
  static void check(Query plan, Set<Phase> finished) {
    checkScopes(plan, finished);
    for (Rel relation : SharedQueries.relations(plan.rel())) {
      List<Rel> nodes = Rels.allNodes(relation);
      for (Phase phase : finished) {
        switch (phase) {
          case NORMALIZE -> nodes.forEach(Invariants::checkNormalized);
          case DECORRELATE -> checkDecorrelated(nodes);
          case ORDER_JOINS -> nodes.forEach(Invariants::checkJoinOrdered);
          case PLACE_CALLS ->
              verify(!Rels.anyTerm(relation, Terms::hasCalls), "a model call was left in a term");
          case PACE -> nodes.forEach(Invariants::checkPaced);
        }
      }
    }
  }

  /** Every variable is computed where it is used. That holds after every pass. */
  private static void checkScopes(Query plan, Set<Phase> finished) {
    verify(
        inScope(plan.rel(), Set.of()).containsAll(Terms.variables(plan.outputs())),
        "an output is not computed");
    for (SharedQuery query : SharedQueries.of(plan.rel())) {
      // The binder does not list the outer variables of a WITH query.
      Set<Variable> outer =
          finished.contains(Phase.NORMALIZE)
              ? Set.copyOf(query.parameters())
              : Rels.free(query.rel());
      verify(
          inScope(query.rel(), outer).containsAll(query.columns()),
          "a shared column is not computed");
    }
  }

  /** Returns the node's variables. */
  private static Set<Variable> inScope(Rel node, Set<Variable> outer) {
    Set<Variable> around = new HashSet<>(outer);
    if (node instanceof Rel.Recursive recursive) {
      around.add(recursive.round());
    }
    Set<Variable> visible = new HashSet<>(around);
    for (Rel input : Rels.inputs(node)) {
      visible.addAll(inScope(input, node instanceof Rel.Join ? visible : around));
    }
    if (node instanceof Rel.Calls) {
      visible.addAll(Rels.defined(node));
    }
    for (Variable used : Terms.variables(Rels.terms(node))) {
      verify(visible.contains(used), "%s is used where it is not computed", used);
    }
    return Rels.variables(node);
  }

  private static void checkNormalized(Rel node) {
    verify(
        !(node instanceof Rel.SetOperation set) || set.kind() == Rel.SetKind.UNION_ALL,
        "a set operation is not UNION ALL");
    verify(
        !(node instanceof Rel.Rows)
            || !Rels.anyTerm(
                node, term -> Terms.hasCalls(term) || !Terms.variables(term).isEmpty()),
        "VALUES hold a call or a variable");
  }

  private static void checkDecorrelated(List<Rel> nodes) {
    Set<Variable> defined = new HashSet<>();
    for (Rel node : nodes) {
      verify(
          Rels.terms(node).stream().noneMatch(Terms::hasSubquery), "a subquery was left in a term");
      verify(!(node instanceof Rel.Join join && Rels.isLateral(join)), "a join is lateral");
      Rels.defined(node)
          .forEach(variable -> verify(defined.add(variable), "%s is defined twice", variable));
    }
  }

  /** The rules that place calls and pace them know no RIGHT join. */
  private static void checkJoinOrdered(Rel node) {
    verify(
        !(node instanceof Rel.Join join && join.kind() == JoinKind.RIGHT), "a RIGHT join was left");
  }

  private static void checkPaced(Rel node) {
    for (Rel input : Rels.inputs(node)) {
      verify(
          !(input instanceof Rel.Calls calls && calls.limit() != Long.MAX_VALUE)
              || node instanceof Rel.Limit,
          "calls have a count, and no LIMIT just above them");
    }
  }
}
