package dev.lanternfish.operators;

import static dev.lanternfish.operators.Tasks.assertSameRows;
import static dev.lanternfish.operators.Tasks.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.operators.Tasks.Memory;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.AggregateCall;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.SortKey;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AggregationTest {
  private static final List<SqlType> TYPES = List.of(SqlType.TEXT, SqlType.BIGINT);

  @AutoClose private final Tasks tasks = new Tasks();
  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void groupsAreRightWhateverFitsInMemory(Memory memory) {
    List<AggregateCall> calls =
        List.of(
            call("count", false, List.of()),
            call("sum", false, List.of()),
            call("max", false, List.of()));
    check(
        rows(150_000, 90_000),
        calls,
        memory,
        values ->
            row(
                (long) values.size(),
                values.stream().map(BigDecimal::valueOf).reduce(BigDecimal.ZERO, BigDecimal::add),
                Collections.max(values)));
  }

  @ParameterizedTest
  @EnumSource
  void distinctAndOrderedCallsSpillToo(Memory memory) {
    List<AggregateCall> calls =
        List.of(
            call("count", true, List.of()),
            call("array_agg", false, List.of(new SortKey(1, true, true))));
    for (int groups : List.of(3, 60_000)) {
      check(
          rows(100_000, groups),
          calls,
          memory,
          values ->
              row(
                  values.stream().distinct().count(),
                  values.stream().sorted(Comparator.reverseOrder()).toList()));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPercentileIsSelectedInMemoryAndElseSorted(Memory memory) {
    List<SqlType> types = List.of(SqlType.TEXT, SqlType.BIGINT, SqlType.DOUBLE);
    List<List<Object>> rows =
        rows(150_001, 1).stream().map(row -> row(null, row.get(1), 0.5)).toList();
    AggregateCall median =
        new AggregateCall(
            "percentile_disc",
            List.of(1, 2),
            types.subList(1, 3),
            false,
            null,
            List.of(new SortKey(1, false, false)),
            SqlType.BIGINT,
            SqlType.BIGINT);
    assertSameRows(
        tasks.run(
            new Aggregate(
                tasks.input(types, rows), Aggregate.Step.SINGLE, List.of(), List.of(median)),
            memory,
            dir),
        List.of(row(rows.stream().map(row -> (Long) row.get(1)).sorted().toList().get(75_000))));
    assertThat(tasks.spilled()).isEqualTo(memory == Memory.SCARCE);
  }

  @Test
  void noValueIsMistakenForNullOrForAnother() {
    List<List<Object>> keys = new ArrayList<>(List.of(row((Object) null)));
    for (long high : List.of(0L, 1L, -1L, 0x8000_0000L, 0x8000_0001L)) {
      LongStream.of(0, 1, 0x7FFF_FFFFL, 0xFFFF_FFFFL, 0x85EB_CA6BL)
          .forEach(low -> keys.add(row(high << 32 | low)));
    }
    PlanNode twice =
        tasks.input(List.of(SqlType.BIGINT), Stream.concat(keys.stream(), keys.stream()).toList());
    assertSameRows(
        tasks.run(
            new Aggregate(twice, Aggregate.Step.SINGLE, List.of(0), List.of()), Memory.AMPLE, dir),
        keys);
  }

  private void check(
      List<List<Object>> rows,
      List<AggregateCall> calls,
      Memory memory,
      Function<List<Long>, List<Object>> reference) {
    Map<Object, List<Long>> groups = new HashMap<>();
    rows.forEach(
        row -> groups.computeIfAbsent(row.get(0), _ -> new ArrayList<>()).add((Long) row.get(1)));
    List<List<Object>> expected =
        groups.entrySet().stream()
            .map(
                group ->
                    Stream.concat(
                            Stream.of(group.getKey()), reference.apply(group.getValue()).stream())
                        .toList())
            .toList();
    assertSameRows(
        tasks.run(
            new Aggregate(tasks.input(TYPES, rows), Aggregate.Step.SINGLE, List.of(0), calls),
            memory,
            dir),
        expected);
    assertThat(tasks.spilled()).isEqualTo(memory == Memory.SCARCE);
  }

  private static AggregateCall call(String function, boolean distinct, List<SortKey> order) {
    SqlType type = Functions.resolve(function, List.of(SqlType.BIGINT)).result();
    return new AggregateCall(
        function, List.of(1), List.of(SqlType.BIGINT), distinct, null, order, type, type);
  }

  /** Short, long and NULL keys, with values whose sums overflow a long. */
  private static List<List<Object>> rows(int count, int groups) {
    Random random = new Random(groups);
    return random
        .ints(count, 0, groups)
        .mapToObj(
            key ->
                row(
                    key == 0 ? null : (key % 2 == 0 ? "" : "a longer key ") + key,
                    Long.MAX_VALUE - random.nextLong(80_000)))
        .toList();
  }

  @ParameterizedTest
  @EnumSource
  void groupsThatGrowAfterTheyWereMadeSpillBesideOtherCalls(Memory memory) {
    List<SqlType> types = List.of(SqlType.BIGINT, SqlType.TEXT);
    String padding = "x".repeat(2000);
    List<List<Object>> rows =
        LongStream.range(0, 16_000)
            .mapToObj(i -> row(i % 2000, i < 8000 ? null : i * 7 % 9 + padding))
            .toList();
    AggregateCall max =
        new AggregateCall(
            "max",
            List.of(1),
            types.subList(1, 2),
            false,
            null,
            List.of(),
            SqlType.TEXT,
            SqlType.TEXT);
    AggregateCall distinct =
        new AggregateCall(
            "count",
            List.of(0),
            types.subList(0, 1),
            true,
            null,
            List.of(),
            SqlType.BIGINT,
            SqlType.BIGINT);
    Map<Object, String> greatest = new HashMap<>();
    rows.subList(8000, 16_000)
        .forEach(
            row ->
                greatest.merge(
                    row.getFirst(), (String) row.get(1), BinaryOperator.maxBy(String::compareTo)));

    assertSameRows(
        tasks.run(
            new Aggregate(
                tasks.input(types, rows),
                Aggregate.Step.SINGLE,
                List.of(0),
                List.of(max, distinct)),
            memory,
            dir),
        greatest.entrySet().stream()
            .map(group -> row(group.getKey(), group.getValue(), 1L))
            .toList());
    assertThat(tasks.spilled()).isEqualTo(memory == Memory.SCARCE);
  }
}
