package dev.lanternfish.operators.hash;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.page.SpillFile;
import dev.lanternfish.expr.key.Hashing;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.RowBuffer;
import dev.lanternfish.operators.stage.Spilling;
import io.trino.spi.Page;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows on disk, split by key so that equal keys share a file. Any thread may add. */
public final class Partitions {
  public static final int COUNT = 16;

  private final List<SqlType> types;
  private final List<Integer> keys;
  private final int depth;
  private final List<SpillFile> files;

  /**
   * @param depth how often these rows have been split before; each depth splits in another way
   */
  public Partitions(List<SqlType> types, List<Integer> keys, int depth, OperatorContext owner) {
    this.types = types;
    this.keys = keys;
    this.depth = depth;
    this.files = Stream.generate(() -> Spilling.newFile(owner)).limit(COUNT).toList();
  }

  public void add(Page page) {
    long[] hashes = Hashing.hashRows(Pages.types(types, keys), Pages.columns(page, keys));
    List<IntArrayList> rows = Stream.generate(IntArrayList::new).limit(COUNT).toList();
    for (int row = 0; row < hashes.length; row++) {
      rows.get(Math.floorMod(Hashing.mix(hashes[row] + depth), COUNT)).add(row);
    }
    RowBuffer buffer = new RowBuffer(types);
    for (int partition = 0; partition < COUNT; partition++) {
      IntArrayList chosen = rows.get(partition);
      if (!chosen.isEmpty()) {
        buffer.add(page.getPositions(chosen.elements(), 0, chosen.size()));
        files.get(partition).append(buffer.take());
      }
    }
  }

  public SpillFile file(int partition) {
    return files.get(partition);
  }

  /** A file's rows in full pages again, since each page that was added left it only a sliver. */
  public Iterator<Page> read(int partition) {
    Iterator<Page> slivers = files.get(partition).iterator();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Page computeNext() {
        RowBuffer buffer = new RowBuffer(types);
        while (slivers.hasNext()
            && buffer.rows() < Pages.MAX_ROWS / 2
            && buffer.dataBytes() < Pages.TARGET_BYTES / 4) {
          buffer.add(slivers.next());
        }
        return buffer.rows() == 0 ? endOfData() : buffer.take();
      }
    };
  }
}
