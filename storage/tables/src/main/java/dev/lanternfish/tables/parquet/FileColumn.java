package dev.lanternfish.tables.parquet;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.io.ColumnIO;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table or a scan, and where one file holds it.
 *
 * @param stored null if the file lacks it, so that all its values are NULL
 */
public record FileColumn(NestedField field, SqlType type, @Nullable ColumnIO stored)
    implements Channel {
  public static List<FileColumn> locate(
      TableSchema schema, Function<NestedField, @Nullable ColumnIO> find) {
    return IntStream.range(0, schema.columns().size())
        .mapToObj(i -> new FileColumn(schema.field(i), schema.type(i), find.apply(schema.field(i))))
        .toList();
  }
}
