package dev.lanternfish.expr;

/**
 * A column of a set-returning function, whose rows are the elements that a scalar function returns.
 */
public record SetColumn(String columnName, String arrayFunction) {}
