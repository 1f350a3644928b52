package dev.lanternfish.tables.parquet;

import dev.lanternfish.tables.io.ByteRange;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.metadata.IndexReference;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** A file's offset and column indexes. They lie together, so one request fetches them all. */
final class PageIndexes {
  static final PageIndexes NONE = new PageIndexes(0, Slices.EMPTY_SLICE);

  /** A file whose indexes take more is read as if it had none. */
  private static final int MOST_BYTES = 4 << 20;

  private final long start;
  private final Slice bytes;

  private PageIndexes(long start, Slice bytes) {
    this.start = start;
    this.bytes = bytes;
  }

  static PageIndexes read(Footer footer, StoreDataSource file) {
    LongSummaryStatistics span =
        footer.rowGroups().stream()
            .flatMap(group -> group.columns().stream())
            .flatMap(
                chunk ->
                    Stream.of(chunk.getColumnIndexReference(), chunk.getOffsetIndexReference()))
            .filter(Objects::nonNull)
            .flatMapToLong(
                index -> LongStream.of(index.getOffset(), index.getOffset() + index.getLength()))
            .summaryStatistics();
    long length = span.getMax() - span.getMin();
    return span.getCount() == 0
            || span.getMin() <= 0
            || span.getMax() > file.getEstimatedSize()
            || length == 0
            || length > MOST_BYTES
        ? NONE
        : new PageIndexes(
            span.getMin(),
            file.readParts(List.of(new ByteRange(span.getMin(), (int) length))).getFirst().copy());
  }

  int retainedBytes() {
    return (int) bytes.getRetainedSize();
  }

  Optional<PageOffsets> offsets(ColumnChunkMetadata chunk, long rows) {
    return parse(chunk.getOffsetIndexReference(), Util::readOffsetIndex)
        .map(index -> new PageOffsets(index, rows))
        .filter(offsets -> offsets.describes(chunk));
  }

  Optional<ColumnIndex> bounds(ColumnChunkMetadata chunk) {
    return parse(chunk.getColumnIndexReference(), Util::readColumnIndex);
  }

  private interface Parser<T> {
    T parse(InputStream in) throws IOException;
  }

  private <T> Optional<T> parse(@Nullable IndexReference index, Parser<T> parser) {
    if (index == null || bytes.length() == 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          parser.parse(
              bytes.slice((int) (index.getOffset() - start), index.getLength()).getInput()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
