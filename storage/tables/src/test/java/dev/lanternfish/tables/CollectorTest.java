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
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CollectorTest {
  private Instant now = Instant.EPOCH;
  private final ObjectStore store = new InMemoryStore(() -> now);
  private final Warehouse one = new Warehouse(store);
  private final Warehouse other = new Warehouse(store);

  @BeforeEach
  void createTable() {
    one.create("", column("id", SqlType.BIGINT));
    one.insert(List.of(row(1L)));
  }

  /** Lets three days pass, with other commits, while these coordinators collect. */
  private void runForDays(Warehouse... coordinators) {
    for (int hour = 0; hour < 72; hour += 6) {
      now = now.plus(Duration.ofHours(6));
      other.catalog.commit(_ -> Change.NONE.put("traffic", now));
      Arrays.stream(coordinators).forEach(coordinator -> coordinator.tables.collectGarbage(now));
    }
  }

  private long dataFiles() {
    return store.list("tables/").stream().filter(file -> file.key().endsWith(".parquet")).count();
  }

  /** A new node has nothing in its caches to hide a deleted file. */
  private Warehouse coldNode() {
    return new Warehouse(store);
  }

  @Test
  void failedWritesAndReplacedFilesGoAfterADay() {
    one.write(one.table(), List.of(row(2L)));
    one.commit(transaction -> transaction.truncate(T));
    one.insert(List.of(row(3L)));
    now = now.plus(Duration.ofHours(23));
    assertThat(one.tables.collectGarbage(now)).isZero();

    runForDays(one, other);
    assertThat(dataFiles()).isEqualTo(1);
    assertThat(coldNode().read()).containsExactly(row(3L));

    one.commit(transaction -> transaction.drop(T));
    store.put("tables/notes.txt", new byte[1]);
    runForDays(other);
    assertThat(store.list("tables/"))
        .extracting(ObjectStore.Listed::key)
        .containsExactly("tables/notes.txt");
  }

  @Test
  void aRunningStatementKeepsWhatItReadsAndWrites() {
    try (Transaction running = one.tables.begin()) {
      one.insert(running, List.of(row(2L)));
      other.commit(transaction -> transaction.truncate(T));
      runForDays(other, one);

      assertThat(coldNode().read(running)).containsExactlyInAnyOrder(row(1L), row(2L));
      running.commit();
    }
    runForDays(other, one);
    assertThat(coldNode().read()).containsExactly(row(2L));
    assertThat(dataFiles()).isEqualTo(1);
  }

  @Test
  void aJobKeepsItsSnapshotWithNoCoordinatorUntilItLetsGo() {
    long version = one.catalog.snapshot().version();
    one.catalog.commit(_ -> Tables.pin("nightly", version));
    other.commit(transaction -> transaction.drop(T));
    runForDays(other);

    Warehouse successor = coldNode();
    try (Transaction resumed = successor.tables.beginAt(version)) {
      assertThat(successor.read(resumed)).containsExactly(row(1L));
    }
    one.catalog.commit(_ -> Tables.unpin("nightly"));
    runForDays(other);
    assertThat(dataFiles()).isZero();
    assertFails(() -> successor.tables.beginAt(version), SqlState.SERIALIZATION_FAILURE, "too old");
  }

  @Test
  void aCommitterPausedForDaysIsRefusedInsteadOfCommittingDeletedFiles() {
    try (Transaction paused = one.tables.begin()) {
      one.insert(paused, List.of(row(2L)));
      one.tables.collectGarbage(now);
      runForDays(other);
      assertFails(paused::commit, SqlState.SERIALIZATION_FAILURE, "too old");
    }
    assertThat(coldNode().read()).containsExactly(row(1L));
  }

  @Test
  void aCollectorWhoseClockIsFarAheadLosesNoCommittedRow() {
    try (Transaction running = one.tables.begin()) {
      one.insert(running, List.of(row(2L)));
      other.insert(List.of(row(3L)));
      other.tables.collectGarbage(now.plus(Duration.ofDays(365)));
      assertFails(running::commit, SqlState.SERIALIZATION_FAILURE, "too old");
    }
    assertThat(coldNode().read()).containsExactlyInAnyOrder(row(1L), row(3L));
  }
}
