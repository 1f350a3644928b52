package dev.lanternfish.planner;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.explain.SiteEstimate;
import dev.lanternfish.planner.matching.ModelJoin;
import dev.lanternfish.planner.matching.RecallPlacement;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What EXPLAIN expects of a join on {@code ai_filter} that has a {@code recall}, or could have one.
 *
 * @param rows those that would rank their partners
 * @param calls those that asking about every pair takes
 * @param costPerCall of the filter
 */
public record JoinPrice(
    RecallSite.Eligible site,
    double rows,
    double calls,
    double costPerCall,
    double embeddings,
    double embeddingCost) {
  private static final double BYTES_PER_TOKEN = 4;

  /** Empty if a price would tell of rows that a view hides. It reads samples of the tables. */
  public static List<JoinPrice> of(PlannedQuery plan) {
    if (plan.estimatedCalls() == 0) {
      return List.of();
    }
    return Rels.nodes(plan.after(RecallSite.PHASE).rel()).stream()
        .filter(Rel.Join.class::isInstance)
        .flatMap(join -> ModelJoin.filters(join).stream())
        .filter(call -> RecallPlacement.allows(plan.after(Phase.NORMALIZE).rel(), call))
        .flatMap(
            call ->
                RecallSite.of(plan, call) instanceof RecallSite.Eligible site
                    ? Stream.of(of(plan, site))
                    : Stream.empty())
        .toList();
  }

  private static JoinPrice of(PlannedQuery plan, RecallSite.Eligible site) {
    ModelJoin join = site.join();
    Estimate left = plan.sizeOf(join.join().left());
    Estimate right = plan.sizeOf(join.join().right());
    Set<CallSite> sites = RecallSite.callSites(plan, site.call());
    List<SiteEstimate> exact =
        plan.estimates().stream().filter(each -> sites.contains(each.site())).toList();
    double calls = exact.stream().mapToDouble(SiteEstimate::calls).sum();
    double bytes =
        left.rows() * left.of(join.leftText()).bytes()
            + right.rows() * right.of(join.rightText()).bytes();
    return new JoinPrice(
        site,
        join.isExists() ? left.rows() : Math.max(left.rows(), right.rows()),
        join.isExists() ? plan.sizeOf(join.pairs()).rows() : calls,
        exact.stream().mapToDouble(SiteEstimate::cost).sum() / Math.max(1, calls),
        join.embedding().isPresent() ? left.rows() + right.rows() : 0,
        join.embedding()
            .map(model -> model.cost((long) (bytes / BYTES_PER_TOKEN), 0, 0))
            .orElse(0.0));
  }
}
