package dev.lanternfish.planner.load;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Set;

/**
 * What a value in a load's plan is computed from.
 *
 * @param calls the written numbers of the model calls among that
 */
record Dependence(Set<On> inputs, Set<Integer> calls) {
  static final Dependence NONE = on();

  enum On {
    /** A value within the row's file. */
    CONTENT,
    /** A folder's column or {@code filename}. */
    PATH,
    /** The outcome of a test of the path, other than a comparison with the target. */
    PATH_TEST,
    /** A column of anything that is joined to the call. */
    JOINED,
    /** The row of the target that matches the file's row. */
    TARGET,
    /** Any other stored rows. */
    TABLE,
    /** The load's other rows, through an aggregate or a window. */
    OTHER_ROWS,
    /** The transaction's time. */
    NOW,
    /** The outcome of a test against that time. */
    NOW_TEST,
    /** {@code clock_timestamp()}. */
    LIVE_CLOCK,
    /** A text that is cast to a time, and that only the run shows not to be 'today'. */
    TEXT_AS_TIME,
    /** The session's user or settings. */
    SESSION,
    /** An equality between the file's row and the target's. */
    KEY,
    /** Any other volatile function. */
    CHANCE,
    MODEL
  }

  static Dependence on(On... inputs) {
    return new Dependence(Set.of(inputs), Set.of());
  }

  boolean isOnAny(On... some) {
    return !Collections.disjoint(inputs, Set.of(some));
  }

  Dependence and(Dependence other) {
    return other.equals(NONE)
        ? this
        : new Dependence(
            Sets.union(inputs, other.inputs).immutableCopy(),
            Sets.union(calls, other.calls).immutableCopy());
  }

  Dependence and(On input) {
    return and(on(input));
  }

  Dependence without(On... some) {
    return new Dependence(Sets.difference(inputs, Set.of(some)).immutableCopy(), calls);
  }

  /** The same for a match with the target. Without a key, it is a look-up like any other. */
  Dependence matched() {
    return isOnAny(On.KEY) ? without(On.KEY) : and(On.TABLE);
  }

  /** The same for a value that is true or false. A path that meets the target is only a key. */
  Dependence tested() {
    Dependence test = isOnAny(On.NOW) ? and(On.NOW_TEST) : this;
    return isOnAny(On.PATH) && !isOnAny(On.TARGET) ? test.and(On.PATH_TEST) : test.without(On.PATH);
  }
}
