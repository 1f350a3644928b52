package dev.lanternfish.exec.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.Spool;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.trino.spi.Page;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpooledPageTest {
  private static final List<SqlType> TYPES =
      List.of(SqlType.TEXT, SqlType.BIGINT, SqlType.TEXT, SqlType.TEXT);

  private final Random random = new Random(1);

  @Test
  void anyPageComesBackAsItWasAndLeavesNothingOnTheDisk(@TempDir Path directory) {
    try (Spool disk = new Spool(directory)) {
      List<Page> pages = IntStream.range(0, 60).mapToObj(_ -> page()).toList();
      List<SpooledPage> spooled = pages.stream().map(page -> new SpooledPage(page, disk)).toList();

      long counted = spooled.stream().mapToLong(SpooledPage::bytes).sum();
      assertThat(counted).isBetween(disk.bytes() * 99 / 100, disk.bytes());
      for (int i = 0; i < pages.size(); i++) {
        assertThat(Values.rows(TYPES, spooled.get(i).take()))
            .isEqualTo(Values.rows(TYPES, pages.get(i)));
      }
      disk.trim();
      assertThat(disk.bytes()).isZero();
    }
  }

  /** A whole page, a part of one, or a view of some of its rows. */
  private Page page() {
    int rows = 1 + random.nextInt(1 << random.nextInt(15));
    int longest = 1 + 400_000 / rows;
    List<List<Object>> values = new ArrayList<>();
    for (long row = 0; row < rows; row++) {
      values.add(
          Arrays.asList(
              text(longest),
              row,
              random.nextBoolean() ? null : text(longest),
              row > 1 ? "" : null));
    }
    Page whole = Values.page(TYPES, values);
    int from = random.nextInt(rows);
    return switch (random.nextInt(4)) {
      case 0 -> whole.getPositions(random.ints(20, 0, rows).toArray(), 0, 20);
      case 1 -> whole.getRegion(from, random.nextInt(rows - from + 1));
      default -> whole;
    };
  }

  private String text(int longest) {
    return Character.toString('a' + random.nextInt(200)).repeat(random.nextInt(longest));
  }
}
