package dev.lanternfish.planner;

import static dev.lanternfish.planner.Pass.each;
import static dev.lanternfish.planner.Pass.whole;
import static dev.lanternfish.planner.Pass.withOutputs;

import com.google.common.base.VerifyException;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.calls.DeferCalls;
import dev.lanternfish.planner.calls.Demand;
import dev.lanternfish.planner.calls.EmbedSearchTextOnce;
import dev.lanternfish.planner.calls.LiftCalls;
import dev.lanternfish.planner.calls.MarkCopiedCalls;
import dev.lanternfish.planner.calls.MarkFusedCalls;
import dev.lanternfish.planner.calls.MatchTestedRandomAnswers;
import dev.lanternfish.planner.calls.NameTestedRandomAnswers;
import dev.lanternfish.planner.calls.PaceCalls;
import dev.lanternfish.planner.calls.RaiseCostlyExists;
import dev.lanternfish.planner.calls.SkipDroppedGroups;
import dev.lanternfish.planner.calls.SkipUnjoinedGroups;
import dev.lanternfish.planner.calls.StreamHeldSides;
import dev.lanternfish.planner.calls.StreamLargeGroups;
import dev.lanternfish.planner.calls.StreamSharedGroups;
import dev.lanternfish.planner.calls.SubqueryByRow;
import dev.lanternfish.planner.calls.UnmatchedToAnti;
import dev.lanternfish.planner.candidates.CandidatesFirst;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.estimate.DropUnreadEstimates;
import dev.lanternfish.planner.estimate.EstimateSite;
import dev.lanternfish.planner.estimate.NarrowStrata;
import dev.lanternfish.planner.keys.EarlierKeys;
import dev.lanternfish.planner.keys.KeyLayouts;
import dev.lanternfish.planner.keys.KeyRandomAnswers;
import dev.lanternfish.planner.lists.BreakListTies;
import dev.lanternfish.planner.lists.CollectedLists;
import dev.lanternfish.planner.lists.SortQuestionLists;
import dev.lanternfish.planner.lists.SortWindowTexts;
import dev.lanternfish.planner.load.MarkCastColumns;
import dev.lanternfish.planner.matching.ModelJoin;
import dev.lanternfish.planner.matching.OrderByLikeness;
import dev.lanternfish.planner.matching.RecallPlacement;
import dev.lanternfish.planner.rewrite.DeferFileReads;
import dev.lanternfish.planner.rewrite.DropConstantKeys;
import dev.lanternfish.planner.rewrite.ExpandWith;
import dev.lanternfish.planner.rewrite.FoldConstants;
import dev.lanternfish.planner.rewrite.HashMoreJoins;
import dev.lanternfish.planner.rewrite.InlineAliases;
import dev.lanternfish.planner.rewrite.JoinPartitionTotals;
import dev.lanternfish.planner.rewrite.LowerAggregates;
import dev.lanternfish.planner.rewrite.LowerSetOperations;
import dev.lanternfish.planner.rewrite.LowerValues;
import dev.lanternfish.planner.rewrite.MatchNearest;
import dev.lanternfish.planner.rewrite.NarrowShared;
import dev.lanternfish.planner.rewrite.OrderJoins;
import dev.lanternfish.planner.rewrite.PushDownFilters;
import dev.lanternfish.planner.rewrite.PushDownLimits;
import dev.lanternfish.planner.rewrite.SealViews;
import dev.lanternfish.planner.rewrite.SecretViews;
import dev.lanternfish.planner.rewrite.SpellOutOrder;
import dev.lanternfish.planner.rewrite.SplitDistinctAggregates;
import dev.lanternfish.planner.subquery.CheckRowCounts;
import dev.lanternfish.planner.subquery.CompareWithExtremes;
import dev.lanternfish.planner.subquery.ComputeKeysOutside;
import dev.lanternfish.planner.subquery.Decorrelate;
import dev.lanternfish.planner.subquery.DrawForEachRun;
import dev.lanternfish.planner.subquery.HashSoundKeys;
import dev.lanternfish.planner.subquery.SimplifySubqueries;
import dev.lanternfish.planner.subquery.SplitRowMembership;
import dev.lanternfish.planner.subquery.StopRecursions;
import dev.lanternfish.planner.subquery.SubqueriesToJoins;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The passes of each phase, in the order in which they run.
 *
 * @param demand what the client wants of the result
 * @param smallRows the most rows that are not worth sharing out among the workers
 * @param candidatesFirst whether LIMITs take the form of {@link CandidatesFirst}
 * @param earlierKeys null unless an earlier release may have stored some of the random answers
 * @param layouts what a view has made the keys of its random answers of
 */
record Pipeline(
    StatementContext context,
    Estimator estimator,
    Demand demand,
    long smallRows,
    boolean candidatesFirst,
    @Nullable EarlierKeys earlierKeys,
    KeyLayouts layouts) {
  private static final String KEYING = "KeyRandomAnswers";
  private static final Pass PRUNE = withOutputs("NarrowShared.columns", NarrowShared::columns);
  private static final Pass PUSH_DOWN_FILTERS = each("PushDownFilters", PushDownFilters::apply);

  Pipeline(StatementContext context, Estimator estimator, Demand demand, long smallRows) {
    this(context, estimator, demand, smallRows, false, null, KeyLayouts.NONE);
  }

  Pipeline withCandidatesFirst() {
    return new Pipeline(context, estimator, demand, smallRows, true, earlierKeys, layouts);
  }

  /**
   * Takes the bound query and the plan after each phase so far, and adds those after the others.
   */
  List<Query> finish(List<Query> earlier) {
    List<Query> plans = new ArrayList<>(earlier);
    while (plans.size() <= Phase.values().length) {
      plans.add(run(Phase.values()[plans.size() - 1], plans.getLast()));
    }
    return plans;
  }

  /** Takes the bound query only as far as its random calls have their keys. */
  Query untilKeyed(Query bound) {
    Query plan = run(Phase.NORMALIZE, bound);
    for (Pass pass : decorrelate()) {
      plan = pass.rewrite().apply(plan);
      if (pass.name().equals(KEYING)) {
        break;
      }
    }
    return plan;
  }

  Query run(Phase phase, Query input) {
    Query plan = input;
    for (Iterator<Pass> passes = passes(phase).iterator(); passes.hasNext(); ) {
      plan =
          run(
              passes.next(),
              plan,
              passes.hasNext() ? phase.earlier() : EnumSet.range(Phase.NORMALIZE, phase));
    }
    return plan;
  }

  /**
   * With assertions on, as in tests, it checks the result. Otherwise only a finished plan is
   * checked.
   */
  static Query run(Pass pass, Query input, Set<Phase> finished) {
    Query plan = pass.rewrite().apply(input);
    if (Pipeline.class.desiredAssertionStatus()) {
      try {
        Invariants.check(plan, finished);
      } catch (VerifyException e) {
        // It has no cause, since a client is shown only the root one.
        throw new VerifyException("after " + pass.name() + ", " + e.getMessage());
      }
    }
    return plan;
  }

  List<Pass> passes(Phase phase) {
    return switch (phase) {
      case NORMALIZE -> normalize();
      case DECORRELATE -> decorrelate();
      case ORDER_JOINS -> orderJoins();
      case PLACE_CALLS -> placeCalls();
      case PACE -> pace();
    };
  }

  private List<Pass> normalize() {
    return List.of(
        whole("SecretViews", rel -> SecretViews.apply(rel, new FoldConstants(context))),
        whole("SortWindowTexts", SortWindowTexts::apply),
        each("DrawForEachRun", DrawForEachRun::apply),
        whole("ExpandWith", ExpandWith::apply),
        whole("DeferFileReads", DeferFileReads::apply),
        whole("MarkCastColumns", MarkCastColumns::apply),
        new Pass("InlineAliases.outputs", InlineAliases::apply),
        each("FoldConstants", new FoldConstants(context)::apply),
        each("StopRecursions", StopRecursions::apply),
        whole(
            "SpellOutOrder",
            rel -> SpellOutOrder.apply(rel, new CollectedLists(rel).reachAQuestion())),
        each("LowerValues", LowerValues::apply),
        each("LowerSetOperations", LowerSetOperations::apply),
        each("LowerAggregates", LowerAggregates::apply),
        each("SimplifySubqueries", SimplifySubqueries::apply),
        each("DropConstantKeys", DropConstantKeys::apply),
        each("PushDownLimits", new PushDownLimits(!candidatesFirst)::apply),
        withOutputs("DropUnreadEstimates", DropUnreadEstimates::apply),
        each("NarrowStrata", NarrowStrata::apply),
        whole("RecallPlacement", RecallPlacement::check));
  }

  private List<Pass> decorrelate() {
    Decorrelate decorrelate = new Decorrelate(estimator);
    return List.of(
        whole("LowerEstimates", EstimateSite::lowerAll),
        each("ComputeKeysOutside", ComputeKeysOutside::apply),
        whole(
            "HashSoundKeys",
            rel -> demand.isPaced() ? rel : new HashSoundKeys(estimator, smallRows).apply(rel)),
        whole("CheckRowCounts.inSubqueries", CheckRowCounts::inSubqueries),
        each("SubqueriesToJoins", SubqueriesToJoins::apply),
        each("MatchTestedRandomAnswers", MatchTestedRandomAnswers::apply),
        each("NameTestedRandomAnswers", NameTestedRandomAnswers::apply),
        withOutputs("SortQuestionLists", SortQuestionLists::apply),
        PRUNE,
        whole("BreakListTies", BreakListTies::apply),
        each("SealViews", SealViews::apply),
        // Filters go down before decorrelation, which copies them with the outer rows.
        PUSH_DOWN_FILTERS,
        whole("CheckRowCounts", CheckRowCounts::apply),
        withOutputs(
            KEYING,
            (rel, outputs) ->
                earlierKeys instanceof EarlierKeys.InPieces(boolean runs) && !runs
                    ? EarlierKeys.InPieces.withBlankKeys(rel)
                    : layouts.apply(
                        KeyRandomAnswers.apply(rel, outputs, context.workload().job()))),
        each("RaiseCostlyExists.laterals", RaiseCostlyExists::laterals),
        withDemand(
            "SubqueryByRow",
            candidatesFirst ? (rel, _) -> rel : new SubqueryByRow(estimator)::apply),
        whole(
            "Decorrelate",
            rel ->
                demand.isPaced()
                    ? SharedQueries.everywhere(rel, decorrelate::apply)
                    : decorrelate.applyToWhole(SharedQueries.rewrite(rel, decorrelate::apply))));
  }

  private List<Pass> orderJoins() {
    return List.of(
        each("InlineAliases", InlineAliases::apply),
        PUSH_DOWN_FILTERS,
        withOutputs("NarrowShared.rowsAndColumns", NarrowShared::rowsAndColumns),
        each("SplitRowMembership", new SplitRowMembership(estimator, smallRows)::apply),
        each("CompareWithExtremes", new CompareWithExtremes(estimator)::apply),
        each("SplitDistinctAggregates", new SplitDistinctAggregates(estimator, smallRows)::apply),
        each("UnmatchedToAnti", UnmatchedToAnti::apply),
        each("RaiseCostlyExists", RaiseCostlyExists::apply),
        each("OrderJoins", rel -> OrderJoins.apply(rel, estimator)),
        whole("JoinPartitionTotals", new JoinPartitionTotals(estimator, smallRows)::apply),
        each("HashMoreJoins", new HashMoreJoins(estimator, smallRows)::apply),
        whole("SettleTies", ModelJoin::settleSides));
  }

  private List<Pass> placeCalls() {
    return List.of(
        withOutputs(
            "CandidatesFirst",
            (rel, outputs) ->
                candidatesFirst
                    ? CandidatesFirst.apply(rel, outputs, estimator, context.workload().job())
                    : rel),
        withDemand(
            "OrderByLikeness", new OrderByLikeness(estimator, context.workload().job())::apply),
        each("SkipDroppedGroups", rel -> SkipDroppedGroups.apply(rel, estimator)),
        each("StreamLargeGroups", rel -> StreamLargeGroups.apply(rel, estimator)),
        whole("StreamSharedGroups", rel -> StreamSharedGroups.apply(rel, estimator)),
        each("SkipUnjoinedGroups", SkipUnjoinedGroups::apply),
        withDemand("StreamHeldSides", new StreamHeldSides(estimator)::apply),
        withDemand("DeferCalls", (rel, wanted) -> DeferCalls.apply(rel, wanted, estimator)),
        PUSH_DOWN_FILTERS,
        each("HashMoreJoins.belowCalls", new HashMoreJoins(estimator, smallRows)::belowCalls),
        each("MatchNearest", rel -> MatchNearest.apply(rel, demand.isPaced())),
        // A job finds its finished pieces only by an unchanged plan.
        each(
            "EmbedSearchTextOnce",
            rel -> context.workload().job() ? rel : EmbedSearchTextOnce.apply(rel, estimator)),
        PRUNE,
        whole("LiftCalls", LiftCalls::apply));
  }

  private List<Pass> pace() {
    return List.of(
        withDemand("PaceCalls", new PaceCalls(estimator)::apply),
        whole("MarkCopiedCalls", MarkCopiedCalls::apply),
        whole("MarkFusedCalls", MarkFusedCalls::apply),
        whole("EarlierKeys", rel -> earlierKeys == null ? rel : earlierKeys.addTo(rel)));
  }

  /** A shared query gives all its rows, whatever is wanted of the result. */
  private Pass withDemand(String name, BiFunction<Rel, Demand, Rel> rule) {
    return whole(
        name,
        rel ->
            rule.apply(
                SharedQueries.rewrite(rel, shared -> rule.apply(shared, Demand.ALL)), demand));
  }
}
