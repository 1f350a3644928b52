package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes each random answer belong to its row's {@link RowOrigins origin} instead of its statement,
 * so that a materialized view finds it again at any later refresh. It runs on a finished plan.
 */
public final class KeyRandomAnswers {
  private KeyRandomAnswers() {}

  /**
   * Leaves out shared queries, which may run once for each outer row.
   *
   * @param knownByName as in {@link OriginDraws#answerKey}
   */
  public static Rel apply(Rel rel, Collection<Long> knownByName) {
    return Rels.rewrite(
        rel, node -> node instanceof Rel.Calls calls ? key(calls, knownByName) : node);
  }

  private static Rel key(Rel.Calls calls, Collection<Long> knownByName) {
    if (calls.steps().stream()
            .flatMap(step -> step.calls().stream())
            .allMatch(call -> call.site().repeats())
        || Rels.nodes(calls.input()).stream().anyMatch(KeyRandomAnswers::rulesOut)) {
      return calls;
    }
    // Calls that a LIMIT stops may rely on the order of their rows.
    return (calls.isStopped() ? RowOrigins.acrossRuns() : RowOrigins.acrossRefreshes())
        .of(calls.input())
        .map(
            rows -> {
              Term key = OriginDraws.answerKey(byTable(rows), knownByName);
              return new Rel.Calls(
                  rows.rel(),
                  calls.steps().stream().map(step -> key(step, key)).toList(),
                  calls.limit(),
                  calls.pace());
            })
        .orElse(calls);
  }

  /** A recursion's rounds would share their origins, and tracing a sort changes its keys. */
  private static boolean rulesOut(Rel node) {
    return node instanceof Rel.LastRound || node instanceof Rel.Sort;
  }

  /** The origin, in an order that stays when a join's sides are swapped. */
  private static List<Variable> byTable(RowOrigins.Traced rows) {
    Map<Variable, String> tables = new HashMap<>();
    for (Rel node : Rels.nodes(rows.rel())) {
      if (node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Table table) {
        // The location starts with the table's folder, which never changes.
        scan.variables().forEach(variable -> tables.put(variable, table.metadataLocation()));
      }
    }
    return rows.keys().stream()
        .sorted(Comparator.comparing(key -> tables.getOrDefault(key, "")))
        .toList();
  }

  private static Rel.CallStep key(Rel.CallStep step, Term key) {
    return new Rel.CallStep(
        step.calls().stream()
            .map(call -> call.site().repeats() ? call : call.at(call.site().withRowKeys(), key))
            .toList(),
        step.keep());
  }
}
