package dev.lanternfish.tables.parquet;

import io.trino.parquet.DiskRange;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;

/** A chunk's offset index: where each data page lies, and which row it starts with. */
final class PageOffsets {
  private final long[] starts;
  private final int[] lengths;

  /** Has one more entry, for the row after the last. */
  private final long[] firstRows;

  PageOffsets(OffsetIndex index, long rows) {
    List<PageLocation> pages = index.getPage_locations();
    starts = new long[pages.size()];
    lengths = new int[pages.size()];
    firstRows = new long[pages.size() + 1];
    for (int page = 0; page < starts.length; page++) {
      starts[page] = pages.get(page).getOffset();
      lengths[page] = pages.get(page).getCompressed_page_size();
      firstRows[page] = pages.get(page).getFirst_row_index();
    }
    firstRows[starts.length] = rows;
  }

  /** Whether the pages follow each other to the chunk's end, and each has a row. */
  boolean describes(ColumnChunkMetadata chunk) {
    long end = chunk.getStartingPos() + chunk.getTotalSize();
    for (int page = count() - 1; page >= 0; end = starts[page--]) {
      if (lengths[page] <= 0
          || starts[page] + lengths[page] != end
          || firstRows[page] >= firstRows[page + 1]) {
        return false;
      }
    }
    return firstRows[0] == 0 && end >= chunk.getStartingPos();
  }

  int count() {
    return starts.length;
  }

  long firstRow(int page) {
    return firstRows[page];
  }

  /** The page's header and body. */
  DiskRange range(int page) {
    return new DiskRange(starts[page], lengths[page]);
  }

  int pageOf(long row) {
    int found = Arrays.binarySearch(firstRows, row);
    return found >= 0 ? found : -found - 2;
  }

  /** The first page that starts at or after a position in the file. */
  int pageFrom(long position) {
    int found = Arrays.binarySearch(starts, position);
    return found >= 0 ? found : -found - 1;
  }
}
