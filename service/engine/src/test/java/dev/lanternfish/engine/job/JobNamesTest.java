package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.TableName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's names keep the meaning that they had at its SUBMIT. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JobNamesTest {
  private static final String JOB = "SUBMIT JOB j AS INSERT INTO t SELECT generate_series(1, 9)";
  private static final String SCHEDULE = JOB.replace(" AS ", " SCHEDULE '0 2 * * *' AS ");

  private final AtomicReference<Runnable> beforeReadingATable = new AtomicReference<>(() -> {});
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          if (key.startsWith("tables/")) {
            beforeReadingATable.getAndSet(() -> {}).run();
          }
          return super.get(key);
        }
      };

  @AutoClose private final ScriptedCoordinator node = new ScriptedCoordinator("only", store);

  @AutoClose private LocalSession eve;

  @BeforeEach
  void createATableInEachSchema() {
    List.of(
            "CREATE USER eve",
            "CREATE USER bo",
            "CREATE SCHEMA eve",
            "CREATE SCHEMA bo",
            "GRANT ALL ON SCHEMA eve TO eve, bo",
            "GRANT ALL ON SCHEMA bo TO bo")
        .forEach(node::run);
    for (String schema : List.of("eve", "bo", "public")) {
      node.run("CREATE TABLE " + schema + ".t (id int)");
      node.run("GRANT ALL ON " + schema + ".t TO eve, bo");
    }
    eve = node.coordinator.openLocal("eve", "test");
  }

  static void assertFails(LocalSession session, String sql, String state) {
    assertThatThrownBy(() -> session.query(sql))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state().code()).isEqualTo(state));
  }

  private void tick() {
    var catalog = new CatalogView(node.catalog.snapshot());
    node.tick(requireNonNull(catalog.require(Schedule.KEYSPACE, "j").next()));
  }

  private List<TableName> pinnedTables() {
    var catalog = node.catalog.snapshot();
    return TableEntry.all(catalog).stream()
        .filter(table -> Retention.pins(catalog).stream().anyMatch(pin -> pin.holds(table)))
        .map(TableEntry::name)
        .toList();
  }

  /** Leaves an entry as a release stored it that did not record what names meant. */
  private void forgetMeanings(String key) {
    node.catalog.commit(
        catalog -> {
          ObjectNode entry = Json.MAPPER.valueToTree(catalog.get(key, Object.class).orElseThrow());
          entry.findParents("meanings").forEach(each -> ((ObjectNode) each).remove("meanings"));
          return Change.NONE.put(key, entry);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobWhoseSchemaWasRevokedDoesNotResumeInAnother(boolean old) {
    eve.query(JOB);
    eve.query("CANCEL JOB j");
    if (old) {
      forgetMeanings("job-definition/j");
    }
    node.run("REVOKE USAGE ON SCHEMA eve FROM eve");
    assertFails(eve, "RESUME JOB j", "42501");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScheduleKeepsItsTableUnderAnHeir(boolean old) {
    eve.query(SCHEDULE);
    if (old) {
      forgetMeanings("schedule/j");
    }
    node.run("REASSIGN OWNED BY eve TO bo");
    tick();
    assertThat(pinnedTables()).containsExactly(new TableName("eve", "t"));
  }

  @Test
  void aScheduleWhoseTableIsGoneFailsUntilThatIsMadeAgain() throws Exception {
    eve.query(SCHEDULE);
    node.run("DROP TABLE eve.t");
    tick();
    assertThat(node.job("j").isRunning()).isFalse();
    assertFails(eve, "WAIT FOR JOB j", "42P01");
    assertThat(Retention.pins(node.catalog.snapshot())).isEmpty();

    eve.query("CREATE TABLE eve.t (id bigint)");
    eve.query("RESUME JOB j");
    assertThat(pinnedTables()).containsExactly(new TableName("eve", "t"));
    node.nextPlan().end.complete(null);
    await().until(() -> node.job("j").state() == JobEntry.State.COMMITTED);
  }

  @Test
  void anOldScheduleSurvivesATickAtWhichItsSchemaIsMissing() {
    eve.query("SET search_path = eve");
    eve.query(SCHEDULE);
    forgetMeanings("schedule/j");
    node.run("REVOKE USAGE ON SCHEMA eve FROM eve");
    tick();
    node.run("GRANT USAGE ON SCHEMA eve TO eve");
    tick();
    assertThat(pinnedTables()).containsExactly(new TableName("eve", "t"));
  }

  @Test
  void aScheduleDoesNotCallTheFunctionThatItsOwnHid() {
    node.run("CREATE FUNCTION public.f(n bigint) RETURNS int RETURN 2");
    eve.query("CREATE FUNCTION f(n int) RETURNS int RETURN 1");
    eve.query(SCHEDULE.replace("generate_series(1, 9)", "f(n) FROM generate_series(1, 9) n"));
    eve.query("DROP FUNCTION eve.f(int)");
    tick();
    assertThat(node.job("j").isRunning()).isFalse();
    assertFails(eve, "WAIT FOR JOB j", "42883");
  }

  @Test
  void aJobPinsTheTablesThatItReadsAboutInTheCatalogs() {
    eve.query("SUBMIT JOB j AS CREATE TABLE described AS SELECT reltuples FROM pg_class");
    assertThat(pinnedTables()).contains(new TableName("eve", "t"), new TableName("public", "t"));
  }

  @Test
  void aJobsTableIsTemporaryOnlyIfItsTextSaysSo() {
    String submit = "SUBMIT JOB j AS CREATE %s TABLE u AS SELECT generate_series(1, 9)";
    eve.query("SET search_path = pg_temp, eve");
    assertFails(eve, submit.formatted(""), "42P16");
    eve.query(submit.formatted("TEMPORARY"));
  }

  @Test
  void aScheduleMayNotUseATemporaryTable() {
    eve.query("CREATE TEMPORARY TABLE t (id int)");
    assertFails(eve, SCHEDULE, "0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        JOB,
        "SUBMIT JOB j SCHEDULE '0 2 * * *' AS DELETE FROM t",
        "SUBMIT JOB j AS CREATE TABLE u AS SELECT generate_series(1, 9)"
      })
  void theSameTextWithAnotherMeaningIsNoRetry(String submit) {
    node.run("GRANT CREATE ON SCHEMA public TO eve");
    eve.query(submit);
    eve.query("SET search_path = eve");
    eve.query(submit);
    eve.query("SET search_path = public, eve");
    assertFails(eve, submit, "42710");
    eve.query("RESET search_path");
    eve.query("SET TIME ZONE 'Asia/Tokyo'");
    assertFails(eve, submit, "42710");
  }

  @Test
  void aScheduleIsNotStoredForAUserWhoMayNoLongerLogIn() {
    // The user is locked out while the SUBMIT reads its target.
    try (var other = new ScriptedCoordinator("other", store)) {
      other.run("CREATE TABLE eve.unread (id int)");
      other.run("GRANT ALL ON eve.unread TO eve");
      beforeReadingATable.set(() -> other.run("ALTER USER eve NOLOGIN"));
      assertThatThrownBy(() -> eve.query(SCHEDULE.replace(" t ", " unread ")))
          .hasMessageContaining("may no longer log in");
    }
    assertThat(new CatalogView(node.catalog.snapshot()).list(Schedule.KEYSPACE)).isEmpty();
  }
}
