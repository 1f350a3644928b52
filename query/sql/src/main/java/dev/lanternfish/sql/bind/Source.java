package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Part of a FROM clause, and the names that it brings into scope.
 *
 * @param fields what an unqualified name or {@code *} sees
 * @param tables what a qualified name sees
 */
record Source(Rel rel, List<Field> fields, List<Table> tables) {
  static final Source NONE = new Source(Rel.ONE_ROW, List.of(), List.of());

  /**
   * @param name has a schema only for a stored relation without an alias
   * @param row the fields of the whole row, under a stored relation's own names, whatever the alias
   * @param parts the same as {@code (t).*} has them: in a view, those that it had at first
   * @param scalar whether the name, as a value, is the one column of a function and not a row
   * @param present as in {@link WholeRow}
   */
  record Table(
      QualifiedName name,
      List<Field> fields,
      List<Field> row,
      List<Field> parts,
      boolean scalar,
      Term present) {
    boolean isNamed(List<String> qualifier) {
      QualifiedName written = QualifiedName.of(qualifier);
      return name.name().equals(written.name())
          && (written.schema() == null || written.schema().equals(name.schema()));
    }
  }

  static Source of(Output output, QualifiedName name, FromItem.@Nullable Alias alias) {
    return of(output, output.fields(), name, alias);
  }

  static Source of(
      Output output, List<Field> storedRow, QualifiedName name, FromItem.@Nullable Alias alias) {
    List<Field> fields =
        alias == null
            ? output.fields()
            : output.renamed(alias.name(), alias.columnNames()).fields();
    QualifiedName visible = alias == null ? name : new QualifiedName(null, alias.name());
    List<Field> row = name.schema() == null ? fields : storedRow;
    List<Field> parts = name.schema() == null ? fields : output.fields();
    return new Source(
        output.rel(), fields, List.of(new Table(visible, fields, row, parts, false, Terms.TRUE)));
  }

  Source asScalar() {
    return new Source(
        rel,
        fields,
        tables.stream()
            .map(
                table ->
                    new Table(
                        table.name(),
                        table.fields(),
                        table.row(),
                        table.parts(),
                        true,
                        table.present()))
            .toList());
  }

  /** As the side of an outer join that may have no row. */
  Source asOptional() {
    Assignment marker = Assignment.of("present", Terms.TRUE);
    return new Source(
        new Rel.Compute(rel, List.of(marker)),
        fields,
        tables.stream()
            .map(
                table ->
                    table.present() instanceof Variable
                        ? table
                        : new Table(
                            table.name(),
                            table.fields(),
                            table.row(),
                            table.parts(),
                            table.scalar(),
                            marker.variable()))
            .toList());
  }

  /** The names of both, over a relation that joins them. */
  Source with(Source right, Rel joined) {
    for (Table added : right.tables) {
      for (Table table : tables) {
        boolean bothStored = table.name().schema() != null && added.name().schema() != null;
        if (bothStored
            ? table.name().equals(added.name())
            : table.isNamed(List.of(added.name().name()))) {
          throw new SqlException(
              SqlState.DUPLICATE_ALIAS,
              "table name \"" + added.name().name() + "\" specified more than once");
        }
      }
    }
    return new Source(
        joined, Terms.concat(fields, right.fields), Terms.concat(tables, right.tables));
  }

  Optional<Table> table(List<String> qualifier) {
    List<Table> found = tables.stream().filter(table -> table.isNamed(qualifier)).toList();
    if (found.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_ALIAS, "table reference \"" + qualifier.getLast() + "\" is ambiguous");
    }
    return found.stream().findFirst();
  }

  static Optional<Field> find(List<Field> fields, String name) {
    List<Field> found = fields.stream().filter(field -> field.name().equals(name)).toList();
    if (found.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
    }
    return found.stream().findFirst();
  }
}
