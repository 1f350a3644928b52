package dev.lanternfish.expr.type;

/** Where a cast happens. Each context allows all that the ones before it do. */
public enum CastContext {
  IMPLICIT,
  ASSIGNMENT,
  EXPLICIT
}
