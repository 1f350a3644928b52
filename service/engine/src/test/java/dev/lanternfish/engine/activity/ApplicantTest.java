package dev.lanternfish.engine.activity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.statement.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicantTest {
  private static final Workload JOB = new Workload("nightly", 1, "ana", true);

  private static TrackedStatement runAfter(Progress saved) {
    return new TrackedStatement("id", "ana", "night", "SELECT 1", saved);
  }

  @Test
  void aJobThatWasTakenOverStillHasItsPlaceWhileItAsksTheLeader() {
    TrackedStatement first = runAfter(Progress.NONE);
    new Applicant(first, JOB).place();

    TrackedStatement second = runAfter(first.progress());
    new Applicant(second, JOB).hold(Admission.WAIT);

    assertThat(second.progress().placed()).isTrue();
  }

  @Test
  void aJobHasNoPlaceBeforeItGetsOneOrAfterItIsResumed() {
    TrackedStatement first = runAfter(Progress.NONE);
    var applicant = new Applicant(first, JOB);
    assertThat(first.progress().placed()).isFalse();

    applicant.place();

    assertThat(runAfter(first.progress().withoutPlace()).progress().placed()).isFalse();
  }

  /** A job keeps its place, for its successor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStatementThatLosesItsPlaceIsHeldAndClaimsAnother(boolean job) {
    var applicant = new Applicant(runAfter(Progress.NONE), new Workload("nightly", 1, "ana", job));
    applicant.place();

    applicant.loseItsPlace(Admission.WAIT);

    assertThat(applicant.use("nightly").queued()).isEqualTo(job ? 0 : 1);
    assertThat(applicant.lacksPlace()).isEqualTo(!job);
  }
}
