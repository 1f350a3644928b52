package dev.lanternfish.plan.logical;

/** One part of an ORDER BY. {@code nullsFirst} holds whichever the direction. */
public record Ordering(Term value, boolean descending, boolean nullsFirst) {
  public static Ordering ascending(Term value) {
    return new Ordering(value, false, false);
  }

  public Ordering withValue(Term newValue) {
    return new Ordering(newValue, descending, nullsFirst);
  }
}
