package dev.lanternfish.expr.library;

import dev.lanternfish.expr.function.Library;

/** Every built-in function. */
public final class Builtins {
  public static final Library LIBRARY = new Library();

  static {
    Comparison.declare(LIBRARY);
    Arithmetic.declare(LIBRARY);
    Like.declare(LIBRARY);
    ArrayFunctions.declare(LIBRARY);
    AggregateSignatures.declare(LIBRARY);
  }

  private Builtins() {}
}
