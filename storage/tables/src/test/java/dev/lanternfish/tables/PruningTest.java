package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.store.InMemoryStore;
import io.trino.spi.Page;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PruningTest {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);
  private static final Expr ID = new Expr.ColumnRef(0, SqlType.INTEGER);
  private static final Expr AT = new Expr.ColumnRef(1, SqlType.TIMESTAMP);
  private static final Expr WORD = new Expr.ColumnRef(2, SqlType.TEXT);
  private static final Expr PRICE = new Expr.ColumnRef(3, SqlType.numeric(6, 2));
  private static final List<String> WORDS =
      List.of(
          "",
          "a",
          "é",
          "\uFFFD",
          "😀",
          "p".repeat(20) + "a",
          "p".repeat(20) + "z",
          "w".repeat(2_000));

  private final Warehouse warehouse = new Warehouse(new InMemoryStore());

  private void create(String partitioning) {
    warehouse.create(
        partitioning,
        column("id", ID.type()),
        column("at", AT.type()),
        column("word", WORD.type()),
        column("price", PRICE.type()));
  }

  private static Expr call(String operator, Expr left, Expr right) {
    return new Expr.Call(operator, List.of(left, right), SqlType.BOOLEAN);
  }

  private static Expr special(Form form, Expr... arguments) {
    return new Expr.Special(form, List.of(arguments), SqlType.BOOLEAN);
  }

  private static Expr cast(Expr value, SqlType type) {
    return new Expr.Special(Form.CAST, List.of(value), type);
  }

  private List<List<Object>> read(Expr filter) {
    return warehouse.read(scanAll(warehouse.table().source(), filter));
  }

  @Test
  void oneMonthOfAYearIsOneFile() {
    create("month(at)");
    warehouse.insert(
        LongStream.range(0, 365).mapToObj(day -> row(day, day * DAY, "a", null)).toList());
    Scan february =
        scanAll(
            warehouse.table().source(),
            special(
                Form.AND,
                call(">=", AT, new Expr.Constant(AT.type(), 31 * DAY)),
                call(">", new Expr.Constant(AT.type(), 59 * DAY), AT)));

    assertThat(warehouse.table().files()).hasSize(12);
    assertThat(warehouse.storage.splits(february)).hasSize(1);
    assertThat(warehouse.storage.statistics(february).rows()).isEqualTo(28);
    assertThat(warehouse.storage.statistics(february).columns())
        .containsEntry(0, new TableStatistics.ColumnStatistics(28, 0, 8, 31, 58, Map.of()))
        .containsEntry(
            2,
            new TableStatistics.ColumnStatistics(
                1, 0, 1, Double.NaN, Double.NaN, Map.of("a", 1.0)));
  }

  @Test
  void aBigFileIsManySplitsAndItsRowGroupsArePruned() {
    create("");
    warehouse.insert(
        LongStream.range(0, 300_000).mapToObj(id -> row(id, null, null, null)).toList());

    assertThat(warehouse.storage.splits(scanAll(warehouse.table().source(), null))).hasSize(3);
    assertThat(read(null).stream().map(List::getFirst).distinct().count()).isEqualTo(300_000);
    assertThat(read(call("=", ID, new Expr.Constant(ID.type(), 299_999L))).size())
        .as("the rows of the last page")
        .isEqualTo(4_000);
  }

  @Test
  void theHiddenColumnNamesAndSelectsFiles() {
    create("id");
    warehouse.insert(List.of(row(1L, null, null, null), row(2L, null, null, null)));
    String file = warehouse.table().files().getFirst();
    Expr filter =
        special(
            Form.IN, new Expr.ColumnRef(0, SqlType.TEXT), new Expr.Constant(SqlType.TEXT, file));

    assertThat(
            warehouse.read(new Scan(warehouse.table().source(), List.of(Scan.FILE_PATH), filter)))
        .containsExactly(row(file));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "day(at), bucket(id, 3)",
        "word, truncate(price, 100)",
        "month(at), truncate(word, 1), price"
      })
  void noRowThatAFilterKeepsIsPruned(String partitioning) {
    create(partitioning);
    Random random = new Random(partitioning.length());
    for (int file = 0; file < 12; file++) {
      warehouse.insert(List.of(randomRow(random), randomRow(random)));
    }
    StatementContext context =
        new StatementContext(
            "q",
            "c",
            "u",
            false,
            Instant.EPOCH,
            ZoneId.of("Pacific/Kiritimati"),
            ModelSettings.DEFAULT);
    List<SqlType> types = List.of(ID.type(), AT.type(), WORD.type(), PRICE.type());
    List<List<Object>> all = read(null);
    int pruned = 0;
    for (int i = 0; i < 100; i++) {
      Expr filter = randomFilter(random, 2);
      Page kept =
          new PageProcessor(filter, List.of(ID, AT, WORD, PRICE), context)
              .process(Values.page(types, all));
      List<List<Object>> scanned = read(filter);
      assertThat(scanned.containsAll(Values.rows(types, kept))).as("%s", filter).isTrue();
      pruned += scanned.size() < all.size() ? 1 : 0;
    }
    assertThat(pruned).isGreaterThan(20);
  }

  private static List<Object> randomRow(Random random) {
    List<Object> row =
        row(
            random.nextLong(-5, 5),
            random.nextLong(-16, 16) * DAY / 4,
            WORDS.get(random.nextInt(WORDS.size())),
            BigDecimal.valueOf(random.nextLong(-4, 4) * 75, 2));
    row.replaceAll(value -> random.nextInt(6) == 0 ? null : value);
    return row;
  }

  private static Expr randomFilter(Random random, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      Form form = List.of(Form.AND, Form.OR, Form.NOT).get(random.nextInt(3));
      return form == Form.NOT
          ? special(form, randomFilter(random, depth - 1))
          : special(form, randomFilter(random, depth - 1), randomFilter(random, depth - 1));
    }
    int column = random.nextInt(4);
    Expr left = List.of(ID, AT, WORD, PRICE).get(column);
    Object value = randomRow(random).get(column);
    if (value != null && random.nextBoolean()) {
      switch (column) {
        case 0 -> {
          left = cast(left, SqlType.BIGINT);
          value = (Long) value << (random.nextBoolean() ? 0 : 32);
        }
        case 1 -> {
          left = cast(left, random.nextBoolean() ? SqlType.DATE : SqlType.TIMESTAMPTZ);
          value = left.type().equals(SqlType.DATE) ? (Long) value / DAY : value;
        }
        case 3 -> value = ((BigDecimal) value).add(new BigDecimal("0.004"));
        default -> {}
      }
    }
    Expr right = new Expr.Constant(SqlType.of(left.type().kind()), value);
    return switch (random.nextInt(8)) {
      case 0 -> special(Form.IS_NULL, left);
      case 1 -> special(Form.IN, left, right, right);
      case 2 -> call("<", right, left);
      default -> call(List.of("=", "<>", "<", "<=", ">", ">=").get(random.nextInt(6)), left, right);
    };
  }
}
