package dev.lanternfish.expr.function;

/** The code of a function. */
public sealed interface Implementation permits Kernel, SetFunction {}
