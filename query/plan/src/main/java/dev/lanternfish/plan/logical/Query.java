package dev.lanternfish.plan.logical;

import java.util.List;

/** A whole query: its rows, and the columns to take from each. */
public record Query(Rel rel, List<Term> outputs) {}
