package dev.lanternfish.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.pgwire.ScramVerifier;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.store.catalog.Catalog;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The entries that a new cluster starts with. */
public final class Bootstrap {
  public static final String ADMINISTRATOR = "admin";

  /** The version of the stored form of the engine's entries. */
  private static final int FORMAT = 1;

  private static final Keyspace<Installation> INSTALLATION =
      Keyspace.of("engine", Installation.class);
  private static final String NAME = "installation";

  /**
   * @param secret known to every coordinator and to no client
   * @param derivedPassword names the administrator's verifier, if that is of a password derived
   *     from a cluster secret
   */
  record Installation(int format, String secret, @Nullable String derivedPassword) {}

  private Bootstrap() {}

  /** Does nothing if any coordinator has done it before, so the password is only the first one. */
  public static void ensure(Catalog store, String administratorPassword) {
    Edit install =
        catalog -> {
          if (!catalog.contains(INSTALLATION, NAME)) {
            install(catalog, administratorPassword);
          }
        };
    int format =
        new CatalogView(store.commit(install::changeOf)).require(INSTALLATION, NAME).format();
    if (format != FORMAT) {
      throw SqlException.unsupported("format " + format + " of the catalog's entries");
    }
  }

  public static boolean isAdministratorsPassword(Catalog store, String password) {
    return new CatalogView(store.snapshot())
        .get(Keyspace.ROLES, ADMINISTRATOR)
        .map(RoleEntry::password)
        .filter(verifier -> verifier.matches(password))
        .isPresent();
  }

  /** Makes {@code admin} an administrator who logs in with this password, whatever became of it. */
  public static void resetAdministrator(Catalog store, String password) {
    ScramVerifier verifier = ScramVerifier.of(password);
    Edit reset =
        catalog -> {
          catalog.require(INSTALLATION, NAME);
          RoleEntry role =
              catalog
                  .get(Keyspace.ROLES, ADMINISTRATOR)
                  .orElseGet(() -> RoleEntry.named(ADMINISTRATOR));
          catalog.put(Keyspace.ROLES, ADMINISTRATOR, role.withAttributes(true, true, verifier));
        };
    store.commit(reset::changeOf);
  }

  /**
   * If the administrator's password was derived from a cluster secret that has since been
   * withdrawn, replaces it.
   *
   * @param derived the passwords that follow from today's secrets
   */
  public static void retireDerivedPassword(
      Catalog store, List<String> derived, String replacement) {
    Edit retire =
        catalog -> {
          Installation was = catalog.require(INSTALLATION, NAME);
          RoleEntry role = catalog.get(Keyspace.ROLES, ADMINISTRATOR).orElse(null);
          if (role == null || role.password() == null) {
            return;
          }
          ScramVerifier password = role.password();
          if (mark(store, password).equals(was.derivedPassword())
              && derived.stream().noneMatch(password::matches)) {
            password = ScramVerifier.of(replacement);
            catalog.put(
                Keyspace.ROLES,
                ADMINISTRATOR,
                role.withAttributes(role.login(), role.superuser(), password));
          }
          if (!mark(store, password).equals(was.derivedPassword())
              && derived.stream().anyMatch(password::matches)) {
            catalog.put(
                INSTALLATION,
                NAME,
                new Installation(was.format(), was.secret(), mark(store, password)));
          }
        };
    store.commit(retire::changeOf);
  }

  /** It names the store too, since a restored one keeps the backup's passwords. */
  private static String mark(Catalog store, ScramVerifier password) {
    return store.identity().id() + " " + password.salt();
  }

  public static String secret(CatalogView catalog) {
    return catalog.require(INSTALLATION, NAME).secret();
  }

  private static void install(CatalogView catalog, String password) {
    if (password.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_PASSWORD, "a new cluster needs a password for its administrator");
    }
    catalog.put(INSTALLATION, NAME, new Installation(FORMAT, UUID.randomUUID().toString(), null));
    catalog.put(
        Keyspace.ROLES,
        ADMINISTRATOR,
        RoleEntry.named(ADMINISTRATOR).withAttributes(true, true, ScramVerifier.of(password)));
    Access everyone =
        Access.ownedBy(ADMINISTRATOR)
            .grant(
                Access.PUBLIC,
                Set.of(AccessStatement.Privilege.USAGE, AccessStatement.Privilege.CREATE));
    catalog.put(
        Keyspace.SCHEMAS, SchemaEntry.PUBLIC, new SchemaEntry(SchemaEntry.PUBLIC, everyone));
  }
}
