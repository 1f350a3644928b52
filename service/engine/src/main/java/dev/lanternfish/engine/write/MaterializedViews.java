package dev.lanternfish.engine.write;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.ViewGeneration;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.ddl.ViewCommands;
import dev.lanternfish.engine.query.Refresh;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.ViewGenerations;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;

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
        yield Optional.of(
            refresh.withData() ? Refresh.ofExisting(scope, view) : new Refresh(scope, view));
      }
      case DataStatement.CreateMaterializedView create ->
          create(scope, create, preview).map(view -> new Refresh(scope, view));
    };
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

  private static Optional<RelationEntry> create(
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
    var generations = new ViewGenerations(scope.services().catalog());
    ViewGeneration answers =
        generations.forNewView(name, ViewGenerations.Claimant.of(scope), scope.catalog());
    if (!preview) {
      generations.claim(answers, scope);
    }
    relations.createStored(
        name,
        new RelationEntry.Stored(
            new RelationEntry.Materialized(
                query, answers.id(), null, true, null, null, answers.earlierKeys())),
        query.columns().stream().map(ColumnDefinition::of).toList(),
        create.options());
    return Optional.of(scope.names().require(name));
  }
}
