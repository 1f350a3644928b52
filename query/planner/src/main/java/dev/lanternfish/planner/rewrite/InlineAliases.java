package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes every use of a variable that only renames another use that other one. So a column is
 * carried once, and the renaming, once pruned, no longer stands between two joins.
 */
public final class InlineAliases {
  private final Map<Variable, Term> originals = new HashMap<>();

  private InlineAliases() {}

  public static Query apply(Query query) {
    InlineAliases rule = new InlineAliases();
    Rel rel = Rels.rewrite(query.rel(), rule::inline);
    return new Query(
        rel,
        query.outputs().stream().map(output -> Terms.substitute(output, rule.originals)).toList());
  }

  public static Rel apply(Rel rel) {
    return apply(new Query(rel, List.of())).rel();
  }

  private Rel inline(Rel node) {
    Rel inlined = Rels.substitute(node, originals);
    if (inlined instanceof Rel.Compute compute) {
      // An outer variable is not padded with NULL by an outer join, as its alias would be.
      Set<Variable> local = Rels.variables(compute.input());
      compute.assignments().stream()
          .filter(one -> one.value() instanceof Variable value && local.contains(value))
          .forEach(one -> originals.put(one.variable(), one.value()));
    }
    return inlined;
  }
}
