package dev.lanternfish.expr.vector;

import dev.lanternfish.core.type.SqlType;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.block.ValueBlock;
import java.util.Arrays;
import java.util.List;

/** Helpers for blocks of any encoding. */
public final class Blocks {
  private Blocks() {}

  /**
   * Where each row lies in the block's underlying values. The array may be shared and longer than
   * the block.
   */
  public static int[] valuePositions(Block block) {
    int size = block.getPositionCount();
    return switch (block) {
      case DictionaryBlock dictionary -> {
        int offset = dictionary.getRawIdsOffset();
        yield offset == 0
            ? dictionary.getRawIds()
            : Arrays.copyOfRange(dictionary.getRawIds(), offset, offset + size);
      }
      case RunLengthEncodedBlock _ -> new int[size];
      case ValueBlock _ -> sequence(size);
    };
  }

  /**
   * A view of some rows, which keeps the array. Unlike getPositions, it does not stop to count a
   * dictionary's entries.
   */
  public static Block select(Block block, int[] rows, int count) {
    return block instanceof DictionaryBlock view
        ? DictionaryBlock.create(
            count, view.getDictionary(), new Selection(rows, count).of(valuePositions(view)))
        : block.getPositions(rows, 0, count);
  }

  public static int[] sequence(int size) {
    int[] positions = new int[size];
    for (int i = 0; i < size; i++) {
      positions[i] = i;
    }
    return positions;
  }

  /** One flat block with the rows of all the given ones. */
  public static Block concat(SqlType type, List<Block> blocks) {
    BlockBuilder out =
        type.blockType()
            .createBlockBuilder(null, blocks.stream().mapToInt(Block::getPositionCount).sum());
    blocks.forEach(block -> out.appendBlockRange(block, 0, block.getPositionCount()));
    return out.build();
  }

  public static Block nulls(SqlType type, int size) {
    return new ConstantVector(type, null, size).toBlock();
  }

  /** The elements of one array. */
  public static Vector elements(SqlType arrayType, Block arrays, int position) {
    return Vector.of(
        arrayType.elementType(),
        ((ArrayBlock) arrays.getUnderlyingValueBlock())
            .getArray(arrays.getUnderlyingValuePosition(position)));
  }
}
