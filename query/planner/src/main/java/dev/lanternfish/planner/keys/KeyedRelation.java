package dev.lanternfish.planner.keys;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A relation whose random calls have their keys.
 *
 * @param parts the relations that its inner joins combine, or else one part for the whole
 * @param calls for each call whose answer its rows still carry, that call with its key
 */
record KeyedRelation(Rel rel, List<Part> parts, Map<Term, Term> calls) {
  /**
   * @param origin values that tell each row of the part from its others
   */
  record Part(Set<Variable> variables, List<Term> origin) {}

  static KeyedRelation of(Rel rel, List<? extends Term> origin) {
    return of(rel, origin, Map.of());
  }

  static KeyedRelation of(Rel rel, List<? extends Term> origin, Map<Term, Term> calls) {
    return new KeyedRelation(
        rel, List.of(new Part(Rels.variables(rel), List.copyOf(origin))), calls);
  }

  List<Term> origin() {
    return originOf(parts);
  }

  static List<Term> originOf(List<Part> parts) {
    return parts.stream().flatMap(part -> part.origin.stream()).toList();
  }
}
