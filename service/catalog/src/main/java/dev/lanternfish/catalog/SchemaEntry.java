package dev.lanternfish.catalog;

import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.Set;

/** A schema. Each session's temporary relations lie in a schema that has no entry. */
public record SchemaEntry(String name, Access access) {
  public static final String PUBLIC = "public";
  public static final String TEMPORARY_PREFIX = "pg_temp_";

  /** That of a catalog's namespace, which is stored only once it has a grant. */
  public static SchemaEntry outside(String name) {
    return new SchemaEntry(
        name, Access.ownedBy(CatalogEntry.OWNER).grant(Access.PUBLIC, Set.of(Privilege.USAGE)));
  }

  public boolean inOutsideCatalog() {
    return access.owner().equals(CatalogEntry.OWNER);
  }

  public static String temporary(int processId) {
    return TEMPORARY_PREFIX + processId;
  }
}
