package dev.lanternfish.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What roles may do with single columns of a relation. A table's column goes by its {@linkplain
 * ColumnRule#firstId first id}, so its grants follow renames and changes of type. A view's column
 * goes by its name, which cannot change.
 *
 * @param byColumn by column, and then by role
 */
public record ColumnGrants(@JsonValue Map<String, Map<String, Set<Privilege>>> byColumn) {
  public static final ColumnGrants NONE = new ColumnGrants(Map.of());

  /** Stands for whichever column, as {@code count(*)} needs. No column has the empty name. */
  public static final String ANY = "";

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public ColumnGrants {}

  public boolean isEmpty() {
    return byColumn.isEmpty();
  }

  /** By role. */
  public Map<String, Set<Privilege>> on(String column) {
    return byColumn.getOrDefault(column, Map.of());
  }

  /** The roles that hold the privilege on any column. */
  public Stream<String> holders(Privilege privilege) {
    return byColumn.values().stream()
        .flatMap(grants -> grants.entrySet().stream())
        .filter(grant -> grant.getValue().contains(privilege))
        .map(Map.Entry::getKey)
        .distinct();
  }

  boolean allow(Set<String> roles, Privilege privilege, String column) {
    return column.equals(ANY)
        ? holders(privilege).anyMatch(roles::contains)
        : roles.stream().anyMatch(role -> of(role, column).contains(privilege));
  }

  boolean mention(String role) {
    return byColumn.values().stream().anyMatch(grants -> grants.containsKey(role));
  }

  public ColumnGrants grant(String role, Set<Privilege> privileges, String column) {
    return with(role, column, Sets.union(of(role, column), privileges));
  }

  public ColumnGrants revoke(String role, Set<Privilege> privileges, String column) {
    return with(role, column, Sets.difference(of(role, column), privileges));
  }

  ColumnGrants revokeOnAll(String role, Set<Privilege> privileges) {
    ColumnGrants left = this;
    for (String column : byColumn.keySet()) {
      left = left.revoke(role, privileges, column);
    }
    return left;
  }

  public ColumnGrants without(Collection<String> dropped) {
    return new ColumnGrants(
        new TreeMap<>(Maps.filterKeys(byColumn, column -> !dropped.contains(column))));
  }

  private Set<Privilege> of(String role, String column) {
    return on(column).getOrDefault(role, Set.of());
  }

  private ColumnGrants with(String role, String column, Set<Privilege> privileges) {
    if (privileges.equals(of(role, column))) {
      return this;
    }
    Map<String, Map<String, Set<Privilege>>> changed = new TreeMap<>(byColumn);
    changed.put(column, Access.with(on(column), role, privileges));
    changed.values().removeIf(Map::isEmpty);
    return new ColumnGrants(changed);
  }
}
