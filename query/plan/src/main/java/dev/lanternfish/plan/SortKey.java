package dev.lanternfish.plan;

/** One column of an ordering. {@code nullsFirst} holds whichever the direction. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {}
