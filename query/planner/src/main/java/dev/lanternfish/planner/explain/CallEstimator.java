package dev.lanternfish.planner.explain;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.model.FusedQuestions;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.cost.SampledStatistics;
import dev.lanternfish.planner.cost.Selectivity;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Estimates each call site without making a call. */
public final class CallEstimator {
  private final Estimator estimator;
  private final Map<Integer, SiteEstimate> sites = new TreeMap<>();

  private final StoredShares storedShare;

  private CallEstimator(Estimator estimator, StoredShares storedShare) {
    this.storedShare = storedShare;
    this.estimator = estimator;
  }

  /** The estimates in the order of the sites' ids. */
  public static List<SiteEstimate> estimate(Rel rel, Estimator estimator) {
    return estimate(rel, estimator, StoredShares.UNKNOWN);
  }

  /**
   * @param storedShare says how much of a sample has its answers stored, if it can
   */
  public static List<SiteEstimate> estimate(
      Rel rel, Estimator estimator, StoredShares storedShare) {
    CallEstimator calls = new CallEstimator(estimator, storedShare);
    if (SharedQueries.nodes(rel).stream().anyMatch(Rel.Calls.class::isInstance)) {
      SharedQueries.relations(rel).forEach(each -> calls.visit(each, 1));
    }
    return List.copyOf(calls.sites.values());
  }

  /** Takes the share of its input that the nearest LIMIT above reads. */
  private void visit(Rel rel, double limitShare) {
    GatedCalls gated = GatedCalls.of(rel).orElse(null);
    Rel node = gated == null ? rel : gated.calls();
    if (node instanceof Rel.Calls calls) {
      add(
          calls,
          (calls.isStopped() ? limitShare : 1) * (gated == null ? 1 : shareUntilMatch(gated)));
    }
    double below =
        rel instanceof Rel.Limit limit
            ? (limit.passesDemand() ? limitShare : 1)
                * Math.min(1, limit.rowsRead() / Math.max(estimator.of(limit.input()).rows(), 1))
            : limitShare;
    Rels.inputs(node).forEach(input -> visit(input, below));
  }

  /** The share of a group's rows that come before enough have passed. */
  private double shareUntilMatch(GatedCalls gated) {
    Estimate rows = estimator.of(gated.calls());
    double size = Math.max(1, rows.rows() / Math.max(1, rows.distinct(gated.keys())));
    double passing = Math.clamp(Selectivity.of(gated.test(), rows), 1e-9, 1);
    return Math.min(1, gated.count() * (1 - Math.pow(1 - passing, size)) / passing / size);
  }

  private void add(Rel.Calls calls, double share) {
    double reaching = share;
    for (Rel.CallStep step : calls.steps()) {
      Map<Rel.CallValue, SiteEstimate> ofStep = new LinkedHashMap<>();
      for (Rel.CallValue call : step.calls()) {
        SiteEstimate all = estimate(call, calls.input(), reaching);
        // A site's count is that of all its copies.
        boolean isCopy = sites.containsKey(call.site().id());
        ofStep.put(
            call,
            storedShare.counted().get(call.site().id()) instanceof Double missing
                ? all.withUnstored(isCopy ? 0 : missing)
                : all);
      }
      countFusedTextsOnce(ofStep, estimator.of(calls.input()));
      ofStep.values().forEach(each -> sites.merge(each.site().id(), each, SiteEstimate::plus));
      reaching *=
          step.keep() == null ? 1 : Selectivity.of(step.keep(), estimator.of(calls.input()));
    }
  }

  /** The call that has most left to buy pays for the text, and takes along those that it can. */
  private static void countFusedTextsOnce(Map<Rel.CallValue, SiteEstimate> step, Estimate input) {
    List<Rel.CallValue> fused =
        step.keySet().stream()
            .filter(call -> call.site().company() > 0)
            .sorted(
                Comparator.comparingDouble(
                    call -> -requireNonNull(step.get(call)).unstored().calls()))
            .toList();
    Multiset<Rel.CallValue> requests = LinkedHashMultiset.create();
    for (Rel.CallValue call : fused) {
      Rel.CallValue first =
          requests.elementSet().stream()
              .filter(
                  other ->
                      requests.count(other) < FusedQuestions.MOST_PARTS && takesAlong(other, call))
              .findFirst()
              .orElse(call);
      requests.add(first);
      if (!first.equals(call)) {
        step.computeIfPresent(call, (_, alone) -> alone.fused(constantBytes(call, input)));
      }
    }
  }

  private static boolean takesAlong(Rel.CallValue first, Rel.CallValue other) {
    return first.site().model().equals(other.site().model())
        && first.arguments().getFirst().equals(other.arguments().getFirst())
        && (first.guard().equals(Logic.TRUE) || first.guard().equals(other.guard()));
  }

  private static double constantBytes(Rel.CallValue call, Estimate input) {
    return call.arguments().stream()
        .skip(1)
        .filter(argument -> Terms.variables(argument).isEmpty())
        .mapToDouble(argument -> input.of(argument).bytes())
        .sum();
  }

  /**
   * How many different lists of arguments there are. Statistics alone would take two tables of one
   * size for the same table, and miss their pairs.
   */
  private double combinations(Rel rel, List<Term> arguments) {
    Estimate rows = estimator.of(rel);
    Rel side =
        switch (rel) {
          case Rel.Join join -> join.left();
          case Rel.Generate generate -> generate.input();
          default -> rel;
        };
    Set<Variable> ofSide = Rels.variables(side);
    return arguments.stream()
        .collect(
            Collectors.partitioningBy(argument -> ofSide.containsAll(Terms.variables(argument))))
        .values()
        .stream()
        .filter(some -> !some.isEmpty())
        .mapToDouble(rows::distinct)
        .reduce(1, (a, b) -> a * b);
  }

  /** What a call sends if it is reached by this share of the rows. */
  private SiteEstimate estimate(Rel.CallValue call, Rel rel, double share) {
    boolean shared = call.site().model().reuseAnswers();
    Estimate input = estimator.of(rel);
    double constantBytes = constantBytes(call, input);
    SampledStatistics.Tally tally =
        estimator.tally(rel, call.guard(), call.arguments()).orElse(null);
    if (tally != null) {
      SiteEstimate all =
          SiteEstimate.of(
              call.site(),
              shared ? tally.distinct(share) : tally.rows() * share,
              tally.bytesPerRow(),
              constantBytes);
      // Where only some rows reach the call, those need not be like the sample.
      boolean known =
          shared && share == 1 && !call.site().attachments() && !tally.examples().isEmpty();
      return known
          ? all.withStored(
              storedShare.of(
                  new InputSample(call.site(), Terms.types(call.arguments()), tally.examples())))
          : all;
    }
    double rows = input.of(call.arguments().getFirst()).isAlwaysNull() ? 0 : input.rows() * share;
    double asked =
        rows
            * Selectivity.of(call.guard(), input)
            * (1 - input.of(call.arguments().getFirst()).nullFraction());
    return SiteEstimate.of(
        call.site(),
        Math.max(
            shared ? Math.min(asked, combinations(rel, call.arguments())) : asked,
            Math.min(rows, 1)),
        call.arguments().stream().mapToDouble(argument -> input.of(argument).bytes()).sum(),
        constantBytes);
  }
}
