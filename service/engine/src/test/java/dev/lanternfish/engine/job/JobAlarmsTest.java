package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.Json;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.notify.Notification;
import dev.lanternfish.engine.notify.Notification.Event;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JobAlarmsTest {
  private static final String WORK = " NOTIFY oncall AS INSERT INTO t SELECT generate_series(1, 9)";

  @AutoClose
  private final ScriptedCoordinator node = new ScriptedCoordinator("first", new InMemoryStore());

  private Progress progress = Progress.NONE;
  private JobAlarms alarms = new JobAlarms(node.catalog, _ -> progress);

  @BeforeEach
  void define() {
    node.run("CREATE TABLE t (id int)");
    node.run("CREATE NOTIFIER oncall WITH (url_env = 'NO_SUCH_VARIABLE')");
  }

  private List<Notification> look(int minute) {
    Duration time = Duration.ofMinutes(minute);
    return alarms.look(Instant.now().plus(time), time.toNanos());
  }

  private List<Event> savedAt(int minute) {
    var _ = look(minute);
    alarms.save();
    return Notification.unsent(new CatalogView(node.catalog.snapshot()), "oncall").stream()
        .map(Notification::event)
        .toList();
  }

  private void awaitEnd() {
    await().atMost(Duration.ofMinutes(1)).until(() -> !node.job("j").isRunning());
  }

  @Test
  void eachStandstillOfTenMinutesIsToldOnce() {
    node.run("SUBMIT JOB j" + WORK);
    assertThat(savedAt(0)).isEmpty();
    assertThat(savedAt(9)).isEmpty();
    assertThat(look(10)).as("before the store has it").hasSize(1);
    assertThat(savedAt(10)).containsExactly(Event.STUCK);
    assertThat(look(30)).isEmpty();

    progress = progress.withFraction(0.5);
    assertThat(savedAt(31)).hasSize(1);
    assertThat(savedAt(40)).hasSize(1);
    assertThat(savedAt(41)).containsExactly(Event.STUCK, Event.STUCK);
  }

  @Test
  void aMissedDeadlineIsToldOnceWhoeverLeads() throws Exception {
    node.run("SUBMIT JOB j DEADLINE '5 hours'" + WORK);
    progress = progress.withWaitingFor(Progress.BATCHES);
    assertThat(savedAt(200)).isEmpty();
    assertThat(savedAt(301)).containsExactly(Event.LATE);
    alarms = new JobAlarms(node.catalog, _ -> progress);
    assertThat(look(302)).isEmpty();
  }

  @Test
  void aRunThatCommitsLateUnseenIsToldOfByItsCommit() throws Exception {
    node.run("SUBMIT JOB j DEADLINE '1 millisecond'" + WORK);
    await().atMost(Duration.ofMinutes(2)).until(() -> node.job("j").isLate(Instant.now()));
    node.endNextPlan();
    awaitEnd();
    assertThat(savedAt(0)).containsExactly(Event.LATE);
  }

  @Test
  void aJobThatWasHandedOnStillTellsOfItsFailures() {
    node.run("CREATE USER heir PASSWORD 'long enough'");
    node.run("CREATE USER leaver PASSWORD 'long enough'");
    node.run("GRANT INSERT ON t TO leaver");
    node.run("GRANT USAGE ON NOTIFIER oncall TO leaver");
    node.runAs("leaver", "SUBMIT JOB j SCHEDULE '0 2 * * *'" + WORK);
    node.run("REASSIGN OWNED BY leaver TO heir");
    node.run("RUN JOB j");
    assertThat(savedAt(0)).containsExactly(Event.FAILED);
  }

  @Test
  void aTimeoutIsAFailureAndACancelIsNot() {
    node.run("SUBMIT JOB other" + WORK);
    node.run("CANCEL JOB other");
    assertThat(savedAt(0)).isEmpty();

    node.run("SUBMIT JOB j" + WORK);
    node.run("CANCEL JOB j");
    // The SUBMIT's own check would have the same limit, so it is set afterwards.
    Settings limited = new Settings(Map.of(Setting.STATEMENT_TIMEOUT, "1ms"));
    Edit limit =
        catalog -> {
          ObjectNode job = Json.MAPPER.valueToTree(catalog.require(JobDefinition.KEYSPACE, "j"));
          job.set("settings", Json.MAPPER.valueToTree(limited));
          catalog.add(Change.NONE.put(JobDefinition.KEYSPACE.key("j"), job));
        };
    node.catalog.commit(limit::changeOf);
    // A new run cannot start while the cancelled one lives, and no periodic task tries again here.
    await().atMost(Duration.ofMinutes(1)).until(() -> node.runsOf(node).isEmpty());
    node.takeOver("j");
    node.reconcile();
    awaitEnd();
    assertThat(savedAt(0)).containsExactly(Event.FAILED);
  }
}
