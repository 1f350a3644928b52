package dev.lanternfish.scheduler.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SplitReaderTest {
  private static final List<Long> ROWS = LongStream.range(0, 1000).boxed().toList();

  private static PageSource source(int pageRows) {
    Iterator<List<Long>> pages = Iterators.partition(ROWS.iterator(), pageRows);
    return new PageSource() {
      @Override
      public SourcePage next() {
        return pages.hasNext()
            ? SourcePage.create(Values.block(SqlType.BIGINT, pages.next()))
            : null;
      }

      @Override
      public void close() {}
    };
  }

  @Test
  void goesOnWhereItWasClosedEvenIfThePagesThenDiffer() {
    Random random = new Random(3);
    SplitReader reader = new SplitReader(() -> source(1 + random.nextInt(40)));
    List<Object> read = new ArrayList<>();
    for (SourcePage page = reader.next(); page != null; page = reader.next()) {
      read.addAll(Values.readAll(SqlType.BIGINT, page.getBlock(0)));
      if (random.nextBoolean()) {
        reader.close();
      }
    }
    assertThat(read).isEqualTo(ROWS);
  }
}
