package dev.lanternfish.sql.statement;

import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Statements that define tables, views, functions, schemas and catalogs. */
public sealed interface SchemaStatement extends Statement {
  enum RelationKind {
    TABLE,
    VIEW,
    MATERIALIZED_VIEW,
    /** Named as {@link FunctionName} says. */
    FUNCTION;

    @Override
    public String toString() {
      return name().replace('_', ' ');
    }
  }

  record CreateTable(
      QualifiedName name,
      boolean temporary,
      boolean ifNotExists,
      List<TableElement> columns,
      Map<String, String> options)
      implements SchemaStatement {}

  /** {@code columnNames} renames the query's first columns, and may be empty. */
  record CreateView(
      QualifiedName name,
      boolean temporary,
      boolean orReplace,
      List<String> columnNames,
      DataStatement.Query query)
      implements SchemaStatement {}

  /**
   * @param quoted whether the body is a string, whose literals are read at each call
   */
  record CreateFunction(
      QualifiedName name, boolean orReplace, FunctionDefinition definition, boolean quoted)
      implements SchemaStatement {
    public QualifiedName signature() {
      return FunctionName.of(name, definition.parameterTypes());
    }
  }

  record DropRelations(
      RelationKind kind, List<QualifiedName> names, boolean ifExists, boolean cascade)
      implements SchemaStatement {}

  /** ALTER TABLE or ALTER VIEW. */
  record AlterRelation(
      RelationKind kind, QualifiedName name, boolean ifExists, List<Alteration> alterations)
      implements SchemaStatement {}

  /**
   * Without a name, an index is named after its table and column.
   *
   * @param textOptions those of {@code USING text}, or null for {@code USING ivf}
   */
  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      QualifiedName table,
      String column,
      @Nullable Map<String, String> textOptions)
      implements SchemaStatement {}

  record DropIndexes(List<QualifiedName> names, boolean ifExists) implements SchemaStatement {}

  /**
   * What CREATE POLICY and ALTER POLICY both say. A part that is left out is null, or has no roles.
   *
   * @param roles may hold {@code public}
   */
  record PolicyParts(List<String> roles, @Nullable String using, @Nullable String check) {}

  /** A statement about one of a table's row policies. */
  sealed interface OnPolicy extends SchemaStatement {
    String name();

    QualifiedName table();
  }

  /** A null command is ALL. */
  record CreatePolicy(
      String name,
      QualifiedName table,
      boolean restrictive,
      AccessStatement.@Nullable Privilege command,
      PolicyParts parts)
      implements OnPolicy {}

  record AlterPolicy(String name, QualifiedName table, PolicyParts parts) implements OnPolicy {}

  record RenamePolicy(String name, QualifiedName table, String newName) implements OnPolicy {}

  record DropPolicy(String name, QualifiedName table, boolean ifExists) implements OnPolicy {}

  record Truncate(List<QualifiedName> names) implements SchemaStatement {}

  /**
   * {@code OPTIMIZE [TABLE] t} or {@code VACUUM [FULL] t [RETAIN 'period']}: merges small files,
   * and deletes the versions that were replaced before the period.
   */
  record Compact(QualifiedName name, @Nullable String retain) implements SchemaStatement {}

  /** {@code COMMENT ON TABLE | VIEW | FUNCTION | COLUMN}. A null text removes the comment. */
  record Comment(QualifiedName relation, @Nullable String column, @Nullable String text)
      implements SchemaStatement {}

  record CreateSchema(String name, boolean ifNotExists) implements SchemaStatement {}

  record DropSchemas(List<String> names, boolean ifExists, boolean cascade)
      implements SchemaStatement {}

  record CreateCatalog(String name, boolean ifNotExists, Map<String, String> options)
      implements SchemaStatement {}

  record AlterCatalog(String name, Map<String, String> options, List<String> reset)
      implements SchemaStatement {}

  record DropCatalog(String name, boolean ifExists, boolean cascade) implements SchemaStatement {}
}
