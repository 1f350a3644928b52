package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.Proposer.Again;
import dev.lanternfish.store.catalog.Proposer.Decline;
import dev.lanternfish.store.catalog.Proposer.Failed;
import dev.lanternfish.store.catalog.Proposer.Proposal;
import dev.lanternfish.store.catalog.Proposer.Stands;
import dev.lanternfish.store.catalog.Proposer.Verdict;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the log, with one entry for all the proposers that are waiting. It sends an entry only
 * once the one before is confirmed. Thread-safe.
 */
final class LogWriter {
  private static final int MOST_PROPOSERS = 64;

  private final ObjectStore store;
  private final LogReader reader;
  private final EntryRace races;
  private final Turns turns;
  private final Sleeper sleeper;
  private final Supplier<CatalogSnapshot> read;
  private final UUID writer = UUID.randomUUID();
  private final Deque<Proposer> waiting = new ConcurrentLinkedDeque<>();
  private final Set<Proposer> unfinished = ConcurrentHashMap.newKeySet();
  private final ReentrantLock writing = new ReentrantLock();

  private volatile Combiner combiner = Combiner.NONE;

  /** Null unless this process has colleagues. */
  private volatile @Nullable Consumer<CatalogSnapshot> announce;

  /** How the last round ended. Guarded by the writing lock. */
  private LastRound last = LastRound.OTHER;

  private enum LastRound {
    LOST_RACE,
    HAD_OLD_BASE,
    OTHER
  }

  LogWriter(
      ObjectStore store,
      LogReader reader,
      EntryRace races,
      Turns turns,
      Sleeper sleeper,
      Supplier<CatalogSnapshot> read) {
    this.store = store;
    this.reader = reader;
    this.races = races;
    this.turns = turns;
    this.sleeper = sleeper;
    this.read = read;
  }

  void combineWith(Combiner combiner) {
    this.combiner = combiner;
  }

  /** Takes what tells the colleagues of each confirmed entry, and neither blocks nor throws. */
  void announceTo(Consumer<CatalogSnapshot> colleagues) {
    announce = colleagues;
  }

  /** Returns once the proposer has heard its last verdict. This thread may write for others too. */
  void serve(Proposer proposer) {
    unfinished.add(proposer);
    waiting.add(proposer);
    writing.lock();
    try {
      while (unfinished.contains(proposer)) {
        turns.awaitTurn(reader.cached());
        EntryRace.putOffInterrupt();
        runRound();
      }
    } finally {
      writing.unlock();
    }
  }

  private void runRound() {
    // An addition's checks must see every other change of its key.
    List<Proposer> members =
        Stream.generate(waiting::poll)
            .limit(MOST_PROPOSERS)
            .takeWhile(Objects::nonNull)
            .sorted(Comparator.comparing(member -> member.key() != null))
            .toList();
    var round = new Round(members);
    Verdict verdict;
    try {
      verdict = round.run();
    } catch (RuntimeException e) {
      verdict = new Failed(e);
    } catch (Error e) {
      SqlException error = SqlException.from(e);
      verdict = new Failed(round.sent ? EntryRace.unknownOutcome(error.getMessage(), e) : error);
    }
    round.wins.complete(false);
    for (Proposer member : members.reversed()) {
      if (member.hear(round.leftOut.getOrDefault(member, verdict))) {
        waiting.addFirst(member);
      } else {
        unfinished.remove(member);
      }
    }
  }

  /** One attempt at one number. */
  private final class Round {
    private final List<Proposer> members;
    private final Map<Proposer, Verdict> leftOut = new HashMap<>();
    private final List<UUID> proposals = new ArrayList<>();
    private final Map<String, List<JsonNode>> additions = new LinkedHashMap<>();
    private final CompletableFuture<Boolean> wins = new CompletableFuture<>();
    private Change changes = Change.NONE;
    private boolean needsEntry;
    private boolean sent;

    /** Whether the base is from a read that began after the last of the commits did. */
    private boolean fresh;

    Round(List<Proposer> members) {
      this.members = members;
    }

    Verdict run() {
      long start = sleeper.nanoTime();
      CatalogSnapshot base = chooseBase();
      if (!gather(base)) {
        last = LastRound.HAD_OLD_BASE;
        return new Again();
      }
      if (changes.isEmpty() && additions.isEmpty() && !needsEntry) {
        return proposals.isEmpty() || isNewest(base) ? new Stands(base) : new Again();
      }
      reader.expectEntry(base.version() + 1, wins);
      if (!combine(base)) {
        return new Again();
      }
      if (base.lastEntry() == null) {
        EntryRace.untilAnswered(
            patience(),
            () ->
                Heads.create(store, new Head(base.version(), CatalogSnapshot.ABSENT, null, null)));
      }
      Entry entry =
          reader
              .entryAfter(base, changes.and(StoreIdentity.recordWriter(base, writer)))
              .holding(proposals);
      sent = true;
      EntryRace.Won won = races.race(base, entry, wins);
      if (announce instanceof Consumer<CatalogSnapshot> colleagues) {
        colleagues.accept(won.catalog());
      }
      if (!won.entry().id().equals(entry.id())) {
        Metrics.counter("lanternfish.catalog.lost.races").increment();
        last = LastRound.LOST_RACE;
        turns.noteRival();
        return new Again();
      }
      Metrics.counter("lanternfish.catalog.entries").increment();
      turns.won(start);
      checkpointIfDue(won.catalog());
      return new Stands(won.catalog());
    }

    private RetryDeadline patience() {
      return members.getFirst().patience();
    }

    /**
     * Winning the next number proves that the base was the newest, so a read is needed only to make
     * that likely. A process with colleagues hears of nearly every entry, and the loser of a race
     * has just read the head.
     */
    private CatalogSnapshot chooseBase() {
      boolean allSealed = members.stream().filter(Proposer::seal).count() == members.size();
      boolean mayGuess =
          last == LastRound.LOST_RACE
              || (last == LastRound.OTHER && announce != null && store.isRemote());
      last = LastRound.OTHER;
      CatalogSnapshot known = reader.cached();
      if (mayGuess && reader.isLikelyNewest(known) && !races.isUnsettled(known)) {
        return known;
      }
      fresh = allSealed;
      return EntryRace.untilAnswered(patience(), read);
    }

    /** A refusal, or a change of nothing, holds only if no commit was missed. */
    private boolean isNewest(CatalogSnapshot base) {
      return fresh || EntryRace.untilAnswered(patience(), read).version() == base.version();
    }

    /** False if a member knows a later version. */
    private boolean gather(CatalogSnapshot base) {
      for (Proposer member : members) {
        switch (member.propose(base, changes)) {
          case Proposal proposal -> {
            proposals.add(proposal.id());
            needsEntry |= proposal.needsEntry();
            changes = changes.and(proposal.change());
            if (member.key() instanceof String key && !proposal.additions().isEmpty()) {
              additions.computeIfAbsent(key, _ -> new ArrayList<>()).addAll(proposal.additions());
            }
          }
          case Decline.NO_ANSWER -> leftOut.put(member, new Again());
          case Decline.BASE_IS_OLD -> {
            return false;
          }
        }
      }
      return true;
    }

    /** False if a key's additions failed. The other members may have built on their changes. */
    private boolean combine(CatalogSnapshot base) {
      CatalogSnapshot current = base.with(changes);
      Map<String, RuntimeException> failures = new ConcurrentHashMap<>();
      List<Change> combined =
          Requests.map(
              additions.entrySet(),
              group -> {
                try {
                  return combiner.combine(current, group.getKey(), group.getValue());
                } catch (RuntimeException e) {
                  failures.put(group.getKey(), e);
                  return Change.NONE;
                }
              });
      changes = combined.stream().reduce(changes, Change::and);
      // The files of a base that has been replaced may have been collected.
      if (!failures.isEmpty() && isNewestNow(base)) {
        for (Proposer member : members) {
          if (member.key() instanceof String key
              && failures.get(key) instanceof RuntimeException e) {
            leftOut.putIfAbsent(member, new Failed(e));
          }
        }
      }
      return failures.isEmpty();
    }

    private boolean isNewestNow(CatalogSnapshot base) {
      fresh = false;
      return isNewest(base);
    }

    /** With colleagues, all of their commits would wait for it. */
    private void checkpointIfDue(CatalogSnapshot won) {
      if (announce == null || !store.isRemote()) {
        races.checkpointIfDue(won);
      } else if (won.version() % Catalog.CHECKPOINT_INTERVAL == 0) {
        Thread.ofVirtual().name("checkpoint").start(() -> races.checkpointIfDue(won));
      }
    }
  }
}
