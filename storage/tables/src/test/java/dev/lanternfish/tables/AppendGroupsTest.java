package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AppendGroupsTest {
  /** Each runs just before the next entry that is sent. */
  private final Queue<Runnable> beforeEntries = new ConcurrentLinkedQueue<>();

  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          if (beforeEntries.poll() instanceof Runnable step) {
            step.run();
          }
          return super.putIfAbsent(key, content);
        }
      };
  private final Warehouse one = new Warehouse(store);
  private final Warehouse other = new Warehouse(store);

  /** Returns once the commit waits for its group. It is refused if another has claimed the key. */
  private CompletableFuture<CatalogSnapshot> enqueue(long id, String key) {
    return enqueue(List.of(row(id)), key);
  }

  private CompletableFuture<CatalogSnapshot> enqueue(List<List<Object>> rows, String key) {
    Transaction transaction = one.tables.begin();
    one.insert(transaction, rows);
    transaction.update(
        catalog -> {
          if (catalog.contains(key)) {
            throw new ConflictException(key);
          }
          return Change.NONE.put(key, true);
        });
    var outcome = new CompletableFuture<CatalogSnapshot>();
    Thread thread =
        Thread.ofPlatform().start(() -> outcome.completeAsync(transaction::commit, Runnable::run));
    await().until(() -> thread.getState() == Thread.State.WAITING);
    return outcome;
  }

  @Test
  void aGroupThatLosesARaceCommitsJustTheMembersThatAreStillAllowedInOneEntry() {
    one.create("", column("id", SqlType.BIGINT));
    List<CompletableFuture<CatalogSnapshot>> outcomes = new ArrayList<>();
    beforeEntries.add(
        () ->
            outcomes.addAll(
                List.of(enqueue(1, "taken"), enqueue(2, "a"), enqueue(3, "a"), enqueue(4, "b"))));
    beforeEntries.add(
        () ->
            other.commit(
                rival -> {
                  other.insert(rival, List.of(row(9L)));
                  rival.update(_ -> Change.NONE.put("taken", 9));
                }));

    one.insert(List.of(row(0L)));

    assertThat(outcomes.get(1).join().version()).isEqualTo(outcomes.get(3).join().version());
    for (int refused : List.of(0, 2)) {
      assertThatThrownBy(outcomes.get(refused)::join).hasCauseInstanceOf(ConflictException.class);
    }
    assertThat(new Warehouse(store).read())
        .containsExactlyInAnyOrder(row(0L), row(9L), row(2L), row(4L));
  }

  @Test
  void anAppendThatComesWhileAGroupLosesARaceJoinsItsNextTry() {
    one.create("", column("id", SqlType.BIGINT));
    List<CompletableFuture<CatalogSnapshot>> late = new ArrayList<>();
    beforeEntries.add(
        () -> {
          late.add(enqueue(1, "a"));
          other.insert(List.of(row(2L)));
        });
    long before = one.catalog.snapshot().version();

    one.insert(List.of(row(0L)));

    assertThat(late.getFirst().join().version()).isEqualTo(before + 2);
    assertThat(new Warehouse(store).read()).containsExactlyInAnyOrder(row(0L), row(1L), row(2L));
  }

  @Test
  void appendsOfAHundredFilesEachShareOneSnapshot() {
    one.create("id", column("id", SqlType.BIGINT));
    List<List<Object>> rows = LongStream.range(0, 300).mapToObj(id -> row(id)).toList();
    List<CompletableFuture<CatalogSnapshot>> outcomes = new ArrayList<>();
    beforeEntries.add(
        () ->
            Lists.partition(rows, 100)
                .forEach(some -> outcomes.add(enqueue(some, "key " + some.getFirst()))));

    one.insert(List.of(row(-1L)));
    outcomes.forEach(CompletableFuture::join);

    assertThat(one.table().metadata().lastSequenceNumber()).isEqualTo(2);
    assertThat(new Warehouse(store).read()).hasSize(301).containsAll(rows);
  }

  @Test
  void anAppendIsUndoneOnlyByARollbackToBeforeIt() {
    one.create("", column("id", SqlType.BIGINT));

    one.commit(
        transaction -> {
          Transaction.Savepoint start = transaction.savepoint();
          one.insert(transaction, List.of(row(1L)));
          transaction.rollbackTo(start);
          one.insert(transaction, List.of(row(2L)));
          other.insert(List.of(row(3L)));
          transaction.refresh();
          transaction.rollbackTo(transaction.savepoint());
        });

    assertThat(one.read()).containsExactlyInAnyOrder(row(2L), row(3L));
  }
}
