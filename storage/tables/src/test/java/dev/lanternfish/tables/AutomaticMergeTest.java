package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge changes no row, and fails no transaction that began before it. */
class AutomaticMergeTest {
  private volatile Consumer<String> beforePut = _ -> {};
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public void put(String key, byte[] content) {
          beforePut.accept(key);
          super.put(key, content);
        }
      };
  private final Warehouse user = new Warehouse(store);
  private final Warehouse leader = new Warehouse(store);
  private long nextId;

  @BeforeEach
  void createTable() {
    user.create("", column("id", SqlType.BIGINT));
    for (int i = 0; i < 4; i++) {
      user.insert(newRows());
    }
  }

  private List<List<Object>> newRows() {
    return List.of(row(nextId++), row(nextId++), row(nextId++));
  }

  private boolean merge() {
    return leader.merge(true, _ -> true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aWorkerLeavesNoFileOnceNobodyWaitsForIt(int passedChecks) {
    var before = store.list("tables/");
    var left = new AtomicInteger(passedChecks);
    Runnable checkAwaited =
        () -> {
          if (left.getAndDecrement() == 0) {
            assertThat(store.list("tables/")).hasSize(before.size() + passedChecks);
            throw new IllegalStateException("given up");
          }
        };

    assertThatThrownBy(
            () ->
                AutomaticMerge.run(
                    leader.tables,
                    T,
                    true,
                    _ -> true,
                    tasks -> List.of(user.storage.mergeForOther(tasks.getFirst(), checkAwaited))))
        .hasMessage("given up");

    assertThat(store.list("tables/")).isEqualTo(before);
  }

  /** The write commits after the merge has taken its snapshot. */
  private void mergeAround(Runnable write) {
    var written = new AtomicBoolean();
    try {
      leader.merge(
          true,
          _ -> {
            if (!written.getAndSet(true)) {
              write.run();
            }
            return true;
          });
    } catch (ConflictException _) {
      // A merge gives way to a write that has marked one of its files.
    }
  }

  /** Marks the row, or removes its file and writes the file's other rows again. */
  private void delete(Transaction transaction, long id, boolean byMarking) {
    Table table = transaction.table(T).orElseThrow();
    List<List<Object>> all =
        user.read(
            new Scan(
                table.source(),
                List.of(0, Scan.FILE_PATH, Scan.ROW_POSITION, Scan.FIRST_FILE, Scan.FIRST_POSITION),
                null));
    List<Object> victim =
        all.stream().filter(row -> row.getFirst().equals(id)).findAny().orElseThrow();
    String file = (String) victim.get(1);
    List<List<Object>> others =
        all.stream()
            .filter(row -> row != victim && row.get(1).equals(file))
            .map(row -> row(row.get(0), row.get(3), row.get(4)))
            .toList();
    if (byMarking && !others.isEmpty()) {
      transaction.replace(
          T, List.of(), Map.of(file, new int[] {((Long) victim.get(2)).intValue()}), List.of());
    } else {
      transaction.replace(T, List.of(file), user.write(table.rewriteTarget(), others));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionCommitsThoughItsFileWasMergedTwice(boolean byMarking) {
    user.commit(earlier -> delete(earlier, 3, true));

    user.commit(
        transaction -> {
          delete(transaction, 4, byMarking);
          for (int i = 0; i < 2; i++) {
            leader.insert(newRows());
            assertThat(merge()).isTrue();
            assertThat(leader.table().files()).hasSize(1);
          }
        });

    assertThat(user.read())
        .hasSize(16)
        .doesNotHaveDuplicates()
        .doesNotContain(row(3L))
        .doesNotContain(row(4L));
  }

  @Test
  void anUpsertIsFailedOnlyByRowsThatAreReallyNew() {
    user.commit(earlier -> delete(earlier, 5, false));
    try (Transaction first = user.tables.begin();
        Transaction second = user.tables.begin()) {
      for (Transaction upsert : List.of(first, second)) {
        upsert.relyOnAbsence(T, List.of(Set.of(0)));
        user.insert(upsert, List.of(row(5L)));
      }

      assertThat(merge()).isTrue();
      first.commit();
      assertThat(merge()).isTrue();

      assertThatThrownBy(second::commit).isInstanceOf(ConflictException.class);
    }
    assertThat(user.read()).hasSize(12);
  }

  @Test
  void whatMustHaveSeenEveryRowCommitsAfterAMerge() {
    user.commit(
        transaction -> {
          transaction.columnsOf(T).alter("id", column("key", SqlType.BIGINT));
          assertThat(merge()).isTrue();
        });
    assertThat(user.read()).hasSize(12);

    user.commit(
        transaction -> {
          transaction.noteRead(T);
          assertThat(merge()).isTrue();
          transaction.refresh();
          transaction.truncate(T);
        });
    assertThat(user.read()).isEmpty();
  }

  @Test
  void aMergeDoesNotHideNewRowsFromATruncation() {
    try (Transaction transaction = user.tables.begin()) {
      transaction.truncate(T);
      mergeAround(() -> user.insert(newRows()));
      assertThat(leader.table().files()).as("the merged file and the new one").hasSize(2);

      assertThatThrownBy(transaction::commit).isInstanceOf(ConflictException.class);
    }
    assertThat(user.read()).hasSize(15);
  }

  @Test
  void filesOfManyShortRowsStayAsTheyAreBesideAFeed() {
    List<String> tiny = user.table().files();
    for (int file = 0; file < 5; file++) {
      user.insert(Stream.generate(() -> row(nextId++)).limit(100_000).toList());
    }
    List<String> healthy = user.table().files().stream().filter(not(tiny::contains)).toList();

    assertThat(merge()).isTrue();
    assertThat(merge()).isFalse();

    assertThat(user.table().files()).hasSize(6).containsAll(healthy);
  }

  @Test
  void nullAndTheTextNullAreMergedAsTwoPartitions() {
    var regions = new Warehouse(new InMemoryStore());
    regions.create("region", column("id", SqlType.BIGINT), column("region", SqlType.TEXT));
    for (long id = 0; id < 2; id++) {
      regions.insert(List.of(row(id, null), row(id, "null")));
    }

    assertThat(regions.merge(true, _ -> true)).isTrue();

    assertThat(regions.table().files()).hasSize(2);
    assertThat(regions.table().untidyFiles()).isEmpty();
    assertThat(regions.read()).hasSize(4).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void writersOfTwoFilesBothCommitThoughAMergeCameBetweenThem(
      boolean firstMarks, boolean secondMarks) {
    user.commit(
        first -> {
          delete(first, 0, firstMarks);
          assertThat(merge()).isTrue();
          user.commit(second -> delete(second, 11, secondMarks));
        });

    assertThat(user.read())
        .hasSize(10)
        .doesNotHaveDuplicates()
        .doesNotContain(row(0L))
        .doesNotContain(row(11L));
  }

  @Test
  void anUpsertCommitsThoughAMergedFileThatSpansItsKeyGainedAndLostOtherRows() {
    user.commit(earlier -> delete(earlier, 5, false));

    user.commit(
        upsert -> {
          upsert.relyOnAbsence(T, List.of(Set.of(0)));
          user.insert(upsert, List.of(row(5L)));
          leader.insert(List.of(row(-1L)));
          leader.insert(newRows());
          assertThat(merge()).isTrue();
          user.commit(other -> delete(other, 11, false));
        });

    assertThat(user.read()).hasSize(15).doesNotHaveDuplicates();
  }

  @Test
  void aRewriteBringsBackNoCopyOfARowThatAnotherHasDeleted() {
    user.commit(
        first -> {
          delete(first, 0, false);
          user.insert(first, newRows());
          compact(first);
          assertThat(merge()).isTrue();
          user.commit(second -> delete(second, 1, false));
        });

    assertThat(user.read()).hasSize(13).doesNotHaveDuplicates();
    assertThat(user.table().metadata().currentSnapshot().summary())
        .as("the rows that are left, and the first writer's marked one")
        .containsEntry("total-records", "14");
  }

  @Test
  void anErasureConflictsWithAMarkThatWouldKeepItsFile() {
    assertThat(merge()).isTrue();
    user.commit(earlier -> delete(earlier, 0, true));

    try (Transaction erasure = user.tables.begin()) {
      delete(erasure, 1, false);
      erasure.forgetRemovedFiles(T);
      user.commit(other -> delete(other, 2, true));

      assertThatThrownBy(erasure::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void aCommitThatOthersKeepOvertakingGetsATurnAndHoldsUpNoOtherTable() {
    user.insert(LongStream.range(100, 200).mapToObj(Warehouse::row).toList());
    assertThat(merge()).isTrue();
    List<CompletableFuture<Void>> small = new ArrayList<>();

    Runnable overtake =
        () -> {
          long id = 101 + small.size();
          small.add(
              CompletableFuture.runAsync(
                  () -> leader.commit(other -> delete(other, id, true)),
                  Thread::startVirtualThread));
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () ->
                      small.getLast().isDone()
                          || leader.catalog.snapshot().containsAny("commit-turn/"));
          assertThat(
                  CompletableFuture.runAsync(
                      () -> user.catalog.commit(_ -> Change.NONE.put("elsewhere", id)),
                      Thread::startVirtualThread))
              .succeedsWithin(Duration.ofSeconds(30));
        };

    user.commit(
        transaction -> {
          delete(transaction, 100, true);
          overtake.run();
          beforePut =
              key -> {
                if (small.getLast().isDone() && key.endsWith(".metadata.json")) {
                  overtake.run();
                }
              };
        });

    small.forEach(CompletableFuture::join);
    assertThat(small).hasSizeGreaterThan(5);
    assertThat(user.read()).hasSize(111 - small.size());
    assertThat(user.catalog.snapshot().containsAny("commit-turn/")).isFalse();
  }

  @Test
  void anErasureConflictsWithAWriteThatBringsBackAMarkedFile() {
    user.commit(earlier -> delete(earlier, 0, true));
    try (Transaction undoing = user.tables.begin()) {
      undoing.relyOnRows(T);
      user.insert(undoing, newRows());
      assertThat(merge()).isTrue();

      try (Transaction erasure = user.tables.begin()) {
        erasure.forgetRemovedFiles(T);
        undoing.commit();

        assertThatThrownBy(erasure::commit).isInstanceOf(ConflictException.class);
      }
    }
  }

  @Test
  void aDeletionKeepsTheColumnThatItsTransactionAdded() {
    user.commit(
        transaction -> {
          delete(transaction, 0, false);
          transaction.columnsOf(T).add(column("note", SqlType.TEXT));
          user.insert(transaction, List.of(row(99L, "new")));
          assertThat(merge()).isTrue();
        });

    assertThat(user.read()).hasSize(12).contains(row(99L, "new")).contains(row(1L, null));
  }

  /** Rewrites all rows into one file, as OPTIMIZE does. */
  private void compact(Transaction transaction) {
    Table table = transaction.table(T).orElseThrow();
    var rows =
        user.read(new Scan(table.source(), List.of(0, Scan.FIRST_FILE, Scan.FIRST_POSITION), null));
    transaction.replace(T, table.files(), user.write(table.rewriteTarget(), rows));
  }

  private record Open(
      Transaction transaction, List<List<Object>> added, List<List<Object>> deleted) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void randomHistoriesLeaveExactlyTheCommittedRows(int seed) {
    var random = new Random(seed);
    int deleters = 1 + seed % 3;
    List<List<Object>> expected = new ArrayList<>(user.read());
    List<Open> open = new ArrayList<>();
    Set<List<Object>> gone = new HashSet<>();
    assertThat(merge()).isTrue();

    for (int step = 0; step < 150; step++) {
      while (open.size() < deleters) {
        open.add(new Open(user.tables.begin(), new ArrayList<>(), new ArrayList<>()));
      }
      Open one = open.get(random.nextInt(deleters));
      try {
        switch (random.nextInt(9)) {
          case 0 -> leader.merge(random.nextBoolean(), _ -> true);
          case 1 -> {
            List<Object> victim = expected.remove(random.nextInt(expected.size()));
            gone.add(victim);
            mergeAround(
                () ->
                    user.commit(
                        other -> delete(other, (Long) victim.getFirst(), random.nextBoolean())));
          }
          case 2 -> {
            List<List<Object>> rows = newRows();
            leader.insert(rows);
            expected.addAll(rows);
          }
          case 3 -> {
            List<List<Object>> rows = newRows();
            user.insert(one.transaction, rows);
            one.added.addAll(rows);
          }
          case 4, 5 -> {
            List<List<Object>> seen = user.read(one.transaction);
            one.deleted.add(seen.get(random.nextInt(seen.size())));
            delete(one.transaction, (Long) one.deleted.getLast().getFirst(), random.nextBoolean());
          }
          case 6 -> one.transaction.refresh();
          case 7 -> user.tables.vacuum(user.table(), Duration.ZERO);
          default -> {
            one.transaction.commit();
            expected.addAll(one.added);
            gone.addAll(one.deleted);
            one.deleted.forEach(
                row -> assertThat(expected.remove(row)).as("deleted once").isTrue());
            open.remove(one);
            one.transaction.close();
          }
        }
      } catch (ConflictException e) {
        assertThat(one.deleted)
            .as("only two deletions of one row conflict")
            .anyMatch(gone::contains);

        open.remove(one);
        one.transaction.close();
      }
      // A new node has nothing cached, so it notices a file that was collected too soon.
      Warehouse reader = step % 10 == 9 ? new Warehouse(store) : leader;
      assertThat(reader.read()).as("step " + step).containsExactlyInAnyOrderElementsOf(expected);
    }
    open.forEach(each -> each.transaction.close());
  }
}
