package dev.lanternfish.planner.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.load.Influence.Trait;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of its new files a bound statement uses up. Where a path can keep rows out, a file
 * stays new unless a query shows that it gives a row, that its rows fail wherever they lie, or that
 * a later file supersedes it. See journal/files-that-count-as-loaded.md.
 */
public final class AdmittedFiles {
  private final NewFiles files;
  private final Readings readings;
  private final Function<Query, List<List<@Nullable Object>>> run;
  private final Set<String> all;
  private final Influence outcome;

  public AdmittedFiles(
      Query statement, NewFiles files, Function<Query, List<List<@Nullable Object>>> run) {
    this.files = files;
    this.run = run;
    readings = new Readings(statement, files);
    all = files.tags();
    outcome =
        readings.giving().stream()
            .map(route -> new Trial(route, files, Trial.Kind.ALL).outcome())
            .reduce(Influence.NONE, Influence::and);
  }

  /** Whether {@link #find} needs a model's answers, which the statement should then buy first. */
  public boolean needsAnswers() {
    return Stream.concat(readings.giving().stream(), readings.adding().stream())
        .anyMatch(route -> new Trial(route, files, Trial.Kind.ALL).asksAModel());
  }

  /** The tags of the files that count as loaded. */
  public Set<String> find() {
    Set<String> admitted = admittedAmong(all);
    Set<String> usedUp = Sets.union(admitted, supersededBy(admitted)).immutableCopy();
    if (usedUp.size() < all.size()
        && (outcome.has(Trait.DRAW) || outcome.has(Trait.UNPINNED))
        && !usedUp.containsAll(passingAny(Trial.Kind.CERTAIN))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "only_new cannot leave out files by a condition that uses a volatile function, an answer that is not stored, a system table or a table of PostgreSQL; store its values in a table first");
    }
    return usedUp;
  }

  /** The files that a load would let in, if only these were new. */
  private Set<String> admittedAmong(Set<String> some) {
    Set<String> admitted = new HashSet<>();
    for (Route route : readings.giving()) {
      Trial byPaths = new Trial(route, files, Trial.Kind.PATHS);
      Trial whole = new Trial(route, files, Trial.Kind.ALL);
      Set<String> passed = new HashSet<>(passing(byPaths, some));
      if (!passed.isEmpty() && !whole.hasSameTests(byPaths)) {
        Set<String> withoutRows = Sets.difference(passed, passing(whole, some)).immutableCopy();
        passed.removeAll(passing(new Trial(route, files, Trial.Kind.CONTENT), withoutRows));
      }
      admitted.addAll(passed);
    }
    for (Route route : readings.adding()) {
      admitted.addAll(
          Sets.difference(
              passing(new Trial(route, files, Trial.Kind.PATHS), some),
              passingAny(Trial.Kind.TIMELESS)));
    }
    return admitted;
  }

  private Set<String> passing(Trial trial, Set<String> some) {
    return trial.passesAll() || some.isEmpty()
        ? some
        : run.apply(files.narrow(trial.query(), some)).stream()
            .map(row -> (String) requireNonNull(row.getFirst()))
            .collect(toSet());
  }

  private Set<String> passingAny(Trial.Kind kind) {
    return passingAny(readings.giving(), kind);
  }

  private Set<String> passingAny(List<Route> routes, Trial.Kind kind) {
    return routes.stream()
        .flatMap(route -> passing(new Trial(route, files, kind), all).stream())
        .collect(toSet());
  }

  /** The files that only lost to later ones. A repeat would go back to them. */
  private Set<String> supersededBy(Set<String> admitted) {
    List<Influence> comparisons =
        readings.giving().stream()
            .flatMap(route -> new Trial(route, files, Trial.Kind.ALL).influences())
            .filter(test -> test.has(Trait.OTHER_FILES))
            .toList();
    Set<String> left = Sets.difference(all, admitted).immutableCopy();
    Set<String> next = comparisons.isEmpty() || admitted.isEmpty() ? Set.of() : admittedAmong(left);
    if (next.isEmpty()) {
      return Set.of();
    }
    Influence compared = comparisons.stream().reduce(Influence.NONE, Influence::and);
    boolean picksFiles = !compared.has(Trait.CONTENT) && compared.exactLevel() == 0;
    if (compared.ranks().isEmpty()) {
      // No path tells their order. A subquery that picks whole files, least first, goes forwards.

      if (picksFiles && compared.picksLeast()) {
        return Set.of();
      }
      Set<String> rivals =
          picksFiles && !readings.consulted().isEmpty()
              ? passingAny(readings.consulted(), Trial.Kind.OWN_PATH)
              : all;
      return Sets.union(next, Sets.intersection(passingAny(Trial.Kind.OWN_PATH), rivals));
    }
    Comparator<String> age = order(compared.ranks());
    String first = Collections.min(next, age.thenComparing(Comparator.naturalOrder()));
    Set<String> later =
        Sets.filter(admitted, tag -> age.compare(tag, first) >= (picksFiles ? 1 : 0));
    if (later.isEmpty() || admittedAmong(Sets.union(left, later).immutableCopy()).contains(first)) {
      // It waits only for earlier files: the loads work through a backlog.
      return Set.of();
    }
    String last = Collections.max(next, age);
    return Sets.filter(passingAny(Trial.Kind.OWN_PATH), tag -> age.compare(tag, last) <= 0);
  }

  private Comparator<String> order(Set<Term> by) {
    Map<Integer, Variable> paths = new TreeMap<>(files.pathColumns());
    List<Ordering> keys = by.stream().map(key -> Ordering.ascending(Terms.orNull(key))).toList();
    Variable tag = new Variable("tag", SqlType.TEXT);
    paths.put(files.source().columns().size(), tag);
    Rel listing =
        new Rel.Scan(files.listing(), List.copyOf(paths.values()), List.copyOf(paths.keySet()));
    Variable rank = new Variable("rank", SqlType.BIGINT);
    var ranking = new Rel.WindowValue(rank, "dense_rank", List.of(), null, Rel.Frame.DEFAULT);
    Rel ranked =
        new Rel.Aggregate(
            new Rel.Window(listing, List.of(), keys, List.of(ranking)),
            List.of(Assignment.of("tag", tag), Assignment.of("rank", rank)),
            List.of());
    Map<String, Long> ranks = new HashMap<>();
    for (var row : run.apply(new Query(ranked, List.copyOf(Rels.defined(ranked))))) {
      ranks.merge(
          (String) requireNonNull(row.getFirst()), (Long) requireNonNull(row.getLast()), Math::max);
    }
    return Comparator.comparing(each -> ranks.getOrDefault(each, Long.MAX_VALUE));
  }
}
