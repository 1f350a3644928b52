package dev.lanternfish.planner;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.calls.DeferCalls;
import dev.lanternfish.planner.calls.Demand;
import dev.lanternfish.planner.calls.LiftCalls;
import dev.lanternfish.planner.calls.MarkCopiedCalls;
import dev.lanternfish.planner.calls.MatchTestedRandomAnswers;
import dev.lanternfish.planner.calls.NameTestedRandomAnswers;
import dev.lanternfish.planner.calls.PaceCalls;
import dev.lanternfish.planner.calls.RaiseCostlyExists;
import dev.lanternfish.planner.calls.SkipDroppedGroups;
import dev.lanternfish.planner.calls.SkipUnjoinedGroups;
import dev.lanternfish.planner.calls.StreamLargeGroups;
import dev.lanternfish.planner.calls.StreamSharedGroups;
import dev.lanternfish.planner.calls.SubqueryByRow;
import dev.lanternfish.planner.calls.UnmatchedToAnti;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.cost.SampledStatistics;
import dev.lanternfish.planner.cost.StatisticsSource;
import dev.lanternfish.planner.explain.CallEstimator;
import dev.lanternfish.planner.explain.CallReport;
import dev.lanternfish.planner.explain.PlanText;
import dev.lanternfish.planner.explain.SiteEstimate;
import dev.lanternfish.planner.explain.UnstoppedSites;
import dev.lanternfish.planner.lists.BreakListTies;
import dev.lanternfish.planner.lists.CollectedLists;
import dev.lanternfish.planner.lists.SortQuestionLists;
import dev.lanternfish.planner.lists.SortWindowTexts;
import dev.lanternfish.planner.physical.Annotations;
import dev.lanternfish.planner.physical.PhysicalPlanner;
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
import dev.lanternfish.planner.rewrite.PruneUnused;
import dev.lanternfish.planner.rewrite.PushDownFilters;
import dev.lanternfish.planner.rewrite.PushDownLimits;
import dev.lanternfish.planner.rewrite.SealViews;
import dev.lanternfish.planner.rewrite.SpellOutOrder;
import dev.lanternfish.planner.rewrite.SplitDistinctAggregates;
import dev.lanternfish.planner.subquery.CompareWithExtremes;
import dev.lanternfish.planner.subquery.ComputeKeysOutside;
import dev.lanternfish.planner.subquery.Decorrelate;
import dev.lanternfish.planner.subquery.SimplifySubqueries;
import dev.lanternfish.planner.subquery.SplitRowMembership;
import dev.lanternfish.planner.subquery.StopRecursions;
import dev.lanternfish.planner.subquery.SubqueriesToJoins;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plans a bound query so that it makes the fewest model calls, and then so that it moves the fewest
 * rows.
 */
public final class Planner {
  /** What the planner knows about the data and the cluster. */
  public interface Environment extends StatisticsSource {
    int workers();
  }

  /** A job finds its finished pieces only if its plan is the same, whichever workers are up. */
  private static final int JOB_WORKERS = 8;

  public static final long SMALL_TABLE_ROWS = 10_000;

  private final Environment environment;
  private final long smallRows;

  public Planner(Environment environment) {
    this(environment, SMALL_TABLE_ROWS);
  }

  private Planner(Environment environment, long smallRows) {
    this.environment = environment;
    this.smallRows = smallRows;
  }

  /** Takes the most rows that are not worth sharing out among the workers. */
  public Planner withSmallTables(long rows) {
    return new Planner(environment, rows);
  }

  /**
   * Plans a query, or the writing of its rows.
   *
   * @param rowLimit the rows that the client asks for at first, or {@code Long.MAX_VALUE} for all.
   *     It may ask for more later.
   */
  public PlannedQuery plan(
      Query query, StatementContext context, @Nullable WriteTarget target, long rowLimit) {
    Demand demand = target == null ? Demand.ofClient(rowLimit) : Demand.ALL;
    List<Assignment> computed = new ArrayList<>();
    for (Term output : query.outputs()) {
      int column = computed.size();
      String name = target == null ? "column" + (column + 1) : target.columns().get(column).name();
      computed.add(Assignment.of(name, output));
    }
    Query plain =
        InlineAliases.apply(
            new Query(
                ExpandWith.apply(SortWindowTexts.apply(Rels.compute(query.rel(), computed))),
                computed.stream().<Term>map(Assignment::variable).toList()));
    List<Variable> outputs = plain.outputs().stream().map(Variable.class::cast).toList();
    Estimator estimator = new Estimator(environment);
    Rel rel = rewrite(plain.rel(), rules(context, estimator, outputs, demand));
    PlanChecker.check(rel, outputs);
    return finish(
        MarkCopiedCalls.apply(rel), outputs, target, demand.isPaced(), context, estimator);
  }

  /** Plans a relation that the rules have rewritten. */
  private PlannedQuery finish(
      Rel rel,
      List<Variable> outputs,
      @Nullable WriteTarget target,
      boolean readInPart,
      StatementContext context,
      Estimator estimator) {
    ProxySites proxySites =
        new ProxySites(
            estimator,
            (part, column) -> {
              Rel pruned = PruneUnused.apply(PushDownFilters.apply(part), List.of(column));
              return finish(pruned, List.of(column), null, false, context, estimator);
            });

    Annotations annotations = new Annotations();
    List<Fragment> fragments =
        new PhysicalPlanner(
                estimator,
                context.job() ? JOB_WORKERS : environment.workers(),
                context.job(),
                smallRows,
                annotations)
            .plan(rel, outputs, target, readInPart);
    fragments.subList(0, fragments.size() - 1).forEach(PlanChecker::check);
    PlanChecker.checkRoot(fragments.getLast(), readInPart);
    List<SiteEstimate> sites = CallEstimator.estimate(rel, estimator);
    DistributedPlan plan =
        new DistributedPlan(
            fragments,
            sites.stream().map(SiteEstimate::site).toList(),
            limitedSites(rel, readInPart),
            Math.round(sites.stream().mapToDouble(SiteEstimate::requests).sum()),
            sites.stream().map(SiteEstimate::requests).toList());
    return new PlannedQuery(
        plan,
        new PlanText(
            plan,
            annotations,
            context.timeZone(),
            SharedQueries.nodes(rel).stream()
                .noneMatch(node -> node instanceof Rel.Barrier barrier && barrier.secret())),
        sites,
        storedShare ->
            new CallReport(
                CallEstimator.estimate(
                    rel, new Estimator(new SampledStatistics(environment, context)), storedShare),
                UnstoppedSites.notes(rel, estimator)),
        () -> proxySites.find(rel, plan.limitedSites()),
        proxies ->
            finish(
                ProxySites.assign(rel, proxies), outputs, target, readInPart, context, estimator));
  }

  private static Rel rewrite(Rel rel, List<UnaryOperator<Rel>> rules) {
    Rel result = rel;
    for (UnaryOperator<Rel> rule : rules) {
      result = rule.apply(result);
    }
    return result;
  }

  private List<UnaryOperator<Rel>> rules(
      StatementContext context, Estimator estimator, List<Variable> outputs, Demand demand) {
    UnaryOperator<Rel> prune = rel -> NarrowShared.columns(rel, outputs);
    Decorrelate decorrelate = new Decorrelate(estimator);
    return List.of(
        // Leave fewer kinds of node for the other rules to know.
        everywhere(new FoldConstants(context)::apply),
        everywhere(StopRecursions::apply),
        rel -> SpellOutOrder.apply(rel, new CollectedLists(rel).reachAQuestion()),
        everywhere(LowerValues::apply),
        everywhere(LowerSetOperations::apply),
        everywhere(LowerAggregates::apply),
        everywhere(SimplifySubqueries::apply),
        everywhere(DropConstantKeys::apply),
        everywhere(PushDownLimits::apply),
        everywhere(ComputeKeysOutside::apply),
        // Filters go down before decorrelation, which copies them with the outer rows.
        everywhere(SubqueriesToJoins::apply),
        everywhere(MatchTestedRandomAnswers::apply),
        everywhere(NameTestedRandomAnswers::apply),
        rel -> SortQuestionLists.apply(rel, outputs),
        prune,
        BreakListTies::apply,
        everywhere(SealViews::apply),
        everywhere(PushDownFilters::apply),
        everywhere(RaiseCostlyExists::laterals),
        everywhere(new SubqueryByRow(estimator)::apply, demand),
        rel ->
            demand.isPaced()
                ? everywhere(decorrelate::apply).apply(rel)
                : decorrelate.applyToWhole(SharedQueries.rewrite(rel, decorrelate::apply)),
        everywhere(InlineAliases::apply),
        everywhere(PushDownFilters::apply),
        rel -> NarrowShared.rowsAndColumns(rel, outputs),
        everywhere(new SplitRowMembership(estimator, smallRows)::apply),
        everywhere(new CompareWithExtremes(estimator)::apply),
        everywhere(new SplitDistinctAggregates(estimator, smallRows)::apply),
        everywhere(UnmatchedToAnti::apply),
        everywhere(RaiseCostlyExists::apply),
        everywhere(rel -> OrderJoins.apply(rel, estimator)),
        new JoinPartitionTotals(estimator, smallRows)::apply,
        everywhere(new HashMoreJoins(estimator, smallRows)::apply),
        everywhere(rel -> SkipDroppedGroups.apply(rel, estimator)),
        everywhere(rel -> StreamLargeGroups.apply(rel, estimator)),
        rel -> StreamSharedGroups.apply(rel, estimator),
        everywhere(SkipUnjoinedGroups::apply),
        // The calls take their places last, so no other rule can move work above them.
        everywhere((rel, wanted) -> DeferCalls.apply(rel, wanted, estimator), demand),
        everywhere(PushDownFilters::apply),
        everywhere(new HashMoreJoins(estimator, smallRows)::belowCalls),
        everywhere(rel -> MatchNearest.apply(rel, demand.isPaced())),
        prune,
        everywhere(new LiftCalls()::apply),
        everywhere(new PaceCalls(estimator)::apply, demand));
  }

  private static UnaryOperator<Rel> everywhere(UnaryOperator<Rel> rule) {
    return rel -> rule.apply(SharedQueries.rewrite(rel, rule));
  }

  /** A shared query gives all its rows, whatever is wanted of the result. */
  private static UnaryOperator<Rel> everywhere(BiFunction<Rel, Demand, Rel> rule, Demand demand) {
    return rel ->
        rule.apply(SharedQueries.rewrite(rel, shared -> rule.apply(shared, Demand.ALL)), demand);
  }

  private static Set<Integer> limitedSites(Rel rel, boolean readInPart) {
    Set<Integer> sites = new HashSet<>();
    for (Rel node : SharedQueries.nodes(rel)) {
      if (node instanceof Rel.Calls calls && (readInPart || Rels.isLimited(calls))) {
        calls.steps().forEach(step -> step.calls().forEach(call -> sites.add(call.site().id())));
      }
    }
    return sites;
  }
}
