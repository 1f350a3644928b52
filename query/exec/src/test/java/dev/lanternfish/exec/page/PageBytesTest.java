package dev.lanternfish.exec.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.memory.MemoryPool;
import io.trino.spi.Page;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class PageBytesTest {
  private static final List<SqlType> TYPES =
      List.of(
          SqlType.BOOLEAN,
          SqlType.BIGINT,
          SqlType.DOUBLE,
          SqlType.TEXT,
          SqlType.arrayOf(SqlType.TEXT));
  private static final Page FLAT =
      Values.page(
          TYPES,
          List.of(
              Arrays.asList(
                  true, -1L, Double.NaN, "naïve".repeat(50_000), Arrays.asList("a", null)),
              Arrays.asList(null, null, null, null, null),
              Arrays.asList(false, Long.MAX_VALUE, -0.0, "", List.of())));
  static final List<Page> PAGES =
      List.of(
          FLAT,
          FLAT.getRegion(1, 2),
          FLAT.getPositions(new int[] {2, 2}, 0, 2),
          FLAT.getPositions(new int[] {2, 0, 2, 1}, 0, 4),
          FLAT.getColumns(0, 1, 2, 3)
              .appendColumn(RunLengthEncodedBlock.create(FLAT.getBlock(4).getRegion(0, 1), 3)));

  @ParameterizedTest
  @FieldSource("PAGES")
  void aPageSurvivesTheNetwork(Page page) {
    assertThat(Values.rows(TYPES, PageCodec.decode(PageCodec.encode(page))))
        .isEqualTo(Values.rows(TYPES, page));
  }

  @ParameterizedTest
  @FieldSource("PAGES")
  void rowsSurviveBeingCopiedOut(Page page) {
    RowCodec codec = new RowCodec(TYPES, List.of(0, 1, 2, 3, 4));
    List<byte[]> rows =
        IntStream.range(0, page.getPositionCount())
            .mapToObj(row -> codec.encode(page, row))
            .toList();
    assertThat(Values.rows(TYPES, new Page(codec.decode(rows))))
        .isEqualTo(Values.rows(TYPES, page));
  }

  @Test
  void aPageWithNoColumnsKeepsItsRows() {
    assertThat(PageCodec.decode(PageCodec.encode(new Page(7))).getPositionCount()).isEqualTo(7);
  }

  @Test
  void aSpillFileCanBeReadTwiceAndLeavesNothing(@TempDir Path directory) {
    try (SpillFile file = SpillFile.create(directory, new MemoryPool(0).account("q", false))) {
      PAGES.forEach(file::append);
      for (int pass = 0; pass < 2; pass++) {
        assertThat(file)
            .extracting(page -> Values.rows(TYPES, page))
            .isEqualTo(PAGES.stream().map(page -> Values.rows(TYPES, page)).toList());
      }
    }
    assertThat(directory).isEmptyDirectory();
  }
}
