package dev.lanternfish.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentCatalogTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final InMemoryStore store = new InMemoryStore();
  private volatile CompletableFuture<?> catalogAnswers = CompletableFuture.completedFuture(null);

  private volatile boolean refused;

  private ObjectStore withHeldCatalog() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (arguments != null && String.valueOf(arguments[0]).startsWith("catalog/")) {
                if (refused) {
                  throw new SqlException(SqlState.IO_ERROR, "the store refuses this node");
                }
                catalogAnswers.join();
              }
              return method.invoke(store, arguments);
            });
  }

  @Test
  void aHolderSpendsWithoutTheCatalogUntilAnotherCoordinatorKnowsOfACancel() throws Exception {
    try (var holder = new ScriptedCoordinator("holder", withHeldCatalog());
        var other = new ScriptedCoordinator("other", store)) {
      holder.joinAndStart(other);
      holder.run("SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT generate_series(1, 9)");
      Submitter job = holder.nextPlan().submitter;
      catalogAnswers = new CompletableFuture<>();
      try {
        // Past the time for which its last read of the catalog counts.
        await().pollDelay(Duration.ofSeconds(3)).atMost(PATIENCE).until(job::isFresh);

        other.change("nightly", entry -> entry.stoppedBy(TrackedStatement.cancelledByUser()));

        await().atMost(PATIENCE).until(() -> !job.isFresh());
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @Test
  void aCommitThatTheHolderCannotReadStopsOnlyTheJobsThatItCancelsOrRevokes() throws Exception {
    try (var holder = new ScriptedCoordinator("holder", withHeldCatalog());
        var other = new ScriptedCoordinator("other", store)) {
      holder.joinAndStart(other);
      holder.run("CREATE USER ann");
      holder.run("CREATE TABLE t (n int)");
      holder.run("GRANT ALL ON t TO ann");
      holder.run("SUBMIT JOB kept AS CREATE TABLE a AS SELECT generate_series(1, 9)");
      Submitter kept = holder.nextPlan().submitter;
      holder.run("SUBMIT JOB cancelled AS CREATE TABLE b AS SELECT generate_series(1, 9)");
      Submitter cancelled = holder.nextPlan().submitter;
      try (LocalSession ann = holder.coordinator.openLocal("ann", "test")) {
        ann.query("SUBMIT JOB revoked AS INSERT INTO t SELECT generate_series(1, 9)");
      }
      ScriptedCoordinator.Plan revoked = holder.nextPlan();
      catalogAnswers = new CompletableFuture<>();
      try {
        await().atMost(PATIENCE).until(() -> holder.catalog.silence().toSeconds() >= 1);
        other.change("cancelled", entry -> entry.stoppedBy(TrackedStatement.cancelledByUser()));
        other.run("REVOKE ALL ON t FROM ann");

        await().atMost(PATIENCE).until(() -> !cancelled.isFresh() && revoked.end.isDone());
        await().atMost(PATIENCE).until(kept::isFresh);
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @Test
  void onlyAQueryOfWhatRunsDoesWithoutTheCatalogAndTheOthersCanBeStopped() throws Exception {
    try (var node = new ScriptedCoordinator("node", withHeldCatalog());
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      session.query("SET statement_timeout = 200");
      catalogAnswers = new CompletableFuture<>();
      try {
        assertTimesOut(session, "SELECT * FROM system.jobs");
        await().atMost(PATIENCE).until(() -> node.catalog.silence().toSeconds() > 2);
        assertTimesOut(session, "SELECT * FROM system.jobs, pg_class");
        assertTimesOut(session, "SELECT * FROM made_elsewhere");

        session.query("SET statement_timeout = 0");
        var jobs = session.run("SELECT name, waiting_for FROM system.jobs", 10);
        node.nextPlan().end.complete(null);
        assertThat(jobs.join().error()).isNull();
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @Test
  void aQueryOfWhatRunsIsAnsweredThoughTheStoreHasOnlyJustGoneSilent() throws Exception {
    try (var node = new ScriptedCoordinator("node", withHeldCatalog());
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      catalogAnswers = new CompletableFuture<>();
      try {
        var jobs = session.run("SELECT name, waiting_for FROM system.jobs", 10);
        await().atMost(PATIENCE).until(node::hasStartedAPlan);
        node.endNextPlan();

        assertThat(jobs.join().error()).isNull();
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @Test
  void aQueryIsCancelledWithoutTheCatalog() throws Exception {
    assertCancelsWithoutTheCatalog("read committed");
  }

  @Test
  void aSessionThatKeepsItsSnapshotCancelsAQueryWithoutTheCatalog() throws Exception {
    assertCancelsWithoutTheCatalog("repeatable read");
  }

  @Test
  void aTransactionDoesNotKeepTheCatalogThatItsCancelUsed() throws Exception {
    try (var node = new ScriptedCoordinator("node", withHeldCatalog());
        var other = new ScriptedCoordinator("other", store);
        LocalSession victim = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test");
        LocalSession admin = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      var running = victim.run("SELECT generate_series(1, 9)", 10);
      String id = node.nextPlan().context.id();
      admin.query("BEGIN ISOLATION LEVEL REPEATABLE READ");
      catalogAnswers = new CompletableFuture<>();
      try {
        other.run("CREATE TABLE made_elsewhere (n int)");
        admin.query("CANCEL QUERY '%s'".formatted(id));
        assertThat(running.join().error()).hasMessageContaining("cancel");
      } finally {
        catalogAnswers.complete(null);
      }
      admin.query("SAVEPOINT step");

      assertThatCode(() -> admin.query("DROP TABLE made_elsewhere")).doesNotThrowAnyException();
    }
  }

  /** A driver may send one before each statement, and undoes too much if it times out. */
  @Test
  void aSavepointDoesNotWaitForTheCatalog() throws Exception {
    try (var node = new ScriptedCoordinator("node", withHeldCatalog());
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      session.query("BEGIN");
      session.query("CREATE TABLE acknowledged (n int)");
      catalogAnswers = new CompletableFuture<>();
      try {
        session.query("SET statement_timeout = '3s'");
        session.query("SAVEPOINT step");
        assertTimesOut(session, "CREATE TABLE late (n int)");
      } finally {
        catalogAnswers.complete(null);
      }
      session.query("ROLLBACK TO step");
      session.query("SET statement_timeout = 0");
      session.query("COMMIT");

      assertThatCode(() -> session.query("DROP TABLE acknowledged")).doesNotThrowAnyException();
    }
  }

  @Test
  @KnownBug(value = "Z411", failure = "to be completed within 5S")
  void anAdministratorCanLogInToSeeWhatJobsWaitFor() throws Exception {
    try (var node = new ScriptedCoordinator("node", withHeldCatalog())) {
      catalogAnswers = new CompletableFuture<>();
      try {
        assertThat(
                CompletableFuture.supplyAsync(
                    () -> node.coordinator.logins().verifier(Bootstrap.ADMINISTRATOR),
                    Thread::startVirtualThread))
            .succeedsWithin(Duration.ofSeconds(5));
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE u (id int)",
        "TRUNCATE t",
        "ALTER TABLE t ADD more int",
        "SUBMIT JOB j AS CREATE TABLE u AS SELECT * FROM t"
      })
  void aTimeoutEndsAStatementThatWritesMetadataToASilentStore(String statement) throws Exception {
    var silent =
        new InMemoryStore() {
          @Override
          public void put(String key, byte[] content) {
            holdIfMetadata(key);
            super.put(key, content);
          }

          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            holdIfMetadata(key);
            return super.putIfAbsent(key, content);
          }

          private void holdIfMetadata(String key) {
            if (key.startsWith("tables/") || key.startsWith("catalog/bookmarks/")) {
              catalogAnswers.join();
            }
          }
        };
    try (var node = new ScriptedCoordinator("node", silent);
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      session.query("CREATE TABLE t (id int)");
      session.query("INSERT INTO t VALUES (1)");
      session.query("SET statement_timeout = '1s'");
      catalogAnswers = new CompletableFuture<>();
      try {
        // On a slow machine, a try may time out before it reaches its write.
        while (catalogAnswers.getNumberOfDependents() == 0) {
          assertTimesOut(session, statement);
        }
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @Test
  void aTimeoutEndsAStatementWhoseCommitMeetsASilentStore() throws Exception {
    var silent =
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            if (new String(content, UTF_8).contains("/late\"")) {
              catalogAnswers.join();
            }
            return super.putIfAbsent(key, content);
          }
        };
    try (var node = new ScriptedCoordinator("node", silent);
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      session.query("SET statement_timeout = '1s'");
      catalogAnswers = new CompletableFuture<>();
      try {
        // On a slow machine, a try may time out before it reaches its commit.
        while (catalogAnswers.getNumberOfDependents() == 0) {
          assertThat(session.run("CREATE SCHEMA late", 1)).succeedsWithin(Duration.ofSeconds(4));
        }
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @Test
  void aSubmitThatWasLeftIsSettledByAnotherCoordinatorsRead() throws Exception {
    var landed = new CompletableFuture<Boolean>();
    var silent =
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            if (!key.contains("/log/") || !new String(content, UTF_8).contains("/late\"")) {
              return super.putIfAbsent(key, content);
            }
            catalogAnswers.join();
            landed.complete(super.putIfAbsent(key, content));
            return landed.join();
          }
        };
    try (var node = new ScriptedCoordinator("node", silent);
        var other = new ScriptedCoordinator("other", silent);
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      node.lead(other);
      session.query("SET statement_timeout = '1s'");
      catalogAnswers = new CompletableFuture<>();
      try {
        SqlException error = null;
        while (catalogAnswers.getNumberOfDependents() == 0) {
          error = session.run("SUBMIT JOB late AS CREATE TABLE t AS SELECT 1", 1).join().error();
        }
        assertThat(error).hasMessageContaining("may or may not");
        var _ = other.catalog.snapshot();
      } finally {
        catalogAnswers.complete(null);
      }

      assertThat(landed.join()).isFalse();
    }
  }

  @Test
  void onlyTheUserWhoseSubmitIsInDoubtMustWaitToListJobs() throws Exception {
    var sent = new AtomicBoolean();
    var silent =
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            if (key.contains("/log/")
                && (sent.get() || new String(content, UTF_8).contains("/late\""))) {
              sent.set(true);
              catalogAnswers.join();
            }
            return super.putIfAbsent(key, content);
          }
        };
    try (var node = new ScriptedCoordinator("node", silent);
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      session.query("CREATE USER ann");
      session.query("SET statement_timeout = '3s'");
      catalogAnswers = new CompletableFuture<>();
      try (LocalSession ann = node.coordinator.openLocal("ann", "test")) {
        SqlException error = null;
        while (!sent.get()) {
          error = session.run("SUBMIT JOB late AS CREATE TABLE t AS SELECT 1", 1).join().error();
        }
        assertThat(error).hasMessageContaining("may or may not");

        assertTimesOut(session, "SELECT name FROM system.jobs");
        assertThat(node.hasStartedAPlan()).isFalse();

        var jobs = ann.run("SELECT name FROM system.jobs", 10);
        node.endNextPlan();
        assertThat(jobs.join().error()).isNull();
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @Test
  void aCommitThatWasLeftIsSettledAndOneThatWaitedBehindItIsNeverMade() throws Exception {
    var landed = new CompletableFuture<Boolean>();
    var silent =
        new InMemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) {
            if (!new String(content, UTF_8).contains("/sent\"") || landed.isDone()) {
              return super.putIfAbsent(key, content);
            }
            catalogAnswers.join();
            landed.complete(super.putIfAbsent(key, content));
            return landed.join();
          }
        };
    try (var node = new ScriptedCoordinator("node", silent);
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      session.query("SET statement_timeout = '1s'");
      catalogAnswers = new CompletableFuture<>();
      try {
        SqlException error = null;
        while (catalogAnswers.getNumberOfDependents() == 0) {
          error = session.run("CREATE SCHEMA sent", 1).join().error();
        }
        assertThat(error).hasMessageContaining("may or may not");
        assertThat(session.run("CREATE SCHEMA queued", 1).join().error().state())
            .isEqualTo(SqlState.QUERY_CANCELED);
        var _ = node.catalog.snapshot();
      } finally {
        catalogAnswers.complete(null);
      }

      assertThat(landed.join()).isFalse();
      session.query("SET statement_timeout = 0");
      session.query("CREATE SCHEMA last");
      assertThatCode(() -> session.query("CREATE SCHEMA sent")).doesNotThrowAnyException();
      assertThatCode(() -> session.query("CREATE SCHEMA queued")).doesNotThrowAnyException();
    }
  }

  private void assertCancelsWithoutTheCatalog(String isolation) throws Exception {
    try (var node = new ScriptedCoordinator("node", withHeldCatalog());
        LocalSession victim = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test");
        LocalSession admin = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      var running = victim.run("SELECT generate_series(1, 9)", 10);
      String id = node.nextPlan().context.id();
      admin.query("SET default_transaction_isolation = '%s'".formatted(isolation));
      admin.query("SET statement_timeout = 200");
      catalogAnswers = new CompletableFuture<>();
      try {
        assertTimesOut(admin, "SELECT * FROM made_elsewhere");
        await().atMost(PATIENCE).until(() -> node.catalog.silence().toSeconds() > 2);
        admin.query("SET statement_timeout = '3s'");

        admin.query("CANCEL QUERY '%s'".formatted(id));

        assertThat(running.join().error()).hasMessageContaining("cancel");
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }

  @Test
  void aHolderThatCannotReadAnAnnouncedChangeStopsSpendingAtOnce() throws Exception {
    try (var holder = new ScriptedCoordinator("holder", withHeldCatalog());
        var other = new ScriptedCoordinator("other", store)) {
      holder.joinAndStart(other);
      holder.run("SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT generate_series(1, 9)");
      Submitter job = holder.nextPlan().submitter;
      refused = true;

      other.run("CANCEL JOB nightly");

      assertThat(job.isFresh()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobsQueryStaysCancelledThoughItsHolderCannotRecordThat(boolean throughAnother)
      throws Exception {
    try (var holder = new ScriptedCoordinator("holder", withHeldCatalog());
        var other = new ScriptedCoordinator("other", store);
        LocalSession own = holder.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      holder.joinAndStart(other);
      holder.run("SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT generate_series(1, 9)");
      String cancel = "CANCEL QUERY '%s'".formatted(holder.nextPlan().context.id());
      refused = true;
      try {
        await().atMost(PATIENCE).until(() -> holder.catalog.silence().toSeconds() > 2);
        if (throughAnother) {
          other.run(cancel);
        } else {
          own.query(cancel);
        }
        await().atMost(PATIENCE).until(() -> other.runsOf(holder).isEmpty());
      } finally {
        refused = false;
      }

      await().until(() -> other.job("nightly").state() == JobEntry.State.CANCELLED);
      other.run("RESUME JOB nightly");
      other.nextPlan().end.complete(null);
      await().until(() -> other.job("nightly").state() == JobEntry.State.COMMITTED);
    }
  }

  @Test
  void aCoordinatorThatStartsLaterHearsOfACancelThatIsNotRecorded() throws Exception {
    try (var holder = new ScriptedCoordinator("holder", withHeldCatalog());
        var later = new ScriptedCoordinator("later", store);
        LocalSession own = holder.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      holder.run("SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT generate_series(1, 9)");
      String id = holder.nextPlan().context.id();
      refused = true;
      assertThatThrownBy(holder.catalog::snapshot).hasMessageContaining("refuses");
      await().atMost(PATIENCE).until(() -> holder.catalog.silence().toSeconds() > 2);
      own.query("CANCEL QUERY '%s'".formatted(id));

      later.joinAndStart(holder);

      await().atMost(PATIENCE).until(() -> later.job("nightly").epoch() > 1);
      assertThat(later.job("nightly").state()).isEqualTo(JobEntry.State.CANCELLED);
    }
  }

  private static void assertTimesOut(LocalSession session, String sql) {
    assertThatThrownBy(() -> session.query(sql)).hasMessageContaining("statement timeout");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SAVEPOINT s", "COMMIT"})
  void writingTheRowsOfAnInsertToASilentStoreCanBeStopped(String statement) throws Exception {
    var answers = new AtomicReference<>(CompletableFuture.<Void>completedFuture(null));
    var silent =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (!Set.of("uri", "toString").contains(method.getName())) {
                    answers.get().join();
                  }
                  return method.invoke(store, arguments);
                });
    try (var node = new ScriptedCoordinator("node", silent);
        LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test")) {
      session.query("CREATE TABLE t (id int)");
      session.query("BEGIN");
      session.query("INSERT INTO t VALUES (1)");
      session.query("SET statement_timeout = 200");
      answers.set(new CompletableFuture<>());
      try {
        assertTimesOut(session, statement);
      } finally {
        answers.get().complete(null);
      }
    }
  }
}
