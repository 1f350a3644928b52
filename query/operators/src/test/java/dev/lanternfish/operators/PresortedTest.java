package dev.lanternfish.operators;

import static dev.lanternfish.operators.Tasks.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.operators.Tasks.Memory;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.SortKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sorts whose input is in order by the first keys already. */
class PresortedTest {
  private static final List<SqlType> TYPES = List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.TEXT);
  private static final SortKey FIRST = new SortKey(0, true, true);
  private static final Comparator<List<Object>> BY_FIRST =
      Comparator.comparing(row -> -(Long) row.getFirst());

  @AutoClose private final Tasks tasks = new Tasks();
  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void aJoinKeepsTheOrderOfItsLeftSideEvenIfItSpills(Memory memory) {
    PlanNode left = new Sort(tasks.input(TYPES, rows(3000, 3000, 0)), List.of(FIRST));
    Join join =
        new Join(
            JoinKind.INNER,
            left,
            tasks.input(TYPES, rows(6000, 3000, 500)),
            List.of(new Join.Key(0, 0, false)),
            null);
    assertThat(tasks.run(new Sort(join, List.of(FIRST), 1), memory, dir))
        .hasSize(6000)
        .isSortedAccordingTo(BY_FIRST);
    assertThat(tasks.spilled()).isEqualTo(memory == Memory.SCARCE);
  }

  @ParameterizedTest
  @EnumSource
  void soDoesALeftJoinOverSeveralRounds(Memory memory) {
    PlanNode left = new Sort(tasks.input(TYPES, rows(40_000, 40_000, 0)), List.of(FIRST));
    List<List<Object>> right =
        rows(6000, 6000, 500).stream()
            .map(row -> row((Long) row.getFirst() * 6, row.get(1), row.get(2)))
            .toList();
    Join join =
        new Join(
            JoinKind.LEFT,
            left,
            tasks.input(TYPES, right),
            List.of(new Join.Key(0, 0, false)),
            null);

    assertThat(tasks.run(new Sort(join, List.of(FIRST), 1), memory, dir))
        .hasSize(40_000)
        .isSortedAccordingTo(BY_FIRST);
    assertThat(tasks.spilled()).isEqualTo(memory == Memory.SCARCE);
  }

  /** Even keys have a partner, and the common key has many. The first left row has key 19,999. */
  @ParameterizedTest
  @CsvSource({"-1, 300", "19999, 300", "15001, 300", "15001, 100000", "1, 100000"})
  void aCommonKeyLeavesTheOtherRowsInOrderAndInLargePages(long common, int partners) {
    List<List<Object>> right = new ArrayList<>(Collections.nCopies(partners, row(common, 0L, "")));
    List<List<Object>> expected = new ArrayList<>();
    for (long key = 19_999; key >= 0; key--) {
      if (key == common) {
        expected.addAll(Collections.nCopies(partners, row(key, key, "", key, 0L, "")));
      } else if (key % 2 == 0) {
        right.add(row(key, 0L, ""));
        expected.add(row(key, key, "", key, 0L, ""));
      } else {
        expected.add(row(key, key, "", null, null, null));
      }
    }
    Join join =
        new Join(
            JoinKind.LEFT,
            new Sort(tasks.input(TYPES, rows(20_000, 20_000, 0)), List.of(FIRST)),
            tasks.input(TYPES, right),
            List.of(new Join.Key(0, 0, false)),
            null);

    assertThat(tasks.run(new Sort(join, List.of(FIRST), 1), Memory.AMPLE, dir)).isEqualTo(expected);
    assertThat(tasks.pagesPutOut()).isLessThan(500);
  }

  /** Every tenth left row has two partners. */
  @ParameterizedTest
  @CsvSource({"AMPLE, 20, 91", "SCARCE, 20, 140", "SCARCE, 1000, 3000"})
  void aLimitStopsTheLeftSideEvenIfTheJoinSpills(Memory memory, int limit, int mostRead) {
    List<List<Object>> left = rows(3000, 3000, 0).reversed();
    List<List<Object>> right =
        rows(60_000, 30_000, 50).stream()
            .map(row -> row((Long) row.getFirst() * 10 + 9, row.get(1), row.get(2)))
            .toList();
    Join join =
        new Join(
            JoinKind.INNER,
            tasks.pacedInput(TYPES, left),
            tasks.input(TYPES, right),
            List.of(new Join.Key(0, 0, false)),
            null);
    assertThat(tasks.run(new Limit(new Sort(join, List.of(FIRST), 1), 0, limit), memory, dir))
        .map(List::getFirst)
        .isEqualTo(
            LongStream.range(0, Math.min(limit, 600)).map(n -> 2999 - n / 2 * 10).boxed().toList());
    assertThat(tasks.pacedRowsGiven()).isLessThanOrEqualTo(mostRead);
    assertThat(tasks.spilled()).isEqualTo(memory == Memory.SCARCE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 3000, 20_000})
  void eachRunOfTiesIsSorted(int runs) {
    List<List<Object>> rows = rows(20_000, runs, 100);
    PlanNode input = new Sort(tasks.input(TYPES, rows), List.of(FIRST));
    Sort sort = new Sort(input, List.of(FIRST, new SortKey(1, true, true)), 1);
    assertThat(tasks.run(sort, Memory.SCARCE, dir))
        .isEqualTo(
            rows.stream().sorted(BY_FIRST.thenComparing(row -> -(Long) row.get(1))).toList());
  }

  private static List<List<Object>> rows(int count, int keys, int textLength) {
    return LongStream.range(0, count)
        .mapToObj(n -> row(n % keys, n, "x".repeat(textLength)))
        .toList();
  }
}
