package dev.lanternfish.planner.estimate;

import static dev.lanternfish.planner.algebra.Logic.compare;
import static dev.lanternfish.planner.algebra.Logic.when;
import static dev.lanternfish.planner.algebra.Terms.bigint;
import static dev.lanternfish.planner.estimate.Steps.and;
import static dev.lanternfish.planner.estimate.Steps.call;
import static dev.lanternfish.planner.estimate.Steps.real;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.aggregate.ConfidenceInterval.Stop;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Selectivity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an aggregate's estimates as an ordinary query of a sample. Each estimate takes a group's
 * rows in the order of their draws until it has enough. The rates only spare reading and asking
 * about the rows that come later in that order.
 *
 * <pre>
 * Compute intervals
 *   Join with each stratum's size and exact aggregates, if they are needed
 *     Aggregate hits, misses and failures, of the rows that each estimate takes
 *       Window: counts, within each group, the rows that serve each estimate
 *         Compute the model's condition and labels
 *           Window: ranks each stratum's rows by their draws
 *             Filter draw &lt; rate
 * </pre>
 */
final class SamplePlan {
  /** A stratum's sample grows no further in search of rare rows. */
  private static final long MOST_ROWS = 1_000_000;

  /**
   * One estimate's view of a row.
   *
   * @param serves whether the row counts towards the size of the estimate's sample
   * @param served how many rows of its group do, up to this one
   */
  private record Tally(Term value, Term serves, Term served) {}

  private final Population population;
  private final @Nullable LongUnaryOperator sampledRows;
  private final Rel rows;
  private final Steps steps;
  private final Map<Measure, Tally> tallies = new LinkedHashMap<>();
  private final List<Assignment> keys;
  private final Variable stratumSize = new Variable("size", SqlType.BIGINT);
  private final Term draw;
  private final Term fullRate;
  private final Term rank;
  private final Term drawn;

  /** Whether the row passes the model's condition. */
  private final Term member;

  /** Whether a failed call leaves it unknown which group the row is in. */
  private final Term unplaced;

  /**
   * @param sampledRows from the most rows that are taken of a stratum, those of all strata. Null if
   *     the strata have not been counted.
   */
  SamplePlan(
      Population population,
      RowOrigins origins,
      SampleRates rates,
      @Nullable LongUnaryOperator sampledRows) {
    this.population = population;
    this.sampledRows = sampledRows;
    Drawing drawing = Drawing.of(population, origins);
    RowOrigins.Traced traced = drawing.traced();
    rows = needsTotals() ? Sharing.rereadable(traced.rel()) : traced.rel();
    steps = new Steps(rows);

    List<Term> strata = population.stratumKeys();
    draw = drawing.keepDrawn(steps, rates);
    fullRate = rates.isFull(Population.hash(strata));
    rank = steps.countOver("rank", Logic.TRUE, strata, draw, Steps.SO_FAR);
    drawn = steps.countOver("drawn", Logic.TRUE, strata, draw, Steps.ALL_ROWS);
    steps.filter(
        expecting(largestSize(population), compare(rank, "<=", bigint(mostRows(population)))));

    Term condition = steps.withoutSubqueries(population.condition());
    member = steps.compute("member", Logic.isTrue(condition));
    keys = new ArrayList<>(population.strata());
    List<Term> failures = new ArrayList<>(List.of(Outcomes.failed(condition)));
    for (Assignment label : population.labels()) {
      Term value = steps.withoutSubqueries(label.value());
      keys.add(new Assignment(label.variable(), steps.compute("label", guarded(member, value))));
      failures.add(and(member, Outcomes.failed(value)));
    }
    unplaced = steps.compute("unplaced", Logic.or(failures));
    population.measures().forEach(measure -> tallies.put(measure, tally(measure)));
    if (rates.tentative()) {
      requireEnoughRows();
    }
  }

  private void requireEnoughRows() {
    List<Term> enough = new ArrayList<>();
    tallies.forEach(
        (measure, tally) -> {
          if (!measure.isFixed()) {
            Term all = steps.countOver("serving", tally.serves, List.of(), draw, Steps.ALL_ROWS);
            enough.add(compare(all, ">=", bigint(measure.size())));
          }
        });
    steps.filter(expecting(largestSize(population), call("sample_suffices", Logic.and(enough))));
  }

  static long largestSize(Population population) {
    return population.measures().stream().mapToLong(Measure::size).max().orElseThrow();
  }

  /** Of one stratum. */
  static long mostRows(Population population) {
    return Math.max(
        largestSize(population),
        population.measures().stream().allMatch(Measure::isFixed) ? 0 : MOST_ROWS);
  }

  private boolean needsTotals() {
    return !population.exact().isEmpty()
        || population.measures().stream()
            .anyMatch(measure -> measure.kind() == EstimateCall.Kind.COUNT);
  }

  private static Term guarded(Term condition, Term value) {
    return condition.equals(Logic.TRUE) ? value : when(condition, value);
  }

  /** The condition, marked as keeping so many rows of each stratum, by which calls are priced. */
  private Term expecting(long rowsOfEach, Term condition) {
    return sampledRows == null
        ? call(
            Selectivity.EXPECT_ROWS,
            condition,
            real((double) rowsOfEach),
            Population.hash(population.stratumKeys()))
        : call(
            Selectivity.EXPECT_ROWS, condition, real((double) sampledRows.applyAsLong(rowsOfEach)));
  }

  private Tally tally(Measure measure) {
    Term value = steps.withoutSubqueries(measure.value());
    if (measure.isFixed()) {
      return new Tally(value, member, rank);
    }
    Term serves =
        and(member, measure.relative() ? Logic.isTrue(value) : Outcomes.hasValueOrFailed(value));
    List<Term> group = keys.stream().map(Assignment::value).toList();
    return new Tally(value, serves, steps.countOver("served", serves, group, draw, Steps.SO_FAR));
  }

  /** See {@link EstimateSite#progress}. */
  Query progress() {
    List<Term> parts = new ArrayList<>(List.of(real(1)));
    List<Term> allServe = new ArrayList<>();
    tallies.forEach(
        (measure, tally) -> {
          if (!measure.isFixed()) {
            Term served = steps.count("served", tally.serves);
            parts.add(call("/", asReal(served), real((double) measure.size())));
            allServe.add(compare(served, "=", steps.count("drawn", Logic.TRUE)));
          }
        });
    Steps groups = new Steps(steps.groupBy(keys));
    // One failed row with a NULL label would make the sample grow to its limit. So such groups
    // count
    // only where there are no others, and then only the largest.
    Term part = call("least", parts.toArray(Term[]::new));
    Term labelled =
        Logic.and(
            population.labels().stream()
                .map(label -> Logic.not(Logic.isNull(label.variable())))
                .toList());
    Assignment stratum =
        Assignment.of(
            "stratum",
            Population.hash(population.strata().stream().<Term>map(Assignment::variable).toList()));
    List<Term> outputs =
        List.of(
            stratum.variable(),
            Logic.coalesce(groups.total("min", part, labelled), groups.total("max", part)),
            groups.total("bool_and", Logic.and(allServe)));
    return new Query(groups.groupBy(List.of(stratum)), outputs);
  }

  private static Term asReal(Term count) {
    return new Term.Special(Expr.Form.CAST, List.of(count), SqlType.DOUBLE);
  }

  /** Defines the variables of the aggregate that it replaces. */
  Rel result() {
    Map<Measure, IntFunction<Term>> intervals = new HashMap<>();
    tallies.forEach((measure, tally) -> intervals.put(measure, interval(measure, tally)));
    List<Assignment> results = new ArrayList<>();
    for (Rel.AggregateValue call : population.estimates()) {
      int end = EstimateCall.endOf(call).compareTo(EstimateCall.End.ESTIMATE);
      results.add(
          new Assignment(
              call.variable(),
              requireNonNull(intervals.get(Measure.of(EstimateCall.of(call)))).apply(end)));
    }
    Term met =
        keys.isEmpty() || member.equals(Logic.TRUE)
            ? Logic.TRUE
            : compare(steps.count("members", member), ">", bigint(0));
    Rel groups = Rels.filter(steps.groupBy(keys), List.of(met));
    return new Rel.Compute(needsTotals() ? withTotals(groups) : groups, results);
  }

  /** The unplaced rows of the stratum up to each row, and all that the estimate could take. */
  private List<Term> countUnplaced(Measure measure) {
    Term inReach =
        measure.isFixed() ? when(unplaced, compare(rank, "<=", bigint(measure.size()))) : unplaced;
    return Stream.of(Steps.SO_FAR, Steps.ALL_ROWS)
        .map(
            frame ->
                unplaced.equals(Logic.FALSE)
                    ? bigint(0)
                    : steps.countOver("unplaced", inReach, population.stratumKeys(), draw, frame))
        .toList();
  }

  /** Gives the low end for -1, the estimate for 0 and the high end for 1. */
  private IntFunction<Term> interval(Measure measure, Tally tally) {
    List<Term> unplacedRows = countUnplaced(measure);
    Term size = bigint(measure.size());
    Term reach = measure.isFixed() ? size : bigint(mostRows(population));
    Term allDrawn = and(fullRate, compare(drawn, "<=", reach));
    Term taken =
        measure.relative()
            // Up to the last hit that is needed, unless the whole stratum has been asked about.
            ? and(
                member,
                Logic.or(
                    List.of(
                        allDrawn,
                        compare(tally.served, "<", size),
                        and(compare(tally.served, "=", size), tally.serves))))
            : expecting(
                measure.size(),
                steps.compute("taken", and(compare(tally.served, "<=", size), tally.serves)));
    Term value = steps.compute("value", when(taken, checked(measure, tally.value)));

    Term served = steps.count("served", tally.serves);
    Term exact =
        and(
            Logic.coalesce(steps.total("bool_and", allDrawn), Logic.TRUE),
            measure.relative() || measure.isFixed() ? Logic.TRUE : compare(served, "<=", size));
    // Whether the sample ends at the group's last row that was taken, and not with the drawn rows.
    Term cut = measure.isFixed() ? Logic.FALSE : and(Logic.not(exact), compare(served, ">=", size));
    Term stop =
        Logic.choose(
            exact,
            ordinal(Stop.ALL_ROWS),
            Logic.choose(
                cut,
                ordinal(measure.relative() ? Stop.ENOUGH_HITS : Stop.ENOUGH_ROWS),
                ordinal(Stop.ENOUGH_ROWS)));

    Term failed = steps.compute("failed", when(taken, Outcomes.failed(tally.value)));
    Term known = Logic.not(Logic.isTrue(failed));
    Term unknown =
        call(
            "+",
            steps.count("failed", failed),
            Logic.choose(
                cut,
                highest(taken, unplacedRows.getFirst()),
                highest(Logic.TRUE, unplacedRows.getLast())));
    if (measure.kind() == EstimateCall.Kind.COUNT) {
      if (!population.modelPicksRows() && tally.value.equals(Logic.TRUE)) {
        return _ -> asReal(stratumSize);
      }
      Term hits = steps.total("count", when(value, Logic.TRUE), known);
      Term trials =
          Logic.choose(cut, highest(taken, rank), call("least", highest(Logic.TRUE, drawn), reach));
      Term others = call("-", trials, hits);
      // The rows of the NULL label may be both hits and unplaced.
      Term doubtful = call("least", unknown, others);
      return end ->
          bound(
              "count_interval",
              end,
              stop,
              doubtful,
              hits,
              call("-", others, doubtful),
              stratumSize);
    }
    Term values = steps.total("count", value, known);
    IntFunction<Term> bound;
    if (measure.kind() == EstimateCall.Kind.SHARE) {
      Term hits = steps.total("count", when(value, Logic.TRUE), known);
      bound = end -> bound("share_interval", end, stop, unknown, hits, call("-", values, hits));
    } else {
      Term sum = Logic.coalesce(steps.total("sum", value, known), real(0));
      bound =
          end ->
              bound(
                  "mean_interval",
                  end,
                  stop,
                  unknown,
                  sum,
                  values,
                  real(measure.bounds().min()),
                  real(measure.bounds().max()));
    }
    return end -> when(compare(values, ">", bigint(0)), bound.apply(end));
  }

  private static Term checked(Measure measure, Term value) {
    return measure.kind() == EstimateCall.Kind.AVG
        ? call("within_bounds", value, real(measure.bounds().min()), real(measure.bounds().max()))
        : value;
  }

  /** The greatest of a count in a group's rows that meet a condition, or 0. */
  private Term highest(Term condition, Term count) {
    return count instanceof Term.Literal
        ? count
        : Logic.coalesce(steps.total("max", guarded(condition, count)), bigint(0));
  }

  private static Term ordinal(Stop stop) {
    return new Term.Literal(SqlType.INTEGER, (long) stop.ordinal());
  }

  private static Term bound(String function, int end, Term... arguments) {
    return new Term.Call(
        function,
        Lists.asList(new Term.Literal(SqlType.INTEGER, (long) end), arguments),
        SqlType.DOUBLE);
  }

  /** Joins each group to the size and the exact aggregates of its stratum. */
  private Rel withTotals(Rel groups) {
    List<Assignment> strata =
        population.stratumKeys().stream().map(key -> Assignment.of("key", key)).toList();
    List<Rel.AggregateValue> calls = new ArrayList<>(population.exact());
    calls.add(new Rel.AggregateValue(stratumSize, "count", List.of(), false, null, List.of()));
    Map<Variable, Variable> copies = new HashMap<>();
    Rel totals = Rels.copy(new Rel.Aggregate(rows, strata, calls), copies);
    List<Term> sameStratum = new ArrayList<>();
    for (int i = 0; i < strata.size(); i++) {
      sameStratum.add(
          Logic.notDistinct(
              population.strata().get(i).variable(),
              Terms.substitute(strata.get(i).variable(), copies)));
    }
    // Every group has a partner. For an inner join, the planner would read the rows again to check.
    return new Rel.Compute(
        new Rel.Join(JoinKind.LEFT, groups, totals, Logic.and(sameStratum)),
        calls.stream()
            .map(call -> new Assignment(call.variable(), Terms.substitute(call.variable(), copies)))
            .toList());
  }
}
