package dev.lanternfish.tables.parquet;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.LargeStep;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.text.Loss;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.Field;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.type.FixedWidthType;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/** Reads selected rows of one file. */
final class ParquetPageSource implements PageSource {
  /**
   * A selection of under one row in so many is scattered, and so many of its rows are read at
   * first.
   */
  private static final int SCATTERED = 32;

  /** For its value, its two levels and its page. */
  private static final int HEAP_PER_ELEMENT = 32;

  private static final Set<String> MISSING_CODECS = Set.of("BROTLI");

  private final ScanSource.File file;
  private final Footer footer;
  private final List<ColumnIO> read = new ArrayList<>();
  private final Set<String> readNames = new HashSet<>();
  private final List<Field> fields = new ArrayList<>();
  private final Set<Integer> sharedFields = new HashSet<>();
  private final List<Function<RowGroupReader.Rows, Block>> loaders = new ArrayList<>();
  private final StoreDataSource source;
  private final Supplier<PageIndexes> indexes;
  private final IdentityHashMap<ColumnChunkMetadata, ChunkBytes> chunks = new IdentityHashMap<>();
  private final ArrayDeque<RowSelection> unread;
  private final PageSizing sizing;

  /** The most values that a column has in a row, on average over a row group. */
  private final long longestLists;

  private final BufferedBytes memory = new BufferedBytes();
  private final AggregatedMemoryContext fileMemory =
      AggregatedMemoryContext.newRootAggregatedMemoryContext(memory, 0);
  private AggregatedMemoryContext rowGroupMemory = fileMemory.newAggregatedMemoryContext();

  /** Reads the first of the unread. */
  private @Nullable RowGroupReader reader;

  ParquetPageSource(
      ParquetFiles files,
      ScanSource.File file,
      Footer footer,
      List<RowSelection> rows,
      List<Channel> channels) {
    this.file = file;
    this.footer = footer;
    unread = new ArrayDeque<>(rows);
    channels.forEach(channel -> loaders.add(loader(channel)));
    rows.forEach(selection -> checkCodecs(selection.rowGroup()));
    sizing =
        new PageSizing(
            fields.size(),
            rows.stream().mapToDouble(selection -> rowBytes(selection.rowGroup())).max().orElse(0),
            rows.stream().mapToInt(this::firstRows).min().orElse(1));
    longestLists =
        rows.stream()
            .map(RowSelection::rowGroup)
            .flatMapToLong(
                group ->
                    readChunks(group).stream()
                        .mapToLong(chunk -> chunk.getValueCount() / group.rowCount()))
            .max()
            .orElse(0);
    source = files.open(file, footer);
    indexes = () -> files.indexes(file);
    try {
      List<ChunkBytes> whole = new ArrayList<>();
      for (RowSelection selection : rows) {
        for (ColumnChunkMetadata chunk : readChunks(selection.rowGroup())) {
          ChunkBytes bytes =
              new ChunkBytes(source, chunk, fileMemory.newLocalMemoryContext("chunk"));
          chunks.put(chunk, bytes);
          if (selection.rows() == null || chunk.getTotalSize() <= ChunkPages.SMALL_BYTES) {
            whole.add(bytes);
          }
        }
      }
      ChunkBytes.joinNeighbours(whole, source.gapBytes());
    } catch (RuntimeException e) {
      source.close();
      throw ParquetFiles.failure(file, e);
    }
  }

  private List<ColumnChunkMetadata> readChunks(BlockMetadata group) {
    return group.columns().stream()
        .filter(chunk -> readNames.contains(chunk.getPath().toArray()[0]))
        .toList();
  }

  /** The reader would report such a file as corrupt. */
  private void checkCodecs(BlockMetadata group) {
    for (ColumnChunkMetadata chunk : readChunks(group)) {
      String codec = chunk.getCodec().name();
      if (MISSING_CODECS.contains(codec)) {
        throw SqlException.unsupported("the " + codec + " compression of \"" + file.uri() + "\"");
      }
      PrimitiveTypeName type = chunk.getPrimitiveType().getPrimitiveTypeName();
      if (chunk.getEncodings().contains(org.apache.parquet.column.Encoding.BYTE_STREAM_SPLIT)
          && type != PrimitiveTypeName.FLOAT
          && type != PrimitiveTypeName.DOUBLE) {
        throw SqlException.unsupported(
            "BYTE_STREAM_SPLIT for other values than floats, as in \"" + file.uri() + "\",");
      }
    }
  }

  private Function<RowGroupReader.Rows, Block> loader(Channel channel) {
    return switch (channel) {
      case Channel.Constant(SqlType type, Object value) -> constant(type, value);
      case Channel.Hidden.FILE_PATH -> constant(SqlType.TEXT, file.uri());
      case Channel.Hidden.ROW_NUMBER -> RowGroupReader.Rows::positions;
      case Channel.Exact(FileColumn column) -> loader(column, footer.origin().with(Loss.REFUSED));
      case FileColumn column -> loader(column, footer.origin());
    };
  }

  private Function<RowGroupReader.Rows, Block> loader(FileColumn column, Origin origin) {
    ColumnIO stored = column.stored();
    if (stored == null) {
      return constant(column.type(), null);
    }
    footer.requireUnique(stored.getName(), file.uri());
    Decoding decoding = Decoding.of(stored, column, origin).orElse(null);
    if (decoding == null) {
      if (footer.isAllNull(stored)) {
        return constant(column.type(), null);
      }
      throw unreadable(column, stored);
    }
    // A column that is asked for twice is read once.
    if (readNames.add(stored.getName())) {
      read.add(stored);
      fields.add(ParquetTypeUtils.constructField(decoding.read(), stored).orElseThrow());
    } else {
      sharedFields.add(read.indexOf(stored));
    }
    int index = read.indexOf(stored);
    return rows -> {
      Block block = sharedFields.contains(index) ? rows.readShared(index) : rows.read(index);
      try {
        return decoding.conversion().apply(block);
      } catch (SqlException e) {
        throw new SqlException(e.state(), name(column) + ": " + e.getMessage(), e);
      }
    };
  }

  private static Function<RowGroupReader.Rows, Block> constant(
      SqlType type, @Nullable Object value) {
    Block one = Values.block(type, Collections.singletonList(value));
    return rows -> RunLengthEncodedBlock.create(one, rows.count());
  }

  private String name(FileColumn column) {
    return "column \"" + column.field().name() + "\" of \"" + file.uri() + "\"";
  }

  private SqlException unreadable(FileColumn column, ColumnIO stored) {
    String name = name(column);
    return Decoding.of(stored, footer.origin())
        .map(
            own ->
                new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    name + " is " + own.type() + ", not " + column.type()))
        .orElseGet(
            () ->
                SqlException.unsupported(
                    "reading " + name + ", whose Parquet type has no SQL counterpart,"));
  }

  private double rowBytes(BlockMetadata group) {
    return readChunks(group).stream()
            .mapToDouble(ColumnChunkMetadata::getTotalUncompressedSize)
            .sum()
        / group.rowCount();
  }

  /**
   * Values whose size the footer does not bound are read a few at first, to see how large they are.
   * Each row may repeat a dictionary's longest entry, which is no longer than its chunk.
   */
  private int firstRows(RowSelection selection) {
    BlockMetadata group = selection.rowGroup();
    int few = selection.count() * SCATTERED < group.rowCount() ? SCATTERED : 1;
    long widestRow = 1;
    for (Field field : fields) {
      if (field instanceof PrimitiveField leaf
          && ColumnCursor.yieldsCodes(leaf, chunk(group, leaf))) {
        widestRow += chunk(group, leaf).getTotalUncompressedSize();
      } else if (!(field.getType() instanceof FixedWidthType)) {
        return few;
      }
    }
    return Math.clamp(PageSizing.MOST_BYTES / widestRow, few, PageSizing.MOST_ROWS);
  }

  /** A row group lists its chunks in the order of the schema's leaves. */
  private ColumnChunkMetadata chunk(BlockMetadata group, PrimitiveField leaf) {
    String[] path = leaf.getDescriptor().getPath();
    List<ColumnChunkMetadata> all = group.columns();
    for (int i = 0; i < all.size(); i++) {
      ColumnChunkMetadata chunk = all.get((leaf.getId() + i) % all.size());
      if (Arrays.equals(chunk.getPath().toArray(), path)) {
        return chunk;
      }
    }
    throw ParquetFiles.failure(file, new IOException("a row group lacks column " + path[0]));
  }

  @Override
  public @Nullable SourcePage next() {
    while (!unread.isEmpty()) {
      BlockMetadata group = unread.getFirst().rowGroup();
      if (reader == null) {
        reader =
            new RowGroupReader(
                unread.getFirst(), fields.size(), column -> cursor(group, column), sizing);
      }
      if (reader.next() instanceof RowGroupReader.Rows rows) {
        return new LazyPage(rows, loaders.size(), channel -> load(rows, channel));
      }
      reader = null;
      unread.removeFirst();
      readChunks(group).forEach(chunk -> requireNonNull(chunks.remove(chunk)).free());
      rowGroupMemory.close();
      rowGroupMemory = fileMemory.newAggregatedMemoryContext();
    }
    return null;
  }

  private ColumnCursor cursor(BlockMetadata group, int column) {
    return new ColumnCursor(
        fields.get(column),
        !footer.origin().foreign(),
        unread.getFirst(),
        leaf -> {
          ColumnChunkMetadata chunk = chunk(group, leaf);
          return new ChunkPages(
              chunk,
              leaf.getDescriptor(),
              group.rowCount(),
              fields.get(column) instanceof PrimitiveField,
              requireNonNull(chunks.get(chunk)),
              source.gapBytes(),
              indexes,
              rowGroupMemory.newLocalMemoryContext("page"));
        },
        rowGroupMemory);
  }

  private Block load(RowGroupReader.Rows rows, int channel) {
    try (var step = new LargeStep()) {
      step.expect(HEAP_PER_ELEMENT * longestLists * rows.count());
      return loaders.get(channel).apply(rows);
    } catch (RuntimeException e) {
      throw ParquetFiles.failure(file, e);
    }
  }

  @Override
  public void reportMemory(LongConsumer listener) {
    memory.listener = listener;
  }

  @Override
  public void close() {
    source.close();
  }
}
