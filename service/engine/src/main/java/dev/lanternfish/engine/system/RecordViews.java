package dev.lanternfish.engine.system;

import com.google.common.base.Splitter;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * {@code system.audit} and {@code system.query_history}. Each is a view of the store of records, so
 * workers scan it as any table. A user sees their own rows, and an administrator everyone's.
 */
final class RecordViews {
  private record View(String name, String condition, List<Field> fields) {}

  private static final List<View> VIEWS =
      List.of(
          view(
              "audit",
              "true",
              "at user_name event sql relations models client state error_code error query_id job coordinator"),
          view(
              "query_history",
              "cardinality(models) > 0",
              """
              query_id user_name state sql rows rows_done progress estimated_calls calls retries hedges
              shared_calls cache_hits input_tokens output_tokens cost failed_rows failure_reasons error_code
              error buffered_bytes job coordinator started_at ended_at query_tag models"""));

  private RecordViews() {}

  private static View view(String name, String condition, String fields) {
    return new View(
        name,
        condition,
        Splitter.onPattern("\\s+")
            .splitToStream(fields.toUpperCase(Locale.ROOT))
            .map(Field::valueOf)
            .toList());
  }

  /** Tables without rows, which give the views their names and columns in the catalogs. */
  static List<BuiltInTable<?>> all() {
    List<BuiltInTable<?>> tables = new ArrayList<>();
    for (View view : VIEWS) {
      BuiltInTable<Void> table = BuiltInTable.inSystem(view.name(), _ -> List.of());
      view.fields().stream()
          .map(Field::column)
          .forEach(column -> table.column(column.name(), column.type(), _ -> null));
      tables.add(table);
    }
    return tables;
  }

  /** The query of the view of this name, for a reader. */
  static Optional<String> query(QualifiedName name, Principal reader) {
    return VIEWS.stream()
        .filter(view -> name.equals(new QualifiedName(SystemCatalog.SYSTEM, view.name())))
        .findFirst()
        .map(
            view ->
                "SELECT %s FROM %s WHERE %s%s"
                    .formatted(
                        view.fields().stream()
                            .map(field -> '"' + field.column().name() + '"')
                            .collect(Collectors.joining(", ")),
                        SystemCatalog.RECORDS,
                        view.condition(),
                        reader.administrator()
                            ? ""
                            : " AND user_id = %d AND user_name = session_user"
                                .formatted(reader.id())));
  }
}
