package dev.lanternfish.exec;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.key.Ordering;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The next row of a stream that a LIMIT paces, which cannot be put out because its call failed. It
 * still shows which groups have ended before it, and those may be all that the LIMIT lacks.
 *
 * @param columns the row's value in those columns that are known
 */
public record PendingFailure(SqlException cause, Map<Integer, Block> columns) {
  public static PendingFailure of(SqlException cause, Page row) {
    return new PendingFailure(
        cause, Maps.toMap(IntStream.range(0, row.getChannelCount()).iterator(), row::getBlock));
  }

  /** With no other columns known. */
  public PendingFailure only(List<Integer> kept) {
    return new PendingFailure(cause, Maps.filterKeys(columns, kept::contains));
  }

  /** Made of these columns, in this order. */
  public PendingFailure projected(List<Integer> outputs) {
    Map<Integer, Block> known = new HashMap<>();
    for (int i = 0; i < outputs.size(); i++) {
      if (columns.get(outputs.get(i)) instanceof Block value) {
        known.put(i, value);
      }
    }
    return new PendingFailure(cause, known);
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
