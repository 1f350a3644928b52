package dev.lanternfish.expr.function;

/** The code of a function. */
public interface Implementation {}
