package dev.lanternfish.tables.parquet;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.text.Loss;
import io.airlift.units.DataSize;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.metadata.PrunedBlockMetadata;
import io.trino.parquet.reader.ParquetReader;
import io.trino.parquet.reader.RowGroupInfo;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.SourcePage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/** Reads row groups of one file. */
final class ParquetPageSource implements PageSource {
  private static final long PAGE_BYTES = 1 << 20;
  private static final int PAGE_ROWS = 8192;
  private static final Set<String> MISSING_CODECS = Set.of("BROTLI");

  private final ScanSource.File file;
  private final Footer footer;
  private final List<ColumnIO> read = new ArrayList<>();
  private final List<io.trino.parquet.Column> fields = new ArrayList<>();
  private final List<Function<SourcePage, Block>> loaders = new ArrayList<>();
  private final StoreDataSource source;
  private final ParquetReader reader;
  private final BufferedBytes memory = new BufferedBytes();

  ParquetPageSource(
      ParquetFiles files,
      ScanSource.File file,
      Footer footer,
      List<BlockMetadata> rowGroups,
      List<Channel> channels) {
    this.file = file;
    this.footer = footer;
    channels.forEach(channel -> loaders.add(loader(channel)));
    rowGroups.forEach(this::checkCodecs);
    ParquetReaderOptions options =
        StoreDataSource.options()
            .withMaxReadBlockSize(DataSize.ofBytes(PAGE_BYTES))
            .withMaxReadBlockRowCount(rowsInPage(rowGroups))
            .build();
    source = files.open(file, footer);
    try {
      Map<List<String>, ColumnDescriptor> descriptors =
          ParquetTypeUtils.getDescriptors(footer.schema(), footer.schema());
      List<RowGroupInfo> infos = new ArrayList<>();
      for (BlockMetadata group : rowGroups) {
        group.columns().stream().filter(RawLz4::isUsedBy).forEach(source::frameAsHadoopLz4);
        infos.add(
            new RowGroupInfo(
                PrunedBlockMetadata.createPrunedColumnsMetadata(
                    RawLz4.relabel(group), source.getId(), descriptors),
                group.fileRowCountOffset(),
                Optional.empty()));
      }
      reader =
          new ParquetReader(
              footer.createdBy(),
              fields,
              true,
              infos,
              source,
              DateTimeZone.UTC,
              AggregatedMemoryContext.newRootAggregatedMemoryContext(memory, 0),
              options,
              failure -> ParquetFiles.failure(file, failure),
              Optional.empty(),
              Optional.empty(),
              Optional.empty());
    } catch (IOException | RuntimeException e) {
      source.close();
      throw ParquetFiles.failure(file, e);
    }
  }

  /** The reader would report such a file as corrupt. */
  private void checkCodecs(BlockMetadata group) {
    for (var chunk :
        read.stream().flatMap(column -> RowGroupMetrics.chunks(group, column)).toList()) {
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

  private Function<SourcePage, Block> loader(Channel channel) {
    return switch (channel) {
      case Channel.Constant(SqlType type, Object value) -> constant(type, value);
      case Channel.Hidden.FILE_PATH -> constant(SqlType.TEXT, file.uri());
      case Channel.Hidden.ROW_NUMBER -> page -> page.getBlock(fields.size());
      case Channel.Exact(FileColumn column) -> loader(column, footer.origin().with(Loss.REFUSED));
      case FileColumn column -> loader(column, footer.origin());
    };
  }

  private Function<SourcePage, Block> loader(FileColumn column, Origin origin) {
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
    if (!read.contains(stored)) {
      read.add(stored);
      fields.add(
          new io.trino.parquet.Column(
              stored.getName(),
              ParquetTypeUtils.constructField(decoding.read(), stored).orElseThrow()));
    }
    int index = read.indexOf(stored);
    return page -> {
      Block block = page.getBlock(index);
      try {
        return decoding.conversion().apply(block);
      } catch (SqlException e) {
        throw new SqlException(e.state(), name(column) + ": " + e.getMessage(), e);
      }
    };
  }

  private static Function<SourcePage, Block> constant(SqlType type, @Nullable Object value) {
    Block one = Values.block(type, Collections.singletonList(value));
    return page -> RunLengthEncodedBlock.create(one, page.getPositionCount());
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

  /** The reader adapts only to columns that it has loaded, and a filter can put that off. */
  private int rowsInPage(List<BlockMetadata> rowGroups) {
    long widestRow = 1;
    for (BlockMetadata group : rowGroups) {
      long bytes =
          read.stream()
              .flatMap(column -> RowGroupMetrics.chunks(group, column))
              .mapToLong(ColumnChunkMetadata::getTotalUncompressedSize)
              .sum();
      widestRow = Math.max(widestRow, bytes / group.rowCount());
    }
    return Math.clamp(PAGE_BYTES / widestRow, 1, PAGE_ROWS);
  }

  @Override
  public @Nullable SourcePage next() {
    try {
      SourcePage page = reader.nextPage();
      if (page == null) {
        return null;
      }
      SourcePage selected = new SelectedPage(page);
      return new LazyPage(selected, loaders.size(), channel -> load(selected, channel));
    } catch (IOException | RuntimeException e) {
      throw ParquetFiles.failure(file, e);
    }
  }

  private Block load(SourcePage page, int channel) {
    try {
      return loaders.get(channel).apply(page);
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
