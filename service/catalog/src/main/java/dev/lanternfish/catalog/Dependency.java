package dev.lanternfish.catalog;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.UserCall;
import dev.lanternfish.sql.statement.FunctionName;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.files.Interpretation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a name in a view's query meant when the view was made. The view keeps that meaning when the
 * relation or its columns are renamed, columns are added, or those that it does not use are
 * dropped.
 *
 * @param columns the relation's columns at that time, whose names the other lists use too
 * @param unused an entry stored without this list counts as using every column
 * @param dropped these keep their places, since an alias list names columns by position
 * @param types those that files showed for their columns
 * @param calls those of a function, which earlier releases did not record
 * @param wholeRow whether it uses a row as a value, which earlier releases did not record
 * @param interpretation that of files. Null for anything else, and until an upgrade has recorded
 *     it.
 */
public record Dependency(
    QualifiedName written,
    QualifiedName target,
    List<String> columns,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unused,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> dropped,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, SqlType> types,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<UserCall> calls,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wholeRow,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interpretation interpretation) {
  public static Dependency on(QualifiedName written, QualifiedName target, List<String> columns) {
    return new Dependency(
        written, target, columns, List.of(), List.of(), Map.of(), List.of(), false, null);
  }

  public static Dependency onFiles(QualifiedName name, ScanSource source) {
    Map<String, SqlType> types =
        source.columns().stream()
            .filter(column -> source instanceof ScanSource.Files files && files.showsTypeOf(column))
            .collect(toImmutableMap(Column::name, Column::type));
    List<String> columns = source.columns().stream().map(Column::name).toList();
    return new Dependency(
        name,
        name,
        columns,
        List.of(),
        List.of(),
        types,
        List.of(),
        false,
        Interpretation.of(source));
  }

  /** The view's names for what are now the first columns of a table in our store. */
  public List<String> remaining() {
    return columns.stream().filter(column -> !dropped.contains(column)).toList();
  }

  public boolean uses(int position) {
    return nameAt(position).anyMatch(column -> !unused.contains(column));
  }

  /** For a relation whose columns are never renamed. */
  public boolean uses(String column) {
    return columns.contains(column) && !unused.contains(column);
  }

  public Dependency usingOnly(Set<String> used) {
    List<String> others = columns.stream().filter(column -> !used.contains(column)).toList();
    return new Dependency(
        written,
        target,
        columns,
        others,
        dropped,
        types,
        calls,
        used.contains(Relation.WHOLE_ROW),
        interpretation);
  }

  public Dependency withTarget(QualifiedName renamed) {
    return new Dependency(
        written, renamed, columns, unused, dropped, types, calls, wholeRow, interpretation);
  }

  public Dependency withDropped(int position) {
    List<String> all = Stream.concat(dropped.stream(), nameAt(position)).toList();
    return new Dependency(
        written, target, columns, unused, all, types, calls, wholeRow, interpretation);
  }

  public Dependency withCalls(List<UserCall> found) {
    return new Dependency(
        written,
        target,
        columns,
        unused,
        dropped,
        types,
        List.copyOf(found),
        wholeRow,
        interpretation);
  }

  public Dependency withInterpretationOf(Dependency other) {
    return new Dependency(
        written, target, columns, unused, dropped, types, calls, wholeRow, other.interpretation);
  }

  public boolean isFunction() {
    return FunctionName.isSignature(target.name());
  }

  /** Whether it is a call of a {@code read_} function. No schema has the empty name. */
  public boolean isFiles() {
    return "".equals(target.schema());
  }

  /** None for a column that was added after the view. */
  private Stream<String> nameAt(int position) {
    return remaining().stream().skip(position).limit(1);
  }
}
