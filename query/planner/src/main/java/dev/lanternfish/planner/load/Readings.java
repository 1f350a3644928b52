package dev.lanternfish.planner.load;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.load.Influence.Trait;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A statement's routes from the new files, divided into those that give the target its rows, and
 * those that are only consulted about them, as in {@code day < (SELECT max(day) FROM n)}.
 */
final class Readings {
  private static final int MAX_ROUTES = 1_000;

  private final NewFiles files;
  private final List<Variable> outputs;
  private final Map<SharedQuery, List<Trail>> inShared = new HashMap<>();
  private final Map<Term.Subquery, List<Trail>> inSubqueries = new IdentityHashMap<>();

  /** The subqueries that stand in no condition. */
  private final Set<Term.Subquery> values = Sets.newIdentityHashSet();

  private final List<Route> giving = new ArrayList<>();
  private final List<Route> adding = new ArrayList<>();
  private final List<Route> consulted = new ArrayList<>();

  Readings(Query statement, NewFiles files) {
    this.files = files;
    Rel whole =
        SharedQueries.everywhere(NewFiles.asRelation(statement), Readings::inlineCorrelated);
    outputs = Rels.defined(whole);
    List<Route> joined = routes(trails(whole));
    for (Route route : joined) {
      boolean serves =
          joined.stream().anyMatch(other -> !other.equals(route) && serves(route, other));
      (!serves ? giving : reaches(route, outputs) ? adding : consulted).add(route);
    }
    List<Route> main = List.copyOf(giving);
    inSubqueries.forEach(
        (subquery, trails) -> {
          for (Route route : routes(trails)) {
            boolean isWritten =
                values.contains(subquery) && reaches(route, List.of(subquery.value()));
            boolean serves =
                main.stream()
                    .anyMatch(
                        other ->
                            other.grainBelow(other.trail().top()) != Route.Grain.TOTAL
                                && isHeldBackBy(route, other));
            (!isWritten ? consulted : serves ? adding : giving).add(route);
          }
        });
  }

  /** If the files are only consulted, that is how they are loaded. */
  List<Route> giving() {
    return giving.isEmpty() ? consulted : giving;
  }

  /**
   * Those that add values to the rows of the giving ones, also from files whose time is to come.
   */
  List<Route> adding() {
    return adding;
  }

  List<Route> consulted() {
    return consulted;
  }

  /** A reader does not show which outer values its WITH query uses. */
  private static Rel inlineCorrelated(Rel rel) {
    return SharedQueries.mapReaders(
        rel,
        reader ->
            Rels.free(reader.query().rel()).isEmpty()
                ? reader
                : SharedQueries.copyFor(reader, reader.query().rel()));
  }

  private List<Route> routes(List<Trail> trails) {
    return trails.stream().map(trail -> new Route(trail, files)).toList();
  }

  /** Those that reach the top of a relation. The ones that end within it are noted. */
  private List<Trail> trails(Rel rel) {
    for (Term.Subquery subquery : Rels.subqueries(rel)) {
      inSubqueries.put(subquery, trails(subquery.query()));
      if (subquery.kind() != Term.Subquery.Kind.ANY
          && !(rel instanceof Rel.Filter || rel instanceof Rel.Join)) {
        values.add(subquery);
      }
    }
    if (files.areReadBy(rel)) {
      return List.of(new Trail(rel, List.of()));
    }
    if (rel instanceof Rel.Shared reader) {
      List<Trail> within = inShared.get(reader.query());
      if (within == null) {
        within = trails(reader.query().rel());
        inShared.put(reader.query(), within);
      }
      return within.stream().map(trail -> trail.then(rel, 0)).toList();
    }
    List<Trail> found = new ArrayList<>();
    List<Rel> inputs = Rels.inputs(rel);
    for (int i = 0; i < inputs.size(); i++) {
      for (Trail trail : trails(inputs.get(i))) {
        if (i == 1 && isDifference(rel)) {
          consulted.add(new Route(trail, files));
        } else {
          found.add(trail.then(rel, i));
        }
      }
    }
    if (found.size() > MAX_ROUTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a call with only_new is read more than " + MAX_ROUTES + " times");
    }
    return found;
  }

  private static boolean isDifference(Rel rel) {
    return rel instanceof Rel.SetOperation set
        && (set.kind() == Rel.SetKind.EXCEPT || set.kind() == Rel.SetKind.EXCEPT_ALL);
  }

  /**
   * Whether a route only adds to, or checks, the rows of another. No row is then written twice if
   * just the other's files are recorded.
   */
  private boolean serves(Route route, Route other) {
    int level = route.trail().meeting(other.trail());
    Trail.Link meeting = route.trail().link(level);
    if (meeting.isUnion()) {
      return false;
    }
    boolean isWritten = reaches(route, outputs);
    if (isWritten != reaches(other, outputs)) {
      return !isWritten;
    }
    int grain =
        route.grainBelow(level).compareTo(other.grainBelow(other.trail().meeting(route.trail())));
    return needsPartner(meeting)
        && isHeldBackBy(route, other)
        && (grain < 0 || (grain == 0 && waitsLonger(other, route, Influence::waits)));
  }

  private static boolean reaches(Route route, List<? extends Term> written) {
    return route.influenceOf(written).has(Trait.OWN_ROWS);
  }

  /** Whether the other waits for its files' time or for a list, and a route does so no further. */
  private static boolean isHeldBackBy(Route route, Route other) {
    return Stream.<Predicate<Influence>>of(Influence::waitsForTime, Influence::waits)
        .anyMatch(
            waits ->
                !waitsLonger(route, other, waits)
                    && ownPathTests(other).values().stream().anyMatch(waits));
  }

  /** Whether a route makes its files wait in a way that the other does not. */
  private static boolean waitsLonger(Route route, Route other, Predicate<Influence> waits) {
    Map<Term, Influence> tests = ownPathTests(route);
    tests.keySet().removeAll(ownPathTests(other).keySet());
    return tests.values().stream().anyMatch(waits);
  }

  private static Map<Term, Influence> ownPathTests(Route route) {
    Map<Term, Influence> tests = new HashMap<>();
    route.gates().forEach(gate -> tests.putAll(gate.byTest()));
    tests.values().removeIf(test -> !test.has(Trait.OWN_PATH) || test.has(Trait.OUTER_ROW));
    return tests;
  }

  /** Whether a row that enters a node leaves it only with a row of the new files from elsewhere. */
  private boolean needsPartner(Trail.Link link) {
    return !link.keepsUnmatched() && isAllFromFiles(Rels.inputs(link.node()).get(1 - link.input()));
  }

  private boolean isAllFromFiles(Rel rel) {
    List<Rel> inputs = Rels.inputs(rel);
    if (rel instanceof Rel.Shared reader) {
      return !inShared.getOrDefault(reader.query(), List.of()).isEmpty()
          && isAllFromFiles(reader.query().rel());
    }
    if (Rels.hasExactlyOneRow(rel)) {
      return false;
    }
    if (inputs.size() < 2) {
      return files.areReadBy(rel) || inputs.stream().anyMatch(this::isAllFromFiles);
    }
    List<Rel> kept =
        IntStream.range(0, inputs.size())
            .filter(i -> new Trail.Link(rel, i).keepsUnmatched())
            .mapToObj(inputs::get)
            .toList();
    return kept.isEmpty()
        ? inputs.stream().anyMatch(this::isAllFromFiles)
        : kept.stream().allMatch(this::isAllFromFiles);
  }
}
