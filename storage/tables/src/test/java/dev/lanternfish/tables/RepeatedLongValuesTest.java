package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.type.VarbinaryType;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file's dictionary holds a value once, but an expression may copy it for each of its rows. */
class RepeatedLongValuesTest {
  private static final int ROWS = 16_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void pagesStaySmallHoweverManyShortValuesShareTheDictionary(int shortValues) {
    String longValue = "x".repeat(4000);
    assertThat(lengthsByPage(row -> row % 2 == 0 ? "s" + row / 2 % shortValues : longValue))
        .allSatisfy(page -> assertThat(page.getSum()).isLessThan(2 << 20));
  }

  @Test
  void aFewShortLabelsComeInLargePages() {
    assertThat(lengthsByPage(row -> "status " + row / 4000)).hasSizeLessThan(5);
  }

  private static List<LongSummaryStatistics> lengthsByPage(IntFunction<String> text) {
    Warehouse warehouse = new Warehouse(new InMemoryStore());
    warehouse.create("", column("body", SqlType.TEXT));
    warehouse.insert(IntStream.range(0, ROWS).mapToObj(i -> row(text.apply(i))).toList());
    Scan scan = scanAll(warehouse.table().source(), null);
    List<LongSummaryStatistics> lengths = new ArrayList<>();
    for (Split split : warehouse.storage.splits(scan)) {
      try (PageSource pages = warehouse.storage.open(scan, split)) {
        for (SourcePage page = pages.next(); page != null; page = pages.next()) {
          Block block = page.getBlock(0);
          lengths.add(
              IntStream.range(0, block.getPositionCount())
                  .mapToLong(row -> VarbinaryType.VARBINARY.getSlice(block, row).length())
                  .summaryStatistics());
        }
      }
    }
    assertThat(lengths.stream().mapToLong(LongSummaryStatistics::getCount).sum()).isEqualTo(ROWS);
    return lengths;
  }
}
