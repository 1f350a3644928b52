package dev.lanternfish.engine.job;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.net.Peer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TakeoversTest {
  private static final Peer HOLDER = new Peer("coordinator-0", 1, "localhost", 1);
  private static final Takeovers.View LEADER = new Takeovers.View(true, Set.of(HOLDER));
  private static final Takeovers.View FOLLOWER = new Takeovers.View(false, Set.of(HOLDER));
  private static final JobEntry JOB =
      new JobEntry(
          "nightly",
          "id",
          "ana",
          Instant.EPOCH,
          JobEntry.State.RUNNING,
          1,
          HOLDER,
          Progress.NONE,
          null,
          null);

  private long nanos;
  private final Takeovers takeovers = new Takeovers(() -> nanos);

  private List<JobEntry> dueAfter(int seconds, JobEntry job, Takeovers.View view) {
    List<JobEntry> due = takeovers.due(List.of(job), view);
    for (int second = 0; second < seconds; second++) {
      nanos += SECONDS.toNanos(1);
      due = takeovers.due(List.of(job), view);
    }
    return due;
  }

  @Test
  void aJobThatIsClaimedStays() {
    for (int round = 0; round < 10; round++) {
      assertThat(dueAfter(2, JOB, LEADER)).isEmpty();
      takeovers.answered(HOLDER, List.of(JOB));
    }
  }

  @Test
  void onlyTheLeaderTakesAJobThatALiveHolderStopsClaiming() {
    dueAfter(0, JOB, LEADER);
    JobEntry claimed =
        JOB.withProgress(
            new Progress(0.5, 7, 0, new CallStats(7, 0, 0, 0, 0, 0, 0, 0), Map.of(), 0, null));
    takeovers.answered(HOLDER, List.of(claimed));
    assertThat(dueAfter(4, JOB, LEADER)).isEmpty();
    takeovers.answered(HOLDER, List.of());
    assertThat(dueAfter(2, JOB, FOLLOWER)).isEmpty();
    assertThat(dueAfter(0, JOB, LEADER)).containsExactly(claimed);
  }

  @Test
  void aStoreThatIsSlowForTheLeaderTooExcusesOnlyALiveHolder() {
    for (int round = 0; round < 5; round++) {
      assertThat(dueAfter(3, JOB, LEADER)).isEmpty();
      takeovers.excuseLiveHolders();
    }
    takeovers.refused(HOLDER);
    assertThat(dueAfter(0, JOB, LEADER)).containsExactly(JOB);
  }

  @Test
  void timeSpentFrozenIsNotHeldAgainstTheHolder() {
    dueAfter(0, JOB, LEADER);
    nanos += SECONDS.toNanos(60);
    takeovers.refused(HOLDER);
    assertThat(dueAfter(0, JOB, LEADER)).isEmpty();
    assertThat(dueAfter(1, JOB, LEADER)).containsExactly(JOB);
  }

  @Test
  void aClaimOfAnOldEpochDoesNotCount() {
    JobEntry resumed = JOB.runningOn(HOLDER);
    dueAfter(0, resumed, LEADER);
    dueAfter(4, resumed, LEADER);
    takeovers.answered(HOLDER, List.of(JOB));
    assertThat(dueAfter(2, resumed, LEADER)).containsExactly(resumed);
  }

  @Test
  void anyoneTakesFromADeadHolderButNotAgainIfItTookTheJobBack() {
    dueAfter(0, JOB, FOLLOWER);
    takeovers.refused(HOLDER);
    assertThat(dueAfter(1, JOB, FOLLOWER)).containsExactly(JOB);

    JobEntry takenBack = JOB.runningOn(HOLDER);
    dueAfter(0, takenBack, FOLLOWER);
    takeovers.refused(HOLDER);
    assertThat(dueAfter(60, takenBack, FOLLOWER)).isEmpty();
    assertThat(dueAfter(0, takenBack, LEADER)).containsExactly(takenBack);
  }
}
