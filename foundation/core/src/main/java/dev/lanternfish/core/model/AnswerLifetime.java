package dev.lanternfish.core.model;

import java.time.Duration;

/**
 * How long a model's answers stay in the store, through changes of its cache_ttl. A later answer
 * never goes before an earlier one, so none outlives its replacement. See journal/answer-expiry.md.
 *
 * @param earlierTtlMillis the longest earlier setting whose answers may still be alive
 * @param earlierUntilMillis when the last of those expires
 * @param usableSinceMillis an older answer is never used, since its replacement may be deleted
 */
public record AnswerLifetime(
    long ttlMillis, long earlierTtlMillis, long earlierUntilMillis, long usableSinceMillis) {
  /** How long after its cache_ttl an answer is kept, for the statements that began in time. */
  public static final long GRACE_MILLIS = Duration.ofDays(1).toMillis();

  /** Each answer has just the expiry that it was written with. */
  public static final AnswerLifetime AS_WRITTEN = new AnswerLifetime(Long.MIN_VALUE / 2, 0, 0, 0);

  public static AnswerLifetime of(Duration ttl) {
    return new AnswerLifetime(ttl.toMillis(), 0, 0, 0);
  }

  /** When an answer of that date may be deleted, if it was written with that expiry. */
  public long expiry(long dateMillis, long writtenMillis) {
    long earlier = Math.min(dateMillis + earlierTtlMillis + GRACE_MILLIS, earlierUntilMillis);
    return Math.max(writtenMillis, Math.max(earlier, dateMillis + ttlMillis + GRACE_MILLIS));
  }

  public AnswerLifetime changedTo(Duration ttl, long nowMillis) {
    long longest =
        nowMillis < earlierUntilMillis ? Math.max(ttlMillis, earlierTtlMillis) : ttlMillis;
    return new AnswerLifetime(
        ttl.toMillis(),
        longest,
        Math.max(earlierUntilMillis, nowMillis + ttlMillis + GRACE_MILLIS),
        Math.max(usableSinceMillis, nowMillis - longest - GRACE_MILLIS + 1));
  }
}
