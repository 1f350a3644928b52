package dev.lanternfish.tables.files;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.SourcePage;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of a text file their {@link Scan#FIRST_FILE} and {@link Scan#FIRST_POSITION}. A
 * range counts its rows from the offset of its first byte. It has no more rows than bytes, so no
 * two rows of a file get the same number.
 */
final class NumberedLines implements PageSource {
  private final Scan scan;
  private final String file;
  private final PageSource rows;
  private long next;

  private NumberedLines(Scan scan, Split split, PageSource rows) {
    this.scan = scan;
    this.rows = rows;
    file = split.file().uri();
    next = split.start();
  }

  /**
   * @param open reads the split for a scan that has no hidden columns
   */
  static PageSource addTo(Scan scan, Split split, Function<Scan, PageSource> open) {
    var own = new Scan(scan.source(), scan.columns().stream().filter(i -> i >= 0).toList(), null);
    return own.columns().equals(scan.columns())
        ? open.apply(scan)
        : new NumberedLines(scan, split, open.apply(own));
  }

  @Override
  public @Nullable SourcePage next() {
    if (!(rows.next() instanceof SourcePage page)) {
      return null;
    }
    int count = page.getPositionCount();
    Block[] blocks = new Block[scan.columns().size()];
    int own = 0;
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] =
          switch (scan.columns().get(i)) {
            case Scan.FIRST_FILE ->
                RunLengthEncodedBlock.create(
                    SqlType.TEXT.blockType(), Slices.utf8Slice(file), count);
            case Scan.FIRST_POSITION ->
                new LongArrayBlock(
                    count, Optional.empty(), LongStream.range(next, next + count).toArray());
            default -> page.getBlock(own++);
          };
    }
    next += count;
    return SourcePage.create(new Page(count, blocks));
  }

  @Override
  public void close() {
    rows.close();
  }
}
