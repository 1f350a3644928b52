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
import java.util.Set;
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
    return !of(source).labelled
        && source.columns().stream()
            .map(Column::type)
            .anyMatch(Set.of(SqlType.TEXT, SqlType.arrayOf(SqlType.TEXT))::contains);
  }

  /** Gives each column the labels that it has now, or else those of one that has taken its name. */
  public static Map<String, List<String>> labels(ScanSource.Remote old, ScanSource.Remote now) {
    List<String> present = of(now).columnIds();
    Map<String, List<String>> labels = new HashMap<>();
    Streams.forEachPair(
        old.columns().stream(),
        of(old).columnIds().stream().map(present::indexOf),
        (column, position) -> {
          Column heir = position < 0 ? column : now.columns().get(position);
          if (heir.type().equals(column.type())
              && now.enums().get(heir.name()) instanceof List<String> its) {
            labels.put(column.name(), its);
          }
        });
    return labels;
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
