package dev.lanternfish.planner.load;

import com.google.common.collect.Sets;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.logical.Term;
import java.util.Set;

/**
 * What a value on a {@link Route} depends on.
 *
 * @param keys what it takes from paths: their columns, or the values that it reads out of their
 *     text
 * @param ranks the keys by which it puts files in order, the deciding one first
 * @param steps the steps of the route that it needs, by number
 * @param exactLevel up to which level the route must run as written, for the value to be right
 */
record Influence(
    Set<Trait> traits, Set<Term> keys, Set<Term> ranks, Set<Integer> steps, int exactLevel) {
  enum Trait {
    /** The route's rows, if only their number. */
    OWN_ROWS,
    /** What is within their files. */
    CONTENT,
    /** Their paths. */
    OWN_PATH,
    /** The path of any new file. */
    PATH,
    /** A path only as it compares with what the target has, which tells if a row is stale. */
    STORED_PATH,
    /** Whether a path comes before or after something. */
    ORDER,
    /** The greatest of values that no path gives. */
    GREATEST,
    /** The least of them, or the first in ascending order. */
    LEAST,
    /** Such values in descending order. */
    DESCENDING,
    LIMIT,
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
    return new Influence(Set.of(traits), Set.of(), Set.of(), Set.of(), 0);
  }

  static Influence ofStep(int step) {
    return new Influence(Set.of(), Set.of(), Set.of(), Set.of(step), 0);
  }

  static Influence exactTo(int level) {
    return new Influence(Set.of(), Set.of(), Set.of(), Set.of(), level);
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
        Sets.union(keys, other.keys).immutableCopy(),
        Sets.union(ranks, other.ranks).immutableCopy(),
        Sets.union(steps, other.steps).immutableCopy(),
        Math.max(exactLevel, other.exactLevel));
  }

  Influence with(Trait trait) {
    return and(of(trait));
  }

  Influence without(Trait... dropped) {
    return new Influence(
        Sets.difference(traits, Set.of(dropped)).immutableCopy(), keys, ranks, steps, exactLevel);
  }

  Influence withoutPath() {
    return without(Trait.PATH, Trait.OWN_PATH, Trait.STORED_PATH)
        .withKeys(Set.of())
        .withRanks(Set.of());
  }

  Influence withKeys(Set<Term> others) {
    return new Influence(traits, others, ranks, steps, exactLevel);
  }

  Influence withRanks(Set<Term> others) {
    return new Influence(traits, keys, others, steps, exactLevel);
  }

  /** Whether it tests a file's time, which will come, rather than its kind. */
  boolean waits() {
    return isOfPath()
        && (has(Trait.ORDER)
            || !ranks.isEmpty()
            || keys.stream().anyMatch(key -> Category.of(key.type()) == Category.DATETIME));
  }

  /** Whether it picks by the least of values that no path gives, or by none. */
  boolean picksLeast() {
    return !has(Trait.DESCENDING)
        && (has(Trait.LIMIT) || (has(Trait.LEAST) && !has(Trait.GREATEST)));
  }

  /** Only what it takes to compute the value. */
  Influence needs() {
    return new Influence(
        has(Trait.OUTER_ROW) ? Set.of(Trait.OUTER_ROW) : Set.of(),
        Set.of(),
        Set.of(),
        steps,
        exactLevel);
  }
}
