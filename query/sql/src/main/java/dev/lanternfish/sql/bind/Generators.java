package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The set-returning functions of a select list. Those at one depth of nesting run side by side. */
final class Generators {
  private final List<List<Rel.Generator>> byDepth = new ArrayList<>();
  private final Map<Term, Integer> depths = new IdentityHashMap<>();
  private int uses;

  List<Variable> add(Rel.Generator call) {
    String function = call.function();
    List<Term> arguments = call.arguments();
    uses++;
    int depth =
        arguments.stream()
            .flatMap(Terms::inputs)
            .mapToInt(input -> depths.getOrDefault(input, -1) + 1)
            .max()
            .orElse(0);
    if (depth == byDepth.size()) {
      byDepth.add(new ArrayList<>());
    }
    for (Rel.Generator known : byDepth.get(depth)) {
      if (known.function().equals(function) && known.arguments().equals(arguments)) {
        return known.variables();
      }
    }
    byDepth.get(depth).add(call);
    call.variables().forEach(variable -> depths.put(variable, depth));
    return call.variables();
  }

  boolean defines(Term term) {
    return depths.containsKey(term);
  }

  /** Binds a construct that evaluates its parts only where needed, which a generator cannot be. */
  Term forbidIn(String construct, Supplier<Term> bind) {
    int before = uses;
    Term term = bind.get();
    if (uses > before) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "set-returning functions are not allowed in " + construct);
    }
    return term;
  }

  Rel apply(Rel input, UnaryOperator<Term> overGroups) {
    Rel rel = input;
    for (List<Rel.Generator> step : byDepth) {
      List<Rel.Generator> functions =
          step.stream()
              .map(
                  call ->
                      new Rel.Generator(
                          call.function(),
                          call.arguments().stream().map(overGroups).toList(),
                          call.variables()))
              .toList();
      rel = new Rel.Generate(rel, functions, null, false);
    }
    return rel;
  }
}
