package dev.lanternfish.planner.algebra;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Follows, from a relation upwards, what it does to a plan if that relation misses some rows. Joins
 * with {@code recall} and vector indexes may miss rows only where no node makes a false row of
 * that.
 */
public final class MissedRows {
  /** Values that sum up the rows found, such as their count. They may be shown, but not tested. */
  private final Set<Variable> totals = new HashSet<>();

  /** Whether fewer rows of this input make no false row of the node. It notes the node's totals. */
  public boolean passesOn(Rel node, Rel input) {
    boolean tests = Rels.terms(node).stream().anyMatch(this::usesTotals);
    return switch (node) {
      case Rel.Sort _, Rel.Limit _, Rel.Barrier _, Rel.Numbered _, Rel.Cutoff _ -> true;
      case Rel.Filter _, Rel.FirstPassing _, Rel.Generate _, Rel.Expand _, Rel.Calls _ -> !tests;
      case Rel.Compute compute -> {
        noteValues(compute.assignments());
        yield true;
      }
      case Rel.Shared reader -> {
        noteValues(Assignment.zip(reader.variables(), reader.columns()));
        yield true;
      }
      case Rel.SetOperation set -> {
        set.branches()
            .forEach(branch -> noteValues(Assignment.zip(set.variables(), branch.outputs())));
        yield set.kind() == Rel.SetKind.UNION_ALL || set.kind() == Rel.SetKind.UNION;
      }
      case Rel.Aggregate groups -> {
        groups.calls().forEach(value -> totals.add(value.variable()));
        yield !tests;
      }
      case Rel.Window window -> {
        // A row's number only picks among the rows found, as a LIMIT does.
        if (!RowNumbers.areAllOf(window)) {
          noteTotals(Rels.defined(window));
        }
        yield true;
      }
      case Rel.Join join ->
          !tests
              && Collections.disjoint(Rels.free(join.right()), totals)
              && switch (join.kind()) {
                case INNER, SEMI -> true;
                case RIGHT -> input.equals(join.right());
                case FULL -> false;
                default -> input.equals(join.left());
              };
      case Rel.Recursive _, Rel.LastRound _, Rel.Scan _, Rel.Rows _, Rel.OfTrials _ -> false;
    };
  }

  public void noteTotals(Collection<Variable> variables) {
    totals.addAll(variables);
  }

  public boolean usesTotals(Term term) {
    return Terms.uses(term, totals);
  }

  private void noteValues(List<Assignment> assignments) {
    assignments.stream()
        .filter(each -> usesTotals(each.value()))
        .forEach(each -> totals.add(each.variable()));
  }
}
