package dev.lanternfish.tables.parquet;

import io.airlift.slice.Slice;
import java.util.List;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageLocation;
import org.jspecify.annotations.Nullable;

/**
 * One column of one row group, encoded. Its offsets mean nothing until it is placed.
 *
 * @param pages the data pages, with offsets from the chunk's start
 * @param bounds null unless its values are integers
 */
record Chunk(
    ColumnMetaData metadata,
    List<Slice> bytes,
    List<PageLocation> pages,
    @Nullable ColumnIndex bounds) {
  long size() {
    return metadata.getTotal_compressed_size();
  }

  static long start(ColumnMetaData metadata) {
    return metadata.isSetDictionary_page_offset()
        ? metadata.getDictionary_page_offset()
        : metadata.getData_page_offset();
  }

  void moveTo(long position) {
    metadata.setData_page_offset(metadata.getData_page_offset() - start(metadata) + position);
    if (metadata.isSetDictionary_page_offset()) {
      metadata.setDictionary_page_offset(position);
    }
  }

  /** For one that is kept while the buffer that it shares is not. */
  Chunk copy() {
    return new Chunk(metadata, bytes.stream().map(Slice::copy).toList(), pages, bounds);
  }
}
