package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.WindowSpecification;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** What the expressions of one SELECT ask of the steps between its FROM and its result. */
final class Level {
  private final Grouping grouping = new Grouping();
  private final Windows windows = new Windows();
  private final Generators groupKeyGenerators = new Generators();
  private final Generators generators = new Generators();
  private final Map<String, WindowSpecification> namedWindows;
  private final Map<Object, Term> callsInKeys = new HashMap<>();
  private final Map<Expression, Term> windowKeys = new HashMap<>();
  private boolean severalSets;
  private int localReferences;
  private int outerReferences;

  Level(Map<String, WindowSpecification> namedWindows) {
    this.namedWindows = namedWindows;
  }

  Grouping grouping() {
    return grouping;
  }

  void noteSeveralSets() {
    severalSets = true;
  }

  /** Whether it has several grouping sets, which is known before their keys are bound. */
  boolean hasSeveralSets() {
    return severalSets;
  }

  /** What the calls of users' functions in GROUP BY became. */
  Map<Object, Term> callsInKeys() {
    return callsInKeys;
  }

  /** The keys of windows, each bound once so that a draw in it is one draw. */
  Map<Expression, Term> windowKeys() {
    return windowKeys;
  }

  Windows windows() {
    return windows;
  }

  /** Set-returning functions in GROUP BY run before grouping, and the others last. */
  Generators generators(Clause clause) {
    return clause == Clause.GROUP_BY ? groupKeyGenerators : generators;
  }

  Map<String, WindowSpecification> namedWindows() {
    return namedWindows;
  }

  /** Counts a column name that was looked up at this level. */
  void noteReference(boolean found) {
    if (found) {
      localReferences++;
    } else {
      outerReferences++;
    }
  }

  int localReferences() {
    return localReferences;
  }

  /** Binds an aggregate's input. One that reads only outer columns belongs to an outer query. */
  <T> T aggregateInput(Supplier<T> bind) {
    int localBefore = localReferences;
    int outerBefore = outerReferences;
    T input = bind.get();
    if (localReferences == localBefore && outerReferences > outerBefore) {
      throw SqlException.unsupported("an aggregate of only an outer query's columns");
    }
    return input;
  }
}
