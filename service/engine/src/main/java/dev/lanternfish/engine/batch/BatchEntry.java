package dev.lanternfish.engine.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.batch.BatchFile;
import dev.lanternfish.calls.batch.BatchTask.Receipt;
import dev.lanternfish.calls.batch.BatchTask.Report;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.gateway.batch.BatchException.Kind;
import dev.lanternfish.gateway.batch.RemoteBatch;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where one batch stands.
 *
 * @param refusal why it will not be answered
 * @param receipt null until it has been collected or written off
 */
public record BatchEntry(
    String queryId,
    String round,
    String gateway,
    BatchFile file,
    Demand demand,
    Attempt attempt,
    @Nullable String refusal,
    @Nullable Receipt receipt) {
  static final Keyspace<BatchEntry> KEYSPACE = Keyspace.of("batch", BatchEntry.class);

  /** So long after it went missing, a batch that gave no result is no longer looked for. */
  private static final Duration LONGEST_SEARCH = Duration.ofDays(1);

  /** What its job wants of it. This only moves forward. */
  public enum Demand {
    WANTED,
    /** It is to be cancelled, and what it has finished is awaited. */
    WITHDRAWN,
    /** The job no longer waits, and buys its inputs again. */
    ABANDONED
  }

  public enum Phase {
    /** For room in the queue and the budget. */
    WAITING,
    /** The intent is recorded, and a worker may create it. */
    SENDING,
    /** It may have been created. No worker may start on that any more. */
    IN_DOUBT,
    OPEN,
    COLLECTING,
    /** This try has come to nothing. Once its files are deleted, the batch waits again. */
    DISCARDING,
    /** Its answers are stored and billed. */
    DELETING,
    ENDED
  }

  /**
   * The latest try at creating the batch.
   *
   * @param since when the phase began
   * @param trouble why the last step failed, if it did
   * @param absence null unless the steps of this phase have missed the batch or some results
   */
  public record Attempt(
      int number,
      Instant began,
      Phase phase,
      Instant since,
      @Nullable RemoteBatch remote,
      @Nullable String trouble,
      @Nullable Absence absence) {}

  /** The looks that have missed something since it was last seen. */
  public record Absence(Instant since, int looks) {
    private static final int LEAST_LOOKS = 3;

    /** It stops counting once there are enough, so that further looks need no commit. */
    Absence again() {
      return new Absence(since, Math.min(looks + 1, LEAST_LOOKS));
    }

    boolean hasLasted(Duration time, Instant lookedAt) {
      return looks >= LEAST_LOOKS && !lookedAt.isBefore(since.plus(time));
    }
  }

  static BatchEntry waiting(String queryId, String round, String gateway, BatchFile file) {
    var none = new Attempt(0, Instant.EPOCH, Phase.WAITING, Instant.EPOCH, null, null, null);
    return new BatchEntry(queryId, round, gateway, file, Demand.WANTED, none, null, null);
  }

  public static List<BatchEntry> all(CatalogView catalog) {
    return catalog.list(KEYSPACE);
  }

  public static List<BatchEntry> ofJob(CatalogView catalog, String queryId) {
    return catalog.list(KEYSPACE, queryId);
  }

  public BatchOrder order(CatalogView catalog) {
    return BatchOrder.of(catalog, queryId, round).orElseThrow();
  }

  public Phase phase() {
    return attempt.phase;
  }

  public boolean hasEnded() {
    return phase() == Phase.ENDED;
  }

  /** Whether its job has reason to wait for it. */
  public boolean isAwaited() {
    return !hasEnded()
        && demand != Demand.ABANDONED
        && (phase() != Phase.DELETING || attempt.trouble == null);
  }

  /** How many of its inputs were billed, though the job had to go on without their answers. */
  public int paidTwice() {
    return receipt == null
        ? 0
        : receipt.unread() + (demand == Demand.ABANDONED ? receipt.answers() : 0);
  }

  public BatchEntry withDemand(Demand less) {
    return less.compareTo(demand) > 0 && receipt == null
        ? new BatchEntry(queryId, round, gateway, file, less, attempt, refusal, null)
        : this;
  }

  public void put(CatalogView catalog) {
    catalog.put(KEYSPACE, key(), this);
  }

  String key() {
    return Keyspace.path(queryId, file.id());
  }

  String tag() {
    return file.id() + "-" + attempt.number;
  }

  boolean mayBeQueued() {
    return receipt == null
        && (phase() == Phase.SENDING || phase() == Phase.IN_DOUBT || phase() == Phase.OPEN);
  }

  boolean mayYetBeBilled() {
    return mayBeQueued() || (receipt == null && phase() == Phase.COLLECTING);
  }

  /** Whether its last try came to nothing, and its gateway has failed it since or had no room. */
  boolean wasTurnedAway() {
    return attempt.trouble != null && (phase() == Phase.WAITING || phase() == Phase.DISCARDING);
  }

  /**
   * The same requests, for a try at that gateway. If the last try's upload has yet to be deleted,
   * they get a new entry, and the {@link #remnant} keeps this one.
   */
  BatchEntry at(String other) {
    BatchFile same =
        phase() == Phase.WAITING
            ? file
            : file.withId(UUID.nameUUIDFromBytes(tag().getBytes(UTF_8)).toString());
    return new BatchEntry(queryId, round, other, same, demand, attempt, refusal, receipt);
  }

  /** It has no requests, and ends once its upload is deleted. No job waits for that. */
  BatchEntry remnant() {
    return new BatchEntry(
        queryId, round, gateway, file.emptied(), Demand.ABANDONED, attempt, null, null);
  }

  BatchEntry sending(Instant now) {
    return with(new Attempt(attempt.number + 1, now, Phase.SENDING, now, null, null, null));
  }

  BatchEntry in(Phase next, Instant now) {
    return next == phase()
        ? this
        : with(
            new Attempt(
                attempt.number, attempt.began, next, now, attempt.remote, attempt.trouble, null));
  }

  /**
   * What follows from the step of its present phase.
   *
   * @param lag for how long the provider may just not be showing what is missing
   */
  BatchEntry after(Report report, Instant stepBegan, Duration lag, Instant now) {
    if (report.batch() instanceof RemoteBatch remote) {
      return seen(remote, now);
    }
    Kind fault = report.fault();
    BatchEntry noted = fault == null ? this : troubledBy(report.cause());
    boolean lasting = fault == Kind.REFUSED || fault == Kind.MISSING;
    return switch (phase()) {
      case SENDING ->
          fault == Kind.IN_DOUBT
              ? noted.in(Phase.IN_DOUBT, now)
              : (lasting ? refused(report.cause()) : noted).in(Phase.DISCARDING, now);
      case IN_DOUBT, OPEN, COLLECTING -> {
        if (fault == null) {
          yield billed(requireNonNull(report.receipt())).closed(now);
        }
        yield fault == Kind.MISSING ? noted.missed(report, stepBegan, lag, now) : noted;
      }
      case DISCARDING -> fault == null || lasting ? in(Phase.WAITING, now) : noted;
      case DELETING ->
          fault == null || fault == Kind.MISSING ? troubledBy(null).in(Phase.ENDED, now) : noted;
      case WAITING, ENDED -> this;
    };
  }

  /**
   * What has been missing for a whole lag is written off: it is billed by an estimate, and its job
   * goes on. If that is the whole batch, it is still looked for, and nothing of it is deleted.
   */
  private BatchEntry missed(Report report, Instant lookedAt, Duration lag, Instant now) {
    Absence absence = attempt.absence == null ? new Absence(now, 1) : attempt.absence.again();
    BatchEntry noted =
        with(
            new Attempt(
                attempt.number,
                attempt.began,
                phase(),
                attempt.since,
                attempt.remote,
                attempt.trouble,
                absence));
    if (!absence.hasLasted(lag, lookedAt)) {
      return noted;
    }
    if (phase() == Phase.IN_DOUBT) {
      return noted.in(Phase.DISCARDING, now);
    }
    Receipt estimate = requireNonNull(report.receipt());
    BatchEntry lost = noted.refused("its results are gone: " + report.cause());
    return estimate.unread() < file.inputs() || absence.hasLasted(LONGEST_SEARCH, lookedAt)
        ? lost.billed(estimate).closed(now)
        : lost.withDemand(Demand.ABANDONED).billed(estimate);
  }

  private BatchEntry billed(Receipt latest) {
    return new BatchEntry(queryId, round, gateway, file, demand, attempt, refusal, latest);
  }

  private BatchEntry closed(Instant now) {
    return troubledBy(null).in(Phase.DELETING, now);
  }

  private BatchEntry seen(RemoteBatch remote, Instant now) {
    BatchEntry known =
        with(
            new Attempt(attempt.number, attempt.began, phase(), attempt.since, remote, null, null));
    return switch (remote.stage()) {
      case RUNNING, CANCELLING -> known.in(Phase.OPEN, now);
      case ENDED -> known.in(Phase.COLLECTING, now);
      case QUEUE_FULL -> known.troubledBy("its queue is full").in(Phase.DISCARDING, now);
      case INVALID -> known.refused("a batch failed validation").in(Phase.DISCARDING, now);
    };
  }

  BatchEntry refused(@Nullable String cause) {
    return new BatchEntry(queryId, round, gateway, file, demand, attempt, cause, receipt)
        .withDemand(Demand.WITHDRAWN);
  }

  private BatchEntry troubledBy(@Nullable String cause) {
    return with(
        new Attempt(
            attempt.number,
            attempt.began,
            phase(),
            attempt.since,
            attempt.remote,
            cause,
            attempt.absence));
  }

  private BatchEntry with(Attempt next) {
    return new BatchEntry(queryId, round, gateway, file, demand, next, refusal, receipt);
  }
}
