package dev.lanternfish.engine.ddl;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.IndexBuilder;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.VectorIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Creates and drops vector indexes. */
record IndexCommands(StatementScope scope) {
  void create(SchemaStatement.CreateIndex create) {
    RelationEntry relation = scope.names().require(create.table());
    if (!(relation.body() instanceof RelationEntry.Stored)) {
      throw SqlException.unsupported(
          "an index on anything but a stored table or a materialized view");
    }
    var name =
        new QualifiedName(
            relation.schema(),
            Objects.requireNonNullElse(
                create.name(), relation.name() + "_" + create.column() + "_idx"));
    if (scope.names().index(name).isPresent() || scope.catalog().relation(name).isPresent()) {
      SqlException duplicate = Keyspace.RELATIONS.duplicate(name.name());
      if (scope.skips(create.ifNotExists(), () -> duplicate)) {
        return;
      }
      throw duplicate;
    }
    try (var _ = scope.tracked().cancellation()) {
      builder(scope.transaction().table(relation)).create(name.name(), create.column());
    }
  }

  void drop(SchemaStatement.DropIndexes drop) {
    // All are found first, so that each is the one whose table's owner was checked.
    List<VectorIndex> found = new ArrayList<>();
    for (QualifiedName name : drop.names()) {
      var missing =
          new SqlException(SqlState.UNDEFINED_OBJECT, "index \"" + name + "\" does not exist");
      if (scope.names().index(name).orElse(null) instanceof VectorIndex index) {
        found.add(index);
      } else if (!scope.skips(drop.ifExists(), () -> missing)) {
        throw missing;
      }
    }
    found.forEach(index -> scope.transaction().changeTables().update(index::drop));
  }

  IndexBuilder builder(Table table) {
    return new IndexBuilder(
        scope.services().storage(),
        scope.transaction().changeTables(),
        table.name(),
        Runtime.getRuntime().availableProcessors(),
        scope.tracked()::checkNotCancelled);
  }
}
