package dev.lanternfish.engine.system;

import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RoleEntry;
import java.util.List;

/** The tables of pg_catalog that list roles. */
final class PgRoles {
  private PgRoles() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        new BuiltInTable<RoleEntry>(
                "pg_catalog", "pg_roles", scope -> scope.catalog().list(Keyspace.ROLES))
            .name("rolname", RoleEntry::name));
  }
}
