package dev.lanternfish.planner;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.SecretViews;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Statistics for EXPLAIN's prices under row policies. A table's own statistics and samples depend
 * on its hidden rows. So each barrier is run, as its reader could run it, and stands in the plan as
 * a table of just the rows that it gives.
 */
final class VisibleRows implements Planner.Environment {
  private static final double SAMPLE_ROWS = 10_000;
  private static final double SAMPLE_BYTES = 16 << 20;

  /**
   * @param columns those that the plan uses
   * @param sample each row ends with how many times it is drawn
   */
  private record Measured(
      List<Variable> columns, long rows, double weight, List<List<@Nullable Object>> sample) {}

  private final Planner.Environment environment;
  private final PlannedQuery plan;
  private final Function<PlannedQuery, List<List<@Nullable Object>>> run;
  private final Map<ScanSource, Measured> tables = new HashMap<>();
  private final Set<Variable> used = new HashSet<>();

  VisibleRows(
      Planner.Environment environment,
      PlannedQuery plan,
      Function<PlannedQuery, List<List<@Nullable Object>>> run) {
    this.environment = environment;
    this.plan = plan;
    this.run = run;
  }

  /** The decorrelated plan over the stand-ins. Empty if some barrier cannot be run by itself. */
  Optional<Query> plan() {
    Query query = plan.after(Phase.DECORRELATE);
    List<Rel> nodes =
        SharedQueries.relations(query.rel()).stream().flatMap(VisibleRows::readersNodes).toList();
    if (!nodes.stream().filter(SecretViews::isSecret).allMatch(VisibleRows::standsAlone)) {
      return Optional.empty();
    }
    nodes.forEach(
        node ->
            used.addAll(
                Terms.variables(
                    node instanceof Rel.Shared shared ? shared.columns() : Rels.terms(node))));
    Rel open = SharedQueries.everywhere(query.rel(), this::withStandIns);
    return Optional.of(new Query(open, query.outputs())).filter(not(SecretViews::areIn));
  }

  private static Stream<Rel> readersNodes(Rel rel) {
    return Stream.concat(
        Stream.of(rel),
        SecretViews.isSecret(rel)
            ? Stream.empty()
            : Rels.inputs(rel).stream().flatMap(VisibleRows::readersNodes));
  }

  private static boolean standsAlone(Rel barrier) {
    return Rels.free(barrier).isEmpty()
        && SharedQueries.relations(barrier).stream().noneMatch(Rels::hasCalls)
        && SharedQueries.of(barrier).stream()
            .flatMap(shared -> Rels.nodes(shared.rel()).stream())
            .noneMatch(SecretViews::isSecret);
  }

  private Rel withStandIns(Rel rel) {
    if (!SecretViews.isSecret(rel)) {
      return Rels.mapInputs(rel, this::withStandIns);
    }
    // A row's place depends on the hidden rows beside it.
    Set<Variable> places = new HashSet<>();
    for (Rel node : Rels.nodes(rel)) {
      if (node instanceof Rel.Scan scan) {
        IntStream.range(0, scan.positions().size())
            .filter(i -> scan.positions().get(i) < 0)
            .forEach(i -> places.add(scan.variables().get(i)));
      }
    }
    List<Variable> all =
        Rels.variables(rel).stream()
            .sorted(Comparator.comparing(each -> !used.contains(each) || places.contains(each)))
            .toList();
    var source =
        new ScanSource.Coordinator(
            "visible rows " + tables.size(),
            all.stream().map(each -> new Column(each.name(), each.type())).toList());
    tables.put(
        source,
        measure(
            rel,
            all.stream().filter(each -> used.contains(each) && !places.contains(each)).toList()));
    return new Rel.Scan(source, all, IntStream.range(0, all.size()).boxed().toList());
  }

  private Measured measure(Rel barrier, List<Variable> columns) {
    List<Rel.AggregateValue> totals =
        new ArrayList<>(List.of(aggregate("count", List.of(), SqlType.BIGINT)));
    columns.stream()
        .filter(column -> column.type().equals(SqlType.TEXT))
        .forEach(
            text ->
                totals.add(
                    aggregate(
                        "sum",
                        List.of(new Term.Call("octet_length", List.of(text), SqlType.INTEGER)),
                        SqlType.BIGINT)));
    List<@Nullable Object> found =
        rowsOf(
                new Rel.Aggregate(barrier, List.of(), totals),
                totals.stream().map(Rel.AggregateValue::variable).toList())
            .getFirst();
    long rows = (Long) requireNonNull(found.getFirst());
    long bytes = found.stream().skip(1).mapToLong(sum -> sum instanceof Long some ? some : 0).sum();
    double weight = Math.max(1, Math.max(rows / SAMPLE_ROWS, bytes / SAMPLE_BYTES));
    return new Measured(columns, rows, weight, sample(barrier, columns, weight));
  }

  /**
   * The draw goes by the rows' values alone. Equal rows are drawn together, as often as their
   * number calls for.
   */
  private List<List<@Nullable Object>> sample(Rel barrier, List<Variable> columns, double weight) {
    Assignment digest = Assignment.of("digest", RowOrigins.digestOf(columns));
    List<Rel.AggregateValue> calls = new ArrayList<>();
    columns.forEach(column -> calls.add(aggregate("any_value", List.of(column), column.type())));
    List<Variable> outputs =
        new ArrayList<>(calls.stream().map(Rel.AggregateValue::variable).toList());
    calls.add(aggregate("count", List.of(), SqlType.BIGINT));
    Term stream =
        new Term.Call(
            "sample_stream",
            List.of(cast(digest.variable(), SqlType.TEXT), number(0)),
            SqlType.BIGINT);
    Assignment draws =
        Assignment.of(
            "draws",
            arithmetic(
                "+",
                arithmetic("/", cast(calls.getLast().variable(), SqlType.DOUBLE), number(weight)),
                arithmetic("sample_draw", stream, Terms.bigint(0))));
    outputs.add(draws.variable());
    return rowsOf(
        new Rel.Filter(
            new Rel.Compute(new Rel.Aggregate(barrier, List.of(digest), calls), List.of(draws)),
            new Term.Call(">=", List.of(draws.variable(), number(1)), SqlType.BOOLEAN)),
        outputs);
  }

  private List<List<@Nullable Object>> rowsOf(Rel rel, List<Variable> outputs) {
    return run.apply(plan.part(Phase.DECORRELATE, new Query(rel, List.copyOf(outputs))));
  }

  private static Rel.AggregateValue aggregate(String function, List<Term> arguments, SqlType type) {
    return new Rel.AggregateValue(
        new Variable(function, type), function, arguments, false, null, List.of());
  }

  private static Term arithmetic(String function, Term left, Term right) {
    return new Term.Call(function, List.of(left, right), SqlType.DOUBLE);
  }

  private static Term cast(Term value, SqlType type) {
    return new Term.Special(Expr.Form.CAST, List.of(value), type);
  }

  private static Term number(double value) {
    return new Term.Literal(SqlType.DOUBLE, value);
  }

  /** The drawn rows, with the columns at these positions. */
  private static List<List<@Nullable Object>> drawn(Measured table, List<Integer> positions) {
    return table.sample().stream()
        .flatMap(
            row ->
                Collections.nCopies(
                    ((Double) requireNonNull(row.getLast())).intValue(),
                    Lists.<Integer, @Nullable Object>transform(positions, row::get))
                    .stream())
        .toList();
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    if (!(tables.get(scan.source()) instanceof Measured table)) {
      return environment.statistics(scan);
    }
    Map<Integer, TableStatistics.ColumnStatistics> columns = new HashMap<>();
    for (int i = 0; i < table.columns().size(); i++) {
      List<List<@Nullable Object>> rows = drawn(table, List.of(i));
      List<Object> values = rows.stream().flatMap(List::stream).filter(Objects::nonNull).toList();
      long distinct = values.stream().distinct().count();
      columns.put(
          i,
          new TableStatistics.ColumnStatistics(
              table.weight() == 1 || distinct < values.size() / 2 ? distinct : Double.NaN,
              1 - (double) values.size() / Math.max(1, rows.size()),
              values.stream()
                  .filter(String.class::isInstance)
                  .mapToInt(text -> text.toString().length())
                  .average()
                  .orElse(Double.NaN),
              Double.NaN,
              Double.NaN,
              Map.of()));
    }
    return new TableStatistics((double) table.rows(), columns);
  }

  @Override
  public double sample(Scan scan, Consumer<SourcePage> rows) {
    if (!(tables.get(scan.source()) instanceof Measured table)) {
      return environment.sample(scan, rows);
    }
    if (scan.columns().stream().anyMatch(position -> position >= table.columns().size())) {
      return Double.NaN;
    }
    List<SqlType> types =
        scan.columns().stream().map(position -> table.columns().get(position).type()).toList();
    rows.accept(SourcePage.create(Values.page(types, drawn(table, scan.columns()))));
    return table.weight();
  }

  @Override
  public double largestSplitShare(Scan scan) {
    return tables.containsKey(scan.source()) ? 1 : environment.largestSplitShare(scan);
  }

  @Override
  public int workers() {
    return environment.workers();
  }
}
