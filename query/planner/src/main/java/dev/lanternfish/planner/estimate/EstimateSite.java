package dev.lanternfish.planner.estimate;

import com.google.common.collect.Lists;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An aggregate with estimates, in a plan that has been normalized and no more. */
public final class EstimateSite {
  private final Rel plan;
  private final Variable id;
  private final RowOrigins origins = RowOrigins.acrossRuns();
  private final Population population;

  private EstimateSite(Rel normalized) {
    plan = origins.throughSharedQueries(normalized);
    var aggregate = (Rel.Aggregate) nodes(plan).filter(EstimateCall::isIn).toList().getLast();
    id = idOf(aggregate);
    population = Population.of(aggregate);
  }

  /** One of those that the plan has left. */
  public static Optional<EstimateSite> next(Rel plan) {
    return nodes(plan).anyMatch(EstimateCall::isIn)
        ? Optional.of(new EstimateSite(plan))
        : Optional.empty();
  }

  /** Replaces those that no strategy has given rates. They then rank all their rows. */
  public static Rel lowerAll(Rel plan) {
    return next(plan).map(site -> lowerAll(site.lowerUncounted())).orElse(plan);
  }

  static Stream<Rel> nodes(Rel plan) {
    return SharedQueries.relations(plan).stream().flatMap(rel -> Rels.allNodes(rel).stream());
  }

  private static Variable idOf(Rel.Aggregate aggregate) {
    return aggregate.calls().getFirst().variable();
  }

  /** As {@link #lower}, with all rows drawn. */
  public Rel lowerUncounted() {
    return lower(SampleRates.ALL_ROWS, null);
  }

  /**
   * The whole plan, with a sample in this aggregate's place.
   *
   * @param sampledRows from the most rows that are taken of a stratum, those of all strata
   */
  public Rel lower(SampleRates rates, @Nullable LongUnaryOperator sampledRows) {
    // A subquery that stands in two places must stay one.
    Map<Rel, Rel> lowered = new HashMap<>();
    UnaryOperator<Rel> rule =
        node ->
            node instanceof Rel.Aggregate found && isOwn(found)
                ? lowered.computeIfAbsent(
                    found,
                    _ -> new SamplePlan(Population.of(found), origins, rates, sampledRows).result())
                : node;
    return SharedQueries.everywhere(plan, rel -> Rels.rewrite(rel, rule));
  }

  /** The rows that the most demanding estimate takes of a stratum, if all of them serve it. */
  public long fewestRows() {
    return SamplePlan.largestSize(population);
  }

  /** The rows that the least demanding one takes. */
  public long smallestSize() {
    return population.measures().stream().mapToLong(Measure::size).min().orElseThrow();
  }

  /** No more of a stratum's rows are used. */
  public long mostRows() {
    return SamplePlan.mostRows(population);
  }

  /** Whether some drawn rows may not serve an estimate, so that it needs more. */
  public boolean mayGrow() {
    return !population.measures().stream().allMatch(Measure::isFixed);
  }

  /** Whether {@link #progress} makes calls. */
  public boolean growsByAnswers() {
    return population.measures().stream()
        .filter(measure -> !measure.isFixed())
        .anyMatch(
            measure ->
                population.modelPicksRows()
                    || Terms.hasCalls(
                        measure.relative()
                            ? measure.value()
                            : Outcomes.hasValueOrFailed(measure.value())));
  }

  /**
   * Whether {@linkplain SampleRates#tentative tentative} rates would fail the plan before any call
   * and any row, so that it could begin again at no charge.
   */
  public boolean mayBeTentative() {
    Rel top = plan;
    while (top instanceof Rel.Compute compute
        && Rels.terms(compute).stream()
            .noneMatch(term -> Terms.hasCalls(term) || Terms.hasSubquery(term))) {
      top = compute.input();
    }
    return isOwn(top)
        && nodes(plan).filter(EstimateCall::isIn).count() == 1
        && population.strata().isEmpty()
        && mayGrow()
        && !growsByAnswers();
  }

  public boolean readsAnotherDatabase() {
    return nodes(population.rows())
        .anyMatch(
            node -> node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Remote);
  }

  /** Whether the aggregate is in a view whose tables the user may not read. */
  public boolean isHidden() {
    return nodes(plan)
        .filter(node -> node instanceof Rel.Barrier view && view.secret())
        .flatMap(EstimateSite::nodes)
        .anyMatch(this::isOwn);
  }

  private boolean isOwn(Rel node) {
    return EstimateCall.isIn(node) && idOf((Rel.Aggregate) node).equals(id);
  }

  /** Whether a group has a row only if the sample meets its answers. */
  public boolean mayMissGroups() {
    return population.modelPicksRows()
        && population.strata().size() + population.labels().size() > 0;
  }

  /** Whether the plan filters or sorts this aggregate's groups by their estimates. */
  public boolean picksGroups() {
    Set<Variable> derived =
        new HashSet<>(Lists.transform(population.estimates(), Rel.AggregateValue::variable));
    for (Rel node : nodes(plan).toList().reversed()) {
      if (node instanceof Rel.Compute compute) {
        compute.assignments().stream()
            .filter(one -> Terms.uses(one.value(), derived))
            .forEach(one -> derived.add(one.variable()));
      }
    }
    return population.strata().size() + population.labels().size() > 0
        && nodes(plan)
            .filter(node -> node instanceof Rel.Filter || node instanceof Rel.Sort)
            .flatMap(node -> Rels.terms(node).stream())
            .anyMatch(term -> Terms.uses(term, derived));
  }

  /**
   * Gives a hash, a size, and how many strata have both. The hash is NULL for strata of at most
   * {@code small} rows. It reads only what plain conditions and keys need.
   */
  public Query sizes(long small) {
    Steps rows = new Steps(population.rows());
    List<Assignment> keys =
        population.stratumKeys().stream().map(key -> Assignment.of("key", key)).toList();
    Assignment size = Assignment.of("size", rows.count("size", Logic.TRUE));
    Assignment hash =
        Assignment.of(
            "stratum",
            Logic.when(
                Logic.compare(size.value(), ">", Terms.bigint(small)),
                Population.hash(keys.stream().<Term>map(Assignment::variable).toList())));
    Steps strata = new Steps(rows.groupBy(keys));
    Variable alike = strata.count("strata", Logic.TRUE);
    return new Query(
        strata.groupBy(List.of(hash, size)), List.of(hash.variable(), size.variable(), alike));
  }

  /**
   * A joined row's draw is known only above the join, where the texts would have been read. This
   * reads none, and lists the tables' rows that are in drawn ones. Empty if that would spare
   * nothing.
   */
  public Optional<Query> sourceRows(SampleRates rates) {
    return Drawing.of(population, origins).sourceRows(rates);
  }

  /**
   * Gives a stratum's hash, the least part of its sample that any estimate of its groups has, and
   * whether all its drawn rows serve.
   */
  public Query progress(SampleRates rates, LongUnaryOperator sampledRows) {
    return new SamplePlan(population, origins, rates, sampledRows).progress();
  }
}
