package dev.lanternfish.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageProcessorTest {
  static final StatementContext CONTEXT =
      new StatementContext(
          "test",
          "coordinator",
          "ana",
          false,
          Instant.EPOCH,
          ZoneOffset.UTC,
          ModelSettings.DEFAULT);
  private static final Expr TEXT = new Expr.ColumnRef(0, SqlType.TEXT);
  private static final Expr NUMBER = Casts.coerce(TEXT, SqlType.INTEGER, CastContext.EXPLICIT);

  @Test
  void aGuardKeepsRowsFromWhatWouldFailOnThem() {
    Expr digits = Functions.call("~", List.of(TEXT, literal("^\\d+$")));
    Expr guarded =
        new Expr.Special(
            Form.AND,
            List.of(digits, Functions.call(">", List.of(NUMBER, literal("1")))),
            SqlType.BOOLEAN);
    Expr chosen =
        new Expr.Special(
            Form.CASE,
            List.of(digits, NUMBER, new Expr.Constant(SqlType.INTEGER, -1L)),
            SqlType.INTEGER);
    Block texts = Values.block(SqlType.TEXT, Arrays.asList("7", "x", null, "0"));
    assertThat(evaluate(guarded, texts)).containsExactly(true, false, null, false);
    assertThat(evaluate(chosen, texts)).containsExactly(7L, -1L, -1L, 0L);
  }

  /**
   * A view's sample, and one that a user has seeded, must stay the same from release to release.
   */
  @Test
  void aDrawIsTheFirstOfItsSeedsGenerator() {
    List<Long> positions = new Random(1).longs(1_000).boxed().toList();
    Expr draw =
        Functions.call(
            "sample_draw",
            List.of(new Expr.Constant(SqlType.BIGINT, -7L), new Expr.ColumnRef(0, SqlType.BIGINT)));

    assertThat(evaluate(draw, Values.block(SqlType.BIGINT, positions)))
        .isEqualTo(
            positions.stream().map(at -> new SplittableRandom(at - 7).nextDouble()).toList());
  }

  @Test
  void likeFindsNoMatchAcrossTheEdgeOfTwoTexts() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<String> texts = IntStream.range(0, 60).mapToObj(_ -> spell(random, "abé", 12)).toList();
      String pattern = spell(random, "%a", 2) + "%" + spell(random, "aabbéé_%", 6) + "%";
      String regex = pattern.replace("%", ".*").replace('_', '.');
      assertThat(
              evaluate(
                  Functions.call("~~", List.of(TEXT, literal(pattern))),
                  Values.block(SqlType.TEXT, texts).getRegion(3, 50)))
          .as(pattern)
          .isEqualTo(texts.subList(3, 53).stream().map(text -> text.matches(regex)).toList());
    }
  }

  private static String spell(Random random, String letters, int lengthBound) {
    return random
        .ints(random.nextInt(lengthBound), 0, letters.length())
        .mapToObj(i -> letters.substring(i, i + 1))
        .collect(Collectors.joining());
  }

  @Test
  void anInnerProductRoundsAsFourScalarSumsDo() {
    Random random = new Random(1);
    for (int size = 0; size < 70; size++) {
      double[] a = random.doubles(size, -1, 1).toArray();
      double[] b = random.doubles(size, -1, 1).toArray();
      double[] sums = new double[4];
      for (int i = 0; i < size; i++) {
        sums[i < size - size % 4 ? i % 4 : 0] += a[i] * b[i];
      }
      SqlType type = SqlType.arrayOf(SqlType.DOUBLE);
      Expr product =
          Functions.call(
              "inner_product",
              List.of(
                  new Expr.ColumnRef(0, type),
                  new Expr.Constant(type, Arrays.stream(b).boxed().toList())));
      assertThat(
              evaluate(
                  product,
                  Values.block(type, Collections.nCopies(2, Arrays.stream(a).boxed().toList()))))
          .containsOnly(sums[0] + sums[1] + (sums[2] + sums[3]));
    }
  }

  @Test
  void aDictionaryEntryThatNoRowUsesCannotFail() {
    Block dictionary = Values.block(SqlType.TEXT, List.of("x", "5"));
    assertThat(evaluate(NUMBER, DictionaryBlock.create(5, dictionary, new int[] {1, 1, 1, 1, 1})))
        .containsOnly(5L)
        .hasSize(5);
  }

  @Test
  void anErrorDoesNotQuoteATablesText() {
    assertThatThrownBy(
            () -> evaluate(NUMBER, Values.block(SqlType.TEXT, List.of("my card number"))))
        .hasMessage("invalid input syntax for type integer");
  }

  @Test
  void aVolatileCallIsMadeForEachRow() {
    Expr salted = Functions.call("||", List.of(TEXT, Functions.call("gen_random_uuid", List.of())));
    assertThat(
            evaluate(
                salted, RunLengthEncodedBlock.create(Values.block(SqlType.TEXT, List.of("a")), 20)))
        .doesNotHaveDuplicates();
  }

  @Test
  void aColumnIsNotLoadedWhenNoRowPasses() {
    Page withoutSecondColumn = new Page(Values.block(SqlType.TEXT, List.of("closed")));
    Expr open = Functions.call("=", List.of(TEXT, literal("open")));
    assertThat(
            new PageProcessor(open, List.of(new Expr.ColumnRef(1, SqlType.TEXT)), CONTEXT)
                .process(withoutSecondColumn)
                .getPositionCount())
        .isZero();
  }

  @Test
  void foldingLeavesAComparisonThatAScanCanPruneOn() {
    Expr day = new Expr.ColumnRef(0, SqlType.DATE);
    Expr midnight = Casts.coerce(literal("1970-01-03"), SqlType.TIMESTAMP, CastContext.IMPLICIT);
    assertThat(
            ConstantFolder.fold(Functions.call("<", List.of(day, midnight)), CONTEXT).arguments())
        .containsExactly(day, new Expr.Constant(SqlType.DATE, 2L));
  }

  @Test
  void patternsThatWouldBacktrackForYearsEnd() {
    Block text = Values.block(SqlType.TEXT, List.of("a".repeat(5000) + "!"));
    assertThat(evaluate(Functions.call("~", List.of(TEXT, literal("^(a+)+$"))), text))
        .containsExactly(false);
    assertThat(evaluate(Functions.call("~~", List.of(TEXT, literal("%a".repeat(40) + "%b"))), text))
        .containsExactly(false);
    assertThatThrownBy(
            () ->
                evaluate(Functions.call("~", List.of(TEXT, literal("((a{200}){200}){200}"))), text))
        .hasMessageContaining("too complex");
  }

  @Test
  void countsTokensAndComparesEmbeddings() {
    assertThat(
            evaluate(
                Functions.call("ai_count_tokens", List.of(TEXT)),
                Values.block(SqlType.TEXT, List.of("", "hello world"))))
        .containsExactly(0L, 2L);
    SqlType vector = SqlType.arrayOf(SqlType.REAL);
    Expr similarity =
        Functions.call(
            "cosine_similarity", List.of(new Expr.ColumnRef(0, vector), literal("{3,4}")));
    assertThat(
            evaluate(
                similarity,
                Values.block(
                    vector, List.of(List.of(6.0, 8.0), List.of(1.0, 0.0), List.of(0.0, 0.0)))))
        .containsExactly(1.0, 0.6, null);
    assertThatThrownBy(() -> evaluate(similarity, Values.block(vector, List.of(List.of(1.0)))))
        .hasMessageContaining("different dimensions");
  }

  private static Expr literal(String text) {
    return new Expr.Constant(SqlType.UNKNOWN, text);
  }

  private static List<Object> evaluate(Expr expr, Block column) {
    return Values.readAll(
        expr.type(),
        new PageProcessor(null, List.of(expr), CONTEXT).process(new Page(column)).getBlock(0));
  }
}
