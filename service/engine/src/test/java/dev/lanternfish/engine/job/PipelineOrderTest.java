package dev.lanternfish.engine.job;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.JobStatement.Trigger;
import dev.lanternfish.store.InMemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of several steps that may start goes first, and what looking at them costs. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipelineOrderTest {
  private static final String WORK = " AS INSERT INTO t SELECT generate_series(1, 9)";

  private final AtomicInteger requests = new AtomicInteger();
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          requests.incrementAndGet();
          return super.get(key);
        }

        @Override
        public Optional<Cell> cell(String key) {
          requests.incrementAndGet();
          return super.cell(key);
        }

        @Override
        public List<Listed> list(String prefix) {
          requests.incrementAndGet();
          return super.list(prefix);
        }
      };

  @AutoClose private final ScriptedCoordinator node = new ScriptedCoordinator("first", store);
  private Instant now = Instant.now().plus(Duration.ofDays(2));

  @BeforeEach
  void submitTheFirstStep() {
    node.run("CREATE TABLE t (id int)");
    node.run("SUBMIT JOB load SCHEDULE '0 2 * * *'" + WORK);
  }

  private CatalogView catalog() {
    return new CatalogView(node.catalog.snapshot());
  }

  private List<String> running() {
    return catalog().list(JobEntry.KEYSPACE).stream()
        .filter(JobEntry::isRunning)
        .map(JobEntry::name)
        .toList();
  }

  private List<String> due() {
    var pipeline = new Pipeline(catalog());
    return catalog().list(Schedule.KEYSPACE).stream()
        .filter(step -> pipeline.isDue(step, now))
        .map(Schedule::name)
        .toList();
  }

  private void commit(String name) {
    await()
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              node.reconcile();
              node.takePlansOf(node.job(name)).forEach(plan -> plan.end.complete(null));
              return !node.job(name).isRunning();
            });
  }

  private void startAllThatAreDue() {
    while (!due().isEmpty()) {
      node.tick(now);
    }
  }

  private void nextNight() {
    now = now.plus(Duration.ofDays(1));
  }

  @Test
  void aScheduleWhoseRunsLeaveNoGapStarvesNoFollower() {
    node.run("SUBMIT JOB enrich AFTER load" + WORK);
    node.run("SUBMIT JOB export AFTER enrich" + WORK);
    node.tick(now);
    nextNight();
    commit("load");
    assertThat(due()).containsExactly("enrich");
    node.tick(now);
    node.tick(now);
    assertThat(running()).containsExactly("enrich", "load");
    nextNight();
    commit("enrich");
    assertThat(due()).isEmpty();
    commit("load");

    // The export waits for one more night's steps, and then for none.
    for (String next : List.of("enrich", "load")) {
      assertThat(due()).containsExactly(next);
      node.tick(now);
    }
    nextNight();
    commit("load");
    commit("enrich");
    assertThat(due()).containsExactly("enrich", "export");
    startAllThatAreDue();
    assertThat(running()).containsExactly("enrich", "export", "load");
  }

  /** Ticks are always due, and the run that has lasted longest, or nearly, ends next. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everyStepRunsInTheEndHoweverRunsOverlap(int seed) {
    var random = new Random(seed);
    List<String> names = new ArrayList<>(List.of("load", "other"));
    node.run("SUBMIT JOB other SCHEDULE '0 2 * * *'" + WORK);
    for (int i = 0; i < 4; i++) {
      String after = random.ints(2, 0, names.size()).mapToObj(names::get).collect(joining(", "));
      names.add("step" + i);
      node.run("SUBMIT JOB step" + i + " AFTER " + after + WORK);
    }
    Set<String> idle = new HashSet<>(names);
    List<String> oldestFirst = new ArrayList<>();
    for (int commits = 0; commits < 200 && !idle.isEmpty(); commits++) {
      nextNight();
      startAllThatAreDue();
      running().stream().filter(name -> !oldestFirst.contains(name)).forEach(oldestFirst::add);
      oldestFirst.forEach(idle::remove);
      commit(oldestFirst.remove(random.nextInt(Math.min(2, oldestFirst.size()))));
    }
    assertThat(idle).isEmpty();
  }

  @Test
  void noStepRunsBelowAFailureAtAnyDistance() {
    node.run("SUBMIT JOB totals AFTER load" + WORK);
    node.run("SUBMIT JOB export AFTER totals" + WORK);
    node.tick(now);
    commit("load");
    node.tick(now);
    node.run("RUN JOB export");
    commit("export");
    nextNight();
    node.tick(now);
    node.change("load", run -> run.stoppedBy(new SqlException(SqlState.DIVISION_BY_ZERO, "")));
    commit("totals");
    assertThat(due()).isEmpty();
    assertThat(new Pipeline(catalog()).leftOutBelow("totals")).containsExactly("export");
    assertThatThrownBy(() -> node.run("WAIT FOR JOB export"))
        .hasMessageContaining("\"load\" has failed");

    node.run("RESUME JOB load");
    for (List<String> steps : List.of(List.of("load", "totals"), List.of("totals", "export"))) {
      assertThat(due()).isEmpty();
      commit(steps.getFirst());
      assertThat(due()).containsExactly(steps.getLast());
      node.tick(now);
    }
  }

  @Test
  void aWaitFailsThoughTheFailedRunAboveWasReplacedBeforeItLooked() {
    node.run("SUBMIT JOB sum AFTER load" + WORK);
    node.run("RUN JOB sum");
    commit("sum");
    node.tick(now);
    var awaited = new AwaitedRun("sum");
    assertThat(awaited.isToCome(catalog())).isTrue();
    node.change("load", run -> run.stoppedBy(new SqlException(SqlState.DIVISION_BY_ZERO, "")));
    node.run("RUN JOB load");
    assertThatThrownBy(() -> awaited.isToCome(catalog())).hasMessageContaining("has failed");
  }

  @Test
  void aWaitOutlastsARunThatBeganBeforeTheLatestCommitAboveButNoLaterTick() {
    node.run("SUBMIT JOB sum AFTER load" + WORK);
    node.tick(now);
    commit("load");
    node.tick(now);
    nextNight();
    node.tick(now);
    var awaited = new AwaitedRun("sum");
    for (String name : List.of("load", "sum")) {
      assertThat(awaited.isToCome(catalog())).isTrue();
      commit(name);
    }
    assertThat(awaited.isToCome(catalog())).isTrue();
    nextNight();
    node.tick(now);
    node.tick(now);
    assertThat(running()).containsExactly("load", "sum");
    assertThat(awaited.isToCome(catalog())).isFalse();
  }

  @Test
  void aStepDoesNotJoinTonightsInputWithLastNights() {
    node.run("SUBMIT JOB enrich AFTER load" + WORK);
    node.run("SUBMIT JOB export AFTER load, enrich" + WORK);
    node.tick(now);
    commit("load");
    node.tick(now);
    node.run("CANCEL JOB export");
    commit("enrich");
    nextNight();
    node.tick(now);
    node.run("RESUME JOB export");
    commit("load");

    assertThat(due()).containsExactly("enrich");
    node.tick(now);
    assertThat(due()).isEmpty();
    commit("enrich");
    assertThat(due()).containsExactly("export");
  }

  @Test
  void failuresOnDifferentNightsDoNotAddUpToASuccess() {
    node.run("SUBMIT JOB enrich AFTER load" + WORK);
    node.run("SUBMIT JOB totals AFTER load" + WORK);
    node.run("SUBMIT JOB export AFTER enrich, totals" + WORK);
    for (List<String> night : List.of(List.of("enrich", "totals"), List.of("totals", "enrich"))) {
      nextNight();
      node.tick(now);
      commit("load");
      node.tick(now);
      commit(night.getFirst());
      node.change(
          night.getLast(), run -> run.stoppedBy(new SqlException(SqlState.DIVISION_BY_ZERO, "")));
      assertThat(due()).isEmpty();
    }
    node.run("RESUME JOB enrich");
    commit("enrich");
    assertThat(due()).containsExactly("export");
  }

  @Test
  void aRunByHandNamesTheStepsThatItWillNotLeadTo() {
    node.run("SUBMIT JOB enrich AFTER load" + WORK);
    node.run("SUBMIT JOB totals AFTER load" + WORK);
    node.run("SUBMIT JOB export AFTER enrich, totals" + WORK);
    node.run("SUBMIT JOB mail AFTER export" + WORK);
    assertThat(new Pipeline(catalog()).leftOutBelow("load")).isEmpty();
    assertThat(new Pipeline(catalog()).leftOutBelow("enrich")).containsExactly("export", "mail");
    node.run("RUN JOB totals");
    assertThat(new Pipeline(catalog()).leftOutBelow("enrich")).isEmpty();
    commit("totals");
    node.run("CANCEL JOB mail");
    assertThat(new Pipeline(catalog()).leftOutBelow("enrich")).containsExactly("mail");
  }

  @Test
  void aThousandStepsThatWaitCostTheStoreNothing() {
    node.tick(now);
    commit("load");
    node.run("CANCEL JOB load");
    JobDefinition template = catalog().require(Schedule.KEYSPACE, "load").template();
    Edit submit =
        catalog -> {
          for (int i = 1; i < 1000; i++) {
            var after = new Trigger.After(List.of(i == 1 ? "load" : "step" + i / 2));
            Schedule.of("step" + i, "admin", after, List.of(), template, catalog).put(catalog);
          }
        };
    try (var idle = new ScriptedCoordinator("idle", store)) {
      idle.catalog.commit(submit::changeOf);
      node.close();
      // The first may still be deleting its run's files.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                requests.set(0);
                for (int i = 0; i < 20; i++) {
                  idle.coordinator.startScheduledJobs(InstantSource.fixed(now)).join();
                }
                return requests.get() == 0;
              });
      assertThat(new CatalogView(idle.catalog.snapshot()).list(JobEntry.KEYSPACE)).hasSize(1);
      assertThat(requests).as("a read is counted").hasPositiveValue();
    }
  }
}
