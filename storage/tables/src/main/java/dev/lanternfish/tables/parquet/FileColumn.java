package dev.lanternfish.tables.parquet;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.io.ColumnIO;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table or a scan, and where one file holds it.
 *
 * @param stored null if the file lacks it, so that all its values are NULL
 * @param mapping the ids of its nested fields, if the file has none
 */
public record FileColumn(
    NestedField field, SqlType type, @Nullable ColumnIO stored, @Nullable MappedFields mapping)
    implements Channel {
  public FileColumn(NestedField field, SqlType type, @Nullable ColumnIO stored) {
    this(field, type, stored, null);
  }

  /** Finds a field in a file that has no ids, by a table's name mapping. */
  public static FileColumn mapped(
      NestedField field, SqlType type, Footer footer, MappedFields names) {
    for (int i = 0; i < footer.columns().getChildrenCount(); i++) {
      ColumnIO stored = footer.columns().getChild(i);
      MappedField mapped = footer.origin().mapped(stored, names);
      if (mapped != null && Objects.equals(mapped.id(), field.fieldId())) {
        return new FileColumn(field, type, stored, mapped.nestedMapping());
      }
    }
    return new FileColumn(field, type, null);
  }

  public static List<FileColumn> locate(
      TableSchema schema, Function<NestedField, @Nullable ColumnIO> find) {
    return IntStream.range(0, schema.columns().size())
        .mapToObj(i -> new FileColumn(schema.field(i), schema.type(i), find.apply(schema.field(i))))
        .toList();
  }
}
