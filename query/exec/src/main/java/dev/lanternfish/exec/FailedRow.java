package dev.lanternfish.exec;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.key.Ordering;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The next row of a stream that a LIMIT paces, which cannot be put out because its call failed. It
 * still shows which groups have ended before it, and those may be all that the LIMIT lacks.
 *
 * @param columns the row's value in those columns that are known
 */
public record FailedRow(SqlException cause, Map<Integer, Block> columns) {
  public static FailedRow of(SqlException cause, Page row) {
    return new FailedRow(
        cause, Maps.toMap(IntStream.range(0, row.getChannelCount()).iterator(), row::getBlock));
  }

  /** With no other columns known. */
  public FailedRow only(List<Integer> kept) {
    return new FailedRow(cause, Maps.filterKeys(columns, kept::contains));
  }

  /** Whether it is known to be in another group than this single row. */
  public boolean differsFrom(Page row, List<SqlType> types, List<Integer> keys) {
    return keys.stream()
        .anyMatch(
            key ->
                columns.get(key) instanceof Block value
                    && Ordering.ofBlocks(types.get(key), false, false)
                            .compare(value, 0, row.getBlock(key), 0)
                        != 0);
  }
}
