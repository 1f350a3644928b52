package dev.lanternfish.tables.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Columns as both Iceberg and SQL see them, in the same order. */
public record TableSchema(Schema iceberg, List<TableColumn> columns) {
  /** A table property for each field id holds what Iceberg's schema cannot: the exact SQL type. */
  private static final String PROPERTY = "lanternfish.column.";

  /** Another holds the default with which a column was added, whatever its default is now. */
  private static final String FIRST_DEFAULT = "lanternfish.first-default.";

  private static final Pattern OWN_FOLDER =
      Pattern.compile("/tables/([0-9a-f]{8}\\.)?[0-9a-f-]{36}$");

  private static final Map<TableMetadata, TableSchema> KNOWN = new MapMaker().weakKeys().makeMap();

  private record Stored(SqlType type, boolean notNull, @Nullable String defaultSql) {}

  /** Numbers the fields as Iceberg does for a new table: columns first, then array elements. */
  public static TableSchema create(List<TableColumn> columns) {
    AtomicInteger lastId = new AtomicInteger(columns.size());
    List<NestedField> fields = new ArrayList<>();
    columns.forEach(column -> fields.add(field(fields.size() + 1, column, lastId)));
    return of(fields, columns);
  }

  public static TableSchema ofColumns(List<Column> columns) {
    return create(TableColumn.of(columns));
  }

  public static TableSchema of(TableMetadata metadata) {
    return KNOWN.computeIfAbsent(metadata, TableSchema::read);
  }

  private static TableSchema read(TableMetadata metadata) {
    Map<String, String> types = ownProperties(metadata);
    return new TableSchema(
        metadata.schema(),
        metadata.schema().columns().stream().map(field -> column(types, field)).toList());
  }

  /** Whether a table property is needed to read the columns. */
  public static boolean describesColumns(String property) {
    return property.startsWith(PROPERTY) || property.equals(TableProperties.DEFAULT_NAME_MAPPING);
  }

  /**
   * Whether Lanternfish wrote the table. Another engine's copy may have its properties too, but
   * lies elsewhere, and numbers its fields afresh.
   */
  public static boolean isOurs(TableMetadata metadata) {
    return OWN_FOLDER.matcher(metadata.location()).find()
        && metadata.schema().columns().stream()
            .allMatch(field -> metadata.properties().containsKey(PROPERTY + field.fieldId()));
  }

  private static Map<String, String> ownProperties(TableMetadata metadata) {
    return isOurs(metadata) ? metadata.properties() : Map.of();
  }

  public static TableColumn column(TableMetadata metadata, NestedField field) {
    return column(ownProperties(metadata), field);
  }

  private static TableColumn column(Map<String, String> properties, NestedField field) {
    String json = properties.get(PROPERTY + field.fieldId());
    Stored stored =
        json == null
            ? new Stored(IcebergTypes.toSql(field.type()), false, null)
            : Json.read(json.getBytes(UTF_8), Stored.class);
    return new TableColumn(field.name(), stored.type(), stored.notNull(), stored.defaultSql());
  }

  private static TableSchema of(List<NestedField> fields, List<TableColumn> columns) {
    if (columns.isEmpty()) {
      throw SqlException.unsupported("a table without columns");
    }
    Set<String> names = new HashSet<>();
    for (TableColumn column : columns) {
      if (!names.add(column.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once");
      }
    }
    for (NestedField field : fields) {
      String element = field.name() + ".element";
      if (field.type().isListType() && names.contains(element)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "the name \"%s\" is taken by the elements of column \"%s\""
                .formatted(element, field.name()));
      }
    }
    return new TableSchema(new Schema(fields), List.copyOf(columns));
  }

  private static NestedField field(int id, TableColumn column, AtomicInteger lastId) {
    return NestedField.optional(
        id, column.name(), IcebergTypes.of(column.type(), lastId::incrementAndGet));
  }

  /** What a plan scans, for the table with this schema and metadata file. */
  public ScanSource.Table source(String name, String metadataLocation) {
    return new ScanSource.Table(
        name,
        plainColumns(),
        metadataLocation,
        iceberg.columns().stream().map(NestedField::fieldId).toList());
  }

  /** The same for another engine's table, whose structs and name mapping may change unseen. */
  public static ScanSource.Table foreignSource(
      TableMetadata table, String name, String metadataLocation) {
    String schema =
        SchemaParser.toJson(table.schema())
            + table.property(TableProperties.DEFAULT_NAME_MAPPING, "");
    return of(table)
        .source(name, metadataLocation)
        .withSchemaHash(Hashing.sha256().hashString(schema, UTF_8).toString());
  }

  public NestedField field(int position) {
    return iceberg.columns().get(position);
  }

  public SqlType type(int position) {
    return columns.get(position).type();
  }

  public List<Column> plainColumns() {
    return columns.stream().map(TableColumn::column).toList();
  }

  /** For each column of the table with this UUID, an id that a rename keeps. */
  public List<String> columnIds(String table) {
    return iceberg.columns().stream().map(field -> table + "/" + field.fieldId()).toList();
  }

  /** The column's position, or -1. */
  public int indexOf(String name) {
    return Lists.transform(columns, TableColumn::name).indexOf(name);
  }

  /**
   * With the column at a position replaced, removed (null), or added at the end. A new type makes a
   * new field, of which older files know nothing.
   */
  public TableSchema with(int position, @Nullable TableColumn column, int lastFieldId) {
    List<NestedField> newFields = new ArrayList<>(iceberg.columns());
    List<TableColumn> newColumns = new ArrayList<>(columns);
    boolean exists = position < columns.size();
    if (exists) {
      newFields.remove(position);
      newColumns.remove(position);
    }
    if (column != null) {
      newColumns.add(position, column);
      newFields.add(
          position,
          exists && type(position).equals(column.type())
              ? NestedField.from(field(position)).withName(column.name()).build()
              : field(lastFieldId + 1, column, new AtomicInteger(lastFieldId + 1)));
    }
    return of(newFields, newColumns);
  }

  /** With these columns in place of its own. One whose name and type stay keeps its field. */
  public TableSchema withAll(List<TableColumn> others, int lastFieldId) {
    var lastId = new AtomicInteger(lastFieldId);
    List<NestedField> fields = new ArrayList<>();
    for (TableColumn column : others) {
      int same = plainColumns().indexOf(column.column());
      fields.add(same >= 0 ? field(same) : field(lastId.incrementAndGet(), column, lastId));
    }
    return of(fields, others);
  }

  /**
   * The properties of a table that is altered to have these columns, of which the last may be new.
   */
  public Map<String, String> propertiesAfter(TableMetadata table) {
    Map<String, String> properties = properties(table.properties());
    TableSchema before = of(table);
    if (columns.size() == before.columns.size()) {
      for (int i = 0; i < columns.size(); i++) {
        // A column that changes its type gets a new id, and its values are cast from the old type.
        if (firstDefault(table, i) instanceof String sql
            && field(i).fieldId() != before.field(i).fieldId()) {
          properties.put(firstDefaultKey(i), "(%s)::%s".formatted(sql, before.type(i)));
        }
      }
    }
    Set<String> ours =
        IntStream.range(0, columns.size())
            .mapToObj(this::firstDefaultKey)
            .collect(Collectors.toSet());
    properties.keySet().removeIf(key -> key.startsWith(FIRST_DEFAULT) && !ours.contains(key));
    if (columns.size() > table.schema().columns().size()
        && columns.getLast().defaultSql() instanceof String sql) {
      properties.put(firstDefaultKey(columns.size() - 1), sql);
    }
    return properties;
  }

  /** What the rows that were older than a column were given in it. Null for NULL, or if unknown. */
  public static @Nullable String firstDefault(TableMetadata table, int position) {
    return table.properties().get(of(table).firstDefaultKey(position));
  }

  private String firstDefaultKey(int position) {
    return FIRST_DEFAULT + field(position).fieldId();
  }

  /** The given table properties, with those about columns made to describe these. */
  public Map<String, String> properties(Map<String, String> others) {
    Map<String, String> properties = new HashMap<>(others);
    properties.keySet().removeIf(key -> key.startsWith(PROPERTY));
    for (int i = 0; i < columns.size(); i++) {
      TableColumn column = columns.get(i);
      Stored stored = new Stored(column.type(), column.notNull(), column.defaultSql());
      properties.put(PROPERTY + field(i).fieldId(), new String(Json.write(stored), UTF_8));
    }
    return properties;
  }
}
