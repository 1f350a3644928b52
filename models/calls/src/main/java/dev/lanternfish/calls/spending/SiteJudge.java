package dev.lanternfish.calls.spending;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one call site's troubles fail its statement. No owner can tell alone: its key may be
 * the only stale one, and it sees only its share of the rows.
 */
final class SiteJudge {
  /** So many failed rows with no answer among them put the question itself in doubt. */
  private static final int FAILED_ROWS_BEFORE_DOUBT = 100;

  /** A job that ends with fewer may just have met a few texts that are always refused. */
  private static final int FAILED_ROWS_OF_A_WHOLE_JOB = 20;

  /** A gateway that refuses nine requests in ten passes a job's test once in 40,000 times. */
  private static final int REFUSED_PROBES_OF_A_JOB = 100;

  private static final int REFUSED_PROBES = 10;

  /**
   * A refused worker gives up its shards, and so many must be refused before all are taken to be.
   */
  private static final int OPINIONS = 3;

  private static final long JOB_AWAITS_OPINIONS = SECONDS.toNanos(30);
  private static final long AWAITS_OPINIONS = SECONDS.toNanos(5);

  /** A site that had a reply this recently works. */
  private static final long RECENT = SECONDS.toNanos(2);

  /** How long an interactive statement waits out an outage. A job waits for ever. */
  private static final long PATIENCE = SECONDS.toNanos(10);

  private final boolean job;
  private final Map<String, Long> refusedProbesByWorker = new HashMap<>();
  private long answers;
  private long replies;
  private long failedRowsForgiven;
  private long workedAt = Long.MIN_VALUE / 2;
  private OptionalLong stuckSince = OptionalLong.empty();
  private Health.@Nullable Trouble trouble;
  private boolean inDoubt;

  SiteJudge(boolean job) {
    this.job = job;
  }

  /** Takes in one worker's news. Returns why the statement must fail, if it must. */
  @Nullable String judge(
      String worker, Health news, List<Health> all, List<Health> live, int workers, long now) {
    noteProgress(all, now);
    long allAnswers = all.stream().mapToLong(Health::answers).sum();
    // A lost owner's failures come back from the store, and nobody counts them again.
    long failedInARow =
        (allAnswers == 0 ? all : live).stream().mapToLong(Health::failedInARow).sum();
    failedRowsForgiven =
        allAnswers > answers ? failedInARow : Math.min(failedRowsForgiven, failedInARow);
    answers = allAnswers;
    inDoubt = failedInARow - failedRowsForgiven >= FAILED_ROWS_BEFORE_DOUBT;
    if (inDoubt && isHopeless(live)) {
      Health worst = Collections.max(live, Comparator.comparingLong(Health::failedInARow));
      return "%d inputs in a row failed, so the model or the question is at fault: %s"
          .formatted(failedInARow, worst.lastFailure());
    }
    if (news.trouble() instanceof Health.Trouble own && own.refusedProbes() > 0) {
      refusedProbesByWorker.put(worker, own.refusedProbes());
    }
    trouble =
        live.stream()
            .map(Health::trouble)
            .filter(Objects::nonNull)
            .max(Comparator.comparing(Health.Trouble::kind))
            .orElse(null);
    if (trouble == null || trouble.kind() == Health.Kind.THROTTLED) {
      return null;
    }
    long stuck = now - stuckSince.orElse(now);
    stuckSince = OptionalLong.of(now - stuck);
    if (trouble.kind() == Health.Kind.OUTAGE) {
      return job || stuck < PATIENCE
          ? null
          : "gateway \"%s\" has been unavailable for 10 s: %s"
              .formatted(trouble.gateway(), trouble.cause());
    }
    boolean worksElsewhere = now - workedAt < RECENT || live.stream().anyMatch(Health::busy);
    return !worksElsewhere && isRefusedForAll(trouble, workers, stuck) ? trouble.cause() : null;
  }

  /**
   * Why a job that has ended must not commit: its question has never had an answer. Cut-offs speak
   * against the cap and not against the texts, so two are enough.
   */
  static Optional<String> judgeAtEnd(List<Health> all) {
    List<Health> failing = all.stream().filter(owner -> owner.failedRows() > 0).toList();
    long failed = failing.stream().mapToLong(Health::failedRows).sum();
    boolean cutOff =
        failing.stream().allMatch(owner -> owner.standing() == Health.Standing.ALWAYS_CUT_OFF);
    if (failed < (cutOff ? 2 : FAILED_ROWS_OF_A_WHOLE_JOB)
        || all.stream().anyMatch(owner -> owner.answers() > 0)
        || failing.stream().anyMatch(owner -> owner.standing() == Health.Standing.SOUND)) {
      return Optional.empty();
    }
    return Optional.of(
        "all %d inputs failed, so the model or the question is at fault: %s"
            .formatted(failed, failing.getFirst().lastFailure()));
  }

  boolean isInDoubt() {
    return inDoubt;
  }

  Optional<String> waitingFor() {
    return Optional.ofNullable(trouble).map(Health.Trouble::describe);
  }

  private void noteProgress(List<Health> all, long now) {
    long allReplies = all.stream().mapToLong(Health::replies).sum();
    if (allReplies > replies) {
      replies = allReplies;
      workedAt = now;
      stuckSince = OptionalLong.empty();
      refusedProbesByWorker.clear();
    }
  }

  private static boolean isHopeless(List<Health> owners) {
    return owners.stream().anyMatch(owner -> owner.failedInARow() > 0)
        && owners.stream()
            .allMatch(owner -> owner.failedInARow() == 0 || owner.check() == Health.Check.FAILED);
  }

  private boolean isRefusedForAll(Health.Trouble refusal, int workers, long stuck) {
    long refusedProbes = refusedProbesByWorker.values().stream().mapToLong(Long::longValue).sum();
    return refusedProbes >= (job ? REFUSED_PROBES_OF_A_JOB : REFUSED_PROBES)
        && (refusal.kind() == Health.Kind.QUESTION_REFUSED
            || refusedProbesByWorker.size() >= Math.min(OPINIONS, workers)
            || stuck > (job ? JOB_AWAITS_OPINIONS : AWAITS_OPINIONS));
  }
}
