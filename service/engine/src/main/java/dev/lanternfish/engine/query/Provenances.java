package dev.lanternfish.engine.query;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.catalog.Provenance;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Lineage;
import dev.lanternfish.planner.explain.CallText;
import dev.lanternfish.sql.statement.QualifiedName;
import java.time.Instant;
import java.util.List;

/** Stages, with a statement's rows, the record of the models and prompts that made them. */
final class Provenances {
  private static final int MAX_CALLS = 50;

  private Provenances() {}

  static void record(Scope scope, QualifiedName target, Query query, long rows) {
    if (rows == 0 || scope.activity().sites().isEmpty()) {
      return;
    }
    var lineage = new Lineage(query);
    List<Provenance.Call> calls =
        lineage.calls().stream()
            .map(call -> describe(call, lineage, scope))
            .distinct()
            .limit(MAX_CALLS)
            .toList();
    RelationEntry table = scope.names().require(target);
    Activity activity = scope.activity();
    var commit =
        new Provenance.Commit(
            Instant.now(),
            activity.id(),
            scope.user(),
            scope.caller().principal().id(),
            activity.job(),
            rows,
            activity.remarks());
    scope.change(catalog -> Provenance.add(catalog, table, calls, commit));
  }

  private static Provenance.Call describe(Term.ModelAnswer call, Lineage lineage, Scope scope) {
    Model model = call.model();
    return new Provenance.Call(
        model.name(),
        model.remoteName(),
        model.temperature(),
        model.parameters(),
        CallText.of(call, lineage, scope.caller().settings().timeZone()),
        call.agreement());
  }
}
