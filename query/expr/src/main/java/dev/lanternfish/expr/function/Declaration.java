package dev.lanternfish.expr.function;

import java.util.List;

/**
 * One way to call a function, as a catalog lists it. Types are PostgreSQL's oids, its pseudo-types
 * included.
 *
 * @param variadic whether the last parameter repeats
 */
public record Declaration(
    String name,
    FunctionKind kind,
    List<Integer> parameters,
    boolean variadic,
    int result,
    boolean isVolatile) {
  public static final int ANY = 2276;
  public static final int ANY_ARRAY = 2277;
  public static final int ANY_ELEMENT = 2283;
  public static final int ANY_NON_ARRAY = 2776;
  public static final int RECORD = 2249;
}
