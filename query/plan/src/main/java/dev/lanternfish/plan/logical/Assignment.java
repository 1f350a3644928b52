package dev.lanternfish.plan.logical;

import java.util.List;
import java.util.stream.IntStream;

/** The definition of a new variable. */
public record Assignment(Variable variable, Term value) {
  public static Assignment of(String name, Term value) {
    return new Assignment(Variable.holding(name, value), value);
  }

  /** Each variable with the value at its index. */
  public static List<Assignment> zip(List<Variable> variables, List<? extends Term> values) {
    return IntStream.range(0, variables.size())
        .mapToObj(i -> new Assignment(variables.get(i), values.get(i)))
        .toList();
  }
}
