package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore.Listed;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Collections after very many commits. */
class BacklogTest {
  private final AtomicInteger deletes = new AtomicInteger();
  private final AtomicInteger logReads = new AtomicInteger();
  private final AtomicInteger longestList = new AtomicInteger();
  private volatile boolean remote;
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public boolean isRemote() {
          return remote;
        }

        @Override
        public Optional<byte[]> get(String key) {
          logReads.addAndGet(key.startsWith("catalog/log/") ? 1 : 0);
          return super.get(key);
        }

        @Override
        public List<Listed> list(String prefix) {
          List<Listed> all = super.list(prefix);
          longestList.accumulateAndGet(all.size(), Math::max);
          return all;
        }

        @Override
        public void forEachListed(String prefix, Consumer<Listed> action) {
          super.list(prefix).reversed().forEach(action);
        }

        @Override
        public void delete(String key) {
          deleteAll(List.of(key));
        }

        @Override
        public void deleteAll(List<String> keys) {
          deletes.incrementAndGet();
          keys.forEach(super::delete);
        }
      };
  private final Warehouse warehouse = new Warehouse(store);

  @Test
  void commitsThatAreAllPastTheHorizonAreNotReadAndTheirFilesGoInBatches() {
    warehouse.create("", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L)));
    Instant later = Instant.now().plus(Duration.ofDays(2));
    warehouse.collect(later);
    String folder = "tables/" + warehouse.table().entry().folder();
    List.of(folder + "/data/notes.txt", folder + "/other/1-a", "tables/theirs/data/1-a")
        .forEach(stranger -> store.put(stranger, new byte[1]));
    List<Listed> before = store.list("tables/");
    for (int i = 0; i < 5000; i++) {
      store.put("%s/data/%d-a.parquet".formatted(folder, commitSomething()), new byte[1]);
    }
    commitSomething();
    remote = true;
    List.of(deletes, logReads, longestList).forEach(count -> count.set(0));

    assertThat(warehouse.collect(later)).isEqualTo(5000);
    warehouse.collect(later);

    assertThat(logReads).hasValueLessThan(200);
    assertThat(deletes).hasValueLessThan(60);
    assertThat(longestList).hasValueLessThan(10);
    assertThat(store.list("tables/")).isEqualTo(before);
    assertThat(store.list("catalog/log/")).hasSizeLessThan(310);
  }

  /** The versions lie at random among the commits, and on both sides of each record's ends. */
  @Test
  void recordsOfManyCommitsKeepExactlyTheRetainedVersions() {
    var random = new SplittableRandom(1);
    warehouse.create("", column("id", SqlType.BIGINT));
    NavigableMap<Long, Table> versions = new TreeMap<>();
    long end = FreedVersions.COMMITS_PER_RECORD * 2L + 500;
    for (long version = commitSomething(); version < end; ) {
      long offset = (end - version + 10) % FreedVersions.COMMITS_PER_RECORD;
      if (offset < 20 || random.nextInt(1000) == 0) {
        replaceRows(version);
        version = warehouse.catalog.cached().version();
        versions.put(version, warehouse.table());
      } else {
        version = commitSomething();
      }
    }
    String folder = warehouse.table().entry().folder();
    List<Long> horizons = new ArrayList<>(versions.keySet());
    horizons.removeIf(_ -> random.nextInt(3) > 0);

    for (long horizon : horizons) {
      warehouse.catalog.commit(newest -> Retention.vacuum(newest, folder, horizon));
      warehouse.collect(Instant.now());

      var cold = new Warehouse(store);
      Set<String> wanted = new HashSet<>();
      for (Table retained : versions.tailMap(horizon).values()) {
        assertThat(cold.read(retained.source())).hasSize(1);
        wanted.addAll(retained.files());
      }
      assertThat(store.list("tables/" + folder + "/data/"))
          .map(file -> store.uri(file.key()))
          .containsExactlyInAnyOrderElementsOf(wanted);
    }
    assertThat(store.list("catalog/freed/")).hasSizeGreaterThanOrEqualTo(3);
  }

  private void replaceRows(long id) {
    warehouse.commit(
        transaction -> {
          transaction.truncate(T);
          warehouse.insert(transaction, List.of(row(id)));
        });
  }

  private long commitSomething() {
    return warehouse.catalog.commit(newest -> Change.NONE.put("other", newest.version())).version();
  }
}
