package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.assertFails;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a commit may be carried over, one rule at a time. */
class CommitRulesTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Warehouse one = new Warehouse(store);
  private final Warehouse other = new Warehouse(store);

  @BeforeEach
  void createTable() {
    one.create("", column("id", SqlType.BIGINT));
    one.insert(List.of(row(1L)));
  }

  private Transaction upsert(long... ids) {
    Transaction transaction = one.tables.begin();
    transaction.relyOnAbsence(T, List.of(Set.of(0)));
    one.insert(transaction, Arrays.stream(ids).mapToObj(Warehouse::row).toList());
    return transaction;
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 21})
  void anUpsertCommitsBesideKeysOnEitherSideOfItsOwn(long theirs) {
    try (Transaction upsert = upsert(10, 20)) {
      other.insert(List.of(row(theirs)));
      upsert.commit();
    }
    assertThat(other.read()).containsExactlyInAnyOrder(row(1L), row(10L), row(20L), row(theirs));
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 20})
  void anUpsertLosesToItsLeastOrGreatestKey(long theirs) {
    try (Transaction upsert = upsert(10, 20)) {
      other.insert(List.of(row(theirs)));
      assertFails(upsert::commit, SqlState.SERIALIZATION_FAILURE, "concurrent");
    }
  }

  @Test
  void aTableIsNotCreatedOverAnother() {
    one.commit(
        transaction ->
            assertFails(
                () -> transaction.create(T, List.of(column("id", SqlType.BIGINT)), Map.of()),
                SqlState.DUPLICATE_TABLE,
                "already exists"));
    assertThat(other.read()).containsExactly(row(1L));
  }

  @Test
  void aSmallCommitIsRepeatedOnALargeOneAndNotTheOtherWayRound() {
    other.commit(transaction -> transaction.drop(T));
    other.create("id", column("id", SqlType.BIGINT));
    try (Transaction small = one.tables.begin()) {
      one.insert(small, List.of(row(-1L)));
      other.insert(LongStream.range(0, 50).mapToObj(Warehouse::row).toList());
      long large = other.table().metadata().currentSnapshot().snapshotId();
      small.commit();
      assertThat(one.table().metadata().currentSnapshot().summary())
          .containsEntry("added-data-files", "1");
      assertThat(one.table().metadata().currentSnapshot().parentId()).isEqualTo(large);
    }
  }

  @Test
  void aLookUpThatAnInsertHasOvertakenAddsNoRow() {
    try (Transaction upsert = one.tables.begin()) {
      upsert.relyOnAbsence(T, List.of(Set.of(0)));
      other.insert(List.of(row(10L)));
      upsert.refresh();
      assertFails(
          () -> one.insert(upsert, List.of(row(10L))),
          SqlState.SERIALIZATION_FAILURE,
          "concurrent");
    }
  }

  @Test
  void aConditionIsForNewerCatalogsAndDoesNotStopARollback() {
    try (Transaction transaction = one.tables.begin()) {
      transaction.require(
          catalog -> {
            if (!catalog.contains("grant")) {
              throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "denied");
            }
          });
      other.catalog.commit(_ -> Change.NONE.put("grant", true));
      one.insert(transaction, List.of(row(2L)));
      transaction.rollbackTo(transaction.savepoint());
      transaction.commit();
    }
    assertThat(other.read()).containsExactlyInAnyOrder(row(1L), row(2L));
  }

  private void claim(Duration left, boolean againstInserts) {
    one.catalog.commit(
        newest ->
            new WriteClaim("nightly", Instant.now().plus(left), againstInserts).on(T, newest));
  }

  @Test
  void othersGiveWayToAJobsClaimUntilItLapses() {
    claim(Duration.ofDays(1), false);
    other.insert(List.of(row(2L)));
    assertFails(
        () -> other.commit(delete -> delete.replace(T, other.table().files(), List.of())),
        SqlState.SERIALIZATION_FAILURE,
        "nightly");

    claim(Duration.ofDays(1), true);
    assertFails(() -> other.insert(List.of(row(-1L))), SqlState.SERIALIZATION_FAILURE, "nightly");
    one.commit(
        job -> {
          job.actFor("nightly");
          one.insert(job, List.of(row(3L)));
        });

    claim(Duration.ofDays(-1), true);
    other.insert(List.of(row(4L)));
    assertThat(other.read()).containsExactlyInAnyOrder(row(1L), row(2L), row(3L), row(4L));
  }

  @Test
  void onlyItsOwnJobReleasesAClaim() {
    claim(Duration.ofDays(1), true);
    one.catalog.commit(newest -> WriteClaim.release("weekly", newest));
    assertFails(() -> other.insert(List.of(row(2L))), SqlState.SERIALIZATION_FAILURE, "nightly");

    one.catalog.commit(newest -> WriteClaim.release("nightly", newest));
    other.insert(List.of(row(2L)));
  }

  @Test
  void aLookUpBindsOnlyTheRowsOfItsOwnStatement() {
    try (Transaction transaction = upsert()) {
      other.insert(List.of(row(10L)));
      transaction.endLookUps();
      transaction.refresh();
      one.insert(transaction, List.of(row(20L)));
      other.insert(List.of(row(20L)));
      transaction.commit();
    }
    assertThat(other.read()).hasSize(4);
  }

  @Test
  void anUpsertThatAddsNothingLeavesAnEarlierOneChecked() {
    try (Transaction transaction = upsert(10)) {
      transaction.endLookUps();
      transaction.relyOnAbsence(T, List.of(Set.of(0)));
      transaction.endLookUps();
      other.insert(List.of(row(10L)));
      assertFails(transaction::commit, SqlState.SERIALIZATION_FAILURE, "concurrent");
    }
  }

  @Test
  void aReservationHoldsUpChangesOfRowsUntilItsCommitButNoAppend() {
    try (var reservation =
            Reservation.take(one.catalog, Set.of(T), Duration.ofDays(1), _ -> fail());
        Transaction own = one.tables.begin()) {
      other.commit(
          append -> {
            append.pauseWith(_ -> fail());
            other.insert(append, List.of(row(20L)));
          });
      own.commitUnder(reservation);
      one.insert(own, List.of(row(21L)));
      own.savepoint();

      var waits = new AtomicInteger();
      other.commit(
          delete -> {
            delete.replace(T, other.table().files(), List.of());
            delete.pauseWith(
                _ -> {
                  assertThat(waits.incrementAndGet()).isOne();
                  own.commit();
                });
          });

      assertThat(waits).hasValue(1);
      assertThat(one.read()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSessionsAppendWaitsForAJobsClaim(int statements) {
    claim(Duration.ofDays(1), true);
    other.commit(
        copy -> {
          copy.pauseWith(_ -> one.catalog.commit(newest -> WriteClaim.release("nightly", newest)));
          LongStream.range(0, statements).forEach(id -> other.insert(copy, List.of(row(id))));
        });
    assertThat(one.read()).hasSize(1 + statements);
  }
}
