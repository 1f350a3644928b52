package dev.lanternfish.tables.parquet;

import dev.lanternfish.expr.vector.Blocks;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a page of Trino's reader. Its own selection goes over every loaded column again, and
 * counts the entries of each dictionary.
 */
final class SelectedPage implements SourcePage {
  private final SourcePage all;
  private int @Nullable [] rows;

  SelectedPage(SourcePage all) {
    this.all = all;
  }

  @Override
  public int getPositionCount() {
    return rows == null ? all.getPositionCount() : rows.length;
  }

  @Override
  public int getChannelCount() {
    return all.getChannelCount();
  }

  @Override
  public Block getBlock(int channel) {
    Block block = all.getBlock(channel);
    return rows == null ? block : Blocks.select(block, rows, rows.length);
  }

  @Override
  public Page getPage() {
    Block[] blocks = new Block[getChannelCount()];
    Arrays.setAll(blocks, this::getBlock);
    return new Page(getPositionCount(), blocks);
  }

  @Override
  public void selectPositions(int[] positions, int offset, int size) {
    int[] kept = Arrays.copyOfRange(positions, offset, offset + size);
    for (int i = 0; rows != null && i < size; i++) {
      kept[i] = rows[kept[i]];
    }
    rows = kept;
  }

  @Override
  public long getSizeInBytes() {
    return all.getSizeInBytes();
  }

  @Override
  public long getRetainedSizeInBytes() {
    return all.getRetainedSizeInBytes();
  }

  @Override
  public void retainedBytesForEachPart(ObjLongConsumer<Object> consumer) {
    all.retainedBytesForEachPart(consumer);
  }
}
