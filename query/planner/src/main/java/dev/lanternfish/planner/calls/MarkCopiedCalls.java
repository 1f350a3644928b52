package dev.lanternfish.planner.calls;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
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
          List.of(call.written(), call.site().function(), call.site().model(), arguments);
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

  private static List<Rel.CallValue> calls(Rel rel) {
    return SharedQueries.nodes(rel).stream()
        .filter(Rel.Calls.class::isInstance)
        .flatMap(node -> ((Rel.Calls) node).steps().stream())
        .flatMap(step -> step.calls().stream())
        .sorted(Comparator.comparingInt(call -> call.site().id()))
        .toList();
  }

  private Rel mark(Rel rel) {
    return CallSites.map(
        rel,
        site -> originals.get(site.id()) instanceof Integer first ? site.asCopyOf(first) : site);
  }
}
