package dev.lanternfish.operators;

import static dev.lanternfish.operators.Tasks.assertSameRows;
import static dev.lanternfish.operators.Tasks.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.operators.Tasks.Memory;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.JoinKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every kind of join against a row-at-a-time reference, in memory and through disk. */
class JoinTest {
  /** A key, a number for the residual, and text that makes the row heavy. */
  private static final List<SqlType> TYPES = List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.TEXT);

  private static final Expr LEFT_IS_SMALLER =
      Functions.call(
          "<",
          List.of(new Expr.ColumnRef(1, SqlType.BIGINT), new Expr.ColumnRef(4, SqlType.BIGINT)));
  private static final List<Join.Key> ON_KEY = List.of(new Join.Key(0, 0, false));

  @AutoClose private final Tasks tasks = new Tasks();
  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource(
      value = JoinKind.class,
      names = {"SINGLE", "IN_MARK"},
      mode = EnumSource.Mode.EXCLUDE)
  void agreesWithTheReference(JoinKind kind) {
    List<List<Object>> left = rows(1, 5000, 4000, 5);
    List<List<Object>> right = rows(2, 6000, 5000, 300);
    for (Memory memory : Memory.values()) {
      check(kind, left, right, ON_KEY, null, memory);
      check(kind, left, right, List.of(new Join.Key(0, 0, true)), LEFT_IS_SMALLER, memory);
      assertThat(tasks.spilled()).isEqualTo(memory == Memory.SCARCE);
    }
    check(kind, left, List.of(), ON_KEY, null, Memory.AMPLE);
    check(kind, List.of(), right, ON_KEY, null, Memory.SCARCE);
  }

  @ParameterizedTest
  @EnumSource(
      value = JoinKind.class,
      names = {"SINGLE", "IN_MARK"},
      mode = EnumSource.Mode.EXCLUDE)
  void rightRowsThatCannotBeSplitAreJoinedInParts(JoinKind kind) {
    List<List<Object>> left = rows(3, 8, 2, 5);
    List<List<Object>> right = rows(4, 3000, 1, 900);
    check(kind, left, right, ON_KEY, LEFT_IS_SMALLER, Memory.SCARCE);
    check(kind, left, right, List.of(), LEFT_IS_SMALLER, Memory.SCARCE);
    assertThat(tasks.spilled()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"INNER", "LEFT", "SEMI", "ANTI"})
  void aSimilarityJoinThatSpillsGivesWhatTryingEveryPairGives(JoinKind kind) {
    SqlType vector = SqlType.arrayOf(SqlType.DOUBLE);
    List<SqlType> types = List.of(vector, SqlType.TEXT);
    Random random = new Random(5);
    List<List<Object>> left =
        Stream.generate(() -> row(random.doubles(2).boxed().toList(), "")).limit(4500).toList();
    List<List<Object>> right =
        Stream.generate(() -> row(random.doubles(2).boxed().toList(), "x".repeat(9000)))
            .limit(400)
            .toList();
    Expr distance =
        Functions.call(
            "<->", List.of(new Expr.ColumnRef(0, vector), new Expr.ColumnRef(2, vector)));
    Expr bound = new Expr.Constant(SqlType.DOUBLE, 0.01);
    Expr no = new Expr.Constant(SqlType.BOOLEAN, false);
    Expr near = Functions.call("<", List.of(distance, bound));
    Expr hint =
        Functions.call(
            "among_best", List.of(distance, no, bound, new Expr.Constant(SqlType.BIGINT, 0L), no));
    BiFunction<Expr, Memory, Map<List<Object>, Long>> pairs =
        (residual, memory) ->
            tasks
                .run(
                    new Join(
                        kind,
                        tasks.input(types, left),
                        tasks.input(types, right),
                        List.of(),
                        residual),
                    memory,
                    dir)
                .stream()
                .collect(Collectors.groupingBy(row -> row, Collectors.counting()));

    var expected = pairs.apply(near, Memory.AMPLE);
    assertThat(
            pairs.apply(
                new Expr.Special(Expr.Form.AND, List.of(near, hint), SqlType.BOOLEAN),
                Memory.SCARCE))
        .isNotEmpty()
        .isEqualTo(expected);
    assertThat(tasks.spilled()).isTrue();
  }

  @Test
  void inIsUnknownWhereANullCouldHaveMatched() {
    List<List<Object>> left = List.of(row(1L, 0L, ""), row(2L, 0L, ""), row(null, 0L, ""));
    assertThat(marks(left, List.of())).containsExactly(false, false, false);
    assertThat(marks(left, left.subList(0, 1))).containsExactly(true, false, null);
    assertThat(marks(left, List.of(left.get(0), left.get(2)))).containsExactly(true, null, null);
  }

  @Test
  void aScalarSubqueryRefusesASecondRow() {
    List<List<Object>> twice = List.of(row(1L, 1L, ""), row(1L, 2L, ""));
    assertThatThrownBy(() -> run(JoinKind.SINGLE, twice, twice, ON_KEY, null, Memory.AMPLE))
        .hasMessageContaining("more than one row");
    assertThat(run(JoinKind.SINGLE, twice, twice, ON_KEY, LEFT_IS_SMALLER, Memory.AMPLE))
        .containsExactlyInAnyOrder(row(1L, 1L, "", 1L, 2L, ""), row(1L, 2L, "", null, null, null));
  }

  private List<Object> marks(List<List<Object>> left, List<List<Object>> right) {
    return run(JoinKind.IN_MARK, left, right, ON_KEY, null, Memory.AMPLE).stream()
        .map(List::getLast)
        .toList();
  }

  private List<List<Object>> run(
      JoinKind kind,
      List<List<Object>> left,
      List<List<Object>> right,
      List<Join.Key> keys,
      Expr residual,
      Memory memory) {
    return tasks.run(
        new Join(kind, tasks.input(TYPES, left), tasks.input(TYPES, right), keys, residual),
        memory,
        dir.resolve(memory.name()));
  }

  private void check(
      JoinKind kind,
      List<List<Object>> left,
      List<List<Object>> right,
      List<Join.Key> keys,
      Expr residual,
      Memory memory) {
    Function<List<Object>, Optional<Object>> keyOf =
        row -> keys.isEmpty() ? Optional.empty() : Optional.ofNullable(row.getFirst());
    Map<Optional<Object>, List<List<Object>>> byKey =
        right.stream().collect(Collectors.groupingBy(keyOf));
    if (!keys.isEmpty() && !keys.getFirst().nullsEqual()) {
      byKey.remove(Optional.empty());
    }
    Set<List<Object>> matched = Collections.newSetFromMap(new IdentityHashMap<>());
    List<List<Object>> expected = new ArrayList<>();
    for (List<Object> row : left) {
      List<List<Object>> candidates = byKey.getOrDefault(keyOf.apply(row), List.of());
      Predicate<List<Object>> unknown =
          other -> residual != null && (row.get(1) == null || other.get(1) == null);
      List<List<Object>> matches =
          candidates.stream()
              .filter(unknown.negate())
              .filter(other -> residual == null || (Long) row.get(1) < (Long) other.get(1))
              .toList();
      matched.addAll(matches);
      expected.addAll(forLeftRow(kind, row, matches, candidates.stream().anyMatch(unknown)));
    }
    for (List<Object> row : right) {
      if (kind == (matched.contains(row) ? JoinKind.RIGHT_SEMI : JoinKind.RIGHT_ANTI)) {
        expected.add(row);
      } else if ((kind == JoinKind.RIGHT || kind == JoinKind.FULL) && !matched.contains(row)) {
        expected.add(concat(row(null, null, null), row));
      }
    }
    assertSameRows(run(kind, left, right, keys, residual, memory), expected);
  }

  private static List<List<Object>> forLeftRow(
      JoinKind kind, List<Object> row, List<List<Object>> matches, boolean unknown) {
    List<List<Object>> pairs = matches.stream().map(other -> concat(row, other)).toList();
    return switch (kind) {
      case INNER, RIGHT -> pairs;
      case LEFT, FULL -> pairs.isEmpty() ? List.of(concat(row, row(null, null, null))) : pairs;
      case SEMI, ANTI -> pairs.isEmpty() == (kind == JoinKind.ANTI) ? List.of(row) : List.of();
      case MARK ->
          List.of(
              concat(
                  row,
                  Collections.singletonList(pairs.isEmpty() && unknown ? null : !pairs.isEmpty())));
      default -> List.of();
    };
  }

  private static List<Object> concat(List<Object> left, List<Object> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }

  private static List<List<Object>> rows(long seed, int count, int keys, int width) {
    Random random = new Random(seed);
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                row(
                    i % 500 == 7 ? null : random.nextLong(keys),
                    i % 11 == 3 ? null : random.nextLong(10),
                    i + "x".repeat(width)))
        .toList();
  }
}
