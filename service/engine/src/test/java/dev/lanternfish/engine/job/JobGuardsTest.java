package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.WriteClaim;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class JobGuardsTest {
  private static final String SUBMIT =
      "SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT * FROM generate_series(1, 9) AS id";

  private final InMemoryStore store = new InMemoryStore();
  @AutoClose private final ScriptedCoordinator first = new ScriptedCoordinator("first", store);
  @AutoClose private final ScriptedCoordinator second = new ScriptedCoordinator("second", store);

  @Test
  void aRunThatHasLostItsEpochCannotCommit() throws Exception {
    first.run(SUBMIT);
    ScriptedCoordinator.Plan plan = first.nextPlan();
    second.change("nightly", job -> job.runningOn(job.holder()));

    plan.calls = 7;
    plan.end.complete(null);
    await().until(() -> second.job("nightly").progress().calls().calls() == 7);

    assertThat(second.job("nightly").state()).isEqualTo(JobEntry.State.RUNNING);
    assertThat(new CatalogView(second.catalog.snapshot()).list(Keyspace.RELATIONS)).isEmpty();
  }

  @Test
  void aResumeCountsWhatTheCancelledRunHasNotSavedYet() throws Exception {
    first.run("ALTER ROLE admin SET max_model_calls = 600");
    first.run(SUBMIT);
    first.nextPlan().calls = 450;
    second.change("nightly", job -> job.stoppedBy(TrackedStatement.cancelledByUser()));

    second.run("RESUME JOB nightly");

    assertThat(second.nextPlan().context.models().budget().calls()).isEqualTo(150);
  }

  @Test
  void whatALostWorkerHeldCountsAgainstLaterTriesAndRuns() throws Exception {
    first.run("ALTER ROLE admin SET max_model_calls = 600");
    first.run(SUBMIT);
    ScriptedCoordinator.Plan plan = first.nextPlan();
    plan.calls = 450;
    var left = new Amount(150, 0, 0);

    first.limits.abandon(plan.context, new Amount(100, 0, 0));

    assertThat(first.limits.deductions(plan.context, left, Amount.ZERO).lost().calls())
        .isEqualTo(100);
    second.change("nightly", job -> job.stoppedBy(TrackedStatement.cancelledByUser()));
    second.run("RESUME JOB nightly");
    assertThat(
            second.limits.deductions(second.nextPlan().context, left, Amount.ZERO).lost().calls())
        .isEqualTo(100);
  }

  @Test
  void aDeposedRunAddsItsSpendingAndLeavesTheReceiptToItsSuccessor() throws Exception {
    first.run(SUBMIT);
    ScriptedCoordinator.Plan deposed = first.nextPlan();
    second.change("nightly", job -> job.stoppedBy(TrackedStatement.cancelledByUser()));
    second.run("RESUME JOB nightly");
    ScriptedCoordinator.Plan successor = second.nextPlan();
    await().until(deposed.end::isDone);
    JobEntry resumed = second.job("nightly");
    JobEntry late =
        startedAt(resumed, 1)
            .withProgress(
                Progress.NONE.withSpending(new CallStats(900, 0, 0, 0, 0, 0, 0, 0)).completed(5));
    second.change("nightly", job -> job.updatedBy(late));
    assertThat(second.job("nightly").progress().rowsDone()).isZero();

    successor.calls = 7;
    successor.end.complete(null);
    await().until(() -> !second.job("nightly").isRunning());

    Progress receipt = second.job("nightly").progress();
    assertThat(receipt.fraction()).isEqualTo(1);
    assertThat(receipt.calls().calls()).isEqualTo(907);
  }

  private static JobEntry startedAt(JobEntry job, long epoch) {
    return new JobEntry(
        job.name(),
        job.queryId(),
        job.user(),
        job.submitted(),
        job.state(),
        epoch,
        job.holder(),
        Progress.NONE,
        null,
        null);
  }

  @Test
  void theCommitThatCancelsAJobReleasesItsClaim() throws Exception {
    first.run(SUBMIT);
    first.nextPlan();
    var claim = new WriteClaim("nightly", Instant.now().plus(Duration.ofHours(1)), true);
    second.catalog.commit(newest -> claim.on(new TableName("public", "digest"), newest));
    second.change("nightly", job -> job.runningOn(new Peer("gone", 1, "127.0.0.1", 1)));

    second.run("CANCEL JOB nightly");

    assertThat(second.catalog.snapshot().containsAny("claim/")).isFalse();
  }

  @Test
  void aRunThatLearnsLateOfItsOwnCommitEndsAsFinished() throws Exception {
    first.run(SUBMIT);
    ScriptedCoordinator.Plan plan = first.nextPlan();
    first.change("nightly", JobEntry::committed);
    plan.end.completeExceptionally(JobEntry.superseded());

    await()
        .untilAsserted(
            () ->
                assertThat(first.queries())
                    .filteredOn(query -> query.job() != null)
                    .extracting(QueryInfo::state)
                    .containsExactly(QueryInfo.State.FINISHED));
  }

  @Test
  void aRunKeepsNoCopyOfOtherJobsOrOfWhatIsUnchanged() throws Exception {
    second.run(SUBMIT.replace("nightly", "earlier"));
    first.run(SUBMIT);

    CatalogView own = ((JobCaller) first.nextPlan().submitter).work().catalog();

    assertThat(own.list(JobEntry.KEYSPACE)).isEmpty();
    assertThat(own.list(JobDefinition.KEYSPACE)).isEmpty();
    assertThat(own.require(Keyspace.SCHEMAS, "public"))
        .isSameAs(new CatalogView(first.catalog.cached()).require(Keyspace.SCHEMAS, "public"));
  }

  @Test
  void aRestoredJobDoesNotReadTheOriginalStoresAudit() throws Exception {
    first.run("CREATE USER ana");
    first.run("SUBMIT JOB nightly AS CREATE TABLE copied AS SELECT sql FROM system.audit");
    CatalogSnapshot backup = first.catalog.snapshot();
    assertThat(new CatalogView(backup).require(JobDefinition.KEYSPACE, "nightly").files())
        .isNotEmpty();

    var restored = new CatalogView(backup.with(JobRestore.pauseAll(backup)));

    assertThat(restored.require(JobDefinition.KEYSPACE, "nightly").files()).isEmpty();
  }

  @Test
  void aCeilingSoonKeepsUpWithAnswersThatComeAtOnce() {
    first.run(SUBMIT);
    var catalog = new CatalogView(first.catalog.snapshot());
    var budget =
        new JobBudget(
            first.job("nightly"),
            new ModelSettings.Budget(400, Long.MAX_VALUE, Double.MAX_VALUE),
            catalog);
    long spent = 0;
    for (int renewal = 0; renewal < 4; renewal++) {
      budget.renewal(catalog).ifPresent(ceiling -> budget.write(catalog, ceiling));
      budget.written(catalog);
      var one = new Amount(1, 0, 0);
      spent = 400 - budget.deductions(new Amount(400 - spent, 0, 0), one).withheld().calls();
      budget.deductions(new Amount(400 - spent, 0, 0), one);
    }
    assertThat(spent).isGreaterThan(300);
  }

  @Test
  void aCeilingLeavesHalfOfTheBudgetUnlessOneRequestNeedsMore() {
    first.run(SUBMIT);
    var catalog = new CatalogView(first.catalog.snapshot());
    var budget =
        new JobBudget(
            first.job("nightly"),
            new ModelSettings.Budget(Long.MAX_VALUE, Long.MAX_VALUE, 60),
            catalog);
    var left = new Amount(0, 0, 60);

    budget.deductions(left, new Amount(0, 0, 20));
    assertThat(budget.renewal(catalog)).hasValue(new Amount(0, 0, 30));

    budget.deductions(left, new Amount(0, 0, 45));
    assertThat(budget.renewal(catalog)).hasValue(new Amount(0, 0, 45));
  }

  @Test
  void aNameIsNoReceiptAnHourAfterItsCommit() throws Exception {
    first.run(SUBMIT);
    first.nextPlan().end.complete(null);
    await().until(() -> first.job("nightly").state() == JobEntry.State.COMMITTED);

    first.change("nightly", job -> endedAt(job, Instant.now().minus(Duration.ofMinutes(55))));
    first.run(SUBMIT);

    first.change("nightly", job -> endedAt(job, Instant.parse("2026-03-04T02:40:00.5Z")));
    assertThatThrownBy(() -> first.run(SUBMIT))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state().code()).isEqualTo("42710"))
        .hasMessageContainingAll("2026-03-04T02:40:00Z", "SCHEDULE");
  }

  private static JobEntry endedAt(JobEntry job, Instant time) {
    return new JobEntry(
        job.name(),
        job.queryId(),
        job.user(),
        job.submitted(),
        job.state(),
        job.epoch(),
        job.holder(),
        job.progress(),
        null,
        time);
  }
}
