package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.logical.Rel;

/** How many of a relation's rows the nodes above it need. */
enum Demand {
  ALL,
  /** A LIMIT takes whichever come first. */
  SOME,
  /** A LIMIT takes the first after a sort. */
  FIRST_IN_ORDER;

  Demand below(Rel.Unary node) {
    return switch (node) {
      case Rel.Limit _ -> SOME;
      case Rel.Aggregate _ -> ALL;
      case Rel.Sort _, Rel.Window _ -> this == ALL ? ALL : FIRST_IN_ORDER;
      default -> this;
    };
  }
}
