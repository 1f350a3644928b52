package dev.lanternfish.tables.parquet;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.PrimitiveField;
import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.VariableWidthBlock;
import java.util.Optional;

/** Reads texts that are all in their chunk's dictionary, as codes into it. */
final class CodesDecoder extends FlatDecoder {
  private Block dictionary =
      new VariableWidthBlock(0, Slices.EMPTY_SLICE, new int[1], Optional.empty());
  private int[] ids = {};

  CodesDecoder(PrimitiveField field, ChunkPages pages, LocalMemoryContext memory) {
    super(field, pages, memory);
  }

  @Override
  long setDictionary(Slice entries, int count) {
    Slice texts = Slices.allocate(entries.length() - count * Integer.BYTES);
    int[] offsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      int place = offsets[i] + i * Integer.BYTES;
      int length = entries.getInt(place);
      texts.setBytes(offsets[i], entries, place + Integer.BYTES, length);
      offsets[i + 1] = offsets[i] + length;
    }
    dictionary = new VariableWidthBlock(count, texts, offsets, Optional.empty());
    return dictionary.getRetainedSizeInBytes();
  }

  @Override
  void setValues(Slice values, int count) {
    throw new IllegalArgumentException("a column that is said to hold only codes has plain values");
  }

  @Override
  void start(int count) {
    ids = new int[count];
  }

  @Override
  void addValues(Wanted wanted) {
    throw new IllegalStateException("no page of plain values was taken");
  }

  @Override
  void addEntries(int[] codes, int from, int to) {
    System.arraycopy(codes, from, ids, from, to - from);
  }

  @Override
  Block finish() {
    return DictionaryBlock.create(ids.length, dictionary, ids);
  }
}
