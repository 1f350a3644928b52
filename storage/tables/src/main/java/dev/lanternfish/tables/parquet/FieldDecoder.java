package dev.lanternfish.tables.parquet;

import com.google.common.collect.Lists;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.Field;
import io.trino.parquet.GroupField;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderUtils;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.ColumnChunk;
import io.trino.parquet.reader.ColumnReader;
import io.trino.parquet.reader.ColumnReaderFactory;
import io.trino.parquet.reader.ListColumnReader;
import io.trino.parquet.reader.PageReader;
import io.trino.parquet.reader.StructColumnReader;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Bitmap;
import io.trino.spi.block.Block;
import io.trino.spi.block.RowBlock;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.parquet.format.CompressionCodec;
import org.joda.time.DateTimeZone;

/** Decodes ascending ranges of the rows of one field, in one row group. */
interface FieldDecoder {
  /** The values, with the levels from which a field around this one finds its own rows. */
  ColumnChunk decode(long firstRow, int rows);

  /**
   * @param ours whether Lanternfish wrote the file
   */
  static FieldDecoder of(
      Field field,
      boolean ours,
      Function<PrimitiveField, ChunkPages> pages,
      AggregatedMemoryContext memory) {
    if (field instanceof PrimitiveField leaf) {
      ChunkPages own = pages.apply(leaf);
      Optional<FieldDecoder> flat = ours ? FlatDecoder.of(leaf, own, memory) : Optional.empty();
      return flat.orElseGet(() -> new Leaf(leaf, own, memory));
    }
    if (ours
        && field.getType() instanceof ArrayType
        && ((GroupField) field).getChildren().getFirst().orElseThrow()
            instanceof PrimitiveField element) {
      ChunkPages elements = pages.apply(element);
      return FloatListDecoder.reads(elements.chunk())
          ? new FloatListDecoder(elements)
          : of(field, false, _ -> elements, memory);
    }
    List<FieldDecoder> children =
        ((GroupField) field)
            .getChildren().stream()
                .map(child -> of(child.orElseThrow(), false, pages, memory))
                .toList();
    return (firstRow, rows) -> {
      List<ColumnChunk> parts =
          children.stream().map(child -> child.decode(firstRow, rows)).toList();
      int[] definitions = parts.getFirst().getDefinitionLevels();
      int[] repetitions = parts.getFirst().getRepetitionLevels();
      List<Block> blocks = Lists.transform(parts, ColumnChunk::getBlock);
      return new ColumnChunk(
          field.getType() instanceof RowType
              ? struct(field, blocks, definitions, repetitions)
              : collection(field, blocks, definitions, repetitions),
          definitions,
          repetitions);
    };
  }

  private static Block collection(
      Field field, List<Block> parts, int[] definitions, int[] repetitions) {
    var shape = ListColumnReader.calculateCollectionOffsets(field, definitions, repetitions);
    return field.getType() instanceof MapType map
        ? map.createBlockFromKeyValue(
            shape.valueIsValid(), shape.offsets(), parts.getFirst(), parts.getLast())
        : ArrayBlock.fromElementBlock(
            shape.offsets().length - 1, shape.valueIsValid(), shape.offsets(), parts.getFirst());
  }

  /** The members have no entries for a struct that is NULL. */
  private static Block struct(
      Field field, List<Block> members, int[] definitions, int[] repetitions) {
    var shape = StructColumnReader.calculateStructOffsets(field, definitions, repetitions);
    int present = members.getFirst().getPositionCount();
    Block structs = RowBlock.fromFieldBlocks(present, members.toArray(Block[]::new));
    if (shape.valueIsValid().isEmpty()) {
      return structs;
    }
    int[] sources = new int[shape.positionsCount()];
    for (int row = 0, next = 0; row < sources.length; row++) {
      sources[row] = Bitmap.isSet(shape.valueIsValid().get(), 0, row) ? next++ : present;
    }
    return structs.copyWithAppendedNull().copyPositions(sources, 0, sources.length);
  }

  /** Trino's decoder, which sees only the pages that are not left out. */
  final class Leaf implements FieldDecoder {
    private static final ColumnReaderFactory READERS =
        new ColumnReaderFactory(DateTimeZone.UTC, StoreDataSource.options().build());

    private final ChunkPages pages;
    private final ColumnReader reader;
    private long nextRow;

    private Leaf(PrimitiveField field, ChunkPages pages, AggregatedMemoryContext memory) {
      this.pages = pages;
      reader = READERS.create(field, memory);
    }

    @Override
    public ColumnChunk decode(long firstRow, int rows) {
      long skipped = firstRow - nextRow - pages.leaveOutBefore(firstRow);
      if (!reader.hasPageReader()) {
        ColumnChunkMetadata chunk = pages.chunk();
        reader.setPageReader(
            new PageReader(
                new ParquetDataSourceId(chunk.getPath().toDotString()),
                CompressionCodec.UNCOMPRESSED,
                pages,
                ParquetReaderUtils.isOnlyDictionaryEncodingPages(chunk),
                chunk.getStatistics() != null && chunk.getStatistics().getNumNulls() == 0,
                Optional.empty(),
                0,
                0),
            Optional.empty());
      }
      // The reader skips a batch that is prepared and not read.
      reader.prepareNextRead(Math.toIntExact(skipped));
      reader.prepareNextRead(rows);
      nextRow = firstRow + rows;
      return reader.readPrimitive();
    }
  }
}
