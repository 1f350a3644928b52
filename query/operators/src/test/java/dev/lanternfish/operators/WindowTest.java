package dev.lanternfish.operators;

import static dev.lanternfish.operators.Tasks.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.operators.Tasks.Memory;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.Window.Bound;
import dev.lanternfish.plan.Window.BoundKind;
import dev.lanternfish.plan.Window.Unit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowTest {
  private static final int ROWS = 120_000;
  private static final long REACH = 9000;
  private static final int PARTITION = 0;
  private static final int PLACE = 1;
  private static final int PEERS = 2;
  private static final int DISTANCE = 3;
  private static final int LOWEST_PEERS = 4;
  private static final Bound FIRST = new Bound(BoundKind.UNBOUNDED_PRECEDING, null);
  private static final Bound SELF = new Bound(BoundKind.CURRENT_ROW, null);
  private static final Bound LAST = new Bound(BoundKind.UNBOUNDED_FOLLOWING, null);

  @AutoClose private final Tasks tasks = new Tasks();
  @TempDir Path dir;

  /** One partition is 36 MB, which is more than is ever read back at once. */
  @ParameterizedTest
  @CsvSource({"AMPLE, 1", "SCARCE, 1", "SCARCE, 3", "SCARCE, 4000"})
  void functionsSeeWholePartitionsWhateverFitsInMemory(Memory memory, int partitions) {
    long size = ROWS / partitions;
    List<List<Object>> rows =
        LongStream.range(0, ROWS).mapToObj(i -> input(i % partitions, i / partitions)).toList();
    List<SqlType> types =
        new ArrayList<>(
            List.of(
                SqlType.BIGINT, SqlType.INTEGER, SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT));
    types.add(SqlType.TEXT);
    Window window =
        new Window(
            tasks.input(types, rows),
            List.of(PARTITION),
            List.of(new SortKey(PEERS, false, false)),
            List.of(
                call("rank", Unit.RANGE, FIRST, SELF),
                call("dense_rank", Unit.RANGE, FIRST, SELF),
                call("lag", Unit.RANGE, FIRST, SELF, PEERS, DISTANCE),
                call("last_value", Unit.RANGE, FIRST, LAST, PEERS),
                call("count", Unit.RANGE, FIRST, LAST),
                call("sum", Unit.RANGE, FIRST, SELF, PLACE),
                call("sum", Unit.RANGE, SELF, LAST, PLACE),
                call("sum", Unit.RANGE, new Bound(BoundKind.PRECEDING, LOWEST_PEERS), SELF, PLACE),
                call("sum", Unit.GROUPS, SELF, new Bound(BoundKind.FOLLOWING, DISTANCE), PLACE)),
            List.of());
    List<List<Object>> output = tasks.run(window, memory, dir);
    assertThat(output).hasSize(ROWS);
    for (List<Object> row : output) {
      long group = (Long) row.get(PEERS);
      long start = 3 * group;
      assertThat(row.subList(types.size(), row.size()))
          .isEqualTo(
              row(
                  start + 1,
                  group + 1,
                  start < REACH ? null : group - REACH / 3,
                  (size - 1) / 3,
                  size,
                  sum(0, start + 3, size),
                  sum(start, size, size),
                  sum(start - 3 * REACH, start + 3, size),
                  sum(start, start + 3 * REACH + 3, size)));
    }
    assertThat(tasks.spilled()).isEqualTo(memory == Memory.SCARCE);
  }

  /** Rows are peers in threes. */
  private static List<Object> input(long partition, long place) {
    return row(partition, place, place / 3, REACH, place / 3 - REACH, "x".repeat(260));
  }

  private static Window.Function call(
      String function, Unit unit, Bound start, Bound end, Integer... arguments) {
    return new Window.Function(
        function,
        List.of(arguments),
        null,
        new Window.Frame(unit, start, end, Window.Exclusion.NO_OTHERS),
        SqlType.BIGINT);
  }

  private static long sum(long from, long to, long size) {
    long first = Math.max(0, from);
    long end = Math.min(size, to);
    return (first + end - 1) * (end - first) / 2;
  }
}
