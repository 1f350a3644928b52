package dev.lanternfish.planner.calls;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Marks the call sites that are copies of one expression, as where a subquery reads the outer rows
 * again or a WITH query has two readers. A row that fails in each is then counted once.
 */
public final class MarkCopiedCalls {
  private final Map<Integer, Integer> originals = new HashMap<>();

  private MarkCopiedCalls(Rel rel) {
    Multimap<List<Object>, Rel.CallValue> copies = LinkedHashMultimap.create();
    Map<Variable, Variable> firstAnswers = new HashMap<>();
    Map<Integer, Object> branches = branchesOfResult(rel);
    // A call has a higher id than those whose answers it takes.
    for (Rel.CallValue call : calls(rel)) {
      List<Term> arguments =
          call.arguments().stream()
              .map(
                  argument ->
                      Terms.rewrite(
                          argument,
                          part ->
                              part instanceof Variable used
                                  ? firstAnswers.getOrDefault(used, used.origin())
                                  : part))
              .toList();
      List<Object> written =
          List.of(
              call.written(),
              call.site().function(),
              call.site().model(),
              arguments,
              branches.getOrDefault(call.site().id(), -1));
      copies.put(written, call);
      Rel.CallValue first = copies.get(written).iterator().next();
      firstAnswers.put(call.answer(), first.answer());
      // Each random answer is a call of its own, however it is written.
      if (first.site().id() != call.site().id() && call.site().model().reuseAnswers()) {
        originals.put(first.site().id(), first.site().id());
        originals.put(call.site().id(), first.site().id());
      }
    }
  }

  public static Rel apply(Rel rel) {
    MarkCopiedCalls rule = new MarkCopiedCalls(rel);
    return rule.originals.isEmpty() ? rel : rule.mark(rel);
  }

  /**
   * By call site, its branch of a UNION ALL whose rows all reach the result, and so are no copies
   * of each other. One with a join may be the planner's own, which reads a row in two branches.
   */
  private static Map<Integer, Object> branchesOfResult(Rel result) {
    Rel top = result;
    while (Rels.inputs(top).size() == 1 && !(top instanceof Rel.Aggregate)) {
      top = Rels.inputs(top).getFirst();
    }
    Map<Integer, Object> branches = new HashMap<>();
    if (top instanceof Rel.SetOperation union
        && union.kind() == Rel.SetKind.UNION_ALL
        && SharedQueries.nodes(union).stream().noneMatch(Rel.Join.class::isInstance)) {
      // A call that was lifted above the union is guarded by its branch.
      calls(result).forEach(call -> branches.put(call.site().id(), call.guard()));
      List<Rel> inputs = Rels.inputs(union);
      for (int branch = 0; branch < inputs.size(); branch++) {
        for (Rel.CallValue call : calls(inputs.get(branch))) {
          branches.put(call.site().id(), branch);
        }
      }
    }
    return branches;
  }

  private static List<Rel.CallValue> calls(Rel rel) {
    return CallSites.calls(rel).sorted(Comparator.comparingInt(call -> call.site().id())).toList();
  }

  private Rel mark(Rel rel) {
    return CallSites.map(
        rel,
        site -> originals.get(site.id()) instanceof Integer first ? site.asCopyOf(first) : site);
  }
}
