package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Principal;

/**
 * As whom a statement sees {@code current_user}, the catalogs and the past. It grants nothing:
 * whether the statement may run is decided by {@link StatementScope#require}.
 *
 * @param login whom {@code session_user} names. It differs from the user after SET ROLE.
 * @param catalog where the user's roles are looked up. For a job it is the job's snapshot, so that
 *     they agree with the owners and grants that the job finds there.
 */
public record Viewer(String user, String login, CatalogView catalog) {
  public Viewer(String user, CatalogView catalog) {
    this(user, user, catalog);
  }

  Principal sessionUser() {
    Principal own = principalOf(login);
    return new Principal(own.name(), own.id(), principal().administrator(), own.roles());
  }

  Principal principal() {
    return principalOf(user);
  }

  Principal principalOf(String role) {
    return Principal.evenIfDropped(catalog, role);
  }
}
