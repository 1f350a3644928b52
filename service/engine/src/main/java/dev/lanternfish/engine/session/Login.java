package dev.lanternfish.engine.session;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.Optional;

/**
 * Who a session belongs to.
 *
 * @param userId tells them from a later user of the same name
 */
record Login(String user, long userId, boolean administrator) {
  static Login of(RoleEntry role) {
    return new Login(role.name(), role.id(), role.superuser());
  }

  /** Why the session must end, if it must. */
  Optional<SqlException> refusal(CatalogView catalog) {
    if (catalog
        .get(Keyspace.ROLES, user)
        .filter(role -> role.id() == userId && role.login())
        .isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        new SqlException(
            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
            "role \"" + user + "\" was dropped, or may no longer log in"));
  }
}
