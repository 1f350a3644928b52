package dev.lanternfish.store.catalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits of this process that wait together. They go into one entry, and each is refused on its
 * own. Any thread may add one, but only one thread at a time may propose them.
 */
final class Batch implements Proposer {
  private static final int MOST_UPDATES = 64;
  private static final int MOST_ADDITIONS = 512;

  /** Its time may have gone on a store that stood still, after which all coordinators race. */
  private static final int MOST_LATE_TRIES = 8;

  /** One caller's commit. */
  static final class Member {
    private final Function<CatalogSnapshot, Change> update;
    private final @Nullable JsonNode addition;

    /** A version that must be followed by an entry, even an empty one, or -1. */
    private final long settles;

    private final CompletableFuture<Verdict> end = new CompletableFuture<>();

    /** From the last proposal. It may rest on other changes in the same entry. */
    private @Nullable RuntimeException refusal;

    Member(Function<CatalogSnapshot, Change> update, @Nullable JsonNode addition) {
      this(update, addition, -1);
    }

    private Member(
        Function<CatalogSnapshot, Change> update, @Nullable JsonNode addition, long settles) {
      this.update = update;
      this.addition = addition;
      this.settles = settles;
    }

    /** Changes nothing, but ends on a later version than the one that was read. */
    static Member settling(CatalogSnapshot read) {
      return new Member(_ -> Change.NONE, null, read.version());
    }

    /** Blocks until its batch has ended. */
    CatalogSnapshot outcome() {
      return switch (end.join()) {
        case Stands(CatalogSnapshot catalog) when refusal == null -> catalog;
        case Stands _ -> throw requireNonNull(refusal);
        case Failed(RuntimeException error) -> throw refusal == null ? error : withoutDoubt(error);
        case Again _ -> throw new Catalog.OutracedException();
      };
    }

    /**
     * It is in no entry, but its refusal may rest on a catalog that is old, or never came to be.
     */
    private static RuntimeException withoutDoubt(RuntimeException error) {
      return SqlException.from(error).state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
          ? StoreException.unclear("nothing was committed, since the store did not answer", error)
          : error;
    }
  }

  private final @Nullable String key;
  private final RetryDeadline patience;
  private final Supplier<CatalogSnapshot> cached;
  private final BooleanSupplier hasLeader;
  private final List<Member> members = new ArrayList<>();
  private int lateTries;
  private boolean sealed;
  private volatile boolean ended;

  Batch(
      @Nullable String key,
      RetryDeadline patience,
      Supplier<CatalogSnapshot> cached,
      BooleanSupplier hasLeader) {
    this.key = key;
    this.patience = patience;
    this.cached = cached;
    this.hasLeader = hasLeader;
  }

  /** False if it takes no more. */
  synchronized boolean add(Member member) {
    return !sealed
        && members.size() < (key == null ? MOST_UPDATES : MOST_ADDITIONS)
        && members.add(member);
  }

  boolean hasEnded() {
    return ended;
  }

  @Override
  public @Nullable String key() {
    return key;
  }

  @Override
  public RetryDeadline patience() {
    return patience;
  }

  @Override
  public synchronized boolean seal() {
    sealed = true;
    return true;
  }

  @Override
  public Reply propose(CatalogSnapshot base, Change earlier) {
    seal();
    if (cached.get().version() > base.version()) {
      return Decline.BASE_IS_OLD;
    }
    CatalogSnapshot current = base.counted().with(earlier);
    Change all = Change.NONE;
    List<JsonNode> additions = new ArrayList<>();
    for (Member member : members) {
      member.refusal = null;
      try {
        Change change = member.update.apply(current);
        SizeLimits.check(current, change);
        current = current.with(change);
        all = all.and(change);
        if (member.addition != null) {
          additions.add(member.addition);
        }
      } catch (RuntimeException e) {
        member.refusal = e;
      }
    }
    boolean needsEntry = members.stream().anyMatch(member -> member.settles >= base.version());
    return new Proposal(UUID.randomUUID(), all, additions, needsEntry);
  }

  @Override
  public boolean hear(Verdict verdict) {
    if (verdict instanceof Again && (!patience.isSpent() || lateTries++ < MOST_LATE_TRIES)) {
      forgetRefusals();
      return !hasLeader.getAsBoolean();
    }
    seal();
    ended = true;
    members.forEach(member -> member.end.complete(verdict));
    return false;
  }

  private synchronized void forgetRefusals() {
    members.forEach(member -> member.refusal = null);
  }

  /** For an error that leaves nobody to find out the outcome. */
  void abandon(Throwable cause) {
    if (!ended) {
      hear(new Failed(EntryRace.unknownOutcome(SqlException.from(cause).getMessage(), cause)));
    }
  }
}
