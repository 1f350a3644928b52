package dev.lanternfish.catalog;

import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.pgwire.ScramVerifier;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group of users.
 *
 * @param id tells this role from any earlier one of its name
 * @param salt does so for its answers and usage. It is 0 in a role of an earlier release, whose
 *     keys cannot change
 * @param dailyModelCost what the user may spend in a UTC day, or null for no limit
 * @param resourceGroup its own, or null; see {@link ResourceGroup#of}
 * @param settings what each of the user's sessions starts with
 */
public record RoleEntry(
    String name,
    long id,
    long salt,
    boolean login,
    boolean superuser,
    @Nullable ScramVerifier password,
    Set<String> memberOf,
    @Nullable Double dailyModelCost,
    @Nullable String resourceGroup,
    Settings settings) {
  /**
   * The one option of {@code ALTER USER ... SET} that is a limit, and not a default. It bounds a
   * user's bill over all statements of a day. It is off, since no figure fits all users, and it
   * needs prices on every model. Set it for analysts who share a budget. What it saves was not
   * measured; see journal/daily-limits.md.
   */
  public static final String DAILY_MODEL_COST = "daily_model_cost";

  /** The id of the role that now has this name, or else one that no role has. */
  public static long idOf(CatalogView catalog, String name) {
    return catalog.get(Keyspace.ROLES, name).map(RoleEntry::id).orElse(-1L);
  }

  public static long saltOf(CatalogView catalog, String name) {
    return catalog.get(Keyspace.ROLES, name).map(RoleEntry::salt).orElse(-1L);
  }

  /** The roles whose stored answers a user shares. Being an administrator adds none. */
  public static Set<Model.Sharing> sharingOf(CatalogView catalog, String user) {
    return Principal.evenIfDropped(catalog, user).roles().stream()
        .flatMap(role -> catalog.get(Keyspace.ROLES, role).stream())
        .map(role -> Model.Sharing.ofRole(role.id()))
        .collect(Collectors.toUnmodifiableSet());
  }

  public static boolean isReserved(String name) {
    return name.equals(Access.PUBLIC) || name.startsWith("pg_");
  }

  public static RoleEntry named(String name) {
    long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    return new RoleEntry(name, id, id, false, false, null, Set.of(), null, null, Settings.DEFAULT);
  }

  public RoleEntry withAttributes(
      boolean newLogin, boolean newSuperuser, @Nullable ScramVerifier newPassword) {
    return new RoleEntry(
        name,
        id,
        salt,
        newLogin,
        newSuperuser,
        newPassword,
        memberOf,
        dailyModelCost,
        resourceGroup,
        settings);
  }

  public RoleEntry withMemberOf(Set<String> roles) {
    return new RoleEntry(
        name,
        id,
        salt,
        login,
        superuser,
        password,
        new TreeSet<>(roles),
        dailyModelCost,
        resourceGroup,
        settings);
  }

  public RoleEntry withDailyModelCost(@Nullable Double limit) {
    return new RoleEntry(
        name, id, salt, login, superuser, password, memberOf, limit, resourceGroup, settings);
  }

  public RoleEntry withResourceGroup(@Nullable String group) {
    return new RoleEntry(
        name, id, salt, login, superuser, password, memberOf, dailyModelCost, group, settings);
  }

  public RoleEntry withSettings(Settings changed) {
    return new RoleEntry(
        name,
        id,
        salt,
        login,
        superuser,
        password,
        memberOf,
        dailyModelCost,
        resourceGroup,
        changed);
  }
}
