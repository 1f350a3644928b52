package dev.lanternfish.sql.statement;

import com.google.common.collect.Sets;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Statements about users, roles and privileges. A role's attributes are {@code password} (empty for
 * PASSWORD NULL), and {@code login} and {@code superuser} as "true" or "false". CREATE USER implies
 * {@code login}.
 */
public sealed interface AccessStatement extends Statement {
  enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    USAGE,
    CREATE,
    EXECUTE;

    /** Those that can be granted on single columns. */
    public static final Set<Privilege> ON_COLUMNS = Sets.immutableEnumSet(SELECT, INSERT, UPDATE);
  }

  /** What privileges are granted on. */
  sealed interface Securable {
    record Tables(List<QualifiedName> names) implements Securable {}

    record AllTablesInSchemas(List<String> schemas) implements Securable {}

    record Functions(List<QualifiedName> signatures) implements Securable {}

    record AllFunctionsInSchemas(List<String> schemas) implements Securable {}

    record Models(List<String> names) implements Securable {}

    record Locations(List<String> names) implements Securable {}

    record Notifiers(List<String> names) implements Securable {}

    record Schemas(List<String> names) implements Securable {}
  }

  record CreateRole(String name, Map<String, String> attributes) implements AccessStatement {}

  record AlterRole(String name, Map<String, String> attributes) implements AccessStatement {}

  /** {@code ALTER USER name SET setting = value}, or with a null value, RESET. */
  record AlterRoleSetting(String name, String setting, @Nullable String value)
      implements AccessStatement {}

  record DropRoles(List<String> names, boolean ifExists) implements AccessStatement {}

  /**
   * ALL is already expanded. The grantee PUBLIC is "public".
   *
   * @param privileges those on the whole object
   * @param columns by column, those on single columns
   */
  record Grant(
      Set<Privilege> privileges,
      Map<String, Set<Privilege>> columns,
      Securable on,
      List<String> grantees)
      implements AccessStatement {}

  record Revoke(
      Set<Privilege> privileges,
      Map<String, Set<Privilege>> columns,
      Securable on,
      List<String> grantees)
      implements AccessStatement {}

  record GrantRoles(List<String> roles, List<String> members) implements AccessStatement {}

  record RevokeRoles(List<String> roles, List<String> members) implements AccessStatement {}

  /**
   * {@code ALTER DEFAULT PRIVILEGES}, for the tables and views that are made from now on.
   *
   * @param creators empty for the current user
   * @param schemas empty for all
   */
  record AlterDefaultPrivileges(
      List<String> creators,
      List<String> schemas,
      boolean grant,
      Set<Privilege> privileges,
      List<String> grantees)
      implements AccessStatement {}

  record ReassignOwned(List<String> roles, String heir) implements AccessStatement {}

  record DropOwned(List<String> roles, boolean cascade) implements AccessStatement {}

  record CreateLocation(String name, boolean ifNotExists, Map<String, String> options)
      implements AccessStatement {}

  record DropLocation(String name, boolean ifExists) implements AccessStatement {}

  record CreateNotifier(String name, boolean ifNotExists, Map<String, String> options)
      implements AccessStatement {}

  record AlterNotifier(String name, Map<String, String> options) implements AccessStatement {}

  record DropNotifier(String name, boolean ifExists) implements AccessStatement {}

  record CreateResourceGroup(String name, boolean ifNotExists, Map<String, String> options)
      implements AccessStatement {}

  record AlterResourceGroup(String name, Map<String, String> options, List<String> reset)
      implements AccessStatement {}

  record DropResourceGroup(String name, boolean ifExists) implements AccessStatement {}

  /** {@code ALTER SYSTEM SET setting = value}, or with a null value, RESET. */
  record AlterSystem(String setting, @Nullable String value) implements AccessStatement {}
}
