package dev.lanternfish.plan.logical;

import dev.lanternfish.core.type.SqlType;

/**
 * A column, known by identity and not by position. One node defines it, and any node above may use
 * it, as may a subquery or the right side of a lateral join. So each use of a view or a CTE needs
 * variables of its own.
 */
public final class Variable implements Term {
  private final String name;
  private final SqlType type;
  private Variable origin = this;
  private boolean numerals;

  /** The name is only for EXPLAIN, and need not be unique. */
  public Variable(String name, SqlType type) {
    this.name = name;
    this.type = type;
  }

  /** A text column of padded numbers, such as months, which is cast where it meets a number. */
  public static Variable ofNumerals(String name) {
    Variable variable = new Variable(name, SqlType.TEXT);
    variable.numerals = true;
    return variable;
  }

  /** A new variable for the values of a term. */
  public static Variable holding(String name, Term value) {
    return holdsNumerals(value) ? ofNumerals(name) : new Variable(name, value.type());
  }

  public static boolean holdsNumerals(Term term) {
    return term instanceof Variable variable && variable.numerals;
  }

  public String name() {
    return name;
  }

  @Override
  public SqlType type() {
    return type;
  }

  /** Another variable with this name and type. */
  public Variable fresh() {
    Variable copy = new Variable(name, type);
    copy.origin = origin;
    copy.numerals = numerals;
    return copy;
  }

  /** The variable that this one was first made {@link #fresh} from, or itself. */
  public Variable origin() {
    return origin;
  }

  @Override
  public String toString() {
    return name;
  }
}
