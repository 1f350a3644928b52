package dev.lanternfish.engine.session;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A session's settings, as a value that a rollback can restore.
 *
 * @param initial what RESET returns to
 * @param kept what holds after a commit
 * @param effective {@code kept}, with what was set for this transaction alone
 * @param named those that the client has set or reset by name, other than for one transaction
 */
record SessionSettings(Settings initial, Settings kept, Settings effective, Set<Setting> named) {
  private static final Set<Setting> OF_ROLE = Set.of(Setting.ROLE, Setting.IS_SUPERUSER);
  private static final Pattern OPTION = Pattern.compile("(?:-c\\s*|--)([\\w.-]+)=((?:\\\\.|\\S)*)");

  /** From the defaults of a user's roles, then their own, then the start-up message's. */
  static SessionSettings atLogin(CatalogView catalog, RoleEntry user, Map<String, String> startup) {
    Map<String, String> given = new LinkedHashMap<>(startup);
    String options = requireNonNullElse(given.remove("options"), "");
    if (!OPTION.matcher(options).replaceAll("").isBlank()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "start-up options must read -c name=value");
    }
    OPTION
        .matcher(options)
        .results()
        .forEach(
            option ->
                given.put(
                    option.group(1).replace('-', '_'),
                    option.group(2).replaceAll("\\\\(.)", "$1")));
    Settings settings =
        defaults(catalog, user)
            .with(Setting.SESSION_AUTHORIZATION, user.name())
            .with(Setting.IS_SUPERUSER, user.superuser() ? "on" : "off");
    for (var entry : given.entrySet()) {
      Setting setting = Setting.named(entry.getKey());
      settings = settings.with(setting, setting.parse(entry.getValue()));
    }
    return new SessionSettings(
        settings,
        settings,
        settings,
        given.keySet().stream().map(Setting::named).collect(Sets.toImmutableEnumSet()));
  }

  /** A nearer role overrides a farther one, and among equals the last by name wins. */
  private static Settings defaults(CatalogView catalog, RoleEntry role) {
    return role.memberOf().stream()
        .sorted()
        .map(group -> defaults(catalog, catalog.require(Keyspace.ROLES, group)))
        .reduce(Settings.DEFAULT, Settings::withAll)
        .withAll(role.settings());
  }

  SessionSettings with(Setting setting, String value, boolean local) {
    return new SessionSettings(
        initial,
        local ? kept : kept.with(setting, value),
        effective.with(setting, value),
        local ? named : Sets.immutableEnumSet(Sets.union(named, Set.of(setting))));
  }

  /** What the client has chosen itself, and does not just have by default. */
  Settings chosen() {
    return effective.only(
        setting ->
            named.contains(setting)
                || !Objects.equals(effective.values().get(setting), kept.values().get(setting)));
  }

  SessionSettings withRole(@Nullable RoleEntry role, boolean local) {
    String superuser =
        role == null ? initial.get(Setting.IS_SUPERUSER) : role.superuser() ? "on" : "off";
    return with(Setting.ROLE, role == null ? Setting.NO_ROLE : role.name(), local)
        .with(Setting.IS_SUPERUSER, superuser, local);
  }

  /** As in PostgreSQL, RESET ALL keeps the role. */
  SessionSettings reset() {
    return new SessionSettings(
            initial,
            initial.withAll(kept.only(OF_ROLE::contains)),
            initial.withAll(effective.only(OF_ROLE::contains)),
            Set.of())
        .withModes(
            effective.get(Setting.TRANSACTION_ISOLATION),
            effective.get(Setting.TRANSACTION_READ_ONLY));
  }

  SessionSettings begun() {
    return withModes(
        kept.get(Setting.DEFAULT_TRANSACTION_ISOLATION),
        kept.get(Setting.DEFAULT_TRANSACTION_READ_ONLY));
  }

  SessionSettings committed() {
    return new SessionSettings(initial, kept, kept, named);
  }

  private SessionSettings withModes(String isolation, String readOnly) {
    return with(Setting.TRANSACTION_ISOLATION, isolation, true)
        .with(Setting.TRANSACTION_READ_ONLY, readOnly, true);
  }
}
