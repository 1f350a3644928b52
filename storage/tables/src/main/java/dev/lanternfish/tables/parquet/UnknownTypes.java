package dev.lanternfish.tables.parquet;

import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetMetadataConverter;
import io.trino.parquet.metadata.ParquetMetadata;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** Parquet tells a reader to ignore a logical type that it does not know, and Trino's fails. */
final class UnknownTypes {
  private UnknownTypes() {}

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
    for (int i = 0; i < leaves.size(); i++) {
      if (isUnknown(leaves.get(i))) {
        FalseBounds.removeFrom(metadata, i);
      }
    }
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
