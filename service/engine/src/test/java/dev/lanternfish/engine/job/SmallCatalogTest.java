package dev.lanternfish.engine.job;

import static dev.lanternfish.engine.job.JobNamesTest.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Neither the catalog nor what a job keeps of it grows with the jobs that have run. */
@Timeout(60)
class SmallCatalogTest {
  private static final String JOB = "SUBMIT JOB j%d AS INSERT INTO t SELECT generate_series(1, 9)";

  private final List<String> read = new CopyOnWriteArrayList<>();
  private final AtomicReference<Runnable> beforeWritingHistory = new AtomicReference<>(() -> {});
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          read.add(key);
          return super.get(key);
        }

        @Override
        public void put(String key, byte[] content) {
          if (key.startsWith(JobHistory.FOLDER)) {
            beforeWritingHistory.getAndSet(() -> {}).run();
          }
          super.put(key, content);
        }
      };

  @AutoClose private final ScriptedCoordinator node = new ScriptedCoordinator("only", store);
  @AutoClose private LocalSession eve;

  @BeforeEach
  void createAUser() {
    node.run("CREATE USER eve");
    node.run("CREATE TABLE t (id int)");
    node.run("GRANT ALL ON t TO PUBLIC");
    eve = node.coordinator.openLocal("eve", "test");
  }

  private void commitJobs(int count) throws InterruptedException {
    for (int job = 0; job < count; job++) {
      eve.query(JOB.formatted(job));
      node.endNextPlan();
      eve.query("WAIT FOR JOB j" + job);
    }
  }

  private void tidyAfter(Duration time) {
    new JobHistory(node.catalog, store).tidy(Instant.now().plus(time), 1);
  }

  private List<String> jobsInHistory() {
    return new JobHistory(node.catalog, store)
        .all()
        .map(job -> job.entry().name())
        .sorted()
        .toList();
  }

  private List<String> jobsInCatalog() {
    return new CatalogView(node.catalog.snapshot())
        .list(JobEntry.KEYSPACE).stream().map(JobEntry::name).toList();
  }

  @Test
  void aJobInTheHistoryKeepsItsNameUntilItIsDropped() throws Exception {
    commitJobs(4);
    tidyAfter(Duration.ZERO);
    assertThat(jobsInCatalog()).hasSize(4);
    tidyAfter(Duration.ofHours(2));
    assertThat(jobsInHistory()).containsExactly("j0", "j1", "j2");

    eve.query(JOB.formatted(0));
    assertThat(eve.query("WAIT FOR JOB j0").rows().getFirst()).contains("committed");
    assertFails(eve, JOB.formatted(0) + " WHERE true", "42710");
    assertFails(eve, JOB.formatted(0).replace(" AS ", " SCHEDULE '0 2 * * *' AS "), "42710");
    assertFails(eve, "RESUME JOB j0", "55000");
    assertFails(eve, "CANCEL JOB j0", "55000");
    assertThat(jobsInCatalog()).containsExactly("j3");

    eve.query("DROP JOB j0");
    assertFails(eve, "WAIT FOR JOB j0", "42704");
    commitJobs(1);
    tidyAfter(Duration.ofDays(2));
    assertThat(jobsInCatalog()).containsExactly("j0");
    assertThat(jobsInHistory()).containsExactly("j1", "j2", "j3");
    assertThat(store.list(JobHistory.FOLDER))
        .extracting(ObjectStore.Listed::key)
        .containsExactlyInAnyOrderElementsOf(
            JobHistory.filesInUse(new CatalogView(node.catalog.snapshot())));
  }

  @Test
  void aJobThatIsDroppedOnItsWayToTheHistoryStaysDropped() throws Exception {
    commitJobs(2);
    beforeWritingHistory.set(() -> node.run("DROP JOB j0"));
    tidyAfter(Duration.ofHours(2));
    assertFails(eve, "WAIT FOR JOB j0", "42704");
  }

  @Test
  void aNewUserOfADroppedNameDoesNotGetItsHistory() throws Exception {
    commitJobs(2);
    tidyAfter(Duration.ofHours(2));
    node.run("DROP USER eve");
    node.run("CREATE USER eve");
    try (LocalSession namesake = node.coordinator.openLocal("eve", "test")) {

      assertFails(namesake, "DROP JOB j0", "42501");
    }
  }

  @Test
  void aMissingFileOfTheHistoryFreesNoName() throws Exception {
    commitJobs(2);
    tidyAfter(Duration.ofHours(2));
    String file = store.list(JobHistory.FOLDER).getFirst().key();
    store.delete(file);
    assertThatThrownBy(() -> eve.query(JOB.formatted(0))).hasMessageContaining(file);
  }

  @Test
  void aJobKeepsOnlyTheRelationsThatItReads() throws Exception {
    commitJobs(1);
    node.run("CREATE TABLE unread (id int)");
    node.run("CREATE VIEW v AS TABLE t");
    node.run("SUBMIT JOB narrow AS CREATE TABLE copied AS TABLE v");
    node.run("SUBMIT JOB wide AS CREATE TABLE listed AS SELECT relname::text FROM pg_class");

    assertThat(snapshotOf("narrow").list(Keyspace.RELATIONS))
        .extracting(RelationEntry::name)
        .containsExactly("t", "v");
    assertThat(snapshotOf("wide").list(Keyspace.RELATIONS))
        .extracting(RelationEntry::name)
        .containsExactly("t", "unread", "v");
    assertThat(snapshotOf("wide").list(JobEntry.KEYSPACE)).isEmpty();
  }

  @Test
  void bookmarksDoNotGrowWithEarlierJobsAndTheirTables() throws Exception {
    for (int job = 0; job < 10; job++) {
      node.run("SUBMIT JOB j%1$d AS CREATE TABLE t%1$d AS TABLE t".formatted(job));
      node.endNextPlan();
      node.run("WAIT FOR JOB j" + job);
    }
    List<ObjectStore.Listed> bookmarks = store.list("catalog/bookmarks/");
    assertThat(bookmarks.getLast().size()).isLessThan(bookmarks.getFirst().size() + 500);
  }

  private CatalogView snapshotOf(String job) {
    return new CatalogView(
        node.catalog.snapshotAt(
            new CatalogView(node.catalog.snapshot())
                .require(JobDefinition.KEYSPACE, job)
                .catalogVersion()));
  }

  @Test
  void schedulesThatStartOnOneVersionEachFindTheirTables() throws Exception {
    for (String table : List.of("a", "b", "c")) {
      node.run("CREATE TABLE %s (id int)".formatted(table));
      node.run(
          "SUBMIT JOB %1$s SCHEDULE '0 2 * * *' AS INSERT INTO %1$s SELECT generate_series(1, 9)"
              .formatted(table));
    }
    node.catalog.bookmark(node.catalog.snapshot().version(), key -> !key.startsWith("table/"));
    node.tick(Instant.now().plus(Duration.ofDays(2)));
    for (int plan = 0; plan < 3; plan++) {
      node.endNextPlan();
    }
    List.of("a", "b", "c").forEach(job -> node.run("WAIT FOR JOB " + job));
    assertThat(node.job("a").state()).isEqualTo(JobEntry.State.COMMITTED);
  }

  @Test
  void listingColumnsReadsNoTablesMetadata() throws Exception {
    node.run("CREATE TABLE old (id int)");
    node.catalog.commit(
        catalog ->
            catalog.list("table-columns/", Object.class).keySet().stream()
                .map(folder -> Change.NONE.delete("table-columns/" + folder))
                .reduce(Change.NONE, Change::and));
    node.run("ALTER TABLE t RENAME id TO n");
    node.run("ALTER TABLE t RENAME TO renamed");
    node.run("CREATE TABLE gone (id int)");
    node.run("DROP TABLE gone");
    var tables = new Tables(new Storage(store, S3Settings.NONE), node.catalog);
    assertThat(tables.listOldColumns()).isTrue();
    assertThat(node.catalog.snapshot().list("table-columns/", Object.class)).hasSize(2);

    read.clear();
    try (var fresh = new ScriptedCoordinator("fresh", store)) {
      fresh.run(
          "SUBMIT JOB listing AS CREATE TABLE listed AS SELECT column_name::text FROM information_schema.columns");
    }
    assertThat(read).noneMatch(key -> key.startsWith("tables/"));
    try (Transaction transaction = tables.begin()) {
      assertThat(transaction.listedColumns(new TableName("public", "renamed")).orElseThrow())
          .extracting(TableColumn::name)
          .containsExactly("n");
    }
  }
}
