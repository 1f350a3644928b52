package dev.lanternfish.store.catalog;

import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.Colleagues.Colleague;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers this process's commits into batches, and takes each to a leader or to its own writer.
 * Thread-safe.
 */
final class CommitQueue {
  /** A batch that leaders fail to serve so often races them, and so gets an error of its own. */
  private static final int MOST_UNSERVED_OFFERS = 2;

  private final LogReader reader;
  private final LogWriter writer;
  private final Sleeper clock;
  private final Supplier<CatalogSnapshot> read;

  /** The newest batch for each key that is added to, and for other commits. Guarded by this. */
  private final Map<Optional<String>, Batch> gathering = new HashMap<>();

  private volatile @Nullable Follower follower;

  CommitQueue(LogReader reader, LogWriter writer, Sleeper clock, Supplier<CatalogSnapshot> read) {
    this.reader = reader;
    this.writer = writer;
    this.clock = clock;
    this.read = read;
  }

  void forwardWith(Follower follower) {
    this.follower = follower;
  }

  /** See {@link Catalog#commit} and {@link Catalog#add}. */
  CatalogSnapshot commit(@Nullable String key, Batch.Member member) {
    if (join(key, member) instanceof Journey journey) {
      try {
        EntryRace.puttingOffInterrupts(journey::make);
      } catch (RuntimeException | Error e) {
        journey.batch.abandon(e);
      } finally {
        forget(journey.batch);
      }
    }
    return member.outcome();
  }

  /** Null if the member has joined a batch that another thread sees to. */
  private synchronized @Nullable Journey join(@Nullable String key, Batch.Member member) {
    if (gathering.get(Optional.ofNullable(key)) instanceof Batch open && open.add(member)) {
      return null;
    }
    var journey = new Journey(key);
    journey.batch.add(member);
    gathering.put(Optional.ofNullable(key), journey.batch);
    return journey;
  }

  private synchronized void forget(Batch batch) {
    gathering.remove(Optional.ofNullable(batch.key()), batch);
  }

  /** One batch's way into the log. */
  private final class Journey {
    private final Batch batch;
    private volatile int unserved;

    Journey(@Nullable String key) {
      batch = new Batch(key, new RetryDeadline(clock), reader::cached, () -> leader().isPresent());
    }

    private Optional<Colleague> leader() {
      return Optional.ofNullable(follower)
          .filter(_ -> unserved < MOST_UNSERVED_OFFERS)
          .flatMap(Follower::leader);
    }

    void make() {
      boolean slow = false;
      while (!batch.hasEnded()) {
        if (follower instanceof Follower via && leader().orElse(null) instanceof Colleague leader) {
          Follower.Attempt attempt = via.offer(leader, batch, slow);
          slow |= attempt.wasLate();
          batch.hear(attempt.verdict());
          if (!attempt.wasServed() && !batch.hasEnded()) {
            unserved++;
            catchUp();
          }
        } else {
          writer.serve(batch);
        }
      }
    }

    /** The leader may have lacked the entries that this process does. */
    private void catchUp() {
      try {
        var _ = EntryRace.untilAnswered(batch.patience(), read);
      } catch (RuntimeException e) {
        batch.hear(new Proposer.Failed(e));
      }
    }
  }
}
