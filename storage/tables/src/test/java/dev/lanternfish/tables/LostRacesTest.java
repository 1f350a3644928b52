package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a large transaction pays each time that a small one commits first. */
class LostRacesTest {
  private static final int RACES = 10;

  private final AtomicLong bytesPut = new AtomicLong();
  private final AtomicInteger racesLeft = new AtomicInteger();
  private boolean racing;
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public void put(String key, byte[] content) {
          if (!racing && key.startsWith("tables/")) {
            bytesPut.addAndGet(content.length);
          }
          super.put(key, content);
        }

        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          if (!racing && racesLeft.get() > 0) {
            racing = true;
            small.insert(List.of(row((long) -racesLeft.getAndDecrement())));
            racing = false;
          }
          return super.putIfAbsent(key, content);
        }
      };
  private final Warehouse large = new Warehouse(store);
  private final Warehouse small = new Warehouse(store);

  @Test
  void aLostRaceCostsNoMoreForHavingDoneMore() {
    large.create("id", column("id", SqlType.BIGINT));
    long ofTwoFiles = costOfRaces(2, 1);
    assertThat(costOfRaces(20, 30)).isLessThan(2 * ofTwoFiles);
    assertThat(small.read()).hasSize(2 + 20 * 30 + 2 * RACES);
  }

  private long costOfRaces(int statements, int filesEach) {
    try (Transaction transaction = large.tables.begin()) {
      for (int i = 0; i < statements; i++) {
        large.insert(transaction, LongStream.range(0, filesEach).mapToObj(Warehouse::row).toList());
      }
      bytesPut.set(0);
      racesLeft.set(RACES);
      transaction.commit();
      assertThat(racesLeft).hasValue(0);
      return bytesPut.get();
    }
  }

  @Test
  void twoLargeRewritesOfDifferentFilesBothCommit() {
    large.create("id", column("id", SqlType.BIGINT));
    large.insert(LongStream.range(0, 600).mapToObj(Warehouse::row).toList());
    List<String> files = large.table().files();
    try (Transaction transaction = large.tables.begin()) {
      transaction.replace(T, files.subList(0, 5), List.of());
      small.commit(other -> other.replace(T, files.subList(5, 12), List.of()));
      transaction.commit();
    }
    assertThat(small.table().files()).containsExactlyInAnyOrderElementsOf(files.subList(12, 600));
  }
}
