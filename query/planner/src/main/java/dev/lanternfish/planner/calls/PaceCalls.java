package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.algebra.Trials;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.rewrite.ListedRows;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Lets each LIMIT stop the calls that its {@link Demand} reaches. Calls just below it are told its
 * count, and those further down are paced by it. The sorts in between move below the calls.
 *
 * <pre>
 * Limit 10                 Limit 10
 *   Sort by id, topic        Sort by id, topic, already in order by id
 *     Join                     Join
 *       Calls                    Calls paced by the LIMIT
 *         Scan                     Sort by id
 *                                    Scan
 * </pre>
 */
public record PaceCalls(Estimator estimator) {
  /**
   * A relation whose calls are paced.
   *
   * @param sortedKeys how many keys of the wanted order its rows have
   */
  private record Paced(Rel rel, int sortedKeys) {
    Rel inWhole(List<Ordering> order) {
      return sortedKeys == order.size() ? rel : new Rel.Sort(rel, order, sortedKeys);
    }
  }

  /** Takes what the client wants of the result. */
  public Rel apply(Rel rel, Demand demand) {
    return belowLimits(forClient(rel, demand));
  }

  /** The outer ones go first, since their demand may pass through those below. */
  private Rel belowLimits(Rel rel) {
    return switch (rel) {
      case Rel.Limit limit when !limit.passesDemand() ->
          Rels.mapInputs(below(limit), this::belowLimits);
      case Rel.Cutoff cutoff -> {
        Demand demand = Demand.ALL.on(cutoff, cutoff.input(), estimator);
        yield pace(cutoff.input(), demand)
            .map(rows -> Rels.withInput(cutoff, belowLimits(rows.inWhole(demand.order()))))
            .orElseGet(
                () ->
                    endsAList(cutoff.input())
                        ? Rels.mapInputs(cutoff, this::belowLimits)
                        : belowLimits(cutoff.input()));
      }
      default -> Rels.mapInputs(rel, this::belowLimits);
    };
  }

  /** Whether a list that may be endless reaches a computed count in the order of its numbers. */
  private boolean endsAList(Rel rows) {
    return switch (rows) {
      case Rel.Compute compute -> endsAList(compute.input());
      case Rel.Join join when join.kind() == JoinKind.INNER ->
          ListedRows.hasNoEnd(join)
              && join.condition().equals(Logic.TRUE)
              && Rels.inputs(join).stream().anyMatch(Rels::hasAtMostOneRow)
              && Rels.inputs(join).stream().anyMatch(this::endsAList);
      case Rel.Join join ->
          join.kind() != JoinKind.FULL
              && join.kind().keepsEveryLeftRow()
              && join.condition().equals(Logic.TRUE)
              && endsAList(join.left());
      case Rel.Window window ->
          window.partitionBy().isEmpty()
              && Rels.nodes(window).stream().anyMatch(ListedRows::mayBeEndless);
      default -> false;
    };
  }

  /**
   * Lets a client's row limit stop calls as a LIMIT above the plan would. The calls at the very top
   * hear from the client itself, down to the first that drop rows.
   */
  private Rel forClient(Rel rel, Demand demand) {
    return switch (rel) {
      case Rel.Compute compute -> Rels.withInput(compute, forClient(compute.input(), demand));
      case Rel.Calls calls when calls.steps().stream().allMatch(step -> step.keep() == null) ->
          Rels.withInput(calls, forClient(calls.input(), demand));
      case Rel.Calls calls -> Rels.withInput(calls, pacedIfReached(calls.input(), demand));
      default -> pacedIfReached(rel, demand);
    };
  }

  private Rel pacedIfReached(Rel rel, Demand demand) {
    return pace(rel, demand).map(Paced::rel).orElse(rel);
  }

  private Rel below(Rel.Limit limit) {
    Demand demand = Demand.ALL.on(limit, limit.input(), estimator);
    if (demand.isPaced() && limit.input() instanceof Rel.Calls calls) {
      Rel rows = pacedIfReached(calls.input(), demand);
      return Rels.withInput(limit, new Rel.Calls(rows, calls.steps(), demand.rows(), Pace.NONE));
    }
    return Rels.withInput(limit, pacedIfReached(limit.input(), demand));
  }

  /** Empty if the demand reaches no call. */
  private Optional<Paced> pace(Rel rel, Demand demand) {
    if (!demand.isPaced()
        || rel instanceof Rel.Cutoff
        || (rel instanceof Rel.Limit limit && !demand.passes(limit))) {
      return Optional.empty();
    }
    if (rel instanceof Rel.Sort(Rel.KeepCandidates _, _, int presorted) && presorted > 0) {
      return Optional.of(new Paced(rel, 0)).filter(_ -> demand.order().isEmpty());
    }
    if (rel instanceof Rel.KeepCandidates kept) {
      return Optional.of(kept)
          .filter(_ -> demand.order().isEmpty())
          .map(
              _ ->
                  new Paced(
                      Trials.paced(kept, pacedIfReached(Trials.candidates(kept), demand)), 0));
    }
    // A side with a LIMIT of its own has less to lose.
    return Rels.inputs(rel).stream()
        .sorted(Comparator.comparing(Rels::isLimited))
        .flatMap(input -> through(rel, input, demand).stream())
        .findFirst();
  }

  private Optional<Paced> through(Rel node, Rel input, Demand demand) {
    Demand.Step step = demand.through(node, input, estimator);
    List<Ordering> order = step.input().order();
    if (!step.input().isPaced()) {
      return Optional.empty();
    }
    if (GatedCalls.of(node).orElse(null) instanceof GatedCalls gated) {
      // Unless its rows are paced too, the gate sorts them. It need only hear how to order groups.
      Rel rows = gated.calls().input();
      Rel grouped =
          pace(rows, step.input())
              .map(paced -> paced.inWhole(order))
              .orElseGet(() -> sorted(rows, order.subList(0, step.keptKeys())));
      return Optional.of(
          new Paced(
              Rels.withInput(node, paced(gated.calls(), grouped, Pace.AHEAD)), step.keptKeys()));
    }
    Optional<Paced> below = pace(input, step.input());
    return switch (node) {
      case Rel.Calls calls -> {
        Paced rows =
            below.orElseGet(() -> new Paced(sorted(input, leniently(order)), order.size()));
        yield Optional.of(
            new Paced(
                paced(calls, rows.rel, demand.exact() ? Pace.EXACT : Pace.AHEAD), rows.sortedKeys));
      }
      case Rel.Limit limit ->
          below.map(
              rows ->
                  new Paced(
                      new Rel.Limit(rows.rel, limit.offset(), limit.count(), true),
                      step.keptKeys()));
      case Rel.Sort _ -> below.map(rows -> new Paced(rows.inWhole(order), step.keptKeys()));
      case Rel.Aggregate _, Rel.Window _, Rel.FirstPassing _ ->
          below.map(rows -> new Paced(Rels.withInput(node, rows.inWhole(order)), step.keptKeys()));
      case Rel.Join join ->
          below.map(
              rows -> {
                Rel joined =
                    Rels.rejoin(join, rows.rel, input == join.left() ? join.right() : join.left());
                // The sort does nothing unless the join spills.
                return new Paced(
                    order.isEmpty()
                        ? joined
                        : new Rel.Sort(joined, order.subList(0, rows.sortedKeys), rows.sortedKeys),
                    rows.sortedKeys);
              });
      default -> below.map(rows -> new Paced(Rels.withInput(node, rows.rel), rows.sortedKeys));
    };
  }

  private static Rel paced(Rel.Calls calls, Rel input, Pace pace) {
    return new Rel.Calls(input, calls.steps(), Limit.ALL, pace);
  }

  /**
   * A row that the calls will reject raises no error. The nodes above compute the keys again for
   * the others.
   */
  private static List<Ordering> leniently(List<Ordering> order) {
    return order.stream().map(key -> key.withValue(Terms.orNull(key.value()))).toList();
  }

  private static Rel sorted(Rel rel, List<Ordering> order) {
    return order.isEmpty() ? rel : new Rel.Sort(rel, order);
  }
}
