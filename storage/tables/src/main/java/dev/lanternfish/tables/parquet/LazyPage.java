package dev.lanternfish.tables.parquet;

import dev.lanternfish.expr.vector.Blocks;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of another page, with blocks that are derived from it when first asked for. */
public final class LazyPage implements SourcePage {
  private final SourcePage rows;
  private final IntFunction<Block> load;
  private final @Nullable Block[] blocks;

  public LazyPage(SourcePage rows, int channels, IntFunction<Block> load) {
    this.rows = rows;
    this.load = load;
    this.blocks = new Block[channels];
  }

  @Override
  public int getPositionCount() {
    return rows.getPositionCount();
  }

  @Override
  public int getChannelCount() {
    return blocks.length;
  }

  @Override
  public Block getBlock(int channel) {
    Block block = blocks[channel];
    if (block == null) {
      block = load.apply(channel);
      blocks[channel] = block;
    }
    return block;
  }

  @Override
  public Page getPage() {
    Block[] all = new Block[blocks.length];
    Arrays.setAll(all, this::getBlock);
    return new Page(getPositionCount(), all);
  }

  @Override
  public void selectPositions(int[] positions, int offset, int size) {
    rows.selectPositions(positions, offset, size);
    int[] kept = offset == 0 ? positions : Arrays.copyOfRange(positions, offset, offset + size);
    for (int channel = 0; channel < blocks.length; channel++) {
      Block block = blocks[channel];
      blocks[channel] = block == null ? null : Blocks.select(block, kept, size);
    }
  }

  @Override
  public long getSizeInBytes() {
    return loaded().mapToLong(Block::getSizeInBytes).sum();
  }

  @Override
  public long getRetainedSizeInBytes() {
    return loaded().mapToLong(Block::getRetainedSizeInBytes).sum();
  }

  @Override
  public void retainedBytesForEachPart(ObjLongConsumer<Object> consumer) {
    loaded().forEach(block -> block.retainedBytesForEachPart(consumer));
  }

  private Stream<Block> loaded() {
    return Arrays.stream(blocks).filter(Objects::nonNull);
  }
}
