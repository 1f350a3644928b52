package dev.lanternfish.sql.statement;

import dev.lanternfish.core.type.SqlType;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One action of ALTER TABLE or ALTER VIEW. */
public sealed interface Alteration {
  record Rename(String newName) implements Alteration {}

  record AddColumn(ColumnDefinition column, boolean ifNotExists) implements Alteration {}

  record DropColumn(String name, boolean ifExists, boolean cascade) implements Alteration {}

  record RenameColumn(String name, String newName) implements Alteration {}

  record SetColumnType(String name, SqlType type) implements Alteration {}

  /** SET DEFAULT, or with null, DROP DEFAULT. */
  record SetDefault(String name, @Nullable String defaultSql) implements Alteration {}

  /** SET NOT NULL or DROP NOT NULL. */
  record SetNotNull(String name, boolean notNull) implements Alteration {}

  /** {@code ALTER COLUMN name SET (models = 'a, b')}, or with null, RESET. */
  record SetColumnModels(String name, @Nullable String models) implements Alteration {}

  /** {@code ALTER COLUMN name SET (released_by = 'function')}, or with null, RESET. */
  record SetColumnRelease(String name, @Nullable String function) implements Alteration {}

  record SetOptions(Map<String, String> options) implements Alteration {}

  record ResetLocations() implements Alteration {}

  record SetOwner(String owner) implements Alteration {}

  /** ENABLE or DISABLE ROW LEVEL SECURITY. */
  record EnableRowSecurity(boolean enabled) implements Alteration {}

  /** FORCE or NO FORCE ROW LEVEL SECURITY. */
  record ForceRowSecurity(boolean forced) implements Alteration {}
}
