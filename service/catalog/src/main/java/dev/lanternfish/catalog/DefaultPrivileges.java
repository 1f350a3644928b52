package dev.lanternfish.catalog;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The grants with which a user's new tables and views start.
 *
 * @param schema where they apply, or {@link #EVERYWHERE}
 * @param access whose owner is that user
 */
public record DefaultPrivileges(String schema, Access access) {
  public static final String EVERYWHERE = "";

  private static final Keyspace<DefaultPrivileges> KEYSPACE =
      Keyspace.of("default-privileges", DefaultPrivileges.class);

  public static Access forNewRelation(CatalogView catalog, String creator, String schema) {
    Access access = of(catalog, creator, EVERYWHERE).access;
    for (var grant : of(catalog, creator, schema).access.grants().entrySet()) {
      access = access.grant(grant.getKey(), grant.getValue());
    }
    return access;
  }

  public static void change(
      CatalogView catalog, String creator, String schema, UnaryOperator<Access> change) {
    Access changed = change.apply(of(catalog, creator, schema).access);
    String key = Keyspace.path(creator, schema);
    if (!changed.grants().isEmpty()) {
      catalog.put(KEYSPACE, key, new DefaultPrivileges(schema, changed));
    } else if (catalog.contains(KEYSPACE, key)) {
      catalog.remove(KEYSPACE, key);
    }
  }

  public static List<DefaultPrivileges> all(CatalogView catalog) {
    return catalog.list(KEYSPACE);
  }

  /** Removes those that a role made, and those that favour it. */
  public static void forgetRole(CatalogView catalog, String role) {
    for (DefaultPrivileges each : all(catalog)) {
      each.change(
          catalog,
          access ->
              access.owner().equals(role)
                  ? Access.ownedBy(role)
                  : access.revoke(role, Access.ON_RELATIONS));
    }
  }

  public static void forgetSchema(CatalogView catalog, String schema) {
    all(catalog).stream()
        .filter(each -> each.schema.equals(schema))
        .forEach(each -> each.change(catalog, access -> Access.ownedBy(access.owner())));
  }

  private void change(CatalogView catalog, UnaryOperator<Access> change) {
    change(catalog, access.owner(), schema, change);
  }

  private static DefaultPrivileges of(CatalogView catalog, String creator, String schema) {
    return catalog
        .get(KEYSPACE, Keyspace.path(creator, schema))
        .orElseGet(() -> new DefaultPrivileges(schema, Access.ownedBy(creator)));
  }
}
