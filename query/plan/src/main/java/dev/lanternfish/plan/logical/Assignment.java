package dev.lanternfish.plan.logical;

/** The definition of a new variable. */
public record Assignment(Variable variable, Term value) {
  public static Assignment of(String name, Term value) {
    return new Assignment(new Variable(name, value.type()), value);
  }
}
