package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.store.InMemoryStore;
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
    assertThat(new Draft(second.catalog.snapshot()).list(Keyspace.RELATIONS)).isEmpty();
  }

  @Test
  void aResumeCountsWhatTheCancelledRunHasNotSavedYet() throws Exception {
    first.run("ALTER ROLE admin SET max_model_calls = 600");
    first.run(SUBMIT);
    first.nextPlan().calls = 450;
    second.change("nightly", job -> job.stoppedBy(Activity.cancelledByUser()));

    second.run("RESUME JOB nightly");

    assertThat(second.nextPlan().context.models().budget().calls()).isEqualTo(150);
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
