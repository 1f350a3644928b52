package dev.lanternfish.engine.ddl;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.coordination.IndexWorkers;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.expr.search.Language;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.IndexBuilder;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Creates and drops indexes. */
record IndexCommands(StatementScope scope) {
  private static final String LANGUAGE = "language";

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
      IndexBuilder builder = builder(scope.transaction().table(relation));
      if (create.textOptions() instanceof Map<String, String> options) {
        builder.create(name.name(), create.column(), language(options));
      } else {
        builder.create(name.name(), create.column());
      }
    }
  }

  private static Language language(Map<String, String> options) {
    if (!Set.of(LANGUAGE).containsAll(options.keySet())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "the only option of a text index is language");
    }
    return Language.named(options.getOrDefault(LANGUAGE, Language.SIMPLE.sqlName()));
  }

  void drop(SchemaStatement.DropIndexes drop) {
    // All are found first, so that each is the one whose table's owner was checked.
    List<TableIndex> found = new ArrayList<>();
    for (QualifiedName name : drop.names()) {
      var missing =
          new SqlException(SqlState.UNDEFINED_OBJECT, "index \"" + name + "\" does not exist");
      if (scope.names().index(name).orElse(null) instanceof TableIndex index) {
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
            scope.tracked()::checkNotCancelled)
        .sharingOut(
            tasks ->
                new IndexWorkers(scope.services().workers())
                    .run(tasks, scope.tracked()::checkNotCancelled));
  }
}
