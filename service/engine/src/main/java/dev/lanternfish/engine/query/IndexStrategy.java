package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.Phase;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.ColumnLineage.StoredColumn;
import dev.lanternfish.planner.rewrite.IndexMarks;
import dev.lanternfish.planner.rewrite.MarkIndexedJoins;
import dev.lanternfish.planner.rewrite.MarkIndexedSearches;
import dev.lanternfish.planner.rewrite.SecretViews;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.TableIndex;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Lets a statement's searches and similarity joins use vector indexes, under {@code vector_recall}.
 */
record IndexStrategy(StatementScope scope, Subplans subplans, Consumer<String> remarks)
    implements Strategy {
  @Override
  public PlannedQuery prepare(PlannedQuery plan) {
    try {
      return mark(plan, scope.workload().job(), this::evaluate);
    } catch (SqlException e) {
      if (!Queries.isCausedByData(e)) {
        throw e;
      }
      // The exact search fails only if a row needs the sought vector.
      scope.tracked().detach();
      return plan;
    }
  }

  @Override
  public PlannedQuery preview(PlannedQuery plan) {
    return mark(plan, scope.workload().job(), UnaryOperator.identity());
  }

  @Override
  public void explain(PlannedQuery plan) {}

  /** Makes the remarks that a job with this plan will make. */
  void previewJob(PlannedQuery plan) {
    var _ = mark(plan, true, UnaryOperator.identity());
  }

  private PlannedQuery mark(PlannedQuery plan, boolean inJob, UnaryOperator<Term> evaluate) {
    String recall = scope.caller().settings().get(Setting.VECTOR_RECALL);
    // A materialized view holds what its query gives, whoever refreshes it.
    if (Double.parseDouble(recall) == 1
        || scope.refresh() != null
        || scope.isUnderPolicies()
        || SecretViews.measureDistances(plan.after(Phase.NORMALIZE).rel())) {
      return plan;
    }
    CatalogSnapshot catalog = scope.transaction().tableCatalog();
    Set<String> used = new HashSet<>();
    var marks =
        new IndexMarks(column -> codebook(catalog, column), Double.parseDouble(recall), used::add);
    // A job scans in pieces, each of which must stand by itself.
    PlannedQuery searching =
        inJob
            ? plan
            : plan.resume(
                Phase.NORMALIZE, rel -> new MarkIndexedSearches(marks).apply(rel, evaluate));
    PlannedQuery marked =
        (used.isEmpty() ? plan : searching)
            .resume(
                Phase.PLACE_CALLS,
                rel ->
                    new MarkIndexedJoins(marks, scope.services().planner().estimator()).apply(rel));
    for (TableIndex index : TableIndex.all(catalog)) {
      if (index.codebook(catalog).filter(used::contains).isPresent()) {
        remarks.accept(
            "index \"%s\" may be used, so the result is approximate: with vector_recall = %s, some neighbours can be missing"
                .formatted(index.name().name(), recall));
      }
    }
    return used.isEmpty() ? plan : marked;
  }

  private static Optional<String> codebook(CatalogSnapshot catalog, StoredColumn column) {
    return TableIndex.on(catalog, column.source(), column.position())
        .flatMap(index -> index.codebook(catalog));
  }

  private Term evaluate(Term sought) {
    return subplans
        .firstRow(subplans.plan(new Query(Rel.ONE_ROW, List.of(sought))), List.of(sought.type()))
        .orElseThrow()
        .getFirst();
  }

  @Override
  public void verify() {}

  @Override
  public void withdraw() {}
}
