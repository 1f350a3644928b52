package dev.lanternfish.planner;

import com.google.common.base.Suppliers;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.LimitReach;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.calls.Demand;
import dev.lanternfish.planner.calls.NumberTestedRandomAnswers;
import dev.lanternfish.planner.calls.StoppedByLimits;
import dev.lanternfish.planner.cost.BlindStatistics;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.cost.NominalStatistics;
import dev.lanternfish.planner.cost.SampledStatistics;
import dev.lanternfish.planner.cost.StatisticsSource;
import dev.lanternfish.planner.estimate.EstimateAdvice;
import dev.lanternfish.planner.explain.CallEstimator;
import dev.lanternfish.planner.explain.CallReport;
import dev.lanternfish.planner.explain.PlanText;
import dev.lanternfish.planner.explain.SiteEstimate;
import dev.lanternfish.planner.explain.StoredShares;
import dev.lanternfish.planner.explain.UnstoppedSites;
import dev.lanternfish.planner.keys.EarlierKeys;
import dev.lanternfish.planner.keys.EarlierViewKeys;
import dev.lanternfish.planner.keys.KeyLayouts;
import dev.lanternfish.planner.physical.Annotations;
import dev.lanternfish.planner.physical.PhysicalPlanner;
import dev.lanternfish.planner.rewrite.PruneUnused;
import dev.lanternfish.planner.rewrite.PushDownFilters;
import dev.lanternfish.planner.rewrite.RankEnums;
import dev.lanternfish.planner.rewrite.SecretViews;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  private final @Nullable EarlierKeys earlierKeys;
  private final KeyLayouts layouts;

  public Planner(Environment environment) {
    this(environment, SMALL_TABLE_ROWS, null, KeyLayouts.NONE);
  }

  private Planner(
      Environment environment,
      long smallRows,
      @Nullable EarlierKeys earlierKeys,
      KeyLayouts layouts) {
    this.environment = environment;
    this.smallRows = smallRows;
    this.earlierKeys = earlierKeys;
    this.layouts = layouts;
  }

  public Estimator estimator() {
    return new Estimator(environment);
  }

  /** Takes the most rows that are not worth sharing out among the workers. */
  public Planner withSmallTables(long rows) {
    return new Planner(environment, rows, earlierKeys, layouts);
  }

  /** Its plans also look for random answers under these keys, unless they are null. */
  public Planner withEarlierKeys(@Nullable EarlierKeys keys) {
    return new Planner(environment, smallRows, keys, layouts);
  }

  /** Its plans make the keys of random answers of these parts, where they can. */
  public Planner withLayouts(KeyLayouts recorded) {
    return new Planner(environment, smallRows, earlierKeys, recorded);
  }

  /** What the plan of a query would make the keys of its random answers of. */
  public KeyLayouts layoutsOf(Query query, StatementContext context) {
    var pipeline = new Pipeline(context, estimator(), Demand.ALL, smallRows, false, null, layouts);
    return KeyLayouts.of(pipeline.untilKeyed(RankEnums.apply(withNamedOutputs(query, null))).rel());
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
    Query named = RankEnums.apply(withNamedOutputs(NumberTestedRandomAnswers.apply(query), target));
    Function<StatisticsSource, PlannedQuery> planWith =
        statistics ->
            planForLimits(
                named,
                target,
                new Pipeline(
                    context,
                    new Estimator(statistics),
                    demand,
                    smallRows,
                    false,
                    earlierKeys,
                    layouts));
    return SecretViews.areIn(named)
        ? planWith
            .apply(new BlindStatistics(environment))
            .shownAs(Suppliers.memoize(() -> planWith.apply(new NominalStatistics())))
        : planWith.apply(environment);
  }

  /**
   * The same plan, with prices that rest only on the rows that its barriers give. Its user must be
   * able to read all of those.
   *
   * @param run gives the rows of a plan that makes no call
   */
  public PlannedQuery priceVisibleRows(
      PlannedQuery plan,
      StatementContext context,
      Function<PlannedQuery, List<List<@Nullable Object>>> run) {
    var visible = new VisibleRows(environment, plan, run);
    var pipeline = new Pipeline(context, new Estimator(visible), Demand.ALL, smallRows);
    return visible
        .plan()
        .map(
            open ->
                new Planner(visible)
                    .planFrom(
                        Collections.nCopies(Phase.DECORRELATE.ordinal() + 2, open), null, pipeline))
        .map(plan::pricedAsVisible)
        .orElse(plan);
  }

  /** Takes the form that lets the query's LIMITs stop more calls. */
  private PlannedQuery planForLimits(
      Query named, @Nullable WriteTarget target, Pipeline streaming) {
    List<Query> streamed = streaming.finish(List.of(named));
    var stopped = new StoppedByLimits(streamed.getLast().rel(), streaming.estimator());
    // Earlier releases kept a view's random answers out of trials.
    if (!(earlierKeys instanceof EarlierViewKeys) && !stopped.keepsThePromise()) {
      Pipeline trying = streaming.withCandidatesFirst();
      List<Query> tried = trying.finish(List.of(named));
      if (stopped.isBetteredBy(tried.getLast().rel())) {
        return planFrom(tried, target, trying);
      }
    }
    return planFrom(streamed, target, streaming);
  }

  /** The same query, with a variable for each output, as the passes take it. */
  static Query withNamedOutputs(Query query, @Nullable WriteTarget target) {
    List<Assignment> computed = new ArrayList<>();
    for (Term output : query.outputs()) {
      int column = computed.size();
      String name = target == null ? "column" + (column + 1) : target.columns().get(column).name();
      computed.add(Assignment.of(name, output));
    }
    return new Query(
        Rels.compute(query.rel(), computed),
        computed.stream().<Term>map(Assignment::variable).toList());
  }

  /**
   * @param earlier the bound query, and then the plan after each phase that has run
   */
  private PlannedQuery planFrom(
      List<Query> earlier, @Nullable WriteTarget target, Pipeline pipeline) {
    List<Query> plans = pipeline.finish(earlier);
    return finish(
        plans.subList(1, plans.size()),
        target,
        pipeline.demand().isPaced(),
        pipeline,
        (phase, decision) -> {
          List<Query> kept = new ArrayList<>(plans.subList(0, phase.ordinal() + 1));
          Query open = plans.get(kept.size());
          kept.add(new Query(decision.apply(open.rel()), open.outputs()));
          return planFrom(kept, target, pipeline);
        });
  }

  /** Plans a part of a finished plan, as a query of its own. */
  private PlannedQuery planPart(Query part, Pipeline pipeline) {
    Rel pruned = PruneUnused.apply(PushDownFilters.apply(part.rel()), Pass.outputsOf(part));
    return finish(
        List.of(new Query(pruned, part.outputs())),
        null,
        false,
        pipeline,
        (_, _) -> {
          throw new IllegalStateException("a preliminary step has none of its own");
        });
  }

  /**
   * Makes the physical plan of a query that the passes are done with.
   *
   * @param logical the query after each phase
   */
  private PlannedQuery finish(
      List<Query> logical,
      @Nullable WriteTarget target,
      boolean readInPart,
      Pipeline pipeline,
      BiFunction<Phase, UnaryOperator<Rel>, PlannedQuery> resume) {
    Query query = logical.getLast();
    Rel rel = query.rel();
    List<Variable> outputs = Pass.outputsOf(query);
    StatementContext context = pipeline.context();
    Estimator estimator = pipeline.estimator();
    Invariants.check(query, EnumSet.allOf(Phase.class));

    Supplier<Estimator> sampling =
        Suppliers.memoize(() -> new Estimator(new SampledStatistics(environment, context)));
    Annotations annotations = new Annotations();
    List<Fragment> fragments =
        new PhysicalPlanner(
                estimator,
                context.workload().job() ? JOB_WORKERS : environment.workers(),
                context.workload().job(),
                smallRows,
                !(earlierKeys instanceof EarlierKeys.InPieces),
                annotations)
            .plan(rel, outputs, target, readInPart);
    fragments.subList(0, fragments.size() - 1).forEach(PacingChecker::check);
    PacingChecker.checkRoot(fragments.getLast(), readInPart);
    List<SiteEstimate> sites = CallEstimator.estimate(rel, estimator);
    DistributedPlan plan =
        new DistributedPlan(
            fragments,
            sites.stream().map(SiteEstimate::site).toList(),
            limitedSites(rel, readInPart),
            Math.round(sites.stream().mapToDouble(SiteEstimate::requests).sum()),
            sites.stream().map(SiteEstimate::requests).toList(),
            Math.round(sites.stream().mapToDouble(SiteEstimate::calls).sum()));
    return new PlannedQuery(
        plan,
        new PlanText(
            plan,
            annotations,
            context.timeZone(),
            SharedQueries.nodes(rel).stream()
                .noneMatch(node -> node instanceof Rel.Barrier barrier && barrier.secret())),
        sites,
        storedShare -> report(logical, pipeline, storedShare),
        lookUp ->
            new ProxySites(estimator, part -> planPart(part, pipeline), lookUp)
                .find(rel, stoppableSites(plan, readInPart)),
        logical,
        (phase, part) ->
            planFrom(
                Collections.nCopies(phase.ordinal() + 2, part),
                null,
                new Pipeline(context, estimator, Demand.ALL, smallRows)),
        estimator,
        sampling,
        resume);
  }

  private static Set<Integer> stoppableSites(DistributedPlan plan, boolean readInPart) {
    var reach = new LimitReach(plan);
    return Stream.concat(reach.ofLimits(), readInPart ? reach.ofClient() : Stream.empty())
        .flatMap(node -> node instanceof ModelCall call ? call.asks().stream() : Stream.empty())
        .map(ask -> ask.site().id())
        .collect(Collectors.toSet());
  }

  /** What EXPLAIN says of the calls. It reads samples of the tables. */
  private CallReport report(List<Query> logical, Pipeline pipeline, StoredShares storedShare) {
    Rel rel = logical.getLast().rel();
    var sampling = new Estimator(new SampledStatistics(environment, pipeline.context()));
    List<SiteEstimate> sites = CallEstimator.estimate(rel, sampling, storedShare);
    Map<ModelFunction, Double> calls =
        sites.stream()
            .collect(
                Collectors.toMap(each -> each.site().function(), SiteEstimate::calls, Math::max));
    return new CallReport(
        sites,
        UnstoppedSites.notes(rel, pipeline.estimator()),
        EstimateAdvice.lines(logical.getFirst().rel(), sampling, calls));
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
