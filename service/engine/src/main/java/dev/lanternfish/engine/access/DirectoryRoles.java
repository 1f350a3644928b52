package dev.lanternfish.engine.access;

import com.google.common.collect.Sets;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RoleEntry;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The memberships that a user has from their groups in LDAP or in a token, as of their last login.
 * Those that an administrator granted are left alone.
 */
public record DirectoryRoles(long userId, Set<String> roles) {
  private static final Keyspace<DirectoryRoles> KEYSPACE =
      Keyspace.of("directory-roles", DirectoryRoles.class);

  /**
   * A directory ignores case and spaces, so that other spellings would be other users here. These
   * characters also need no escaping in an LDAP name.
   */
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._@-]{0,62}");

  static boolean isUserName(String name) {
    return NAME.matcher(name).matches();
  }

  /** An administrator has granted these, so they no longer depend on the user's groups. */
  public static void granted(CatalogView catalog, String user, Set<String> granted) {
    catalog
        .get(KEYSPACE, user)
        .ifPresent(
            last ->
                catalog.put(
                    KEYSPACE,
                    user,
                    new DirectoryRoles(
                        last.userId, new TreeSet<>(Sets.difference(last.roles, granted)))));
  }

  /** A user who has no role yet is given one if any of their groups is a role. */
  static void update(CatalogView catalog, String user, Set<String> groups) {
    Set<String> roles =
        groups.stream()
            .filter(
                group ->
                    catalog.get(Keyspace.ROLES, group).filter(role -> !role.login()).isPresent()
                        && !Principal.of(catalog, group).roles().contains(user))
            .collect(Collectors.toCollection(TreeSet::new));
    if (!catalog.contains(Keyspace.ROLES, user)) {
      if (roles.isEmpty() || RoleEntry.isReserved(user)) {
        return;
      }
      catalog.put(Keyspace.ROLES, user, RoleEntry.named(user).withAttributes(true, false, null));
    }
    RoleEntry role = catalog.require(Keyspace.ROLES, user);
    if (!role.login()) {
      // It may be a group, whose members would all gain this user's roles.
      return;
    }
    Set<String> before =
        catalog
            .get(KEYSPACE, user)
            .filter(last -> last.userId == role.id())
            .map(DirectoryRoles::roles)
            .orElse(Set.of());
    Set<String> granted = Sets.difference(role.memberOf(), before);
    Set<String> now = new TreeSet<>(Sets.difference(roles, granted));
    Set<String> all = Sets.union(granted, now);
    if (!now.equals(before) || !all.equals(role.memberOf())) {
      catalog.put(Keyspace.ROLES, user, role.withMemberOf(all));
      catalog.put(KEYSPACE, user, new DirectoryRoles(role.id(), now));
    }
  }
}
