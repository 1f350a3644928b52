package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.Verification;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two jobs share a version, and the bookmark of one is lost. A pin names its bookmark, unless it
 * was restored or is from format 3.
 */
class BookmarkTest {
  private final AtomicInteger bookmarksRead = new AtomicInteger();
  private final ObjectStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          bookmarksRead.addAndGet(key.startsWith("catalog/bookmarks/") ? 1 : 0);
          return super.get(key);
        }
      };
  private final Warehouse warehouse;
  private long version;

  BookmarkTest() {
    Catalogs.init(store);
    warehouse = new Warehouse(store);
    warehouse.create("bucket(id, 2)", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L)));
  }

  /** Returns the key of the bookmark that has the table, whose rows are then removed. */
  private String submitTwoJobs(boolean named) {
    version = warehouse.catalog.snapshot().version();
    try (Transaction reader = warehouse.tables.begin();
        Transaction other = warehouse.tables.begin()) {
      reader.table(T);
      submit("reader", reader, _ -> true, named);
      String key = store.list("catalog/bookmarks/").getFirst().key();
      submit("other", other, each -> !each.equals(TableEntry.key(T)), named);
      warehouse.commit(transaction -> transaction.truncate(T));
      return key;
    }
  }

  private void submit(String job, Transaction trial, Predicate<String> keys, boolean named) {
    if (named) {
      trial.reads().bookmark(keys);
    } else {
      warehouse.catalog.bookmark(version, keys);
    }
    warehouse.catalog.commit(_ -> trial.reads().pin(job));
  }

  @Test
  void jobsThatShareAVersionReadEachBookmarkOnce() {
    version = warehouse.catalog.snapshot().version();
    List<Transaction> trials = Stream.generate(warehouse.tables::begin).limit(20).toList();
    for (int job = 0; job < trials.size(); job++) {
      try (Transaction trial = trials.get(job)) {
        submit("job" + job, trial, _ -> true, true);
      }
    }
    bookmarksRead.set(0);

    trials.forEach(_ -> warehouse.tables.beginAt(version).close());

    assertThat(bookmarksRead).hasValue(trials.size());
  }

  private void assertJobHasItsRow() {
    var node = new Warehouse(store);
    try (Transaction job = node.tables.beginAt(version)) {
      assertThat(node.read(job)).containsExactly(row(1L));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verifyNamesItAndTheLogStandsInForIt(boolean named) {
    String key = submitTwoJobs(named);
    assertThat(Verification.of(store, BackupTest.LAYOUT).problems()).isEmpty();
    store.delete(key);

    assertThat(Verification.of(store, BackupTest.LAYOUT).problems())
        .singleElement()
        .asString()
        .contains(named ? key : "catalog/bookmarks/");
    assertJobHasItsRow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutTheLogNothingOfTheJobIsCollectedUntilItIsBack(boolean named) {
    String key = submitTwoJobs(named);
    byte[] bookmark = store.get(key).orElseThrow();
    while (warehouse.catalog.cached().version() < 200) {
      warehouse.catalog.commit(now -> Change.NONE.put("counter", now.version()));
    }
    warehouse.collect(Instant.now().plus(Duration.ofDays(2)));
    warehouse.catalog.pruneBefore(100);
    store.delete(key);

    warehouse.insert(List.of(row(2L)));
    warehouse.collect(Instant.now().plus(Duration.ofDays(4)));
    assertFails(() -> warehouse.tables.beginAt(version), SqlState.UNDEFINED_FILE, "bookmarks");
    assertFails(
        () -> Backup.run(store, new InMemoryStore(), BackupTest.LAYOUT),
        SqlState.UNDEFINED_FILE,
        "bookmarks");

    store.put(key, bookmark);
    assertJobHasItsRow();
  }
}
