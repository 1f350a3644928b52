package dev.lanternfish.planner.algebra;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the values that are the same in all rows, such as that of an uncorrelated subquery. */
public final class UniformValues {
  private UniformValues() {}

  /**
   * The variables that have one value in all the rows that meet some conditions.
   *
   * @param rel has no volatile term
   */
  public static Set<Variable> of(Rel rel, List<Term> conditions) {
    if (Rels.hasAtMostOneRow(rel)) {
      return Rels.variables(rel);
    }
    Set<Variable> uniform = new HashSet<>();
    switch (rel) {
      case Rel.Compute compute -> {
        uniform.addAll(of(compute.input(), conditions));
        compute.assignments().stream()
            .filter(each -> uniform.containsAll(Terms.variables(each.value())))
            .forEach(each -> uniform.add(each.variable()));
      }
      case Rel.Unary unary when Rels.keepsOrder(unary) || unary instanceof Rel.Sort ->
          uniform.addAll(of(unary.input(), conditions));
      case Rel.Join join when join.kind() != JoinKind.FULL && join.kind() != JoinKind.RIGHT -> {
        uniform.addAll(of(join.left(), conditions));
        uniform.addAll(ofRight(join, conditions));
      }
      default -> {}
    }
    return uniform;
  }

  private static Set<Variable> ofRight(Rel.Join join, List<Term> conditions) {
    Set<Variable> right = Rels.variables(join.right());
    // Then every row has the same partners, or every row is padded with NULLs.
    boolean samePartners =
        conditions.containsAll(Logic.conjuncts(join.condition()))
            && !Terms.uses(join.condition(), right);
    return switch (join.kind()) {
      case INNER -> of(join.right(), conditions);
      case LEFT -> samePartners ? of(join.right(), List.of()) : Set.of();
      case SINGLE -> samePartners ? right : Set.of();
      default -> Set.of();
    };
  }
}
