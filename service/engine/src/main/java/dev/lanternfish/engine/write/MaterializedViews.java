package dev.lanternfish.engine.write;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.ViewGeneration;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.ddl.ViewCommands;
import dev.lanternfish.engine.ddl.ViewReplacement;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Refresh;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.ViewGenerations;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.SchemaStatement.RelationKind;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds or creates the view that a statement refreshes. */
public final class MaterializedViews {
  private MaterializedViews() {}

  /** Empty for a CREATE that is skipped. */
  static Optional<Refresh> refreshOf(StatementScope scope, DataStatement.Materializing statement) {
    return refreshOf(scope, statement, false);
  }

  private static Optional<Refresh> refreshOf(
      StatementScope scope, DataStatement.Materializing statement, boolean preview) {
    return switch (statement) {
      case DataStatement.Refresh refresh -> {
        RelationEntry view = scope.names().require(refresh.name());
        scope.require(new RequiredPrivilege.OnRelation(view, null));
        refuseIfOvertaken(scope, view);
        yield Optional.of(
            refresh.keepsAnswers() && view.materialized().isPresent()
                ? Refresh.keepingAnswers(scope, view, pick(scope, view, refresh.picked()))
                : ofExisting(scope, view, refresh.withData()));
      }
      case DataStatement.CreateMaterializedView create -> create(scope, create, preview);
    };
  }

  /** A refresh that runs again must not ask the questions that WITH NO DATA has put off. */
  private static void refuseIfOvertaken(StatementScope scope, RelationEntry entry) {
    if (entry.materialized().orElse(null) instanceof RelationEntry.Materialized view
        && !scope.workload().job()
        && scope.tracked().hasOtherViewQuery(view.query().sql())
        && view.replacement() != null) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "materialized view \"%s\" was replaced WITH NO DATA during this refresh"
              .formatted(entry.name()));
    }
  }

  private static Refresh ofExisting(StatementScope scope, RelationEntry view, boolean withData) {
    return withData ? Refresh.ofExisting(scope, view) : new Refresh(scope, view);
  }

  /** The view's last rows that pass EXCEPT WHERE. */
  private static @Nullable Rel pick(
      StatementScope scope, RelationEntry view, DataStatement.@Nullable Query picked) {
    if (picked == null) {
      return null;
    }
    var rows = (BoundStatement.Rows) new Queries(scope).bind(picked);
    if (SharedQueries.relations(rows.query().rel()).stream().anyMatch(Rels::hasCalls)) {
      throw SqlException.unsupported("a model call in EXCEPT WHERE");
    }
    if (view.awaitsRefresh() && scope.transaction().table(view).rows() == 0) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "EXCEPT WHERE reads the last rows of \"%s\", and it has none: refresh it with KEEP ANSWERS alone, and then with EXCEPT WHERE"
              .formatted(view.name()));
    }
    for (String column : view.materialized().orElseThrow().newColumns()) {
      if (rows.columnsUsed().getOrDefault(view.qualifiedName(), Set.of()).contains(column)) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "EXCEPT WHERE reads the view's last rows, which do not have its new column \"%s\""
                .formatted(column));
      }
    }
    return rows.query().rel();
  }

  /** No schedule may be the first to run a query that was replaced WITH NO DATA. */
  public static void refuseIfReplaced(StatementScope scope, DataStatement.Refresh scheduled) {
    RelationEntry view = scope.names().require(scheduled.name());
    if (view.materialized().filter(its -> its.replacement() != null).isPresent()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "materialized view \"%s\" was replaced WITH NO DATA: refresh it once by hand, with KEEP ANSWERS if a question has changed"
              .formatted(view.name()));
    }
  }

  /** As {@link #refreshOf}, for a statement that is only checked. */
  static Optional<Refresh> previewOf(StatementScope scope, DataStatement.Materializing statement) {
    return refreshOf(scope, statement, true);
  }

  public static List<String> explain(StatementScope scope, DataStatement.Materializing statement) {
    SqlTransaction.Mark before = scope.transaction().mark();
    List<String> lines = previewOf(scope, statement).map(Refresh::explain).orElse(List.of());
    scope.transaction().rollbackTo(before);
    return lines;
  }

  private static Optional<Refresh> create(
      StatementScope scope, DataStatement.CreateMaterializedView create, boolean preview) {
    QualifiedName name = scope.names().forCreation(create.name(), false);
    var relations = new RelationCommands(scope);
    if (relations.skipsExisting(create.ifNotExists(), name)) {
      return Optional.empty();
    }
    RelationEntry.View query = new ViewCommands(scope).define(create.query(), create.columnNames());
    if (query.reads(scope.catalog()).stream().anyMatch(RelationEntry::temporary)) {
      throw SqlException.unsupported("a materialized view of temporary tables or views");
    }
    if (create.orReplace() && scope.catalog().relation(name).isPresent()) {
      RelationEntry old = scope.names().require(name);
      RelationCommands.requireKind(old, RelationKind.MATERIALIZED_VIEW);
      scope.require(new RequiredPrivilege.OnRelation(old, null));
      Refresh.recordDraws(scope, old);
      RelationEntry replaced = new ViewReplacement(scope, old).apply(query, create.options());
      return Optional.of(ofExisting(scope, replaced, create.withData()));
    }
    var generations = new ViewGenerations(scope.services().catalog());
    ViewGeneration answers =
        generations.forNewView(name, ViewGenerations.Claimant.of(scope), scope.catalog());
    if (!preview) {
      generations.claim(answers, scope);
    }
    relations.createStored(
        name,
        new RelationEntry.Stored(
            RelationEntry.Materialized.ofNew(query, answers.id(), answers.earlierKeys())),
        query.columns().stream().map(ColumnDefinition::of).toList(),
        create.options());
    return Optional.of(new Refresh(scope, scope.names().require(name)));
  }
}
