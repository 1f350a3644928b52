package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** What an INSERT must know of the columns of a catalog's table. */
final class WritableColumns {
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
