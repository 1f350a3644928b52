package dev.lanternfish.planner.cost;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.plan.TableStatistics.ColumnStatistics;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.algebra.Trials;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Estimates the relations of one statement. */
public final class Estimator {
  /** This many pairs can be tried one by one in a few seconds. */
  public static final double FEW_PAIRS = 10_000_000;

  private static final double GENERATED_ROWS = 10;
  private static final double FILE_PATH_BYTES = 100;

  private record Fetched(List<Integer> positions, TableStatistics statistics) {}

  private final StatisticsSource source;
  private final @Nullable SampledStatistics sampler;
  private final Map<Scan, Fetched> statistics = new HashMap<>();
  private final IdentityHashMap<Rel, Estimate> estimates = new IdentityHashMap<>();

  /** One that is quick enough to plan with. */
  public Estimator(StatisticsSource source) {
    this.source = source;
    this.sampler = null;
  }

  /** One that tries each scan's filter on a sample. */
  public Estimator(SampledStatistics sampler) {
    this.source = sampler.source();
    this.sampler = sampler;
  }

  /** As {@link SampledStatistics#tally}, if this estimator takes samples. */
  public Optional<SampledStatistics.Tally> tally(Rel rel, Term condition, List<Term> values) {
    return sampler == null ? Optional.empty() : sampler.tally(rel, condition, values);
  }

  public Estimate of(Rel rel) {
    Estimate estimate = estimates.get(rel);
    if (estimate == null) {
      estimate = withEveryColumn(rel, compute(rel));
      estimates.put(rel, estimate);
    }
    return estimate;
  }

  private static Estimate withEveryColumn(Rel rel, Estimate estimate) {
    Map<Variable, Estimate.Values> defined = new HashMap<>();
    Rels.defined(rel).forEach(variable -> defined.put(variable, estimate.of(variable)));
    return defined.isEmpty() ? estimate : estimate.with(defined);
  }

  public double largestSplitShare(Scan scan) {
    return source.largestSplitShare(scan);
  }

  /** The rows of the largest table that a relation reads. It may use outer variables. */
  public double largestScan(Rel rel) {
    return Rels.nodes(rel).stream()
        .filter(Rel.Scan.class::isInstance)
        .mapToDouble(scan -> of(scan).rows())
        .max()
        .orElse(0);
  }

  private Estimate compute(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> ofScan(scan, Logic.TRUE);
      case Rel.Rows rows -> new Estimate(rows.rows().size(), Map.of());
      case Rel.Filter filter when filter.input() instanceof Rel.Window window ->
          firstOfEach(window, filter.condition());
      case Rel.Filter filter when filter.input() instanceof Rel.Scan scan -> {
        Estimate read = ofScan(scan, filter.condition());
        yield tally(scan, filter.condition(), List.of())
            .map(tally -> read.withRows(tally.rows()))
            .orElseGet(() -> filtered(read, filter.condition()));
      }
      case Rel.Filter(Rel.Join join, Term condition)
          when keepsUnmatched(join, condition)
              && unmatchedShare(join).orElse(null) instanceof Double share ->
          of(join).withRows(of(join.left()).rows() * share);
      case Rel.Filter filter -> filtered(of(filter.input()), filter.condition());
      case Rel.Compute compute -> assigned(of(compute.input()), compute.assignments());
      case Rel.Aggregate aggregate -> ofAggregate(aggregate);
      case Rel.Expand expand -> ofExpand(expand);
      case Rel.Join join when join.left() instanceof Rel.TryPartners tried ->
          new TrialEstimates(this).withPartners(tried, join);
      case Rel.SumUpPartners sums -> of(Trials.owners(sums));
      case Rel.Join join -> ofJoin(join);
      case Rel.Limit limit ->
          of(limit.input())
              .withRows(
                  Math.clamp(of(limit.input()).rows() - limit.offset(), 0, (double) limit.count()));
      case Rel.Generate generate
          when sampler != null
              && new SampledSets(this).generated(generate).orElse(null)
                  instanceof Estimate sampled ->
          sampled;
      case Rel.Generate generate ->
          of(generate.input())
              .withRows(
                  of(generate.input()).rows() * generatedRows(generate.functions().getFirst()));
      case Rel.SetOperation union -> ofUnion(union);
      case Rel.Calls calls -> ofCalls(calls);
      case Rel.FirstPassing first -> {
        Estimate passing = filtered(of(first.input()), first.condition());
        yield passing.withRows(
            Math.min(
                passing.rows(),
                passing.distinct(first.partitionBy()) * first.constantCount().orElse(Limit.ALL)));
      }
      case Rel.Sort sort -> of(sort.input());
      case Rel.Cutoff cutoff -> of(cutoff.input());
      case Rel.KeepCandidates kept -> filtered(of(kept.input()), kept.test());
      case Rel.OfTrials trials -> of(trials.input());
      case Rel.Numbered numbered ->
          of(numbered.input())
              .with(Map.of(numbered.id(), Estimate.Values.ids(of(numbered.input()).rows())));
      case Rel.Barrier(Rel input, _, Rel.RowCount(long least, long most)) when sampler == null ->
          of(input)
              .withRows(Math.clamp(of(input).rows(), (double) least, (double) Math.max(1, most)));
      case Rel.Barrier barrier -> ofView(barrier.input());
      case Rel.Shared shared ->
          renamed(of(shared.query().rel()), shared.columns(), shared.variables());
      case Rel.LastRound _ -> new Estimate(GENERATED_ROWS, Map.of());
      case Rel.Recursive recursive ->
          new Estimate(
              of(recursive.start().rel()).rows()
                  + of(recursive.step().rel()).rows() * GENERATED_ROWS,
              Map.of());
      case Rel.Window window -> ofWindow(window);
    };
  }

  /** The rows in the files that a scan has to read, given the condition above it. */
  public Estimate ofScan(Rel.Scan scan, Term condition) {
    TableStatistics table = statistics(scan, condition);
    Map<Variable, Estimate.Values> columns = new HashMap<>();
    for (int i = 0; i < scan.variables().size(); i++) {
      Variable variable = scan.variables().get(i);
      ColumnStatistics column =
          table.columns().getOrDefault(scan.positions().get(i), ColumnStatistics.UNKNOWN);
      // A condition on the file has been applied already, by the choice of files.
      columns.put(
          variable,
          scan.positions().get(i) == Scan.FILE_PATH
              ? Estimate.Values.derived(1, Math.max(table.rows(), 1), FILE_PATH_BYTES)
              : values(variable.type(), column, Math.max(table.rows(), 1)));
    }
    return new Estimate(table.rows(), columns);
  }

  private TableStatistics statistics(Rel.Scan scan, Term condition) {
    Term usable =
        Logic.and(
            Logic.conjuncts(condition).stream()
                .filter(
                    conjunct ->
                        !Terms.hasCalls(conjunct)
                            && !Terms.isVolatile(conjunct)
                            && scan.variables().containsAll(Terms.variables(conjunct)))
                .toList());
    // Rules drop columns from a scan, so the key has only those of the condition.
    Scan key = Rels.toScan(scan, List.copyOf(Terms.variables(usable)), usable);
    Fetched known = statistics.get(key);
    if (known == null || !known.positions.containsAll(scan.positions())) {
      known =
          new Fetched(
              scan.positions(), source.statistics(Rels.toScan(scan, scan.variables(), usable)));
      statistics.put(key, known);
    }
    return known.statistics;
  }

  private static Estimate.Values values(SqlType type, ColumnStatistics column, double rows) {
    double distinct = column.distinctValues();
    if (Double.isNaN(distinct) && type.layout() == Layout.LONG) {
      distinct = column.max() - column.min() + 1;
    }
    boolean known = !Double.isNaN(distinct);
    return new Estimate.Values(
        known ? Math.clamp(distinct, 1, rows) : rows,
        known ? Estimate.Basis.COUNT : Estimate.Basis.MANY,
        rows,
        Double.isNaN(column.nullFraction()) ? 0 : column.nullFraction(),
        Double.isNaN(column.averageBytes())
            ? Estimate.Values.unknown(type, rows).bytes()
            : column.averageBytes(),
        column.min(),
        column.max(),
        column.shares(),
        Double.NaN);
  }

  /** A sample of one of a view's tables would count rows that the view as a whole leaves out. */
  private Estimate ofView(Rel rows) {
    if (sampler == null) {
      return of(rows);
    }
    Estimate blind = new Estimator(source).of(rows);
    return tally(rows, Logic.TRUE, List.of())
        .map(tally -> blind.withRows(tally.rows()))
        .orElse(blind);
  }

  private static Estimate renamed(Estimate input, List<Variable> columns, List<Variable> names) {
    Map<Variable, Estimate.Values> values = new HashMap<>();
    Streams.forEachPair(names.stream(), columns.stream().map(input::of), values::put);
    return new Estimate(input.rows(), values);
  }

  private static Estimate filtered(Estimate input, Term condition) {
    return input.withRows(
        Math.max(input.rows() * Selectivity.of(condition, input), Math.min(input.rows(), 1)));
  }

  private Estimate ofWindow(Rel.Window window) {
    Estimate input = of(window.input());
    if (!RowNumbers.areAllOf(window)) {
      // The parts' calls count as their group's.
      return input.with(
          window.calls().stream()
              .filter(call -> call.function().equals(Window.TEXT_PARTS))
              .collect(Collectors.toMap(Rel.WindowValue::variable, _ -> Estimate.Values.NULLS)));
    }
    double size = Math.max(1, input.rows() / Math.max(1, input.distinct(window.partitionBy())));
    return input.with(
        Maps.toMap(Rels.defined(window), number -> Estimate.Values.unknown(number.type(), size)));
  }

  private Estimate firstOfEach(Rel.Window window, Term condition) {
    Estimate input = of(window);
    long highest = RowNumbers.highestKept(window, condition);
    return highest == Limit.ALL || !RowNumbers.areAllOf(window)
        ? filtered(input, condition)
        : input.withRows(Math.min(input.rows(), input.distinct(window.partitionBy()) * highest));
  }

  private static Estimate assigned(Estimate input, List<Assignment> assignments) {
    Map<Variable, Estimate.Values> added = new HashMap<>();
    assignments.forEach(
        assignment -> added.put(assignment.variable(), input.of(assignment.value())));
    return input.with(added);
  }

  private Estimate ofExpand(Rel.Expand expand) {
    Estimate input = assigned(of(expand.input()), expand.keys());
    int sets = expand.sets().size();
    Estimate.Values index = Estimate.Values.unknown(expand.setIndex().type(), sets);
    return input.with(Map.of(expand.setIndex(), index)).withRows(input.rows() * sets);
  }

  private Estimate ofAggregate(Rel.Aggregate aggregate) {
    Estimate input = of(aggregate.input());
    double groups = aggregate.keys().isEmpty() ? 1 : input.distinct(aggregate.keyValues());
    Map<Variable, Estimate.Values> columns = new HashMap<>();
    aggregate.keys().forEach(key -> columns.put(key.variable(), input.of(key.value())));
    for (Rel.AggregateValue call : aggregate.calls()) {
      if (call.function().endsWith("_agg") && sampler != null) {
        columns.put(
            call.variable(),
            new SampledSets(this).collected(call, aggregate.input(), Math.max(groups, 1)));
      } else if (call.function().endsWith("_agg")) {
        Estimate.Values each = input.of(call.arguments().getFirst());
        double bytes =
            each.bytes() * (1 - each.nullFraction()) * input.rows() / Math.max(groups, 1);
        columns.put(
            call.variable(),
            Estimate.Values.derived(Math.max(groups, 1), Math.max(groups, 1), bytes));
      }
    }
    return new Estimate(groups, columns);
  }

  private Estimate ofJoin(Rel.Join join) {
    Estimate left = of(join.left());
    Estimate right = of(join.right());
    double matchesPerRow =
        right.rows()
            * Selectivity.ofJoin(Logic.conjuncts(join.condition()), left, right)
            * (sampler == null ? 1 : new SampledKeys(this).shareOfForeignKeyMatches(join));
    double pairs = Math.max(left.rows() * matchesPerRow, 1);
    double rows =
        switch (join.kind()) {
          case INNER -> pairs;
          case LEFT -> Math.max(pairs, left.rows());
          case RIGHT -> Math.max(pairs, right.rows());
          case FULL -> Math.max(pairs, Math.max(left.rows(), right.rows()));
          case SINGLE, MARK -> left.rows();
          case SEMI -> Math.min(pairs, left.rows());
          case ANTI -> left.rows() * unmatchedShare(join).orElse(Math.max(1 - matchesPerRow, 0.5));
          case RIGHT_SEMI, RIGHT_ANTI, IN_MARK ->
              throw new IllegalStateException("a physical join in a relation");
        };
    return (join.kind().putsOutPairs() ? left.with(right.columns()) : left).withRows(rows);
  }

  /** Whether this is NOT IN, or a left join that is tested for NULL on the right. */
  private static boolean keepsUnmatched(Rel.Join join, Term condition) {
    return Logic.not(condition).equals(join.mark())
        || (join.kind() == JoinKind.LEFT
            && Logic.is(condition, Expr.Form.IS_NULL)
            && Rels.variables(join.right()).containsAll(Terms.variables(condition)));
  }

  /**
   * The share of a join's left rows that have no partner, if this estimator takes samples. A plan
   * must not count on it, since a small error in the matches is a large one in the rest.
   */
  private Optional<Double> unmatchedShare(Rel.Join join) {
    List<Term> conjuncts = Logic.conjuncts(join.condition());
    List<Equality> keys =
        conjuncts.stream()
            .flatMap(
                one ->
                    Equality.between(one, Rels.variables(join.left()), Rels.variables(join.right()))
                        .stream())
            .toList();
    if (sampler == null || keys.isEmpty() || keys.size() < conjuncts.size()) {
      return Optional.empty();
    }
    List<Term> leftKeys = keys.stream().map(Equality::left).toList();
    List<Term> rightKeys = keys.stream().map(Equality::right).toList();
    Optional<Double> counted =
        tally(join.right(), Logic.TRUE, rightKeys)
            .filter(all -> all.weight() <= 1)
            .flatMap(
                all -> tally(join.left(), Logic.TRUE, leftKeys).map(some -> some.shareNotIn(all)));
    // Otherwise the right keys are taken to be an even draw from those of the left table.
    double domain = Selectivity.combinations(leftKeys.stream().map(of(join.left())::of).toList());
    return counted.or(
        () ->
            Optional.of(Math.max(0, 1 - of(join.right()).distinct(rightKeys) / domain))
                .filter(share -> share > 0));
  }

  private Estimate ofUnion(Rel.SetOperation union) {
    double rows = union.branches().stream().mapToDouble(branch -> of(branch.rel()).rows()).sum();
    Map<Variable, Estimate.Values> columns = new HashMap<>();
    for (int i = 0; i < union.variables().size(); i++) {
      double distinct = 0;
      double bytes = 0;
      for (Query branch : union.branches()) {
        Estimate.Values values = of(branch.rel()).of(branch.outputs().get(i));
        distinct += values.distinct();
        bytes = Math.max(bytes, values.bytes());
      }
      columns.put(
          union.variables().get(i), Estimate.Values.derived(distinct, Math.max(rows, 1), bytes));
    }
    return new Estimate(rows, columns);
  }

  private Estimate ofCalls(Rel.Calls calls) {
    List<Term> predicates =
        calls.steps().stream().map(Rel.CallStep::keep).filter(Objects::nonNull).toList();
    Estimate input = of(calls.input());
    Map<Variable, Estimate.Values> unasked =
        calls.steps().stream()
            .flatMap(step -> step.calls().stream())
            .filter(call -> input.of(call.arguments().getFirst()).isAlwaysNull())
            .collect(Collectors.toMap(Rel.CallValue::answer, _ -> Estimate.Values.NULLS));
    return filtered(input.with(unasked), Logic.and(predicates));
  }

  private static double generatedRows(Rel.Generator generator) {
    List<Term> arguments = generator.arguments();
    if (generator.function().equals("generate_series")
        && arguments.size() == 2
        && arguments.get(0) instanceof Term.Literal(_, Long first)
        && arguments.get(1) instanceof Term.Literal(_, Long last)) {
      return Math.max(0, last.doubleValue() - first + 1);
    }
    return GENERATED_ROWS;
  }
}
