package dev.lanternfish.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.audit.AuditLog;
import dev.lanternfish.engine.audit.AuditRecord;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.spi.Split;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  private volatile InstantSource storesClock = InstantSource.system();
  private volatile boolean storeIsDown;
  private volatile Runnable beforePut = () -> {};
  private volatile Runnable duringCommit = () -> {};
  private final InMemoryStore store =
      new InMemoryStore(() -> storesClock.instant()) {
        @Override
        public void put(String key, byte[] content) {
          if (storeIsDown) {
            throw new SqlException(SqlState.IO_ERROR, "down");
          }
          beforePut.run();
          super.put(key, content);
        }

        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          duringCommit.run();
          return super.putIfAbsent(key, content);
        }
      };

  AuditLogTest() {
    Catalogs.init(store);
  }

  private static AuditRecord aged(int days) {
    return new AuditRecord(AuditRecord.Event.LOGIN, "ana", 1)
        .with(Field.AT, Instant.parse("2027-06-01T12:00:00Z").minus(Duration.ofDays(days)));
  }

  private Optional<ScanSource.Table> read(AuditLog audit) {
    try (var storage = new Storage(store, S3Settings.NONE);
        var reader = new SqlTransaction(new Tables(storage, new Catalog(store)).begin(), storage)) {
      return audit.read(reader);
    }
  }

  private List<Long> rowsInEachFile(AuditLog audit) {
    try (var storage = new Storage(store, S3Settings.NONE)) {
      return read(audit).stream()
          .flatMap(table -> storage.splits(new Scan(table, List.of(0), null)).stream())
          .map(Split::rows)
          .toList();
    }
  }

  @Test
  void recordsOutlastAnOutageAndAreMergedAndExpire() {
    try (var node = new ScriptedCoordinator("only", store)) {
      AuditLog audit = node.coordinator.audit();
      for (int days : List.of(91, 91, 89, 1, 1, 1)) {
        audit.add(aged(days));
        storeIsDown = true;
        assertThatThrownBy(audit::flush).hasMessage("down");
        storeIsDown = false;
        audit.flush();
      }
      assertThat(rowsInEachFile(audit)).containsExactly(1L, 1L, 1L, 1L, 1L, 1L);
      storesClock = InstantSource.fixed(Instant.parse("2027-06-01T12:00:00Z"));
      audit.maintain(storesClock.instant());
      assertThat(rowsInEachFile(audit)).containsExactlyInAnyOrder(1L, 3L);

      node.run("ALTER SYSTEM SET audit_retention = 0");
      audit.maintain(Instant.now());
      assertThat(read(audit)).isEmpty();
    }
  }

  @Test
  void aClockThatIsAheadOfTheStoresExpiresNoRecord() {
    try (var node = new ScriptedCoordinator("only", store)) {
      AuditLog audit = node.coordinator.audit();
      audit.add(aged(0).with(Field.AT, Instant.now()));
      audit.flush();

      audit.maintain(Instant.now().plus(Duration.ofDays(100)));

      assertThat(rows(audit)).isOne();
    }
  }

  @Test
  void aCommitsRecordIsSavedOnceThoughItsCoordinatorWasTakenForLost() {
    try (var cutOff = new ScriptedCoordinator("cut-off", store);
        var other = new ScriptedCoordinator("other", store)) {
      cutOff.run("CREATE SCHEMA first");
      assertThat(rows(other.coordinator.audit())).isEqualTo(1);
      cutOff.run("CREATE SCHEMA second");
      assertThat(rows(cutOff.coordinator.audit())).isEqualTo(2);
      assertThat(rows(other.coordinator.audit())).isEqualTo(2);
      assertThat(new Catalog(store).snapshot().containsAny(Change.UNCOUNTED + "record/")).isFalse();
    }
  }

  /** Any CANCEL QUERY counts as one that has acted. */
  private static void act(ScriptedCoordinator node) {
    assertThatThrownBy(() -> node.run("CANCEL QUERY 'absent'"))
        .hasMessageContaining("does not exist");
  }

  @Test
  void aRecordIsKeptWithoutACommitThatOtherWritersCouldLoseTo() {
    try (var node = new ScriptedCoordinator("only", store)) {
      long before = new Catalog(store).snapshot().version();
      IntStream.range(0, 20).parallel().forEach(_ -> act(node));
      assertThat(new Catalog(store).snapshot().version()).isEqualTo(before);
    }
  }

  @Test
  void recordsThatWaitForTheStoreShareAWriteAndNeedNoCommit() {
    Duration patience = Duration.ofSeconds(30);
    try (var busy = new ScriptedCoordinator("busy", store);
        var other = new ScriptedCoordinator("other", store)) {
      AuditLog audit = busy.coordinator.audit();
      long before = new Catalog(store).snapshot().version();
      var writes = new AtomicInteger();
      var resumed = new CompletableFuture<Boolean>();
      beforePut =
          () -> {
            writes.incrementAndGet();
            assertThat(resumed).succeedsWithin(patience);
          };
      var kept =
          IntStream.range(0, 100)
              .mapToObj(_ -> audit.keepSoon(audit.add(aged(0).with(Field.SQL, "x".repeat(20_000)))))
              .toList();
      assertThat(kept).noneMatch(CompletableFuture::isDone);
      resumed.complete(true);

      kept.forEach(each -> assertThat(each).succeedsWithin(patience));
      assertThat(writes).as("those under way, and one for the rest").hasValueBetween(1, 5);
      assertThat(new Catalog(store).snapshot().version()).isEqualTo(before);
      assertThat(rows(other.coordinator.audit())).isEqualTo(100);
    }
  }

  private static CompletableFuture<LocalSession.Outcome> readTable(
      ScriptedCoordinator node, LocalSession session) throws InterruptedException {
    var outcome = session.run("TABLE t", 10);
    node.endNextPlan();
    return outcome;
  }

  @Test
  void onlyAnAdministratorReadsATableWhileTheStoreTakesNoRecord() throws InterruptedException {
    try (var node = new ScriptedCoordinator("only", store)) {
      Stream.of("CREATE TABLE t (n int)", "CREATE USER ana", "GRANT SELECT ON t TO ana")
          .forEach(node::run);
      try (LocalSession ana = node.coordinator.openLocal("ana", "test");
          LocalSession admin = node.coordinator.openLocal("admin", "test")) {
        storeIsDown = true;
        assertThat(readTable(node, ana).join().error())
            .hasMessage("no table can be read until its audit record is stored: down");
        assertThat(readTable(node, admin).join().results().getFirst().notices())
            .containsExactly("the store has not yet taken this statement's audit record");

        storeIsDown = false;
        assertThat(readTable(node, ana).join().error()).isNull();

        var resumed = new CompletableFuture<Boolean>();
        beforePut = resumed::join;
        var waiting = readTable(node, ana);
        ana.cancel();
        assertThat(waiting.join().error()).hasMessageContaining("user request");
        resumed.complete(true);
      }
    }
  }

  @Test
  void aWriteWhoseClientLeavesDuringItsCommitIsFinished() {
    try (var node = new ScriptedCoordinator("only", store);
        LocalSession session = node.coordinator.openLocal("admin", "test")) {
      node.run("CREATE TABLE t (n int)");
      duringCommit = session::close;
      session.run("INSERT INTO t VALUES (1)", 1).join();
      assertThat(node.queries())
          .extracting(QueryInfo::state)
          .containsExactly(QueryInfo.State.FINISHED);
    }
  }

  @Test
  void aKeptRecordIsSavedOnceByWhoeverComesFirst() {
    try (var cutOff = new ScriptedCoordinator("cut-off", store);
        var other = new ScriptedCoordinator("other", store)) {
      IntStream.range(0, 20).parallel().forEach(_ -> act(cutOff));
      assertThat(rows(other.coordinator.audit())).isEqualTo(20);
      act(cutOff);
      assertThat(rows(other.coordinator.audit())).isEqualTo(21);
      act(cutOff);
      String file = store.list("audit/").getFirst().key();
      byte[] stale = store.get(file).orElseThrow();
      assertThat(rows(cutOff.coordinator.audit())).isEqualTo(22);

      // As if it had died between saving its records and deleting their file.
      store.replace(file, stale);
      assertThat(rows(other.coordinator.audit())).isEqualTo(22);
      assertThat(store.list("audit/")).isEmpty();
    }
  }

  @Test
  void aLoginsRecordOutlivesItsCoordinator() {
    try (var lost = new ScriptedCoordinator("lost", store);
        var other = new ScriptedCoordinator("other", store)) {
      lost.coordinator.logins().admit("admin", "127.0.0.1", "password");
      assertThat(rows(other.coordinator.audit())).isEqualTo(1);
    }
  }

  @Test
  void aFloodOfLongStatementsLosesNoRecord() {
    String flood = "DROP SCHEMA IF EXISTS absent /* " + "x".repeat(20_000) + " */ CASCADE";
    try (var node = new ScriptedCoordinator("only", store)) {
      IntStream.range(0, 4000).parallel().forEach(_ -> node.run(flood));
      node.coordinator.audit().flush();
      assertThat(rows(node.coordinator.audit())).isEqualTo(4000);
    }
  }

  /** The first try of a PUT that timed out may arrive at any time, and may take its key with it. */
  @Test
  void noWriteOfKeptRecordsUsesAnEarlierOnesKey() {
    try (var lost = new ScriptedCoordinator("lost", store);
        var other = new ScriptedCoordinator("other", store)) {
      act(lost);
      String file = store.list("audit/").getFirst().key();
      byte[] late = store.get(file).orElseThrow();
      lost.coordinator.audit().save();
      IntStream.range(0, 8).forEach(_ -> act(lost));

      store.delete(file);
      store.put(file, late);

      assertThat(rows(other.coordinator.audit())).isEqualTo(9);
    }
  }

  private long rows(AuditLog audit) {
    return rowsInEachFile(audit).stream().mapToLong(Long::longValue).sum();
  }
}
