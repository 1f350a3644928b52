package dev.lanternfish.plan.logical;

/** One part of an ORDER BY. {@code nullsFirst} holds whichever the direction. */
public record Ordering(Term value, boolean descending, boolean nullsFirst) {}
