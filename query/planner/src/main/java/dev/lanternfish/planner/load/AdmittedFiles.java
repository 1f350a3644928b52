package dev.lanternfish.planner.load;

import static com.google.common.base.Verify.verify;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds which files of a source a bound statement lets in, as far as their paths decide that. The
 * others give it no row, and so must not count as loaded. See journal/later-loads.md.
 */
public final class AdmittedFiles {
  /**
   * @param giving the routes by which rows reach the result
   * @param comparing those that only help to choose the files
   */
  private record Readings(List<Route> giving, List<Route> comparing) {}

  private static final int MAX_ROUTES = 1_000;

  private final ScanSource.Files source;
  private final ScanSource.Files listing;
  private final Set<Integer> pathColumns;
  private final Function<Query, Stream<String>> run;

  /** The routes that end in a subquery. */
  private final Map<Term.Subquery, List<Route>> inSubqueries = new IdentityHashMap<>();

  /** Subqueries that only help to choose the files, as in {@code day < (SELECT max(day) ...)}. */
  private final Set<Term.Subquery> choosing = Sets.newIdentityHashSet();

  private final Set<SharedQuery> withoutRoutes = new HashSet<>();
  private int count;

  /** Whether new routes keep the conditions that compare the files with each other. */
  private boolean keepsComparisons;

  private AdmittedFiles(
      ScanSource.Files source,
      ScanSource.Files listing,
      Set<Integer> pathColumns,
      Function<Query, Stream<String>> run) {
    this.source = source;
    this.listing = listing;
    this.pathColumns = pathColumns;
    this.run = run;
  }

  /**
   * The URIs of those files, and of the ones that they supersede.
   *
   * @param listing has the source's columns, and then each file's URI
   * @param pathColumns the positions of the columns that the paths give
   * @param run gives the values of a query's only column
   */
  public static Set<String> find(
      Query statement,
      ScanSource.Files source,
      ScanSource.Files listing,
      Set<Integer> pathColumns,
      Function<Query, Stream<String>> run) {
    List<Assignment> outputs =
        statement.outputs().stream().map(output -> Assignment.of("output", output)).toList();
    return new AdmittedFiles(source, listing, pathColumns, run)
        .usedUpBy(new Rel.Compute(statement.rel(), outputs));
  }

  private Set<String> usedUpBy(Rel statement) {
    Readings readings = readings(statement, true);
    Set<String> admitted = passing(readings.giving(), rel -> rel);
    // Taking the oldest first works through a backlog.
    if (readings.comparing().stream().allMatch(Route::givesOnlyOldest)
        || admitted.isEmpty()
        || admitted.size() == source.files().size()
        || passing(readings.giving(), rel -> without(admitted, rel)).isEmpty()) {
      return admitted;
    }
    // A repeat with no new file would take the runners-up, so they do not wait for anything.
    Set<String> superseded =
        Sets.intersection(
            passing(readings.comparing(), rel -> rel),
            passing(readings(statement, false).giving(), rel -> rel));
    return Sets.union(admitted, superseded);
  }

  private Readings readings(Rel statement, boolean keepsComparisons) {
    this.keepsComparisons = keepsComparisons;
    count = 0;
    List<Route> giving = new ArrayList<>(routes(statement));
    List<Route> comparing = new ArrayList<>();
    inSubqueries.forEach(
        (subquery, its) -> (choosing.contains(subquery) ? comparing : giving).addAll(its));
    if (!giving.stream().allMatch(Route::givesOnlyExtremes)) {
      giving.stream().filter(Route::givesOnlyExtremes).forEach(comparing::add);
      giving.removeIf(Route::givesOnlyExtremes);
    }
    return new Readings(giving, comparing);
  }

  /** The URIs that pass on any of the routes, once their queries are adapted. */
  private Set<String> passing(List<Route> routes, UnaryOperator<Rel> adapt) {
    List<Query> queries = routes.stream().flatMap(route -> route.passing().stream()).toList();
    if (queries.isEmpty() || queries.size() < routes.size()) {
      return source.files().stream().map(file -> file.uri()).collect(toSet());
    }
    Set<String> uris =
        queries.stream()
            .map(query -> new Query(adapt.apply(query.rel()), query.outputs()))
            .flatMap(run)
            .collect(toSet());
    if (uris.size() < source.files().size()
        && !queries.stream().allMatch(AdmittedFiles::isRepeatable)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "only_new cannot leave out files by a condition that uses a volatile function, a system table or a table of PostgreSQL; store its values in a table first");
    }
    return uris;
  }

  /** The relation as it will be when these files are no longer new. */
  private Rel without(Set<String> uris, Rel rel) {
    var rest = source.files().stream().filter(file -> !uris.contains(file.uri())).toList();
    UnaryOperator<Rel> narrow =
        node ->
            node instanceof Rel.Scan scan
                    && scan.source() instanceof ScanSource.Files files
                    && (files.equals(source) || files.equals(listing))
                ? new Rel.Scan(files.withFiles(rest), scan.variables(), scan.positions())
                : node;
    return SharedQueries.everywhere(rel, each -> Rels.rewrite(each, narrow));
  }

  /** Whether a route's query is sure to decide as the statement itself does. */
  private static boolean isRepeatable(Query query) {
    return SharedQueries.relations(query.rel()).stream()
        .noneMatch(
            rel ->
                Rels.draws(rel) || Rels.allNodes(rel).stream().anyMatch(AdmittedFiles::isReadAnew));
  }

  private static boolean isReadAnew(Rel node) {
    return node instanceof Rel.Scan scan
        && (scan.source() instanceof ScanSource.Remote
            || scan.source() instanceof ScanSource.Coordinator);
  }

  private List<Route> routes(Rel rel) {
    Rels.subqueries(rel).forEach(subquery -> inSubqueries.put(subquery, routes(subquery.query())));
    return switch (rel) {
      case Rel.Scan scan -> scan.source().equals(source) ? List.of(start(scan)) : List.of();
      case Rel.Filter filter ->
          through(filter.input(), route -> require(route, filter.condition()));
      case Rel.Compute compute ->
          through(compute.input(), route -> route.define(compute.assignments()));
      case Rel.Aggregate aggregate -> through(aggregate.input(), route -> group(route, aggregate));
      case Rel.Join join -> join(join);
      case Rel.Shared reader -> read(reader);
      case Rel.SetOperation set ->
          set.branches().stream()
              .flatMap(
                  branch ->
                      through(
                          branch.rel(),
                          route -> route.define(Assignment.zip(set.variables(), branch.outputs())))
                          .stream())
              .toList();
      default -> Rels.inputs(rel).stream().flatMap(input -> routes(input).stream()).toList();
    };
  }

  private List<Route> through(Rel input, Consumer<Route> step) {
    List<Route> routes = routes(input);
    routes.forEach(step);
    return routes;
  }

  private Route start(Rel.Scan scan) {
    if (++count > MAX_ROUTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a call with only_new is read more than " + MAX_ROUTES + " times");
    }
    List<Variable> variables = new ArrayList<>();
    List<Integer> positions = new ArrayList<>();
    for (int i = 0; i < scan.positions().size(); i++) {
      if (pathColumns.contains(scan.positions().get(i))) {
        variables.add(scan.variables().get(i));
        positions.add(scan.positions().get(i));
      }
    }
    variables.add(new Variable("uri", SqlType.TEXT));
    positions.add(source.columns().size());
    return new Route(
        new Rel.Scan(listing, variables, positions),
        node ->
            !keepsComparisons && node instanceof Rel.Scan other && other.source().equals(source));
  }

  private void require(Route route, Term condition) {
    route.require(condition);
    Logic.conjuncts(condition).stream()
        .filter(route::isOfPaths)
        .forEach(
            conjunct -> choosing.addAll(Rels.subqueries(new Rel.Filter(Rel.ONE_ROW, conjunct))));
  }

  private static void group(Route route, Rel.Aggregate aggregate) {
    route.define(aggregate.keys());
    if (aggregate.keys().isEmpty()
        && aggregate.calls().stream()
            .allMatch(
                call ->
                    call.function().matches("min|max")
                        && route.isOfPaths(call.arguments().getFirst()))) {
      route.reduceToExtremes(aggregate);
    }
  }

  private List<Route> join(Rel.Join join) {
    JoinKind kind = join.kind();
    boolean keepsRight = kind == JoinKind.RIGHT || kind == JoinKind.FULL;
    return Stream.of(
            through(
                join.left(), route -> meet(route, join, join.right(), kind.keepsEveryLeftRow())),
            through(join.right(), route -> meet(route, join, join.left(), keepsRight)))
        .flatMap(List::stream)
        .toList();
  }

  private static void meet(Route route, Rel.Join join, Rel other, boolean keepsOwnRows) {
    verify(join.kind().putsOutPairs(), "only the planner makes a %s join", join.kind());
    if (keepsOwnRows) {
      route.extend(other, join.condition());
    } else {
      route.match(other, join.condition());
    }
  }

  private List<Route> read(Rel.Shared reader) {
    if (withoutRoutes.contains(reader.query())) {
      return List.of();
    }
    List<Route> routes =
        through(
            reader.query().rel(),
            route -> route.define(Assignment.zip(reader.variables(), reader.columns())));
    if (routes.isEmpty()) {
      withoutRoutes.add(reader.query());
    }
    return routes;
  }
}
