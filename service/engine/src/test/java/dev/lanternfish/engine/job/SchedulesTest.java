package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchedulesTest {
  private static final String SUBMIT =
      "SUBMIT JOB nightly SCHEDULE '0 2 * * *' AS INSERT INTO digest SELECT generate_series(1, 9)";

  private final Set<String> silent = ConcurrentHashMap.newKeySet();
  private final Set<String> held = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private volatile boolean overflows;
  private volatile boolean refusesWrites;
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          if (held.contains(key)) {
            released.join();
          }
          if (overflows && key.startsWith("tables/")) {
            throw new StackOverflowError();
          }
          if (silent.contains(key)) {
            throw StoreException.unclear("no answer", null);
          }
          return super.get(key);
        }

        @Override
        public void put(String key, byte[] content) {
          if (refusesWrites) {
            throw StoreException.unclear("no answer", null);
          }
          super.put(key, content);
        }
      };

  @AutoClose private final ScriptedCoordinator first = new ScriptedCoordinator("first", store);
  @AutoClose private final ScriptedCoordinator second = new ScriptedCoordinator("second", store);
  private Instant firstTick;

  @BeforeEach
  void submit() {
    first.run("CREATE TABLE digest (id int)");
    first.run(SUBMIT);
    firstTick = requireNonNull(schedule().next());
  }

  private Schedule schedule() {
    return new CatalogView(first.catalog.snapshot()).require(Schedule.KEYSPACE, "nightly");
  }

  private List<JobEntry.State> runs() {
    var catalog = new CatalogView(first.catalog.snapshot());
    return Stream.concat(
            schedule().earlierRuns(catalog).stream(),
            catalog.get(JobEntry.KEYSPACE, "nightly").stream())
        .map(JobEntry::state)
        .toList();
  }

  private Instant night(int number) {
    return firstTick.plus(Duration.ofDays(number));
  }

  private void finish(ScriptedCoordinator.Plan plan) {
    plan.end.complete(null);
    await().until(() -> !first.job("nightly").isRunning());
    first.run("WAIT FOR JOB nightly");
  }

  private static void assertFails(ScriptedCoordinator coordinator, String sql, String state) {
    assertThatThrownBy(() -> coordinator.run(sql))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state().code()).isEqualTo(state));
  }

  @Test
  void aTickRunsOnceWhicheverCoordinatorsSeeIt() throws Exception {
    first.tick(firstTick.minusSeconds(1));
    assertThat(runs()).isEmpty();

    Stream.of(first, second).parallel().forEach(coordinator -> coordinator.tick(firstTick));
    ScriptedCoordinator holder =
        first.job("nightly").holder().name().equals("first") ? first : second;
    ScriptedCoordinator.Plan plan = holder.nextPlan();
    assertThat(plan.context.now()).isEqualTo(firstTick);
    finish(plan);
    first.tick(firstTick.plusSeconds(1));
    second.tick(firstTick.minus(Duration.ofHours(1)));

    assertThat(runs()).containsExactly(JobEntry.State.COMMITTED);
  }

  @Test
  void runsNeverOverlapAndMissedTicksMakeOneRun() throws Exception {
    first.tick(night(0));
    ScriptedCoordinator.Plan slow = first.nextPlan();
    second.tick(night(3));
    assertThat(runs()).containsExactly(JobEntry.State.RUNNING);

    finish(slow);
    second.tick(night(3));
    finish(second.nextPlan());
    second.tick(night(3));

    assertThat(runs()).containsExactly(JobEntry.State.COMMITTED, JobEntry.State.COMMITTED);
    assertThat(schedule().next()).isEqualTo(night(4));
  }

  @Test
  void aRunThatCannotStartFailsAndTheNextSeesNewTables() throws Exception {
    first.run("DROP TABLE digest");
    first.tick(night(0));
    assertFails(second, "WAIT FOR JOB nightly", "42P01");

    second.run("CREATE TABLE digest (id bigint)");
    first.tick(night(1));
    finish(first.nextPlan());

    assertThat(runs()).containsExactly(JobEntry.State.FAILED, JobEntry.State.COMMITTED);
  }

  @Test
  void noRunIsTheFirstToBuyAViewsReplacedQuery() {
    first.run("DROP JOB nightly");
    first.run("CREATE MATERIALIZED VIEW v AS TABLE digest WITH NO DATA");
    first.run("SUBMIT JOB nightly SCHEDULE '0 2 * * *' AS REFRESH MATERIALIZED VIEW v");
    first.run("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT -id FROM digest WITH NO DATA");
    first.tick(night(0));
    await().until(() -> !first.job("nightly").isRunning());
    assertFails(second, "WAIT FOR JOB nightly", "55000");
  }

  @Test
  void aRunWhoseTableDoesNotAnswerStaysDueAndHoldsUpNoOther() throws Exception {
    store.list("tables/").forEach(file -> silent.add(file.key()));
    first.run("CREATE TABLE other (id int)");
    first.run(SUBMIT.replace("nightly", "other").replace("digest", "other"));

    assertThatThrownBy(() -> second.tick(night(1))).hasMessageContaining("no answer");
    assertThat(second.job("other").isRunning()).isTrue();
    assertThat(runs()).isEmpty();

    silent.clear();
    second.tick(night(1));
    assertThat(runs()).containsExactly(JobEntry.State.RUNNING);
  }

  @Test
  void aRunThatKeepsFailingToStartBesideASoundStoreIsRecordedAsFailed() {
    store.list("tables/").forEach(file -> silent.add(file.key()));
    assertThatThrownBy(() -> second.tick(night(1))).hasMessageContaining("no answer");
    second.tick(night(1).plusSeconds(60));
    assertFails(first, "WAIT FOR JOB nightly", "58030");
  }

  @Test
  void aPauseForgetsTheTriesBeforeIt() {
    store.list("tables/").forEach(file -> silent.add(file.key()));
    assertThatThrownBy(() -> second.tick(night(1))).hasMessageContaining("no answer");
    first.run("CANCEL JOB nightly");
    second.tick(night(2));
    first.run("RESUME JOB nightly");
    assertThatThrownBy(() -> second.tick(night(3))).hasMessageContaining("no answer");
  }

  @Test
  void anOutageOfTheStoreFailsNoRun() {
    store.list("tables/").forEach(file -> silent.add(file.key()));
    for (int minute = 0; minute < 4; minute++) {
      refusesWrites = minute < 3;
      Instant time = night(1).plusSeconds(60L * minute);
      assertThatThrownBy(() -> second.tick(time)).hasMessageContaining("no answer");
    }
    silent.clear();
    second.tick(night(1).plusSeconds(240));
    assertThat(runs()).containsExactly(JobEntry.State.RUNNING);
  }

  @Test
  void aRunThatIsSlowToStartHoldsUpNoOther() {
    store.list("tables/").forEach(file -> held.add(file.key()));
    first.run("CREATE TABLE other (id int)");
    first.run(SUBMIT.replace("nightly", "other").replace("digest", "other"));
    second.catalog.snapshot();

    var turns = second.coordinator.startScheduledJobs(InstantSource.fixed(night(1)));

    await().ignoreExceptions().until(() -> second.job("other").isRunning());
    assertThat(turns).isNotDone();
    released.complete(null);
    turns.join();
  }

  @Test
  void aRunWhoseCheckOverflowsTheStackFails() {
    overflows = true;
    second.tick(night(0));
    assertThat(runs()).containsExactly(JobEntry.State.FAILED);
  }

  @Test
  void aClockThatWasAheadSkipsNoTickAndOneThatIsBehindRepeatsNone() throws Exception {
    first.tick(night(3).plusSeconds(600));
    finish(first.nextPlan());
    first.tick(night(0).minusSeconds(600));
    assertThat(schedule().next()).isEqualTo(night(0));

    first.tick(night(0));
    finish(first.nextPlan());
    second.tick(night(0).minusSeconds(600));
    assertThat(schedule().next()).isEqualTo(night(1));
  }

  @Test
  void aClockThatWasBehindForAMomentMakesNoTickDue() throws Exception {
    first.tick(night(-3));
    first.tick(night(-9));
    second.tick(night(0).minusSeconds(600));
    assertThat(runs()).isEmpty();
    assertThat(schedule().next()).isEqualTo(night(0));

    // This run is too late to be known as its tick's.
    first.tick(night(0).plusSeconds(120));
    finish(first.nextPlan());
    first.tick(night(0).minusSeconds(600));
    first.tick(night(0).plusSeconds(180));
    assertThat(runs()).hasSize(1);

    first.tick(night(-3));
    first.tick(night(1).plusSeconds(600));
    first.tick(night(1).plusSeconds(601));
    assertThat(runs()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "1, 1, 2", "3, 7200, 2"})
  void aTickThatWasMovedBackToHasItsRun(int daysAhead, int secondsLate, int runs) throws Exception {
    first.tick(night(daysAhead).plusSeconds(600));
    finish(first.nextPlan());
    first.tick(night(0).minusSeconds(600));
    first.tick(night(0).plusSeconds(secondsLate));
    assertThat(runs()).hasSize(runs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void howeverTheClockIsSteppedEachPeriodHasOneRun(int seed) throws Exception {
    Random random = new Random(seed);
    List<Long> periods = new ArrayList<>();
    Duration day = Duration.ofDays(1);
    for (Instant right = night(-1).plusSeconds(30);
        right.isBefore(night(6));
        right = right.plus(day.dividedBy(4))) {
      Duration error = Duration.ofHours(random.nextBoolean() ? random.nextInt(-100, 100) : 0);
      Instant wrong = right.plus(error);
      // The wrong clock may last until it reaches a tick.
      Instant reached =
          error.isZero() || random.nextBoolean()
              ? wrong
              : Ticks.after(wrong, schedule().cron(), schedule().timeZone());
      for (Instant shown : List.of(right, wrong, reached, right)) {
        int before = runs().size();
        first.tick(shown);
        if (runs().size() > before) {
          finish(first.nextPlan());
          periods.add(
              Math.floorDiv(Duration.between(firstTick, shown).toSeconds(), day.toSeconds()));
        }
      }
    }
    assertThat(periods).doesNotHaveDuplicates().contains(0L, 1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void cancelPausesItAndDropForgetsIt() throws Exception {
    first.tick(night(0));
    first.nextPlan();
    assertFails(second, "DROP JOB nightly", "55000");
    second.run("CANCEL JOB nightly");
    first.tick(night(5));
    assertThat(runs()).containsExactly(JobEntry.State.CANCELLED);

    second.run("RESUME JOB nightly");
    finish(second.nextPlan());
    first.tick(night(6));
    finish(first.nextPlan());
    second.run("DROP JOB nightly");

    var catalog = new CatalogView(first.catalog.snapshot());
    assertThat(catalog.list(Schedule.RUNS)).isEmpty();
    assertFails(first, "WAIT FOR JOB nightly", "42704");
  }

  private String latestStatement() {
    return new CatalogView(first.catalog.snapshot())
        .require(JobDefinition.KEYSPACE, "nightly")
        .sql();
  }

  @Test
  void aStatementThatWasReplacedIsNotResumed() throws Exception {
    first.tick(night(0));
    first.nextPlan();
    first.run("CANCEL JOB nightly");
    first.run("ALTER JOB nightly AS INSERT INTO digest SELECT generate_series(1, 2)");

    second.run("RESUME JOB nightly");
    assertThat(schedule().isPaused()).isFalse();
    assertFails(second, "RESUME JOB nightly", "55000");
    assertThat(runs()).containsExactly(JobEntry.State.CANCELLED);

    first.run("ALTER JOB nightly AS INSERT INTO digest SELECT generate_series(1, 9)");
    second.run("RESUME JOB nightly");
    assertThat(runs()).containsExactly(JobEntry.State.RUNNING);
  }

  @Test
  void theSameTextForAnotherTableIsAnotherStatement() throws Exception {
    first.run("DROP JOB nightly");
    first.run("CREATE SCHEMA admin");
    first.run(SUBMIT);
    first.run("RUN JOB nightly");
    first.nextPlan();
    first.run("CANCEL JOB nightly");
    first.run("CREATE TABLE admin.digest (id int)");
    first.run("ALTER JOB nightly AS INSERT INTO digest SELECT generate_series(1, 9)");

    second.run("RESUME JOB nightly");
    assertThat(runs()).containsExactly(JobEntry.State.CANCELLED);
  }

  @Test
  void aRunByHandEndsAPauseAndGivesUpTheStoppedRun() throws Exception {
    first.tick(night(0));
    first.nextPlan();
    first.run("CANCEL JOB nightly");
    first.run("ALTER JOB nightly AS INSERT INTO digest SELECT generate_series(1, 2)");

    second.run("RUN JOB nightly");
    finish(second.nextPlan());

    assertThat(runs()).containsExactly(JobEntry.State.CANCELLED, JobEntry.State.COMMITTED);
    assertThat(latestStatement()).endsWith("(1, 2)");
    assertThat(schedule().isPaused()).isFalse();
  }

  @Test
  void aResumeThatIsRefusedLeavesItPaused() throws Exception {
    first.run("CREATE USER ana PASSWORD 'a long password'");
    first.run("REASSIGN OWNED BY admin TO ana");
    first.tick(night(0));
    first.nextPlan();
    first.run("CANCEL JOB nightly");
    first.run("ALTER TABLE digest OWNER TO admin");

    assertFails(second, "RESUME JOB nightly", "42501");

    assertThat(schedule().next()).isNull();
  }

  @Test
  void aPauseLeavesItsBudgetAsSubmitted() throws Exception {
    first.run("ALTER ROLE admin SET max_model_calls = 5");
    first.run("CANCEL JOB nightly");
    first.run("RESUME JOB nightly");
    first.tick(night(1));
    assertThat(first.nextPlan().context.models().budget().calls()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aUserWhoMayNotLogInRunsNothing() {
    first.run("CREATE USER ana PASSWORD 'a long password'");
    first.run("REASSIGN OWNED BY admin TO ana");
    first.run("ALTER USER ana NOLOGIN");
    first.tick(night(0));
    assertThat(runs()).isEmpty();
  }

  @Test
  void aDeadlineCountsFromTheTickAndAgainFromResume() {
    String patient = SUBMIT.replace(" AS ", " DEADLINE '8 hours' AS ");
    assertFails(first, patient, "42710");
    first.run("DROP JOB nightly");
    first.run(patient);
    first.tick(firstTick.plusSeconds(600));
    assertThat(first.job("nightly").deadline().at()).isEqualTo(firstTick.plus(Duration.ofHours(8)));
    first.run("CANCEL JOB nightly");
    Instant before = Instant.now();
    first.run("RESUME JOB nightly");
    assertThat(first.job("nightly").deadline().at().minus(Duration.ofHours(8)))
        .isBetween(before, Instant.now());
  }

  @Test
  void onlyTheSameSubmitIsARetry() {
    second.run(SUBMIT);
    assertFails(second, SUBMIT.replace("0 2", "0 3"), "42710");
    assertFails(second, SUBMIT.replace("SCHEDULE '0 2 * * *'", ""), "42710");
    for (String cron :
        List.of("", "nightly", "0 25 * * *", "0 2 * *", "0 0 30 2 *", "*/0 * * * *")) {
      assertFails(
          second, SUBMIT.replace("JOB nightly", "JOB b").replace("0 2 * * *", cron), "22023");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "30 2 * * *, 2027-03-27T01:30:00Z, 2027-03-28T01:30:00Z",
    "30 2 * * *, 2027-03-28T01:30:00Z, 2027-03-29T00:30:00Z",
    "30 2 * * *, 2027-10-30T00:30:00Z, 2027-10-31T00:30:00Z",
    "30 2 * * *, 2027-10-31T00:30:00Z, 2027-11-01T01:30:00Z",
    "30 2 * * *, 2027-10-31T01:10:00Z, 2027-11-01T01:30:00Z",
    "30 * * * *, 2027-10-31T00:30:00Z, 2027-10-31T01:30:00Z",
    "'15,45 2 * * *', 2027-03-28T01:15:00Z, 2027-03-28T01:45:00Z",
    "0 * * * 1-5, 2027-03-26T22:00:00Z, 2027-03-28T22:00:00Z",
    "0 * * * 1-5, 2027-10-29T21:00:00Z, 2027-10-31T23:00:00Z",
    "0 * 1 7 *, 2027-01-06T00:00:00Z, 2027-06-30T22:00:00Z",
    "0 9 * * SUN-THU, 2027-01-07T08:00:00Z, 2027-01-10T08:00:00Z",
    "0 9 * * MON-FRI, 2027-01-08T08:00:00.2Z, 2027-01-11T08:00:00Z"
  })
  void aTimeOfDayComesOnceADayWhenClocksChange(String cron, Instant after, Instant next) {
    assertThat(Ticks.after(after, cron, ZoneId.of("Europe/Berlin"))).isEqualTo(next);
  }
}
