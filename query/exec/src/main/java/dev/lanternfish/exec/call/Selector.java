package dev.lanternfish.exec.call;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.PageProcessor;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.type.BigintType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a page that meet a condition, and evaluates expressions for those alone. */
final class Selector {
  /**
   * @param values a column for each expression, and a row for each position
   */
  record Selected(int[] positions, Page values) {}

  private final PageProcessor processor;

  Selector(
      @Nullable Expr condition, List<Expr> expressions, int columns, StatementContext statement) {
    List<Expr> withPosition = new ArrayList<>(expressions);
    withPosition.add(new Expr.ColumnRef(columns, SqlType.BIGINT));
    processor = new PageProcessor(condition, withPosition, statement);
  }

  Selected select(Page page) {
    long[] all = new long[page.getPositionCount()];
    Arrays.setAll(all, position -> position);
    Page values =
        processor.process(page.appendColumn(new LongArrayBlock(all.length, Optional.empty(), all)));
    Block kept = values.getBlock(values.getChannelCount() - 1);
    int[] positions = new int[values.getPositionCount()];
    Arrays.setAll(positions, row -> (int) BigintType.BIGINT.getLong(kept, row));
    return new Selected(positions, values);
  }
}
