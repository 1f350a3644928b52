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

/** A page whose blocks are loaded when first asked for, and only for the rows then left. */
public final class LazyPage implements SourcePage {
  /** The rows of a page, apart from their values. */
  interface Rows {
    int count();

    /** Keeps the rows at the first {@code kept} positions, which ascend. It may keep the array. */
    void select(int[] positions, int kept);
  }

  private record RowsOf(SourcePage page) implements Rows {
    @Override
    public int count() {
      return page.getPositionCount();
    }

    @Override
    public void select(int[] positions, int kept) {
      page.selectPositions(positions, 0, kept);
    }
  }

  private final Rows rows;
  private final IntFunction<Block> load;
  private final @Nullable Block[] blocks;

  public LazyPage(SourcePage rows, int channels, IntFunction<Block> load) {
    this(new RowsOf(rows), channels, load);
  }

  LazyPage(Rows rows, int channels, IntFunction<Block> load) {
    this.rows = rows;
    this.load = load;
    this.blocks = new Block[channels];
  }

  @Override
  public int getPositionCount() {
    return rows.count();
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

    int[] kept = offset == 0 ? positions : Arrays.copyOfRange(positions, offset, offset + size);
    rows.select(kept, size);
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
