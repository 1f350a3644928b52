package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import io.trino.spi.Page;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** What an INSERT must know of the columns of a catalog's table. */
final class WritableColumns {
  private static final Set<Kind> TIMES =
      Set.of(Kind.DATE, Kind.TIME, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private WritableColumns() {}

  /** With their constraints and defaults. */
  static List<TableColumn> of(TableMetadata table) {
    TableSchema schema = TableSchema.of(table);
    return Streams.zip(
            schema.columns().stream(),
            table.schema().columns().stream(),
            (column, field) ->
                new TableColumn(
                    column.name(), column.type(), field.isRequired(), defaultSql(field)))
        .toList();
  }

  private static @Nullable String defaultSql(Types.NestedField field) {
    if (field.writeDefault() == null || !isWritable(field.type())) {
      return null;
    }
    String json = SingleValueParser.toJson(field.type(), field.writeDefault());
    String text = Json.read(json.getBytes(UTF_8), JsonNode.class).asText();
    String prefix = field.type() instanceof Types.BinaryType ? "\\x" : "";
    return "'" + prefix + text.replace("'", "''") + "'";
  }

  /** Fails with 0A000 unless our files would be all that the table asks for. */
  static void requireWritable(TableMetadata table) {
    if (table.formatVersion() < 2) {
      // Without sequence numbers, a lost race cannot be told from an expired snapshot.
      throw SqlException.unsupported("writing to a table of Iceberg format 1");
    }
    if (TableSchema.isOurs(table)) {
      throw SqlException.unsupported("writing to a table in another Lanternfish's store");
    }
    for (Types.NestedField field : table.schema().columns()) {
      if (!isWritable(field.type())) {
        throw SqlException.unsupported(
            "writing column \"%s\", of the Iceberg type %s%s,"
                .formatted(
                    field.name(),
                    field.type(),
                    field.type() instanceof Types.ListType list && list.isElementRequired()
                        ? " with required elements"
                        : ""));
      }
    }
    for (PartitionField part : table.spec().fields()) {
      Types.NestedField source = table.schema().asStruct().field(part.sourceId());
      if (source == null
          || part.transform() instanceof UnknownTransform
          || !IcebergTypes.isOrdered(IcebergTypes.toSql(source.type()))) {
        throw SqlException.unsupported(
            "writing to a table that is partitioned by \"" + part.name() + "\"");
      }
    }
  }

  /**
   * Whether files that were written for one version of a table mean the same in a later one. A
   * replacement keeps the table's UUID, and the ids of columns with the same names in any type.
   */
  static boolean stillFit(TableMetadata then, TableMetadata now) {
    Types.StructType ours = then.schema().asStruct();
    Types.StructType theirs = now.schema().asStruct();
    // A new column may stand for a dropped one, whose values would be lost.
    boolean keepsAll =
        ours.fields().stream().allMatch(field -> theirs.field(field.fieldId()) != null);
    return now.spec(then.defaultSpecId()) instanceof PartitionSpec spec
        && spec.fields().equals(then.spec().fields())
        && spec.fields().stream().allMatch(part -> theirs.field(part.sourceId()) != null)
        && theirs.fields().stream()
            .allMatch(
                field ->
                    ours.field(field.fieldId()) instanceof Types.NestedField written
                        ? fits(written, field)
                        : keepsAll && (field.isOptional() || field.initialDefault() != null));
  }

  private static boolean fits(Types.NestedField written, Types.NestedField field) {
    if (written.fieldId() != field.fieldId() || (field.isRequired() && written.isOptional())) {
      return false;
    }
    return written.type() instanceof Types.ListType list
        ? field.type() instanceof Types.ListType other
            && fits(list.fields().getFirst(), other.fields().getFirst())
        : field.type() instanceof Type.PrimitiveType wider
            && TypeUtil.isPromotionAllowed(written.type(), wider);
  }

  /** Fails for an infinity or 24:00, which other engines find out of range. */
  static void requireIcebergTimes(List<Column> columns, Page rows) {
    for (int i = 0; i < columns.size(); i++) {
      SqlType type = columns.get(i).type();
      Kind kind = (type.kind() == Kind.ARRAY ? type.elementType() : type).kind();
      for (int row = 0; TIMES.contains(kind) && row < rows.getPositionCount(); row++) {
        if (isOutOfRange(Values.read(type, rows.getBlock(i), row), kind)) {
          throw new SqlException(
              SqlState.DATETIME_FIELD_OVERFLOW,
              "Iceberg has no %s, which column \"%s\" holds: replace it, as with nullif"
                  .formatted(kind == Kind.TIME ? "time 24:00" : "infinity", columns.get(i).name()));
        }
      }
    }
  }

  private static boolean isOutOfRange(@Nullable Object value, Kind kind) {
    return switch (value) {
      case List<?> elements -> elements.stream().anyMatch(each -> isOutOfRange(each, kind));
      case Long time ->
          kind == Kind.TIME ? time == Times.MICROS_PER_DAY : Times.isInfinite(time, kind);
      case null, default -> false;
    };
  }

  private static boolean isWritable(Type type) {
    return switch (type.typeId()) {
      case BOOLEAN,
          INTEGER,
          LONG,
          FLOAT,
          DOUBLE,
          DECIMAL,
          STRING,
          BINARY,
          UUID,
          DATE,
          TIME,
          TIMESTAMP ->
          true;
      case LIST ->
          type.asListType().isElementOptional()
              && type.asListType().elementType().isPrimitiveType()
              && isWritable(type.asListType().elementType());
      default -> false;
    };
  }
}
