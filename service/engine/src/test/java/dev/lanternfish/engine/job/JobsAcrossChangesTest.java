package dev.lanternfish.engine.job;

import static dev.lanternfish.engine.job.JobNamesTest.assertFails;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.store.InMemoryStore;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aHandedOnJobStillReadsThePastOfItsOwnersTable() throws Exception {
    ana.query("CREATE TABLE t (id int)");
    handOnAJobThatReads("t FOR SYSTEM_TIME AS OF now()");
  }

  @Test
  void aHandedOnJobStillReadsItsOwnersViewOfACatalog() throws Exception {
    ana.query("CREATE VIEW v AS SELECT tablename::text FROM pg_tables");
    handOnAJobThatReads("v");
  }

  @Test
  void aJobStillReadsTheDroppedViewOfADroppedUser() throws Exception {
    ana.query("CREATE TABLE t (id int)");
    ana.query("CREATE VIEW v AS TABLE t");
    ana.query("GRANT SELECT ON v TO bo");
    submitAndCancel(bo, "v");
    dropAna();
    resumeAndCommit();
  }

  @Test
  void aJobCommitsThoughADefaultGranteeOfItsTableWasDropped() throws Exception {
    bo.query("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ana");
    bo.query(SUBMIT + SERIES);
    ScriptedCoordinator.Plan running = node.nextPlan();
    dropAna();
    node.run("CREATE USER ana");
    commit(running);

    try (LocalSession namesake = node.coordinator.openLocal("ana", "test")) {
      assertFails(namesake, "TABLE o", "42501");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"REVOKE SELECT ON t FROM ana", "DROP OWNED BY ana; DROP USER ana"})
  void aDroppedViewLendsNothingThatItsOwnerHasLost(String loss) throws Exception {
    node.run("CREATE TABLE t (id int)");
    node.run("GRANT SELECT ON t TO ana");
    ana.query("CREATE VIEW v AS TABLE t");
    ana.query("GRANT SELECT ON v TO bo");
    submitAndCancel(bo, "v");
    ana.query("DROP VIEW v");
    Splitter.on(';').split(loss).forEach(node::run);

    assertFails(bo, "RESUME JOB j", "42501");
  }

  @Test
  void anHeirNeedsTheGrantsThatTheSubmitterHad() throws Exception {
    node.run("CREATE TABLE t (id int)");
    node.run("GRANT SELECT ON t TO ana");
    ana.query("CREATE TEMPORARY VIEW v AS TABLE t");
    submitAndCancel(ana, "v");
    ana.query("DROP VIEW v");
    node.run("REASSIGN OWNED BY ana TO bo");
    assertFails(bo, "RESUME JOB j", "42501");

    node.run("GRANT SELECT ON t TO bo");
    resumeAndCommit();
  }

  @ParameterizedTest
  @CsvSource({
    "system.users, ALTER USER ana NOSUPERUSER",
    "pg_tables, ALTER USER ana NOSUPERUSER",
    "system.users, REASSIGN OWNED BY ana TO bo",
    "pg_tables, REASSIGN OWNED BY ana TO bo"
  })
  void aJobThatSeesAsAnAdministratorNeedsOneToHoldIt(String table, String change) throws Exception {
    node.run("ALTER USER ana SUPERUSER");
    submitAndCancel(ana, "(SELECT count(*) FROM %s) c".formatted(table));
    node.run(change);

    assertFails(change.endsWith("bo") ? bo : ana, "RESUME JOB j", "42501");
  }

  @ParameterizedTest
  @ValueSource(strings = {"audit", "query_history", "provenance"})
  void aHandedOnJobGivesItsHeirNoneOfItsSubmittersRecords(String table) throws Exception {
    submitAndCancel(ana, "system." + table);
    node.run("REASSIGN OWNED BY ana TO bo");

    assertFails(bo, "RESUME JOB j", "55000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pg_has_role(team, 'MEMBER') | hr
          belongs(team) | hr
          EXISTS (SELECT FROM pg_auth_members WHERE member = current_user::regrole) | hr
          has_table_privilege('key', 'SELECT') | SELECT ON key
          has_schema_privilege('vault', 'USAGE') | USAGE ON SCHEMA vault
          """)
  void aJobNeedsThePrivilegesThatAViewTests(String condition, String privilege) throws Exception {
    createFilteredView(condition);
    node.run("GRANT %s TO ana".formatted(privilege));
    submitAndCancel(ana, "filtered");

    node.run("REVOKE %s FROM ana".formatted(privilege));
    assertFails(ana, "RESUME JOB j", "42501");
    node.run("REASSIGN OWNED BY ana TO bo");
    assertFails(bo, "RESUME JOB j", "42501");

    node.run("GRANT %s TO bo".formatted(privilege));
    resumeAndCommit();
  }

  @Test
  void leavingAGroupFailsATransactionThatReadsAViewAsItsMember() {
    createFilteredView("pg_has_role(team, 'MEMBER')");
    node.run("GRANT hr TO ana");
    ana.query("BEGIN ISOLATION LEVEL REPEATABLE READ");
    ana.query("EXPLAIN TABLE filtered");

    node.run("REVOKE hr FROM ana");

    assertFails(ana, "EXPLAIN TABLE filtered", "42501");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'is_superuser'", "'IS_' || 'Superuser', true"})
  void aDemotedUsersJobCannotReadAViewThatTestsIsSuperuser(String arguments) throws Exception {
    createFilteredView("current_setting(%s) = 'on'".formatted(arguments));
    node.run("ALTER USER ana SUPERUSER");
    try (LocalSession promoted = node.coordinator.openLocal("ana", "test")) {
      submitAndCancel(promoted, "filtered");
      node.run("ALTER USER ana NOSUPERUSER");
      assertFails(ana, "RESUME JOB j", "42501");
      assertFails(promoted, "EXPLAIN TABLE filtered", "42501");
    }
    ana.query("EXPLAIN TABLE filtered");
    node.run("REASSIGN OWNED BY ana TO bo");
    assertFails(bo, "RESUME JOB j", "42501");

    node.run("ALTER USER bo SUPERUSER");
    resumeAndCommit();
  }

  @Test
  void aDemotedUsersJobStillReadsAViewThatTestsAnotherSetting() throws Exception {
    createFilteredView("team = current_setting('application_name')");
    node.run("ALTER USER bo SUPERUSER");
    try (LocalSession promoted = node.coordinator.openLocal("bo", "test")) {
      submitAndCancel(promoted, "filtered");
    }
    node.run("ALTER USER bo NOSUPERUSER");
    resumeAndCommit();
  }

  private void createFilteredView(String condition) {
    Stream.of(
            "CREATE ROLE hr",
            "CREATE SCHEMA vault",
            "CREATE TABLE key (team text)",
            "CREATE FUNCTION belongs(team text) RETURNS boolean RETURN pg_has_role(team, 'MEMBER')",
            "CREATE VIEW filtered AS SELECT * FROM key WHERE " + condition,
            "GRANT SELECT ON filtered TO PUBLIC")
        .forEach(node::run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs", "schedules", "queries", "sessions", "usage"})
  void aHandedOnJobCannotReadWhatItsSubmitterIsDoingNow(String table) throws Exception {
    submitAndCancel(ana, "(SELECT count(*) FROM system.%s) c".formatted(table));
    node.run("REASSIGN OWNED BY ana TO bo");

    assertFails(bo, "RESUME JOB j", "55000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM reg WHERE n NOT IN (SELECT table_name::text FROM information_schema.tables)",
        "DELETE FROM reg WHERE to_regclass(n) IS NULL",
        "DELETE FROM reg WHERE n NOT IN (TABLE listed)",
        "UPDATE reg SET n = NULL WHERE n NOT IN (SELECT name FROM system.jobs)",
        "MERGE INTO reg USING (SELECT current_user::text AS n) u ON u.n = reg.n WHEN MATCHED THEN DELETE"
      })
  void aHandedOnScheduleChangesNoRowsByWhatItsHeirSees(String write) {
    startHandedOnSchedule(write);

    assertThat(node.job("j").state()).isEqualTo(JobEntry.State.FAILED);
    assertFails(bo, "WAIT FOR JOB j", "55000");
    assertFails(bo, "RESUME JOB j", "55000");
  }

  /** Z6600. Whether a policy binds the heir, and whether any is left, makes no difference. */
  @Test
  void aHandedOnScheduleChangesNoRowsThatPoliciesChoseForItsAuthor() {
    List<String> writes =
        List.of(
            "DELETE FROM t@",
            "UPDATE t@ SET n = NULL",
            "MERGE INTO t@ t USING plain p ON p.n = t.n WHEN NOT MATCHED BY SOURCE THEN DELETE",
            "DELETE FROM plain WHERE n IN (TABLE t@)",
            "DELETE FROM plain WHERE n NOT IN (TABLE own@)",
            "UPDATE plain SET n = greatest_of@()",
            "MERGE INTO plain p USING t@ t ON p.n = t.n WHEN MATCHED THEN DELETE");
    List<String> policies =
        List.of("USING (n = current_user)", "TO ana@ USING (n < 'm')", "USING (n < 'm')");
    List<String> heirs = List.of("admin", "bo", "keeper");
    node.run("CREATE USER keeper");
    node.run("CREATE TABLE plain (n text)");
    node.run("GRANT ALL ON plain TO PUBLIC");
    var random = new Random(6600);
    int cases = writes.size() * heirs.size();
    for (int i = 0; i < cases; i++) {
      String number = "" + i;
      UnaryOperator<String> numbered = sql -> sql.replace("@", number);
      Stream.of(
              "CREATE USER ana@",
              "CREATE TABLE t@ (n text)",
              "ALTER TABLE t@ OWNER TO keeper",
              "GRANT ALL ON t@ TO PUBLIC",
              "ALTER TABLE t@ ENABLE ROW LEVEL SECURITY",
              "CREATE POLICY p ON t@ " + policies.get(random.nextInt(policies.size())))
          .map(numbered)
          .forEach(node::run);
      Stream.of(
              "CREATE VIEW own@ AS TABLE t@",
              "CREATE FUNCTION greatest_of@() RETURNS text RETURN (SELECT max(n) FROM t@)",
              "SUBMIT JOB j@ SCHEDULE '0 2 * * *' AS " + writes.get(i % writes.size()))
          .map(numbered)
          .forEach(sql -> node.runAs("ana" + number, sql));
      Stream.of(
              "REASSIGN OWNED BY ana@ TO " + heirs.get(i / writes.size()),
              "DROP OWNED BY ana@",
              "DROP USER ana@")
          .map(numbered)
          .forEach(node::run);
    }
    tick("j" + (cases - 1));

    try (LocalSession admin = node.coordinator.openLocal("admin", "test")) {
      for (int i = 0; i < cases; i++) {
        assertThat(node.job("j" + i).state()).as("j" + i).isEqualTo(JobEntry.State.FAILED);
        assertFails(admin, "WAIT FOR JOB j" + i, "55000");
      }
    }
  }

  @Test
  void aHandedOnScheduleUnderPoliciesRunsOnceItsHeirHasGivenItsStatement() throws Exception {
    String write = "DELETE FROM reg USING generate_series(1, 9) g WHERE n = g::text";
    startHandedOnSchedule(write, "ALTER TABLE reg ENABLE ROW LEVEL SECURITY");
    assertFails(bo, "WAIT FOR JOB j", "55000");

    bo.query("ALTER JOB j AS " + write);
    bo.query("RUN JOB j");
    assertThat(node.nextPlan().context.user()).isEqualTo("bo");
  }

  @Test
  void aHandedOnScheduleStillChangesRowsByThePoliciesOfAThirdUsersView() throws Exception {
    node.run("CREATE TABLE t (n text)");
    node.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    node.run("CREATE VIEW lent AS TABLE t");
    node.run("GRANT SELECT ON lent TO PUBLIC");
    startHandedOnSchedule("DELETE FROM reg WHERE n IN (TABLE lent)");

    assertThat(node.nextPlan().context.user()).isEqualTo("bo");
  }

  @Test
  void aHandedOnScheduleThatOnlyAddsRowsRunsAsItsHeirAndCanBeHandedOnAgain() throws Exception {
    startHandedOnSchedule("INSERT INTO reg TABLE listed");
    assertThat(node.nextPlan().context.user()).isEqualTo("bo");
    bo.query("CANCEL JOB j");
    node.run("CREATE USER cy");
    node.run("REASSIGN OWNED BY bo TO cy");

    resumeAndCommit();
  }

  private void startHandedOnSchedule(String write, String... definitions) {
    ana.query("CREATE TABLE reg (n text)");
    ana.query("CREATE VIEW listed AS SELECT tablename::text FROM pg_tables");
    Stream.of(definitions).forEach(ana::query);
    ana.query("SUBMIT JOB j SCHEDULE '0 2 * * *' AS " + write);
    node.run("REASSIGN OWNED BY ana TO bo");
    tick("j");
  }

  private void tick(String schedule) {
    var catalog = new CatalogView(node.catalog.snapshot());
    node.tick(requireNonNull(catalog.require(Schedule.KEYSPACE, schedule).next()));
  }

  @Test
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
        null,
        null,
        false,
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
