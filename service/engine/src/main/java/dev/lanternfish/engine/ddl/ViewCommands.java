package dev.lanternfish.engine.ddl;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SchemaStatement.RelationKind;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Creates and replaces views. */
public final class ViewCommands {
  private final StatementScope scope;

  public ViewCommands(StatementScope scope) {
    this.scope = scope;
  }

  /** Binds a query, and makes the transaction rely on what it reads. */
  public RelationEntry.View define(DataStatement.Query query, List<String> columnNames) {
    var catalog = new StatementCatalog(scope);
    var bound = (BoundStatement.Rows) new Queries(scope).binder(catalog).bind(query, List.of());
    var view =
        new RelationEntry.View(
            new Queries(scope).binder().settleView(query.sql()),
            columnNames,
            renamed(bound.columns(), columnNames),
            catalog.dependencies(bound.columnsUsed()));
    relyOn(view);
    return view.lacksCalls()
        ? view.withCalls(new Queries(scope).binder().callsInView(view.sql()))
        : view;
  }

  void relyOn(RelationEntry.View view) {
    List<RelationEntry> used = view.reads(scope.catalog());
    scope.change(latest -> used.forEach(latest::latest));
    used.stream()
        .filter(relation -> relation.body() instanceof RelationEntry.View)
        .forEach(this::relyOnColumns);
    Premises.rely(
        scope.transaction(),
        "the models that the query names",
        catalog -> Dependents.modelsNamedIn(catalog, view));
    used.stream()
        .filter(relation -> relation.body() instanceof RelationEntry.Stored)
        .forEach(table -> scope.transaction().changeTables().relyOnColumns(table.tableName()));
  }

  @CanIgnoreReturnValue
  private List<Column> relyOnColumns(RelationEntry view) {
    return Premises.rely(
        scope.transaction(),
        "the columns of view " + view.name(),
        catalog -> ((RelationEntry.View) catalog.latest(view).body()).columns());
  }

  void create(SchemaStatement.CreateView create) {
    RelationEntry.View view = define(create.query(), create.columnNames());
    boolean temporary =
        create.temporary()
            || view.reads(scope.catalog()).stream().anyMatch(RelationEntry::temporary);
    QualifiedName name = scope.names().forCreation(create.name(), temporary);
    Optional<RelationEntry> old = scope.catalog().get(Keyspace.RELATIONS, RelationEntry.key(name));
    if (create.orReplace() && old.isPresent()) {
      replace(old.get(), view);
    } else {
      new RelationCommands(scope).register(name, view);
    }
  }

  private void replace(RelationEntry old, RelationEntry.View view) {
    RelationCommands.requireKind(old, RelationKind.VIEW);

    List<Column> kept = relyOnColumns(old);
    if (Collections.indexOfSubList(view.columns(), kept) != 0) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "cannot drop, rename or change the columns of a view");
    }
    scope.changeRelation(old, entry -> entry.withBody(view));
    scope.change(
        catalog -> {
          if (Dependents.isCircular(catalog, old)) {
            throw new SqlException(
                SqlState.INVALID_OBJECT_DEFINITION,
                "view \"" + old.name() + "\" would read itself");
          }
          if (!catalog.dependents(old).isEmpty() && view.columns().size() > kept.size()) {
            throw SqlException.unsupported("adding columns to a view that other views read");
          }
          if (view.columns().size() > kept.size()) {
            DependentPolicies.of(List.of(old))
                .requireNone(
                    catalog, SqlState.FEATURE_NOT_SUPPORTED, "add columns to view " + old.name());
          }
        });
  }

  private static List<Column> renamed(List<Column> columns, List<String> names) {
    if (names.size() > columns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    List<Column> renamed = new ArrayList<>(columns);
    for (int i = 0; i < names.size(); i++) {
      renamed.set(i, new Column(names.get(i), columns.get(i).type()));
    }
    RelationCommands.requireDistinct(renamed.stream().map(Column::name).toList());
    return renamed;
  }
}
