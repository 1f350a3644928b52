package dev.lanternfish.tables.outside;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a node has, and must keep from a catalog.
 *
 * @param ownSecrets the variables that no option may name
 * @param isOwnFile whether a real path belongs to any node, or holds one of the cluster's secrets
 */
public record NodeEnvironment(
    Function<String, @Nullable String> variables,
    Set<String> ownSecrets,
    Predicate<Path> isOwnFile) {
  public static final NodeEnvironment NONE = new NodeEnvironment(_ -> null, Set.of(), _ -> false);

  String secret(String variable) {
    String value = ownSecrets.contains(variable) ? null : variables.apply(variable);
    if (value == null || value.isBlank()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "a catalog needs the variable " + variable + " in every node's environment");
    }
    return value.strip();
  }
}
