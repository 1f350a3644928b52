package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static dev.lanternfish.tables.Warehouse.scanAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MemoryAndLazinessTest {
  private final AtomicLong bytesRead = new AtomicLong();
  private final ObjectStore store =
      new InMemoryStore() {
        @Override
        public Reader open(String key) {
          Reader reader = super.open(key);
          return new Reader() {
            @Override
            public void readFully(long position, byte[] buffer, int offset, int length) {
              bytesRead.addAndGet(length);
              reader.readFully(position, buffer, offset, length);
            }

            @Override
            public void close() {}
          };
        }
      };
  private final Warehouse warehouse = new Warehouse(store);
  private final Random random = new Random(1);

  private List<List<Object>> wideRows(int count) {
    List<List<Object>> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] body = new byte[100_000];
      random.nextBytes(body);
      rows.add(row(i % 2 == 0 ? "open" : "closed", Slices.wrappedBuffer(body), (long) i));
    }
    return rows;
  }

  private void create(String partitioning) {
    warehouse.create(
        partitioning,
        column("status", SqlType.TEXT),
        column("body", SqlType.BYTEA),
        column("id", SqlType.BIGINT));
  }

  @Test
  void aColumnIsReadOnlyIfAskedForAndThenInSmallPages() {
    create("");
    warehouse.insert(wideRows(200));
    Scan scan = scanAll(warehouse.table().source(), null);
    List<Block> statuses = blocks(scan, 0);

    assertThat(bytesRead.get()).isLessThan(200_000);
    assertThat(statuses).anyMatch(DictionaryBlock.class::isInstance);
    assertThat(blocks(scan, 1)).allMatch(bodies -> bodies.getSizeInBytes() <= 1 << 20);
    assertThat(bytesRead.get()).isGreaterThan(20_000_000);
  }

  private List<Block> blocks(Scan scan, int channel) {
    List<Block> blocks = new ArrayList<>();
    for (Split split : warehouse.storage.splits(scan)) {
      try (PageSource pages = warehouse.storage.open(scan, split)) {
        for (SourcePage page = pages.next(); page != null; page = pages.next()) {
          blocks.add(page.getBlock(channel));
        }
      }
    }
    return blocks;
  }

  @Test
  void aSinkStaysWithinItsLimitOverManyPartitions() {
    create("id");
    try (PageSink sink = warehouse.storage.sink(warehouse.table().writeTarget())) {
      for (int i = 0; i < 12; i++) {
        sink.append(
            Values.page(List.of(SqlType.TEXT, SqlType.BYTEA, SqlType.BIGINT), wideRows(100)));
        assertThat(sink.retainedBytes()).isLessThanOrEqualTo(PageSink.MEMORY_LIMIT);
      }
      List<WrittenFile> files = sink.finish();
      assertThat(files).hasSizeBetween(100, 300);
      assertThat(files.stream().mapToLong(WrittenFile::rows).sum()).isEqualTo(1_200);
    }
  }

  @Test
  void aSinkThatIsNotFinishedLeavesNoFile() {
    create("");
    try (PageSink sink = warehouse.storage.sink(warehouse.table().writeTarget())) {
      sink.append(Values.page(List.of(SqlType.TEXT, SqlType.BYTEA, SqlType.BIGINT), wideRows(1)));
      sink.flush();
      assertThat(store.list("tables/")).anyMatch(file -> file.key().endsWith(".parquet"));
    }
    assertThat(store.list("tables/")).noneMatch(file -> file.key().endsWith(".parquet"));
  }
}
