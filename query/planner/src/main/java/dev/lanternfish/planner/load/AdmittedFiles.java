package dev.lanternfish.planner.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.load.Influence.Trait;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of its new files a bound statement uses up. Where a path can keep rows out, a file
 * stays new unless a query shows that it gives a row, that its rows fail wherever they lie, or that
 * a later file supersedes it. Where the statement can mean either, it fails. See
 * journal/files-that-count-as-loaded.md.
 */
public final class AdmittedFiles {
  /** Superseded files are sought among so many times the files that one load takes. */
  private static final int LOADS_AT_ONCE = 4;

  private final NewFiles files;
  private final boolean readsTarget;
  private final Readings readings;
  private final Function<Query, List<List<@Nullable Object>>> run;
  private final Set<String> all;
  private final Influence outcome;

  public AdmittedFiles(
      Query statement, NewFiles files, Function<Query, List<List<@Nullable Object>>> run) {
    this.files = files;
    this.run = run;
    readings = new Readings(statement, files);
    readsTarget = files.isTargetReadBy(statement);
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
      Trial sure = new Trial(route, files, Trial.Kind.BESIDE_DRAWS);
      if (!sure.hasSameTests(byPaths)) {
        refuseAny(Sets.difference(passed, passing(sure, some)), Doubt.ANSWER);
      }
      if (!passed.isEmpty() && !whole.hasSameTests(byPaths)) {
        Set<String> withoutRows = Sets.difference(passed, passing(whole, some)).immutableCopy();
        Set<String> waiting = passing(new Trial(route, files, Trial.Kind.CONTENT), withoutRows);
        if (route.sortsByLists()) {
          refuseAny(waiting, Doubt.CLAUSES);
        }
        passed.removeAll(waiting);
      }
      admitted.addAll(passed);
    }
    for (Route route : readings.adding()) {
      Set<String> added = new HashSet<>(passing(new Trial(route, files, Trial.Kind.PATHS), some));
      added.removeAll(admitted);
      added.removeAll(passingAny(Trial.Kind.TIMELESS));
      if (!added.isEmpty()) {
        refuseAny(Sets.intersection(added, passingAny(Trial.Kind.LISTLESS)), Doubt.SUMMED);
      }
      admitted.addAll(added);
    }
    return admitted;
  }

  private void refuseAny(Set<String> doubtful, Doubt doubt) {
    if (!doubtful.isEmpty()) {
      throw doubt.about(files.withTags(doubtful).getFirst().uri());
    }
  }

  private Set<String> passing(Trial trial, Set<String> some) {
    return trial.passesAll() || some.isEmpty()
        ? some
        : run.apply(files.narrow(trial.query(), some)).stream()
            .map(row -> (String) requireNonNull(row.getFirst()))
            .collect(toSet());
  }

  private Set<String> passingAny(Trial.Kind kind) {
    return readings.giving().stream()
        .flatMap(route -> passing(new Trial(route, files, kind), all).stream())
        .collect(toSet());
  }

  /** The files that only lost to later ones. A repeat would go back to them. */
  private Set<String> supersededBy(Set<String> admitted) {
    List<Influence> comparisons =
        readings.giving().stream()
            .flatMap(
                route -> new Trial(route, files, Trial.Kind.ALL).influences().map(route::withTies))
            .filter(test -> test.has(Trait.OTHER_FILES))
            .toList();
    Picks.Losers losers = Picks.judge(comparisons);
    // A statement that reads its target decides for itself about a copy that comes later.
    if (comparisons.isEmpty()
        || admitted.isEmpty()
        || losers == Picks.Losers.WAIT
        || (losers == Picks.Losers.MAY_BE_COPIES && readsTarget)) {
      return Set.of();
    }
    Set<String> left = Sets.difference(all, admitted).immutableCopy();
    Set<String> lost = admittedAmong(left);
    if (lost.isEmpty()) {
      return lost;
    }
    if (losers == Picks.Losers.UNKNOWN) {
      refuseAny(lost, Doubt.DIRECTION);
    }
    // Repeats on all the files would read each as often as there are snapshots.
    List<String> rest =
        files
            .withTags(
                Sets.intersection(Sets.difference(left, lost), passingAny(Trial.Kind.OWN_PATH)))
            .stream()
            .map(files.tag())
            .toList();
    for (List<String> some : Lists.partition(rest, LOADS_AT_ONCE * admitted.size())) {
      lost.addAll(admittedByRepeats(Set.copyOf(some)));
    }
    lost.addAll(admittedByRepeats(Sets.difference(left, lost)));
    if (losers == Picks.Losers.MAY_BE_COPIES
        && !run.apply(files.rowOnlyIn(lost, admitted)).isEmpty()) {
      refuseAny(lost, Doubt.COPIES);
    }
    return lost;
  }

  /** The files that loads would let in until none is, if only these were new. */
  private Set<String> admittedByRepeats(Set<String> some) {
    Set<String> left = new HashSet<>(some);
    boolean goesOn = true;
    while (goesOn && !left.isEmpty()) {
      goesOn = left.removeAll(admittedAmong(left));
    }
    return Sets.difference(some, left).immutableCopy();
  }
}
