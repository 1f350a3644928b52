package dev.lanternfish.engine.session;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.List;
import java.util.Optional;

/**
 * The temporary tables that a session has committed. If they are collected while its coordinator is
 * cut off, their names would find the permanent tables that they hid, so the session must end.
 */
final class TemporaryTables {
  private final String schema;
  private volatile List<String> keys = List.of();

  TemporaryTables(int processId) {
    schema = SchemaEntry.temporary(processId);
  }

  void remember(CatalogView catalog) {
    // A view may rightly go with another session's DROP ... CASCADE.
    keys =
        catalog.list(Keyspace.RELATIONS, schema).stream()
            .filter(relation -> relation.query().isEmpty())
            .map(RelationEntry::key)
            .toList();
  }

  Optional<SqlException> loss(CatalogView committed) {
    if (keys.stream().allMatch(key -> committed.contains(Keyspace.RELATIONS, key))) {
      return Optional.empty();
    }
    return Optional.of(
        new SqlException(
            SqlState.ADMIN_SHUTDOWN,
            "terminating connection because its temporary tables were dropped from outside it"));
  }
}
