package dev.lanternfish.tables.parquet;

import com.google.common.base.Strings;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.metadata.ParquetMetadata;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/** Removes from another writer's footer the bounds that would make filters lose rows. */
final class FalseBounds {
  private FalseBounds() {}

  /** A writer that misorders one chunk of a column may give its others bounds that look sound. */
  static void removeFrom(ParquetMetadata metadata) throws IOException {
    String writer = Strings.nullToEmpty(metadata.getFileMetaData().getCreatedBy());
    Set<Integer> columns = new HashSet<>();
    for (BlockMetadata group : metadata.getBlocks()) {
      IntStream.range(0, group.columns().size())
          .filter(
              i ->
                  isInverted(group.columns().get(i).getStatistics())
                      || misorders(writer, group.columns().get(i)))
          .forEach(columns::add);
    }
    columns.forEach(column -> removeFrom(metadata.getParquetMetadata(), column));
  }

  static void removeFrom(FileMetaData metadata, int column) {
    metadata.getRow_groups().stream()
        .filter(group -> !group.getColumns().isEmpty())
        .forEach(group -> remove(group.getColumns().get(column)));
  }

  private static <T extends Comparable<T>> boolean isInverted(@Nullable Statistics<T> bounds) {
    return bounds != null
        && bounds.hasNonNullValue()
        && bounds.compareMinToValue(bounds.genericGetMax()) > 0;
  }

  /** Polars ignores the sign of a decimal's bytes, and fastparquet goes by a category's rank. */
  private static boolean misorders(String writer, ColumnChunkMetadata chunk) {
    PrimitiveType type = chunk.getPrimitiveType();
    return (writer.startsWith("Polars")
            && type.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation
            && type.getPrimitiveTypeName() == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
        || (writer.startsWith("fastparquet")
            && chunk.getEncodings().stream().anyMatch(Encoding::usesDictionary));
  }

  private static void remove(ColumnChunk chunk) {
    chunk.unsetColumn_index_offset();
    var bounds = chunk.getMeta_data().getStatistics();
    if (bounds != null) {
      bounds.unsetMin();
      bounds.unsetMax();
      bounds.unsetMin_value();
      bounds.unsetMax_value();
    }
  }
}
