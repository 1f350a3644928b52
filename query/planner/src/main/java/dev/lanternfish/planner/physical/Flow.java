package dev.lanternfish.planner.physical;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.Fragment.Placement;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The top of a fragment that is still being built.
 *
 * @param columns the variable in each column of the node
 * @param hashedOn if rows were dealt to tasks by a hash, for each of its columns the variables
 *     equal to it
 * @param ordered whether the order of rows matters, which it can only with a single task
 */
record Flow(
    PlanNode node,
    List<Variable> columns,
    Placement placement,
    List<Set<Variable>> hashedOn,
    boolean ordered) {
  boolean isDistributed() {
    return placement == Placement.WORKERS;
  }

  Expr expr(Term term) {
    return Terms.toExpr(term, columns);
  }

  List<Expr> exprs(List<? extends Term> terms) {
    return terms.stream().map(this::expr).toList();
  }

  int column(Variable variable) {
    return ((Expr.ColumnRef) expr(variable)).index();
  }

  /** Whether rows that are equal in these variables are all in one task. */
  boolean keepsTogether(Collection<Variable> keys) {
    return !isDistributed()
        || (!hashedOn.isEmpty()
            && hashedOn.stream().noneMatch(equal -> Collections.disjoint(equal, keys)));
  }

  boolean hasScan() {
    return node.descendants().anyMatch(Scan.class::isInstance);
  }

  Flow withOrder(boolean nowOrdered) {
    return new Flow(node, columns, placement, hashedOn, nowOrdered);
  }

  /** Notes that each assigned variable is equal to its value. */
  Flow withAliases(List<Assignment> assignments) {
    List<Set<Variable>> widened = new ArrayList<>();
    for (Set<Variable> equal : hashedOn) {
      Set<Variable> more = new HashSet<>(equal);
      assignments.stream()
          .filter(one -> one.value() instanceof Variable value && equal.contains(value))
          .forEach(one -> more.add(one.variable()));
      widened.add(more);
    }
    return new Flow(node, columns, placement, widened, ordered);
  }
}
