package dev.lanternfish.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who owns an object, and what each other role may do with it.
 *
 * @param policies null for all but a table whose row security has been set
 */
public record Access(
    String owner,
    Map<String, Set<Privilege>> grants,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RowSecurity policies,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) ColumnGrants columns) {
  /** The role that every user belongs to. */
  public static final String PUBLIC = "public";

  public static final Set<Privilege> ON_RELATIONS =
      Sets.immutableEnumSet(EnumSet.range(Privilege.SELECT, Privilege.TRUNCATE));
  public static final Set<Privilege> ON_SCHEMAS =
      Sets.immutableEnumSet(Privilege.USAGE, Privilege.CREATE);

  public static final Set<Privilege> ON_FUNCTIONS = Sets.immutableEnumSet(Privilege.EXECUTE);

  /** An entry that has no column grants is stored without them. */
  public Access {
    columns = requireNonNullElse(columns, ColumnGrants.NONE);
  }

  public static Access ownedBy(String owner) {
    return new Access(owner, Map.of(), null, ColumnGrants.NONE);
  }

  public RowSecurity rowSecurity() {
    return policies == null ? RowSecurity.NONE : policies;
  }

  public Access withRowSecurity(RowSecurity changed) {
    return new Access(owner, grants, changed.equals(RowSecurity.NONE) ? null : changed, columns);
  }

  public Access withOwner(String newOwner) {
    return new Access(newOwner, grants, policies, columns).revokeAll(newOwner);
  }

  public Access grant(String role, Set<Privilege> privileges) {
    return role.equals(owner) ? this : with(role, Sets.union(of(role), privileges));
  }

  /** As in PostgreSQL, it takes them from each column too. */
  public Access revoke(String role, Set<Privilege> privileges) {
    return with(role, Sets.difference(of(role), privileges))
        .withColumns(columns.revokeOnAll(role, privileges));
  }

  public Access withColumns(ColumnGrants changed) {
    return new Access(owner, grants, policies, changed);
  }

  /** With just the grants on one column. */
  public Access onColumn(String column) {
    return new Access(owner, columns.on(column), null, ColumnGrants.NONE);
  }

  /** Whether anything is granted. */
  public boolean isShared() {
    return !grants.isEmpty() || !columns.isEmpty();
  }

  /** The roles that may read at least one column. */
  public Stream<String> readers() {
    return Streams.concat(
        Stream.of(owner),
        grants.keySet().stream().filter(role -> of(role).contains(Privilege.SELECT)),
        columns.holders(Privilege.SELECT));
  }

  /** Whether anyone but its owner may read it. */
  public boolean hasOtherReaders() {
    return readers().anyMatch(reader -> !reader.equals(owner));
  }

  /** Without a role that no longer exists, so that a later one of its name gets nothing. */
  public Access without(String role, String heir) {
    return (owner.equals(role) ? withOwner(heir) : this).revokeAll(role);
  }

  public Set<Privilege> of(String role) {
    return grants.getOrDefault(role, Set.of());
  }

  /** The grants, after one that gives the owner all that is possible. */
  public Map<String, Set<Privilege>> withOwnersGrant(Set<Privilege> possible) {
    Map<String, Set<Privilege>> all = new LinkedHashMap<>(Map.of(owner, possible));
    grants.forEach(all::putIfAbsent);
    return all;
  }

  public boolean mentions(String role) {
    return owner.equals(role)
        || grants.containsKey(role)
        || rowSecurity().names(role)
        || columns.mention(role);
  }

  /** Each statement hashes its relations several times, and one can have thousands of grants. */
  @Override
  public int hashCode() {
    return 31 * owner.hashCode() + grants.size();
  }

  public Access revokeAll(String role) {
    return revoke(role, EnumSet.allOf(Privilege.class));
  }

  private Access with(String role, Set<Privilege> privileges) {
    return new Access(owner, with(grants, role, privileges), policies, columns);
  }

  static Map<String, Set<Privilege>> with(
      Map<String, Set<Privilege>> grants, String role, Set<Privilege> privileges) {
    Map<String, Set<Privilege>> changed = new TreeMap<>(grants);
    changed.put(role, new TreeSet<>(privileges));
    changed.values().removeIf(Set::isEmpty);
    return changed;
  }
}
