package dev.lanternfish.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Replaced;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;

/** Who could read a table at a time, so that a grant does not open what was removed before it. */
public final class PastPrivileges {
  private final Catalog log;
  private final long version;

  public PastPrivileges(Catalog log, Instant time) {
    this.log = log;
    this.version = log.versionAt(time);
  }

  /**
   * Fails with 42501 unless the user could read the table then.
   *
   * @param snapshot where the table was found
   * @param definitions where the user's roles and the schema are found
   */
  public void requireRead(
      CatalogView snapshot, RelationEntry table, CatalogView definitions, String user) {
    CatalogView now = definitions.committed();
    Principal reader = principal(now, user);
    boolean usedSchema =
        !now.contains(Keyspace.SCHEMAS, table.schema())
            || past(now, Keyspace.SCHEMAS, table.schema(), SchemaEntry::name)
                .filter(schema -> reader.may(Privilege.USAGE, schema.access()))
                .isPresent();
    Access then =
        past(snapshot, Keyspace.RELATIONS, table.key(), RelationEntry::oid)
            .map(RelationEntry::access)
            .orElse(null);
    if (!usedSchema || then == null || !reader.may(Privilege.SELECT, then)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for table %s as of that time: it was granted later"
              .formatted(table.name()));
    }
    if (!reader.mayReadAll(then)) {
      throw SqlException.unsupported(
          "FOR SYSTEM_TIME AS OF a time at which row-level security applied");
    }
  }

  /** With the roles that the user had then, as far as those still exist. */
  private Principal principal(CatalogView now, String user) {
    Function<String, Optional<RoleEntry>> roles =
        name -> past(now, Keyspace.ROLES, name, RoleEntry::id);
    return roles.apply(user).map(role -> Principal.of(role, roles)).orElse(Principal.EVERYONE);
  }

  /** Goes from each commit that wrote an entry to the one before. Empty if it did not exist. */
  private <T> Optional<T> past(
      CatalogView catalog, Keyspace<T> space, String name, Function<T, ?> identity) {
    Optional<Replaced<T>> found =
        catalog
            .get(space, name)
            .map(entry -> new Replaced<>(entry, catalog.version(space, name), Long.MAX_VALUE));
    while (found.orElse(null) instanceof Replaced<T> newer && newer.since() > version) {
      found =
          log.commitAt(newer.since()).replaced(space.key(""), space.type()).stream()
              .filter(old -> identity.apply(old.value()).equals(identity.apply(newer.value())))
              .findFirst();
    }
    return found.map(Replaced::value);
  }
}
