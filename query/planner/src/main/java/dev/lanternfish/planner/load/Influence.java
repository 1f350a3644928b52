package dev.lanternfish.planner.load;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * What a value on a {@link Route} depends on.
 *
 * @param picks the choices among the new files that decide it
 * @param steps the steps of the route that it needs, by number
 * @param exactLevel up to which level the route must run as written, for the value to be right
 */
record Influence(Set<Trait> traits, Set<Pick> picks, Set<Integer> steps, int exactLevel) {
  enum Trait {
    /** The route's rows, if only their number. */
    OWN_ROWS,
    /** What is within their files. */
    CONTENT,
    /** Their paths. */
    OWN_PATH,
    /** The path of any new file. */
    PATH,
    /** The whole of such a path, which no two files share. */
    FILENAME,
    /** A column of the files that is named as a time, whatever its type. */
    NAMED_TIME,
    /** A path only as it compares with what the target has, which tells if a row is stale. */
    STORED_PATH,
    /** The clock, a date in a path, or whether a path comes before or after something. */
    TIME,
    /** The transaction's time, finer than its date. */
    NOW,
    /** A test that a later {@link #NOW} lets more rows pass, other than one of a path alone. */
    DUE,
    /** Such a test decides which rows an aggregate, a window or a subquery takes in. */
    DUE_ROWS,
    /** Another table or a subquery, which may have other rows in a later run. */
    LIST,
    /** A number or a time that is not the files', outside any question to a model. */
    BOUND,
    /** The value itself can differ among the rows of one file. */
    FIELD,
    /** It may rise with a column. See {@link Trends}. */
    RISING,
    FALLING,
    /** A summary of the new files that seeks neither their least nor their greatest. */
    UNDIRECTED,
    TARGET,
    /** Which other files are new. */
    OTHER_FILES,
    ANSWER,
    /** A volatile function, an estimate, or an answer that is not stored. */
    DRAW,
    /** A table that each query reads anew. */
    UNPINNED,
    /** A row outside the subquery in which the route ends. */
    OUTER_ROW
  }

  static final Influence NONE = of();

  static Influence of(Trait... traits) {
    return new Influence(Set.of(traits), Set.of(), Set.of(), 0);
  }

  static Influence of(Pick pick) {
    return new Influence(Set.of(), Set.of(pick), Set.of(), 0);
  }

  static Influence all(List<Influence> parts) {
    return parts.stream().reduce(NONE, Influence::and);
  }

  static Influence ofStep(int step) {
    return new Influence(Set.of(), Set.of(), Set.of(step), 0);
  }

  static Influence exactTo(int level) {
    return new Influence(Set.of(), Set.of(), Set.of(), level);
  }

  boolean has(Trait trait) {
    return traits.contains(trait);
  }

  /** Whether a test of it can keep a row out for a path. */
  boolean isOfPath() {
    return has(Trait.PATH) || (has(Trait.STORED_PATH) && !has(Trait.CONTENT));
  }

  Influence and(Influence other) {
    return new Influence(
        Sets.union(traits, other.traits).immutableCopy(),
        Sets.union(picks, other.picks).immutableCopy(),
        Sets.union(steps, other.steps).immutableCopy(),
        Math.max(exactLevel, other.exactLevel));
  }

  Influence with(Trait trait) {
    return and(of(trait));
  }

  Influence without(Trait... dropped) {
    return new Influence(
        Sets.difference(traits, Set.of(dropped)).immutableCopy(), picks, steps, exactLevel);
  }

  Influence withoutPath() {
    return without(Trait.PATH, Trait.OWN_PATH, Trait.STORED_PATH, Trait.TIME);
  }

  /** As a cause of something else, without what holds only for the value itself. */
  Influence asCause() {
    return without(Trait.FIELD, Trait.RISING, Trait.FALLING);
  }

  Influence only(Trait... kept) {
    return new Influence(
        Sets.intersection(traits, Set.of(kept)).immutableCopy(), Set.of(), Set.of(), 0);
  }

  Influence trend() {
    return only(Trait.RISING, Trait.FALLING);
  }

  boolean isOfFiles() {
    return has(Trait.OWN_ROWS) || has(Trait.OTHER_FILES);
  }

  Influence keepPicks(Predicate<Pick> kept) {
    return new Influence(traits, picks.stream().filter(kept).collect(toSet()), steps, exactLevel);
  }

  Influence mapPicks(UnaryOperator<Pick> change) {
    return new Influence(traits, picks.stream().map(change).collect(toSet()), steps, exactLevel);
  }

  Influence withoutPicks() {
    return keepPicks(_ -> false).without(Trait.UNDIRECTED);
  }

  /** Whether it tests a file's time, which will come, rather than its kind. */
  boolean waitsForTime() {
    return isOfPath() && has(Trait.TIME);
  }

  /** Whether a file that fails it for its path may pass in a later run. */
  boolean waits() {
    return waitsForTime() || (has(Trait.PATH) && has(Trait.LIST));
  }

  /** Only what it takes to compute the value. */
  Influence needs() {
    return new Influence(
        has(Trait.OUTER_ROW) ? Set.of(Trait.OUTER_ROW) : Set.of(), Set.of(), steps, exactLevel);
  }
}
