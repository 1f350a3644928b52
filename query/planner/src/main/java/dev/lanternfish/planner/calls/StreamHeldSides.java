package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.ModelPredicates;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A join holds all of one side before its first row, so a LIMIT cannot stop the model predicates
 * that must be tested there. This writes such a join in a form whose predicates the {@link Demand}
 * does reach.
 */
public record StreamHeldSides(Estimator estimator) {
  public Rel apply(Rel rel, Demand demand) {
    Rel node = demand.isPaced() ? streamed(rel, demand).orElse(rel) : rel;
    return Rels.mapInputs(node, input -> apply(input, demand.on(node, input, estimator)));
  }

  private Optional<Rel> streamed(Rel rel, Demand demand) {
    Rel.Compute values = rel instanceof Rel.Compute own ? own : new Rel.Compute(rel, List.of());
    if (!(values.input() instanceof Rel.Join join)
        || Terms.hasCalls(join.condition())
        || Terms.isAnchored(join.condition())
        || Terms.needsItsGuard(join.condition())
        || Terms.uses(join.condition(), Rels.answers(join))) {
      return Optional.empty();
    }
    return switch (join.kind()) {
      case FULL -> full(values, join, demand);
      case SEMI -> rel == join ? semi(join, demand) : Optional.empty();
      default -> Optional.empty();
    };
  }

  /** The values above the join may include the merged key of USING. */
  private Optional<Rel> full(Rel.Compute values, Rel.Join join, Demand demand) {
    List<Rel> asked = Rels.inputs(join).stream().filter(StreamHeldSides::hasPredicates).toList();
    if (asked.isEmpty()
        || (asked.size() == 1
            && demand.on(values, join, estimator).on(join, asked.getFirst(), estimator).isPaced())
        || !Rels.inputs(join).stream().allMatch(StreamHeldSides::callsCanWait)
        || !Sharing.canCopy(join)) {
      return Optional.empty();
    }
    Rel plain = Rels.mapInputs(join, ModelPredicates::leftOut);
    Estimate rows = estimator.of(plain);
    double calls =
        asked.stream()
            .mapToDouble(side -> estimator.of(ModelPredicates.leftOut(side)).rows())
            .sum();
    if (!Demand.isWorthSorting(rows.rows(), calls)
        || !rows.isWorthHolding(Rels.variables(plain), calls)) {
      return Optional.empty();
    }
    return Stream.of(join, Rels.rejoin(join, join.right(), join.left()))
        .flatMap(turned -> FullJoinAsLeft.apply(turned, values.assignments()).stream())
        .filter(rewritten -> canPaceLeftRows(rewritten, demand))
        .findFirst();
  }

  private boolean canPaceLeftRows(Rel rel, Demand demand) {
    Rel input = Rels.inputs(rel).getFirst();
    return rel instanceof Rel.Join
        ? demand.canPace(input)
        : canPaceLeftRows(input, demand.on(rel, input, estimator));
  }

  /**
   * All the left rows that meet a right row must share its random answer, so that call cannot wait
   * until after the join. The right side streams instead, with each of its keys once.
   */
  private Optional<Rel> semi(Rel.Join join, Demand demand) {
    if (!Rels.anyTerm(join.right(), Terms::takesRandomAnswer)
        || Rels.isLimited(join.right())
        || hasPredicates(join.left())) {
      return Optional.empty();
    }
    List<Assignment> keys = new ArrayList<>();
    List<Term> conditions = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(join.condition())) {
      Equality equality =
          Equality.between(conjunct, Rels.variables(join.left()), Rels.variables(join.right()))
              .orElse(null);
      if (equality == null || equality.nullsEqual()) {
        return Optional.empty();
      }
      keys.add(Assignment.of("key", equality.right()));
      conditions.add(Logic.compare(keys.getLast().variable(), "=", equality.left()));
    }
    Rel groups = new Rel.Aggregate(join.right(), keys, List.of());
    Rel inner = new Rel.Join(JoinKind.INNER, groups, join.left(), Logic.and(conditions));
    return !keys.isEmpty()
            && demand.on(inner, groups, estimator).on(groups, join.right(), estimator).isPaced()
        ? Optional.of(inner)
        : Optional.empty();
  }

  private static boolean hasPredicates(Rel side) {
    return Rels.hasCalls(PruneUnused.apply(side, List.of()));
  }

  private static boolean callsCanWait(Rel rel) {
    return !Rels.hasCalls(rel)
        || ((rel instanceof Rel.Filter
                || rel instanceof Rel.Compute
                || (rel instanceof Rel.Join join && join.kind() == JoinKind.INNER))
            && Rels.inputs(rel).stream().allMatch(StreamHeldSides::callsCanWait));
  }
}
