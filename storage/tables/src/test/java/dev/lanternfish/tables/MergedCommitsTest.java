package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A commit that was merged onto another's version never names a file that has been collected. */
@Timeout(60)
class MergedCommitsTest {
  /** Each runs just before the next entry that {@link #one} sends. */
  private final Queue<Runnable> beforeEntries = new ConcurrentLinkedQueue<>();

  private boolean racing;
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          if (!racing
              && key.startsWith("catalog/log/")
              && beforeEntries.poll() instanceof Runnable race) {
            racing = true;
            race.run();
            racing = false;
          }
          return super.putIfAbsent(key, content);
        }
      };
  private final Warehouse one = new Warehouse(store);
  private final Warehouse other = new Warehouse(store);

  @BeforeEach
  void createTable() {
    one.create("id", column("id", SqlType.BIGINT));
    one.insert(rows(0, 3));
  }

  private static List<List<Object>> rows(long from, long to) {
    return LongStream.range(from, to).mapToObj(Warehouse::row).toList();
  }

  /** As a coordinator that hears from no other. */
  private void vacuum() {
    other.tables.retain(other.table(), Duration.ZERO);
    other.collect(Instant.now());
  }

  /** Returns once the commit waits for its turn. */
  private static CompletableFuture<?> enqueue(Transaction transaction) {
    var outcome = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform().start(() -> outcome.completeAsync(transaction::commit, Runnable::run));
    await().until(() -> thread.getState() == Thread.State.WAITING);
    return outcome;
  }

  @Test
  void nothingIsKeptOfAChangeThatSharedALostEntry() {
    List<String> first = one.table().files().subList(0, 1);
    try (Transaction older = one.tables.begin()) {
      older.replace(T, first, List.of());
      one.catalog.commit(_ -> Change.NONE.put("traffic", 1));
      try (Transaction newer = one.tables.begin()) {
        one.insert(newer, rows(10, 15));
        var outcomes = new ConcurrentLinkedQueue<CompletableFuture<?>>();
        beforeEntries.add(() -> outcomes.addAll(List.of(enqueue(older), enqueue(newer))));
        beforeEntries.add(
            () -> {
              other.commit(same -> same.replace(T, first, List.of()));
              try (var _ = other.tables.hold(newer.catalog().version())) {
                vacuum();
              }
            });
        one.catalog.commit(_ -> Change.NONE.put("traffic", 2));

        assertThat(outcomes.remove()).failsWithin(Duration.ofMinutes(1));
        outcomes.remove().join();
      }
    }
    assertThat(new Warehouse(store).read()).hasSize(7);
  }

  @Test
  void aJobIsRefusedOnceTheVersionThatItMergedOntoIsCollected() {
    long version;
    try (Transaction trial = one.tables.begin()) {
      version = trial.catalog().version();
      trial.table(T);
      one.catalog.bookmark(version, _ -> true);
      one.catalog.commit(_ -> trial.reads().pin("job"));
    }
    try (Transaction job = one.tables.beginAt(version);
        Transaction older = other.tables.begin()) {
      one.insert(job, rows(10, 20));
      other.insert(older, rows(20, 22));
      other.insert(rows(30, 31));
      beforeEntries.add(
          () -> {
            older.commit();
            older.close();
            vacuum();
          });

      assertFails(job::commit, SqlState.SERIALIZATION_FAILURE, "too old");
    }
    assertThat(new Warehouse(store).read()).hasSize(6);
  }
}
