package dev.lanternfish.plan.logical;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * A column, known by identity and not by position. One node defines it, and any node above may use
 * it, as may a subquery or the right side of a lateral join. So each use of a view or a CTE needs
 * variables of its own.
 */
public final class Variable implements Term {
  /** What is known of a variable beyond its type. */
  public enum Hint {
    NONE,
    /** A file's column that is text only because it has shown no value, so it may be cast. */
    NO_VALUES,
    /** The same, with empty strings, which would be NULL in any other type. */
    EMPTY_STRINGS,
    /** The draw by which TABLESAMPLE takes a row. */
    SAMPLE_DRAW
  }

  private final String name;
  private final SqlType type;
  private Variable origin = this;
  private Hint hint = Hint.NONE;
  private boolean mayHoldLabels = true;

  /** The name is only for EXPLAIN, and need not be unique. */
  public Variable(String name, SqlType type) {
    this.name = name;
    this.type = type;
  }

  public static Variable ofText(String name, Hint hint) {
    Variable variable = from(name, SqlType.TEXT, List.of());
    variable.hint = hint;
    return variable;
  }

  public static Variable ofSampleDraw() {
    Variable variable = from("draw", SqlType.DOUBLE, List.of());
    variable.hint = Hint.SAMPLE_DRAW;
    return variable;
  }

  /** A new variable for the values of a term. */
  public static Variable holding(String name, Term value) {
    Variable variable = new Variable(name, value.type());
    variable.hint = hintOf(value);
    variable.mayHoldLabels = EnumValues.mayBeIn(value);
    return variable;
  }

  /** A new variable that has no {@linkplain EnumValues labels} but those of these terms. */
  public static Variable from(String name, SqlType type, List<Term> sources) {
    Variable variable = new Variable(name, type);
    variable.mayHoldLabels = sources.stream().anyMatch(EnumValues::mayBeIn);
    return variable;
  }

  boolean mayHoldLabels() {
    return mayHoldLabels;
  }

  public static Hint hintOf(Term term) {
    return term instanceof Variable variable ? variable.hint : Hint.NONE;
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
    copy.hint = hint;
    copy.mayHoldLabels = mayHoldLabels;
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
