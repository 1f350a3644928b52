package dev.lanternfish.engine.ddl;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.catalog.RelationEntry.Dependency;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.sql.statement.Alteration;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.QualifiedName;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableColumn;
import java.util.Optional;
import java.util.function.Function;

/** The actions of ALTER TABLE and ALTER VIEW, on a relation that the user owns. */
public final class TableAlterations {
  private final Scope scope;
  private final RelationEntry relation;

  TableAlterations(Scope scope, RelationEntry relation) {
    this.scope = scope;
    this.relation = relation;
  }

  public static TableColumn column(Table table, String name) {
    return find(table, name).orElseThrow(() -> missingColumn(name, table.name().name()));
  }

  static SqlException missingColumn(String column, String relation) {
    return new SqlException(
        SqlState.UNDEFINED_COLUMN,
        "column \"%s\" of relation \"%s\" does not exist".formatted(column, relation));
  }

  static TableColumn stored(ColumnDefinition column) {
    return new TableColumn(column.name(), column.type(), column.notNull(), column.defaultSql());
  }

  void apply(Alteration alteration) {
    switch (alteration) {
      case Alteration.Rename rename -> rename(rename.newName());
      case Alteration.SetOwner set -> setOwner(set.owner());
      case Alteration.AddColumn add -> addColumn(add);
      case Alteration.DropColumn drop -> dropColumn(drop);
      case Alteration.RenameColumn rename -> {
        alterColumn(
            rename.name(),
            c -> new ColumnDefinition(rename.newName(), c.type(), c.notNull(), c.defaultSql()));
        scope.changeRelation(
            relation,
            entry ->
                entry
                    .withComment(rename.name(), null)
                    .withComment(rename.newName(), entry.comments().get(rename.name())));
      }
      case Alteration.SetDefault set ->
          alterColumn(
              set.name(),
              c -> new ColumnDefinition(c.name(), c.type(), c.notNull(), set.defaultSql()));
      case Alteration.SetNotNull set -> {
        if (set.notNull()) {
          new TableRewrites(scope).requireNoNulls(relation, column(table(), set.name()).name());
        }
        alterColumn(
            set.name(),
            c -> new ColumnDefinition(c.name(), c.type(), set.notNull(), c.defaultSql()));
      }
      case Alteration.SetColumnType set -> setType(set);
      case Alteration.SetOptions _ -> throw SqlException.unsupported("changing a table's options");
    }
  }

  private void rename(String newName) {
    QualifiedName from = relation.qualifiedName();
    RelationEntry renamed = relation.withName(newName);
    scope.change(
        catalog -> {
          RelationCommands.add(catalog, catalog.latest(relation).withName(newName));
          catalog.remove(Keyspace.RELATIONS, relation.key());
          for (RelationEntry other : catalog.list(Keyspace.RELATIONS)) {
            if (other.dependsOn(from) && other.body() instanceof RelationEntry.View view) {
              catalog.put(
                  Keyspace.RELATIONS,
                  other.key(),
                  other.withBody(follow(view, from, renamed.qualifiedName())));
            }
          }
        });
    if (relation.body() instanceof RelationEntry.Stored) {
      scope.transaction().changeTables().rename(relation.tableName(), renamed.tableName());
    }
  }

  private static RelationEntry.View follow(
      RelationEntry.View view, QualifiedName from, QualifiedName to) {
    return new RelationEntry.View(
        view.sql(),
        view.columnNames(),
        view.columns(),
        view.dependencies().stream()
            .map(
                on ->
                    on.target().equals(from) ? new Dependency(on.written(), to, on.columns()) : on)
            .toList());
  }

  /** A view runs with its owner's privileges, so it cannot be handed to just anyone. */
  private void setOwner(String owner) {
    if (!scope.principal().roles().contains(owner)) {
      scope.principal().requireAdministrator("give a relation to a role that they are not in");
    }
    scope.change(catalog -> catalog.require(Keyspace.ROLES, owner));
    scope.changeRelation(relation, entry -> entry.withAccess(entry.access().withOwner(owner)));
  }

  private void addColumn(Alteration.AddColumn add) {
    Table before = table();
    ColumnDefinition column = add.column();
    if (find(before, column.name()).isPresent()) {
      if (scope.skips(add.ifNotExists(), () -> duplicateColumn(column.name()))) {
        return;
      }
      throw duplicateColumn(column.name());
    }
    scope
        .transaction()
        .changeTables()
        .addColumn(before.name(), stored(new Queries(scope).binder().settleDefault(column)));
    if (column.defaultSql() != null || column.notNull()) {
      new TableRewrites(scope).rewriteAll(before, table());
    }
  }

  private void dropColumn(Alteration.DropColumn drop) {
    if (scope.skips(
        drop.ifExists() && find(table(), drop.name()).isEmpty(),
        () -> missingColumn(drop.name(), relation.name()))) {
      return;
    }
    String name = column(table(), drop.name()).name();
    requireNoViews("drop a column of");
    scope.transaction().changeTables().dropColumn(relation.tableName(), name);
    scope.changeRelation(relation, entry -> entry.withComment(name, null));
  }

  private void setType(Alteration.SetColumnType set) {
    Table before = table();
    if (!column(before, set.name()).type().equals(set.type())) {
      requireNoViews("change a column's type in");
      alterColumn(
          set.name(), c -> new ColumnDefinition(c.name(), set.type(), c.notNull(), c.defaultSql()));
      new TableRewrites(scope).rewriteAll(before, table());
    }
  }

  private void alterColumn(String name, Function<TableColumn, ColumnDefinition> change) {
    ColumnDefinition changed = change.apply(column(table(), name));
    if (!changed.name().equals(name) && find(table(), changed.name()).isPresent()) {
      throw duplicateColumn(changed.name());
    }
    scope
        .transaction()
        .changeTables()
        .alterColumn(
            relation.tableName(), name, stored(new Queries(scope).binder().settleDefault(changed)));
  }

  private void requireNoViews(String action) {
    scope.change(catalog -> Dependents.requireNone(catalog, relation, action));
  }

  private Table table() {
    return scope.transaction().table(relation);
  }

  private static Optional<TableColumn> find(Table table, String name) {
    return table.columns().stream().filter(column -> column.name().equals(name)).findFirst();
  }

  private SqlException duplicateColumn(String name) {
    return new SqlException(
        SqlState.DUPLICATE_COLUMN,
        "column \"%s\" of relation \"%s\" already exists".formatted(name, relation.name()));
  }
}
