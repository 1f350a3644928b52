package dev.lanternfish.planner.calls;

import com.google.common.collect.Sets;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.FusedQuestions;
import dev.lanternfish.core.model.PromptArgument;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells each site of a model with {@code fuse_questions} how many others ask about its text in the
 * same step. Their owner waits for that company, and sends one request. A predicate is in an
 * earlier step than the calls that it may spare, so it never waits for those.
 *
 * <pre>
 * Calls #0 ai_filter(body) keep           Calls #0 alone
 *       #1 ai(body), #2 ai(body)                #1 and #2 with a company of 1
 * </pre>
 */
public final class MarkFusedCalls {
  private MarkFusedCalls() {}

  public static Rel apply(Rel rel) {
    if (CallSites.calls(rel).noneMatch(call -> call.site().model().fuseQuestions())) {
      return rel;
    }
    Set<Variable> read =
        Terms.variables(
            SharedQueries.nodes(rel).stream().flatMap(node -> Rels.terms(node).stream()).toList());
    Map<Integer, Integer> company = new HashMap<>();
    for (Rel node : SharedQueries.nodes(rel)) {
      if (node instanceof Rel.Calls calls) {
        for (Rel.CallStep step : calls.steps()) {
          for (Set<Integer> group : groups(step, read)) {
            int others = Math.min(group.size(), FusedQuestions.MOST_PARTS) - 1;
            group.forEach(site -> company.merge(site, others, Math::max));
          }
        }
      }
    }
    return CallSites.map(rel, site -> site.withCompany(company.getOrDefault(site.id(), 0)));
  }

  /** The ids of the step's sites that may be fused, by their model and text. */
  private static List<Set<Integer>> groups(Rel.CallStep step, Set<Variable> read) {
    Map<List<Object>, Set<Integer>> groups = new LinkedHashMap<>();
    for (Rel.CallValue call : step.calls()) {
      // A confidence comes in the column of errors, and is that of the question alone.
      if (mayBeFused(call) && !(call.site().model().logprobs() && read.contains(call.error()))) {
        groups
            .computeIfAbsent(
                List.of(call.site().model(), call.arguments().getFirst()), _ -> Sets.newHashSet())
            .add(call.site().id());
      }
    }
    return List.copyOf(groups.values());
  }

  /** A cap that a call names would not bind one part of a reply. */
  private static boolean mayBeFused(Rel.CallValue call) {
    CallSite site = call.site();
    return site.model().fuseQuestions()
        && site.function().canBeFused()
        && !site.attachments()
        && !names(call, PromptArgument.ON_OVERFLOW)
        && !names(call, PromptArgument.MAX_TOKENS);
  }

  private static boolean names(Rel.CallValue call, PromptArgument argument) {
    List<Term> arguments = call.arguments();
    for (int i = call.site().function().parameterTypes().size(); i < arguments.size(); i += 2) {
      if (arguments.get(i) instanceof Term.Literal name
          && argument.sqlName().equals(name.value())) {
        return true;
      }
    }
    return false;
  }
}
