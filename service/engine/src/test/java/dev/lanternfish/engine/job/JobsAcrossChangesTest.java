package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.InMemoryStore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job outlasts a change of its owner, the departure of another user, and an upgrade. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JobsAcrossChangesTest {
  private static final String SUBMIT = "SUBMIT JOB j AS CREATE TABLE o AS SELECT * FROM ";
  private static final String SERIES = "generate_series(1, 9) AS id";

  @AutoClose
  private final ScriptedCoordinator node = new ScriptedCoordinator("only", new InMemoryStore());

  @AutoClose private LocalSession ana;
  @AutoClose private LocalSession bo;

  @BeforeEach
  void createUsers() {
    node.run("CREATE USER ana");
    node.run("CREATE USER bo");
    node.run("GRANT ALL ON SCHEMA public TO ana, bo");
    ana = node.coordinator.openLocal("ana", "test");
    bo = node.coordinator.openLocal("bo", "test");
  }

  @Test
  @KnownBug("Z548")
  void aHandedOnJobStillReadsItsTemporaryTable() throws Exception {
    try (LocalSession leaving = node.coordinator.openLocal("ana", "test")) {
      leaving.query("CREATE TEMPORARY TABLE t (id int)");
      submitAndCancel(leaving, "t");
    }
    await()
        .until(() -> new CatalogView(node.catalog.snapshot()).list(Keyspace.RELATIONS).isEmpty());
    node.run("REASSIGN OWNED BY ana TO bo");
    resumeAndCommit();
  }

  @Test
  @KnownBug("Z548")
  void aHandedOnJobStillReadsThePastOfItsOwnersTable() throws Exception {
    ana.query("CREATE TABLE t (id int)");
    handOnAJobThatReads("t FOR SYSTEM_TIME AS OF now()");
  }

  @Test
  @KnownBug("Z548")
  void aHandedOnJobStillReadsItsOwnersViewOfACatalog() throws Exception {
    ana.query("CREATE VIEW v AS SELECT tablename::text FROM pg_tables");
    handOnAJobThatReads("v");
  }

  @Test
  @KnownBug("Z549")
  void aJobStillReadsTheDroppedViewOfADroppedUser() throws Exception {
    ana.query("CREATE TABLE t (id int)");
    ana.query("CREATE VIEW v AS TABLE t");
    ana.query("GRANT SELECT ON v TO bo");
    submitAndCancel(bo, "v");
    dropAna();
    resumeAndCommit();
  }

  @Test
  @KnownBug("Z549")
  void aJobCommitsThoughADefaultGranteeOfItsTableWasDropped() throws Exception {
    bo.query("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ana");
    bo.query(SUBMIT + SERIES);
    ScriptedCoordinator.Plan running = node.nextPlan();
    dropAna();
    commit(running);
  }

  @Test
  @KnownBug("Z550")
  void aSubmitRepeatsAnEarlierReleasesUnderAQuotedSearchPath() throws Exception {
    bo.query("SET search_path = \"$user\", public");
    bo.query(SUBMIT + SERIES);
    commit(node.nextPlan());
    JobEntry committed = node.job("j");
    Edit edit = latest -> latest.update(JobDefinition.KEYSPACE, "j", this::asEarlierReleasesStored);
    node.catalog.commit(edit::changeOf);

    bo.query(SUBMIT + SERIES);
    assertThat(node.job("j")).isEqualTo(committed);
  }

  /** They recorded no meanings, and left the quotes out of a search path. */
  private JobDefinition asEarlierReleasesStored(JobDefinition job) {
    return new JobDefinition(
        job.sql(),
        job.parameters(),
        job.settings().with(Setting.SEARCH_PATH, "$user, public"),
        job.processId(),
        job.now(),
        job.catalogVersion(),
        job.files(),
        null,
        null);
  }

  private void handOnAJobThatReads(String source) throws InterruptedException {
    submitAndCancel(ana, source);
    node.run("REASSIGN OWNED BY ana TO bo");
    resumeAndCommit();
  }

  private void dropAna() {
    node.run("DROP OWNED BY ana");
    node.run("DROP USER ana");
  }

  /** The series gives the job a plan to run, though its source is empty. */
  private void submitAndCancel(LocalSession user, String source) throws InterruptedException {
    user.query(SUBMIT + source + " FULL JOIN generate_series(1, 9) AS n ON true");
    var _ = node.nextPlan();
    user.query("CANCEL JOB j");
  }

  private void resumeAndCommit() throws InterruptedException {
    node.run("RESUME JOB j");
    commit(node.nextPlan());
  }

  private void commit(ScriptedCoordinator.Plan plan) {
    plan.end.complete(null);
    node.run("WAIT FOR JOB j");
    assertThat(node.job("j").state()).isEqualTo(JobEntry.State.COMMITTED);
  }
}
