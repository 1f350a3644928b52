package dev.lanternfish.tables.parquet;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.spi.block.Block;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.VarbinaryType;
import java.util.Arrays;
import java.util.Optional;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Reads texts that have too many values to stay codes into a dictionary. */
final class TextDecoder extends FlatDecoder {
  /** Room for texts in later pages is guessed at this many times their mean length. */
  private static final double SLACK = 1.1;

  private static final byte[] NO_BYTES = {};

  /** Texts in Parquet's plain encoding, and where each one's length stands before it. */
  private record Texts(Slice bytes, int[] places) {
    static final Texts NONE = new Texts(Slices.EMPTY_SLICE, new int[0]);

    static Texts of(Slice bytes, int count) {
      int[] places = new int[count];
      for (int i = 0, place = 0; i < count; i++) {
        places[i] = place;
        place += Integer.BYTES + bytes.getInt(place);
      }
      return new Texts(bytes, places);
    }
  }

  private final double meanBytes;
  private Texts dictionary = Texts.NONE;
  private Texts page = Texts.NONE;
  private int[] offsets = {};
  private byte[] bytes = NO_BYTES;

  TextDecoder(PrimitiveField field, ChunkPages pages, LocalMemoryContext memory) {
    super(field, pages, memory);
    meanBytes = (double) pages.chunk().getTotalUncompressedSize() / pages.chunk().getValueCount();
  }

  static boolean reads(PrimitiveField field, ColumnChunkMetadata chunk) {
    return field.getType() instanceof VarbinaryType
        && chunk.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
  }

  @Override
  long setDictionary(Slice entries, int count) {
    dictionary = Texts.of(entries, count);
    return entries.length() + (long) Integer.BYTES * count;
  }

  @Override
  void setValues(Slice values, int count) {
    page = Texts.of(values, count);
  }

  @Override
  void start(int count) {
    offsets = new int[count + 1];
  }

  @Override
  void addValues(Wanted wanted) {
    add(page, wanted);
  }

  @Override
  void addEntries(int[] codes, int from, int to) {
    add(dictionary, new Wanted(codes, from, to, 0));
  }

  private void add(Texts source, Wanted wanted) {
    for (int i = wanted.from(); i < wanted.to(); i++) {
      offsets[i + 1] = Math.addExact(offsets[i], source.bytes.getInt(source.places[wanted.at(i)]));
    }
    int needed = offsets[wanted.to()];
    if (needed > bytes.length) {
      int laterRows = offsets.length - 1 - wanted.to();
      int later =
          laterRows == 0 ? 0 : Math.max(bytes.length / 2, (int) (SLACK * meanBytes * laterRows));
      bytes = Arrays.copyOf(bytes, Math.addExact(needed, later));
    }
    for (int i = wanted.from(); i < wanted.to(); i++) {
      int start = source.places[wanted.at(i)] + Integer.BYTES;
      source.bytes.getBytes(start, bytes, offsets[i], offsets[i + 1] - offsets[i]);
    }
  }

  @Override
  Block finish() {
    int count = offsets.length - 1;
    int length = offsets[count];
    byte[] held = length < bytes.length / 4 * 3 ? Arrays.copyOf(bytes, length) : bytes;
    bytes = NO_BYTES;
    return new VariableWidthBlock(
        count, Slices.wrappedBuffer(held, 0, length), offsets, Optional.empty());
  }
}
