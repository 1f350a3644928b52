package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.Colleagues.Colleague;
import dev.lanternfish.store.catalog.Messages.Offer;
import dev.lanternfish.store.catalog.Messages.Outcome;
import dev.lanternfish.store.catalog.Messages.Response;
import dev.lanternfish.store.catalog.Messages.Result;
import dev.lanternfish.store.catalog.Messages.Summons;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits and reads for the colleagues who ask. It serves whoever takes it for the leader, and
 * passes nothing on.
 */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  private final LogWriter writer;
  private final Reports reports;
  private final Watch watch;
  private final Sleeper clock;

  Leader(LogWriter writer, Reports reports, Watch watch, Sleeper clock) {
    this.writer = writer;
    this.reports = reports;
    this.watch = watch;
    this.clock = clock;
  }

  /** Takes the way to read the catalog from the store. */
  void serve(Colleagues colleagues, ObjectStore store, Supplier<CatalogSnapshot> read) {
    Map<Colleague, Long> skippedAt = new ConcurrentHashMap<>();
    colleagues.answer(Messages.PING, (_, _) -> true);
    colleagues.answer(Messages.READ, (_, known) -> reports.news(read.get(), known));
    colleagues.answer(Messages.PING_STORE, (_, _) -> store.get(CatalogLog.entryKey(1)).isPresent());
    colleagues.answer(
        Messages.OFFER,
        (origin, offer) -> {
          var guest = new Guest(origin, offer, skippedAt);
          EntryRace.puttingOffInterrupts(() -> writer.serve(guest));
          return guest.result();
        });
    writer.announceTo(
        won -> {
          var others = colleagues.others();
          skippedAt.keySet().retainAll(others);
          if (!others.isEmpty()) {
            var news = reports.news(won, won.version() - 1);
            for (Colleague other : others) {
              var _ = other.call(Messages.LEARN, news);
            }
          }
        });
  }

  /** The commits of one offer. Their functions stay with their origin, which is called back. */
  private final class Guest implements Proposer {
    private final Colleague origin;
    private final Offer offer;
    private final long arrivedAt = clock.nanoTime();
    private final RetryDeadline patience = new RetryDeadline(clock);

    /**
     * When each colleague last failed to answer. Its other offers until then are not waited for.
     */
    private final Map<Colleague, Long> skippedAt;

    private long known;
    private boolean skipped;
    private Verdict verdict = new Again();

    Guest(Colleague origin, Offer offer, Map<Colleague, Long> skippedAt) {
      this.origin = origin;
      this.offer = offer;
      this.skippedAt = skippedAt;
      known = offer.version();
    }

    @Override
    public @Nullable String key() {
      return offer.key();
    }

    @Override
    public RetryDeadline patience() {
      return patience;
    }

    @Override
    public boolean seal() {
      return false;
    }

    @Override
    public Reply propose(CatalogSnapshot base, Change earlier) {
      if (skippedAt.get(origin) instanceof Long at && arrivedAt - at < 0) {
        return Decline.NO_ANSWER;
      }
      var summons = new Summons(offer.id(), reports.news(base, known), reports.pack(earlier));
      CompletableFuture<Response> reply = origin.call(Messages.PROPOSE, summons);
      Response response =
          (offer.slow()
                  ? watch.awaitSlowFollower(origin, reply)
                  : watch.awaitFollower(origin, reply))
              .orElse(null);
      if (response == null) {
        skippedAt.put(origin, clock.nanoTime());
        skipped = true;
        return Decline.NO_ANSWER;
      }
      if (response.proposal() == null) {
        skipped = response.version() <= base.version();
        return skipped ? Decline.NO_ANSWER : Decline.BASE_IS_OLD;
      }
      known = base.version();
      return new Proposal(
          response.proposal(),
          reports.unpack(response.change()),
          response.additions(),
          response.needsEntry());
    }

    @Override
    public boolean hear(Verdict verdict) {
      this.verdict = verdict;
      return false;
    }

    Result result() {
      return switch (verdict) {
        case Stands(CatalogSnapshot catalog) ->
            new Result(Outcome.STANDS, reports.news(catalog, known));
        case Again _ -> new Result(skipped ? Outcome.SKIPPED : Outcome.AGAIN, null);
        case Failed(RuntimeException error) -> {
          LOG.debug("Could not commit for {}", origin, error);
          yield new Result(isUnknown(error) ? Outcome.UNKNOWN : Outcome.FAILED, null);
        }
      };
    }
  }

  private static boolean isUnknown(RuntimeException error) {
    return !(error instanceof SqlException known)
        || known.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
  }
}
