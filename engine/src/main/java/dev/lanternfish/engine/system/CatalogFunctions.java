package dev.lanternfish.engine.system;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.sql.CatalogFunction;
import java.util.List;
import java.util.Optional;

/** The functions that depend on the session or the catalog. */
public final class CatalogFunctions {
  private CatalogFunctions() {}

  public static Optional<CatalogFunction> find(Scope scope, String name, int argumentCount) {
    return Optional.ofNullable(
        switch (name + "/" + argumentCount) {
          case "current_user/0", "session_user/0" ->
              new CatalogFunction.Computed(List.of(), SqlType.NAME, _ -> scope.user());
          default -> null;
        });
  }
}
