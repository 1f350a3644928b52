package dev.lanternfish.tables.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Streams;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a plan keeps of a table or view, besides its columns' names and types.
 *
 * @param rows the server's estimate
 * @param attributes one for each column
 * @param labelled false in the jobs of releases that did not look up the labels of enums
 */
public record PostgresTable(
    PostgresServer server,
    String schema,
    String name,
    long oid,
    double rows,
    List<Attribute> attributes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean labelled) {
  static final String REPLACED = "a table was replaced while it was being read";

  /**
   * @param number stays the same when the column is renamed
   * @param refusedType the name of its type, if that cannot be read
   * @param bytewise whether the server takes its texts as equal only if their UTF-8 is
   */
  public record Attribute(int number, @Nullable String refusedType, boolean bytewise) {}

  public static PostgresTable of(ScanSource.Remote source) {
    return Json.read(source.table().getBytes(UTF_8), PostgresTable.class);
  }

  ScanSource.Remote source(List<Column> columns, Map<String, List<String>> enums) {
    return new ScanSource.Remote(
        String.join(".", server.catalog(), schema, name),
        columns,
        new String(Json.write(this), UTF_8),
        null,
        null,
        false,
        enums);
  }

  /** The same table, which is reached with other options. */
  static ScanSource.Remote through(PostgresServer other, ScanSource.Remote source) {
    PostgresTable old = of(source);
    ScanSource.Remote changed =
        new PostgresTable(
                other, old.schema, old.name, old.oid, old.rows, old.attributes, old.labelled)
            .source(source.columns(), source.enums());
    return source.only() ? changed.withoutChildren() : changed;
  }

  /** Whether it may have enums that it does not know of. */
  public static boolean lacksLabels(ScanSource.Remote source) {
    return !of(source).labelled && source.columns().stream().anyMatch(PostgresTable::mayBeEnum);
  }

  private static boolean mayBeEnum(Column column) {
    return column.type().equals(SqlType.TEXT)
        || column.type().equals(SqlType.arrayOf(SqlType.TEXT));
  }

  /**
   * Gives each column the labels that it has now, or else those of one that has taken its name. The
   * list is empty for a column that may have been an enum, and is gone or of another type.
   */
  public static Map<String, List<String>> labels(
      ScanSource.Remote old, Optional<ScanSource.Remote> successor) {
    Map<String, List<String>> labels = new HashMap<>();
    Streams.forEachPair(
        old.columns().stream(),
        of(old).columnIds().stream(),
        (column, id) -> {
          if (successor.flatMap(now -> heir(column, id, now)).orElse(null) instanceof Column heir) {
            if (successor.orElseThrow().enums().get(heir.name()) instanceof List<String> its) {
              labels.put(column.name(), its);
            }
          } else if (mayBeEnum(column)) {
            labels.put(column.name(), List.of());
          }
        });
    return labels;
  }

  private static Optional<Column> heir(Column column, String id, ScanSource.Remote now) {
    int position = of(now).columnIds().indexOf(id);
    String name = position < 0 ? column.name() : now.columns().get(position).name();
    return now.columns().stream()
        .filter(each -> each.name().equals(name) && each.type().equals(column.type()))
        .findFirst();
  }

  PostgresTable withRows(double estimate) {
    return new PostgresTable(server, schema, name, oid, estimate, attributes, labelled);
  }

  /** For each column, an id that a rename of it or of the table keeps. */
  public List<String> columnIds() {
    return attributes.stream()
        .map(column -> "postgres:%s:%d/%d".formatted(server.catalog(), oid, column.number()))
        .toList();
  }

  String sql() {
    return SqlText.identifier(schema) + "." + SqlText.identifier(name);
  }

  /**
   * A condition that fails the planning of its query unless the name still means this table. No
   * lock keeps a schema from being renamed.
   */
  String identityCheck() {
    return "(CASE WHEN %s::regclass = '%d'::oid THEN 'true' ELSE '%s' END)::bool"
        .formatted(SqlText.literal(sql()), oid, REPLACED);
  }
}
