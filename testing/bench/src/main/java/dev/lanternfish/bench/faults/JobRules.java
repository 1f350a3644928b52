package dev.lanternfish.bench.faults;

import static dev.lanternfish.bench.faults.Violation.Promise.JOBS;
import static java.util.stream.Collectors.groupingBy;

import dev.lanternfish.bench.faults.Event.JobRan;
import dev.lanternfish.bench.faults.Event.JobSeen;
import dev.lanternfish.bench.faults.Event.Outage;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A job always advances: a failure costs it little, and it says why when it stands still. */
record JobRules(History history, Limits limits) {
  /** Longer than any fault and its aftermath. */
  static final double SILENT_SECONDS = 30;

  /** The seconds of the quota that one failure may cost, however much is done. */
  static final int LOST_SECONDS = 2;

  /** Between looks that lie further apart, a job may have given a reason unseen. */
  private static final double LOOK_GAP_SECONDS = 5;

  Stream<Violation> violations() {
    return Stream.concat(
        history.all(JobRan.class).stream().flatMap(job -> boughtTooMuchAgain(job).stream()),
        history.all(JobSeen.class).stream().collect(groupingBy(JobSeen::name)).values().stream()
            .flatMap(looks -> stoodStillInSilence(looks).stream()));
  }

  long repeats(JobRan job) {
    return history.gateway().repeats.getOrDefault(job.tag(), List.of()).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private Optional<Violation> boughtTooMuchAgain(JobRan job) {
    long failures =
        history.all(Outage.class).stream()
            .filter(outage -> outage.overlaps(job.began(), job.ended()))
            .count();
    // One more, for hedges and for a CANCEL JOB.
    long allowed = (failures + 1) * LOST_SECONDS * limits.quota();
    return repeats(job) <= allowed
        ? Optional.empty()
        : Optional.of(
            Violation.of(
                JOBS, "%s bought %d answers again over %d faults", job, repeats(job), failures));
  }

  private static Optional<Violation> stoodStillInSilence(List<JobSeen> looks) {
    JobSeen since = looks.getFirst();
    JobSeen last = since;
    for (JobSeen look : looks) {
      if (look.progress() > since.progress()
          || look.waitingFor() != null
          || look.at() - last.at() > LOOK_GAP_SECONDS) {
        since = look;
      }
      if (look.at() - since.at() > SILENT_SECONDS) {
        return Optional.of(
            Violation.of(JOBS, "no progress and no reason from %s until %s", since, look));
      }
      last = look;
    }
    return Optional.empty();
  }
}
