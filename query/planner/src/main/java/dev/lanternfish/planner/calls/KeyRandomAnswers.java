package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes each random answer belong to its row's {@link RowOrigins origin} instead of its statement,
 * so that a materialized view finds it again at any later refresh. It runs on a finished plan.
 */
public final class KeyRandomAnswers {
  /**
   * What a view has paid for under 0.4.0.
   *
   * @param knownByName as in {@link OriginDraws#earlierAnswerKey}
   * @param inJob whether this is a job of that release, whose other answers belong to the job
   */
  public record EarlierKeys(List<Long> knownByName, boolean inJob) {}

  private final RowOrigins origins = RowOrigins.acrossRefreshes();

  private KeyRandomAnswers() {}

  public static Rel apply(Rel rel, @Nullable EarlierKeys earlier) {
    var rule = new KeyRandomAnswers();
    return rule.keyAll(
        earlier != null && earlier.inJob ? rel : SharedQueries.replace(rel, rule::keyShared),
        earlier);
  }

  /** Leaves out one that runs for each outer row. 0.4.0 keyed none. */
  private SharedQuery keyShared(SharedQuery query) {
    if (!query.parameters().isEmpty()) {
      return query;
    }
    SharedQuery keyed = query.with(keyAll(query.rel(), null));
    return canTrace(keyed.rel()) ? origins.withLastingIds(keyed, this::byTable) : keyed;
  }

  private Rel keyAll(Rel rel, @Nullable EarlierKeys earlier) {
    return Rels.rewrite(rel, node -> node instanceof Rel.Calls calls ? key(calls, earlier) : node);
  }

  private Rel key(Rel.Calls calls, @Nullable EarlierKeys earlier) {
    if (calls.steps().stream()
            .flatMap(step -> step.calls().stream())
            .allMatch(call -> call.site().repeats())
        || !canTrace(calls.input())) {
      return calls;
    }
    if (earlier != null
        && RowOrigins.acrossRuns().of(calls.input()).orElse(null) instanceof RowOrigins.Traced rows
        && rows.keys().stream().noneMatch(origins::isSharedId)) {
      return key(calls, rows, OriginDraws.earlierAnswerKey(byTable(rows), earlier.knownByName));
    }
    // Calls that a LIMIT stops may rely on the order of their rows.
    return (calls.isStopped() ? origins.withoutSorting() : origins)
        .of(calls.input())
        .map(rows -> key(calls, rows, OriginDraws.answerKey(byTable(rows))))
        .orElse(calls);
  }

  private static Rel.Calls key(Rel.Calls calls, RowOrigins.Traced rows, Term key) {
    return new Rel.Calls(
        rows.rel(),
        calls.steps().stream().map(step -> key(step, key)).toList(),
        calls.limit(),
        calls.pace());
  }

  private static Rel.CallStep key(Rel.CallStep step, Term key) {
    return new Rel.CallStep(
        step.calls().stream()
            .map(call -> call.site().repeats() ? call : call.at(call.site().withRowKeys(), key))
            .toList(),
        step.keep());
  }

  /** A recursion's rounds would share their origins, and tracing a sort changes its keys. */
  private static boolean canTrace(Rel rel) {
    return Rels.nodes(rel).stream()
        .noneMatch(node -> node instanceof Rel.LastRound || node instanceof Rel.Sort);
  }

  /** The origin, in an order that stays when a join's sides are swapped. */
  private List<Variable> byTable(RowOrigins.Traced rows) {
    Map<Variable, String> tables = new HashMap<>();
    for (Rel node : Rels.nodes(rows.rel())) {
      if (node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Table table) {
        // The location starts with the table's folder, which never changes.
        scan.variables().forEach(variable -> tables.put(variable, table.metadataLocation()));
      }
    }
    return rows.keys().stream()
        .sorted(
            Comparator.comparing((Variable key) -> !origins.isLastingId(key))
                .thenComparing(key -> tables.getOrDefault(key, "")))
        .toList();
  }
}
