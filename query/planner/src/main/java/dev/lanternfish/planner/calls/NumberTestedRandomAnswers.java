package dev.lanternfish.planner.calls;

import com.google.common.collect.Streams;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.QueryTerms;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.TermForms;
import dev.lanternfish.planner.algebra.TermForms.Form;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Gives a call in {@code ai_error} or {@code ai_confidence} the number of the first random call
 * that is like it, and the calls in its arguments the numbers of their counterparts. Calls of one
 * number have one key, and so one answer. It runs on the bound query, where two copies of a
 * subquery can still be compared.
 *
 * <pre>
 * ai#2(ai#1(body), (subquery)), error(ai#?(ai#3(body), (subquery)))
 * ai#2(ai#1(body), (subquery)), error(ai#2(ai#1(body), (subquery)))
 * </pre>
 */
public final class NumberTestedRandomAnswers {
  private NumberTestedRandomAnswers() {}

  public static Query apply(Query query) {
    Rel whole = QueryTerms.withOutputs(query);
    List<Rel> nodes =
        SharedQueries.relations(whole).stream()
            .flatMap(rel -> Rels.allNodes(rel).stream())
            .toList();
    List<Term.ModelAnswer> calls = new ArrayList<>();
    nodes.forEach(node -> Rels.terms(node).forEach(term -> forRandomCalls(term, calls::add)));
    if (calls.stream().noneMatch(NumberTestedRandomAnswers::isTested)) {
      return query;
    }
    var forms = new TermForms(nodes);
    calls.sort(
        Comparator.comparing(NumberTestedRandomAnswers::isTested)
            .thenComparing(Term.ModelAnswer::occurrence));
    Map<Integer, Form> firsts = new HashMap<>();
    Map<Integer, Integer> inner = new HashMap<>();
    for (Term.ModelAnswer call : calls) {
      Form own = forms.of(call);
      Form first = firsts.computeIfAbsent(own.id(), _ -> own);
      if (isTested(call)) {
        Streams.forEachPair(own.draws().stream(), first.draws().stream(), inner::putIfAbsent);
      }
    }
    Map<Integer, Integer> outer = new HashMap<>();
    firsts.forEach((id, first) -> outer.put(id, first.draws().getLast()));
    return QueryTerms.renumber(
        query,
        call -> {
          int number =
              isTested(call)
                  ? outer.getOrDefault(forms.of(call).id(), call.occurrence())
                  : call.occurrence();
          return number > 0 ? inner.getOrDefault(number, number) : number;
        });
  }

  private static boolean isTested(Term.ModelAnswer call) {
    return call.occurrence() == Term.ModelAnswer.FIRST_ALIKE;
  }

  private static void forRandomCalls(Term term, Consumer<Term.ModelAnswer> action) {
    if (term instanceof Term.ModelAnswer call && call.isRandom()) {
      action.accept(call);
    } else if (term instanceof Term.Subquery subquery) {
      forRandomCalls(subquery.value(), action);
    }
    term.arguments().forEach(argument -> forRandomCalls(argument, action));
  }
}
