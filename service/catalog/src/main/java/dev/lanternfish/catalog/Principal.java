package dev.lanternfish.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.tables.TableName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A user with every role that they belong to, and so what they may do. */
public record Principal(String name, long id, boolean administrator, Set<String> roles) {
  static final Principal EVERYONE = new Principal(Access.PUBLIC, -1, false, Set.of(Access.PUBLIC));

  public static Principal of(CatalogView catalog, String user) {
    return of(catalog.require(Keyspace.ROLES, user), name -> catalog.get(Keyspace.ROLES, name));
  }

  /** A role that has been dropped keeps what bears its name, and what everyone has. */
  public static Principal evenIfDropped(CatalogView catalog, String role) {
    return catalog.contains(Keyspace.ROLES, role)
        ? of(catalog, role)
        : new Principal(role, EVERYONE.id, false, Set.copyOf(List.of(role, Access.PUBLIC)));
  }

  static Principal of(RoleEntry role, Function<String, Optional<RoleEntry>> groups) {
    Set<String> roles = new HashSet<>(Set.of(role.name(), Access.PUBLIC));
    Deque<String> unvisited = new ArrayDeque<>(role.memberOf());
    while (!unvisited.isEmpty()) {
      String next = unvisited.remove();
      if (roles.add(next)) {
        groups.apply(next).ifPresent(group -> unvisited.addAll(group.memberOf()));
      }
    }
    return new Principal(role.name(), role.id(), role.superuser(), roles);
  }

  public boolean owns(Access access) {
    return administrator
        || (roles.contains(access.owner()) && !access.owner().equals(CatalogEntry.OWNER));
  }

  public boolean may(Privilege privilege, Access access) {
    return owns(access) || roles.stream().anyMatch(role -> access.of(role).contains(privilege));
  }

  /**
   * What a table's policies leave to one of this user's commands, which needs its privilege too.
   */
  public AllowedRows allowedRows(Privilege command, Access access) {
    RowSecurity security = access.rowSecurity();
    if (!security.enabled()
        || administrator
        || command == Privilege.TRUNCATE
        || (owns(access) && !security.forced())) {
      return AllowedRows.ALL;
    }
    return new AllowedRows(
        false,
        security.policies().stream().filter(policy -> policy.appliesTo(this, command)).toList());
  }

  /** Whether this user may read all rows and all columns. */
  public boolean mayReadAll(Access access) {
    return may(Privilege.SELECT, access) && allowedRows(Privilege.SELECT, access).all();
  }

  /** As {@link #mayReadAll}, with the use of the table's schema. */
  /**
   * @param column as in {@link ColumnGrants}
   */
  public boolean may(Privilege privilege, Access access, String column) {
    return may(privilege, access) || access.columns().allow(roles, privilege, column);
  }

  public boolean mayRead(CatalogView catalog, TableName table) {
    return catalog
        .get(Keyspace.SCHEMAS, table.schema())
        .filter(schema -> may(Privilege.USAGE, schema.access()))
        .flatMap(
            schema -> catalog.get(Keyspace.RELATIONS, Keyspace.path(schema.name(), table.name())))
        .filter(relation -> mayReadAll(relation.access()))
        .isPresent();
  }

  /** The same for a relation that may since have been renamed or dropped. */
  public boolean mayRead(CatalogView catalog, RelationEntry relation) {
    return new RequiredPrivilege.OnSchema(relation.schema(), Privilege.USAGE).isMet(catalog, this)
        && mayReadAll(DroppedRelation.lastAccess(catalog, relation));
  }

  /** Whether this user may see and cancel the statements of that one. */
  public boolean oversees(String user) {
    return administrator || name.equals(user);
  }

  /** As {@link #oversees(String)}, for one who may since have been dropped. */
  public boolean oversees(String user, long userId) {
    return administrator || (name.equals(user) && id == userId);
  }

  /** Requires a privilege, or with null, ownership. */
  void require(@Nullable Privilege privilege, Access access, String kind, String object) {
    if (privilege == null) {
      check(owns(access), "must be owner of " + kind + " " + object);
    } else {
      check(may(privilege, access), "permission denied for " + kind + " " + object);
    }
  }

  public void requireAdministrator(String action) {
    check(administrator, "permission denied: only an administrator may " + action);
  }

  private static void check(boolean allowed, String message) {
    if (!allowed) {
      throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, message);
    }
  }
}
