package dev.lanternfish.tables.parquet;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetMetadataConverter;
import io.trino.parquet.metadata.ParquetMetadata;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** Parquet tells a reader to ignore a logical type that it does not know, and Trino's fails. */
final class UnknownTypes {
  /** A note in the footer as it is read: the positions of the leaves that had such a type. */
  private static final String NOTE = "lanternfish.unknown-types";

  private UnknownTypes() {}

  /** The columns from which {@link #leftOutOf} has taken a type, at any depth. */
  static Set<String> columnsIn(ParquetMetadata metadata) {
    List<ColumnDescriptor> leaves = metadata.getFileMetaData().getSchema().getColumns();
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(metadata.getFileMetaData().getKeyValueMetaData().getOrDefault(NOTE, ""))
        .map(leaf -> leaves.get(Integer.parseInt(leaf)).getPath()[0])
        .collect(Collectors.toSet());
  }

  /**
   * A footer without such types, or empty if it has none. Their columns lose their bounds, which
   * are in an unknown order.
   */
  static Optional<ParquetMetadata> leftOutOf(InputStream footer, ParquetDataSourceId file)
      throws IOException {
    FileMetaData metadata = Util.readFileMetaData(footer);
    if (metadata.getSchema().stream().noneMatch(UnknownTypes::isUnknown)) {
      return Optional.empty();
    }
    List<SchemaElement> leaves =
        metadata.getSchema().stream().filter(SchemaElement::isSetType).toList();
    List<Integer> unknown =
        IntStream.range(0, leaves.size()).filter(i -> isUnknown(leaves.get(i))).boxed().toList();
    unknown.forEach(leaf -> FalseBounds.removeFrom(metadata, leaf));
    metadata.addToKey_value_metadata(new KeyValue(NOTE).setValue(Joiner.on(',').join(unknown)));
    metadata.getSchema().stream()
        .filter(UnknownTypes::isUnknown)
        .forEach(SchemaElement::unsetLogicalType);
    return Optional.of(new ParquetMetadata(metadata, file, Optional.empty()));
  }

  private static boolean isUnknown(SchemaElement element) {
    try {
      if (element.isSetLogicalType()) {
        var _ = ParquetMetadataConverter.getLogicalTypeAnnotation(element.getLogicalType());
      }
      return false;
    } catch (RuntimeException _) {
      return true;
    }
  }
}
