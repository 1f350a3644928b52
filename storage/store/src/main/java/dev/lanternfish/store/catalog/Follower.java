package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.Colleagues.Colleague;
import dev.lanternfish.store.catalog.Messages.News;
import dev.lanternfish.store.catalog.Messages.Offer;
import dev.lanternfish.store.catalog.Messages.Outcome;
import dev.lanternfish.store.catalog.Messages.Response;
import dev.lanternfish.store.catalog.Messages.Result;
import dev.lanternfish.store.catalog.Messages.Summons;
import dev.lanternfish.store.catalog.Messages.Writes;
import dev.lanternfish.store.catalog.Proposer.Again;
import dev.lanternfish.store.catalog.Proposer.Failed;
import dev.lanternfish.store.catalog.Proposer.Proposal;
import dev.lanternfish.store.catalog.Proposer.Stands;
import dev.lanternfish.store.catalog.Proposer.Verdict;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits and reads through the first senior colleague that has not lately failed to. Whatever a
 * leader does not do in time, this process can do itself. Thread-safe.
 */
final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  private final Colleagues colleagues;
  private final CatalogLog log;
  private final LogReader reader;
  private final EntryRace races;
  private final Reports reports;
  private final RoundTrips roundTrips;
  private final Sleeper clock;
  private final Watch watch;
  private final Map<UUID, OpenOffer> offers = new ConcurrentHashMap<>();
  private final Set<Colleague> suspects = ConcurrentHashMap.newKeySet();
  private final LeaderReads<CatalogSnapshot> reads =
      new LeaderReads<>(() -> leader().flatMap(this::readThrough));

  Follower(
      Colleagues colleagues,
      CatalogLog log,
      LogReader reader,
      EntryRace races,
      Reports reports,
      RoundTrips roundTrips,
      Watch watch) {
    this.colleagues = colleagues;
    this.log = log;
    this.reader = reader;
    this.races = races;
    this.reports = reports;
    this.roundTrips = roundTrips;
    clock = roundTrips.clock();
    this.watch = watch;
  }

  /** Takes what is done on hearing that another process has written an entry. */
  void listen(Runnable onEntry) {
    colleagues.answer(
        Messages.PROPOSE,
        (_, summons) ->
            offers.get(summons.offer()) instanceof OpenOffer offer
                ? offer.handOver(summons)
                : declined());
    colleagues.answer(
        Messages.LEARN,
        (_, news) -> {
          onEntry.run();
          return reports.learn(news, reader.cached()).isPresent();
        });
  }

  /** Empty if this process is to use the store itself. */
  Optional<Colleague> leader() {
    return colleagues.seniors().stream().filter(each -> !suspects.contains(each)).findFirst();
  }

  /** A version with every commit acknowledged before the call, if a leader gives one in time. */
  Optional<CatalogSnapshot> read() {
    return reads.get();
  }

  private Optional<CatalogSnapshot> readThrough(Colleague leader) {
    CatalogSnapshot known = reader.cached();
    Optional<News> news = watch.awaitLeader(leader, leader.call(Messages.READ, known.version()));
    if (news.isEmpty()) {
      suspect(leader);
      return Optional.empty();
    }
    roundTrips.add(news.get().roundTripNanos());
    return reports.learn(news.get(), known);
  }

  /**
   * What became of one offer.
   *
   * @param wasLate whether a proposal was made, and the leader had gone on without it
   */
  record Attempt(Verdict verdict, boolean wasServed, boolean wasLate) {}

  /** Offers a batch once. When this returns, the batch has no open proposal. */
  Attempt offer(Colleague leader, Batch batch, boolean slow) {
    var open = new OpenOffer(batch);
    UUID id = UUID.randomUUID();
    offers.put(id, open);
    Optional<Result> result;
    try {
      result =
          open.await(
              leader,
              leader.call(
                  Messages.OFFER, new Offer(id, batch.key(), reader.cached().version(), slow)));
    } finally {
      offers.remove(id);
      open.response.complete(declined());
    }
    Outcome outcome = result.map(Result::outcome).orElse(Outcome.UNKNOWN);
    if (outcome == Outcome.UNKNOWN) {
      suspect(leader);
    }
    Verdict verdict =
        switch (outcome) {
          case AGAIN, SKIPPED, FAILED -> new Again();
          case STANDS, UNKNOWN -> open.resolve(result.map(Result::news));
        };
    return new Attempt(
        verdict,
        outcome == Outcome.STANDS || outcome == Outcome.AGAIN,
        outcome == Outcome.SKIPPED && open.made != null);
  }

  /** Passes over a leader until it has answered a read in time, or is a senior no more. */
  private void suspect(Colleague leader) {
    if (suspects.add(leader)) {
      LOG.info("Not committing or reading through {} until it answers in time", leader);
      Metrics.counter("lanternfish.catalog.leaders.passed.over").increment();
      Thread.ofVirtual()
          .name("probe-leader")
          .start(
              () -> {
                try {
                  do {
                    clock.sleep(roundTrips.patience());
                  } while (colleagues.seniors().contains(leader) && !answersInTime(leader));
                } finally {
                  suspects.remove(leader);
                }
              });
    }
  }

  private boolean answersInTime(Colleague leader) {
    var reply = leader.call(Messages.READ, reader.cached().version());
    return watch.awaitLeader(leader, reply).isPresent();
  }

  private Response declined() {
    return new Response(
        reader.cached().version(), null, reports.pack(Change.NONE), List.of(), false);
  }

  /** An offer gets at most one proposal. The thread that made the offer makes that too. */
  private final class OpenOffer {
    private record Made(CatalogSnapshot base, Proposal proposal) {}

    private final Batch batch;
    private final CompletableFuture<Summons> summons = new CompletableFuture<>();
    private final CompletableFuture<Response> response = new CompletableFuture<>();
    private @Nullable Made made;

    OpenOffer(Batch batch) {
      this.batch = batch;
    }

    Response handOver(Summons arrived) {
      return summons.complete(arrived) ? response.join() : declined();
    }

    /** Empty if the leader gives no result in time. */
    Optional<Result> await(Colleague leader, CompletableFuture<Result> result) {
      var _ = watch.awaitLeader(leader, CompletableFuture.anyOf(result, summons));
      if (result.isDone() || !summons.isDone()) {
        return Watch.answer(result);
      }
      response.complete(answer(summons.join()));
      return watch.awaitLeader(leader, result);
    }

    private Response answer(Summons asked) {
      try {
        if (reports.learn(asked.base(), reader.cached()).orElse(null)
                instanceof CatalogSnapshot base
            && batch.propose(base, reports.unpack(asked.earlier())) instanceof Proposal proposal) {
          Writes change = reports.pack(proposal.change());
          var answer =
              new Response(
                  base.version(),
                  proposal.id(),
                  change,
                  proposal.additions(),
                  proposal.needsEntry());
          made = new Made(base, proposal);
          return answer;
        }
      } catch (Error e) {
        // Nothing has been sent, so the commits have plainly failed.
        batch.hear(new Failed(SqlException.from(e)));
      }
      return declined();
    }

    /** Takes the version in which the leader says that the proposal stands, if it has said so. */
    Verdict resolve(Optional<News> news) {
      if (made == null) {
        return new Again();
      }
      CatalogSnapshot base = made.base;
      if (news.flatMap(told -> reports.learn(told, base)).orElse(null)
          instanceof CatalogSnapshot confirmed) {
        return new Stands(confirmed);
      }
      if (made.proposal.isEmpty()) {
        return new Again();
      }
      // Only the confirmed entry of its number tells whether the proposal has landed.
      List<Entry> since = log.recent().leadingTo(reader.cached(), base.version());
      EntryRace.Won won;
      try {
        won =
            since.isEmpty()
                ? races.settle(base)
                : new EntryRace.Won(since.getFirst(), log.apply(since.getFirst(), base));
      } catch (SqlException e) {
        return new Failed(e);
      }
      return won.entry().holds(made.proposal.id()) ? new Stands(won.catalog()) : new Again();
    }
  }
}
