package dev.lanternfish.core.model;

import java.time.Duration;

/**
 * How long a model's answers stay in the store, through changes of its cache_ttl. A later answer
 * never goes before an earlier one, so none outlives its replacement. See journal/answer-expiry.md.
 *
 * @param earlierTtlMillis the longest earlier setting whose answers may still be alive
 * @param earlierUntilMillis when the last of those expires
 * @param usableSinceMillis an older answer is never used, since its replacement may be deleted
 * @param changedAtMillis when the present setting was made
 * @param cutBeforeMillis an older answer goes by the present setting alone, once that has settled
 */
public record AnswerLifetime(
    long ttlMillis,
    long earlierTtlMillis,
    long earlierUntilMillis,
    long usableSinceMillis,
    long changedAtMillis,
    long cutBeforeMillis) {
  /** How long after its cache_ttl an answer is kept, for the statements that began in time. */
  public static final long GRACE_MILLIS = Duration.ofDays(1).toMillis();

  /** How long a lowered setting can be taken back at no loss. */
  private static final long SETTLING_MILLIS = Duration.ofDays(3).toMillis();

  /** Each answer has just the expiry that it was written with. */
  public static final AnswerLifetime AS_WRITTEN =
      new AnswerLifetime(Long.MIN_VALUE / 2, 0, 0, 0, 0, 0);

  public static AnswerLifetime of(Duration ttl) {
    return new AnswerLifetime(ttl.toMillis(), 0, 0, 0, 0, 0);
  }

  /** When an answer of that date may be deleted, if it was written with that expiry. */
  public long expiry(long dateMillis, long writtenMillis) {
    return Math.min(longestExpiry(dateMillis, writtenMillis), cutAt(dateMillis));
  }

  /** The same if the present setting does not last. This is the one to write. */
  public long longestExpiry(long dateMillis, long writtenMillis) {
    long earlier = Math.min(dateMillis + earlierTtlMillis + GRACE_MILLIS, earlierUntilMillis);
    return Math.max(writtenMillis, Math.max(earlier, dateMillis + ttlMillis + GRACE_MILLIS));
  }

  /** Whether an answer of unknown date, which was written with that expiry, is worth a look. */
  public boolean mayHaveExpired(long writtenMillis, long nowMillis) {
    long likelyDate = writtenMillis - Math.max(ttlMillis, earlierTtlMillis) - GRACE_MILLIS;
    return writtenMillis <= nowMillis
        || (nowMillis < earlierUntilMillis && cutAt(likelyDate) <= nowMillis);
  }

  private long cutAt(long dateMillis) {
    return dateMillis < cutBeforeMillis
        ? Math.max(changedAtMillis + SETTLING_MILLIS, dateMillis + ttlMillis) + GRACE_MILLIS
        : Long.MAX_VALUE;
  }

  /** Cuts nothing short that a job of that time may read, under the setting that it began with. */
  public AnswerLifetime sparingJobOf(long submittedMillis) {
    boolean hasThisSetting = submittedMillis > changedAtMillis + GRACE_MILLIS;
    return new AnswerLifetime(
        ttlMillis,
        earlierTtlMillis,
        earlierUntilMillis,
        usableSinceMillis,
        changedAtMillis,
        hasThisSetting ? Math.min(cutBeforeMillis, submittedMillis - ttlMillis - GRACE_MILLIS) : 0);
  }

  public AnswerLifetime changedTo(Duration ttl, long nowMillis) {
    long longest =
        nowMillis < earlierUntilMillis ? Math.max(ttlMillis, earlierTtlMillis) : ttlMillis;
    boolean settled = cutBeforeMillis > 0 && nowMillis >= changedAtMillis + SETTLING_MILLIS;
    long until = Math.max(earlierUntilMillis, nowMillis + ttlMillis + GRACE_MILLIS);
    return new AnswerLifetime(
        ttl.toMillis(),
        longest,
        until,
        Math.max(usableSinceMillis, nowMillis - (settled ? ttlMillis : longest) - GRACE_MILLIS + 1),
        nowMillis,
        until);
  }
}
