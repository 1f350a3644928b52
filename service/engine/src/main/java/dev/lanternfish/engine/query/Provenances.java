package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.Provenance;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.explain.CallText;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.time.Instant;
import java.util.List;

/** Stages, with a statement's rows, the record of the models and prompts that made them. */
public final class Provenances {
  private static final int MAX_CALLS = 50;

  private Provenances() {}

  public static void record(StatementScope scope, QualifiedName target, Query query, long rows) {
    if (rows == 0 || scope.tracked().sites().isEmpty()) {
      return;
    }
    var lineage = new ColumnLineage(query);
    List<Provenance.Call> calls =
        lineage.calls().stream()
            .map(call -> describe(call, lineage, scope))
            .distinct()
            .limit(MAX_CALLS)
            .toList();
    RelationEntry table = scope.names().require(target);
    TrackedStatement tracked = scope.tracked();
    var commit =
        new Provenance.Commit(
            Instant.now(),
            tracked.id(),
            scope.login(),
            scope.payer().id(),
            tracked.job(),
            rows,
            tracked.remarks());
    scope.change(catalog -> Provenance.add(catalog, table, calls, commit));
  }

  private static Provenance.Call describe(
      Term.ModelAnswer call, ColumnLineage lineage, StatementScope scope) {
    Model model = call.model();
    return new Provenance.Call(
        model.name(),
        model.pool().baseName(),
        model.temperature(),
        model.parameters(),
        CallText.of(call, lineage, scope.caller().settings().timeZone()),
        call.agreement());
  }
}
