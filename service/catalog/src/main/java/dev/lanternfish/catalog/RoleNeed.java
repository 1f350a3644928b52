package dev.lanternfish.catalog;

/** A need with the role that must meet it, since a session's role can change in the meantime. */
public record RoleNeed(String role, RequiredPrivilege need) {
  public void check(CatalogView catalog) {
    need.check(catalog, Principal.of(catalog, role));
  }
}
