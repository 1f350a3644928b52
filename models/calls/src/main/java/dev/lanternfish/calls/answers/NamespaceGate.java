package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a namespace's look-ups while their shard's index is loaded from the store. Only a shard
 * that this node owns stays loaded. Another node may be adding to any other, so each look-up there
 * waits for a load that starts after it came.
 *
 * <p>If a load is slow, the shard's last owner is asked instead. Without one, a statement waits
 * while the load makes progress, since paying again would replace a stored answer. A look-up that
 * goes on without the load cannot tell a miss, nor whether what it finds has been replaced while
 * this node was away.
 *
 * <p>So if the load stands still, a look-up hears that its answer is unknown, and may come again.
 * If that is only because some files are unreadable, the others' answers are used, unless those
 * files' names say that they replace answers.
 */
final class NamespaceGate {
  static final Duration ROUND = Duration.ofMillis(250);
  static final int MOST_ROUNDS_WITHOUT_PROGRESS = 40;
  private static final int NOTABLE_ROUNDS = 4;
  private static final int MOST_ROUNDS = 1200;

  /**
   * After a change, other nodes go on storing answers of this one's shards: those that they were
   * about to copy out, those of askers that still route around it, and their stragglers.
   */
  private static final List<Integer> CATCH_UP_SECONDS = List.of(3, 10, 60);

  interface Loader {
    /**
     * @param ifSomeAreUnreadable runs, on any thread, when it has loaded all but some files that
     *     the store refuses while it gives others
     */
    CompletableFuture<Void> load(BitSet shards, Runnable ifSomeAreUnreadable);

    default CompletableFuture<Void> load(BitSet shards) {
      return load(shards, () -> {});
    }

    /** How many the load in progress has listed and not yet read. */
    int segmentsLeft();

    /** An error that names a file which it could not read, and which may replace this answer. */
    default Optional<SqlException> unreadReplacement(int shard, Stored stored) {
      return Optional.empty();
    }
  }

  /** The nodes that have on their disks the shards that this one lacks. */
  interface Lenders {
    void accept(Map<Integer, Peer> lendersByShard);

    boolean cover(int shard);

    void borrow(Lookup lookup, Runnable ifLenderIsGone);

    void release(BitSet shards);

    /** Tells the owners of the shards that this node has lost where to borrow them. */
    void handOver(BitSet loaded);
  }

  /** The load in progress. */
  private final class Load {
    final BitSet shards;

    /** Those among its shards that this node has owned since it began. */
    final BitSet owned;

    final CompletableFuture<Void> done;
    final long beganAtMillis = loop.epochMillis();

    /** The look-ups that came before it began. */
    List<Lookup> earlier;

    int rounds;
    int roundsWithoutProgress;
    int segmentsLeft;
    boolean hopeless;
    volatile boolean lacksOnlyUnreadable;

    Load(BitSet shards, BitSet owned, List<Lookup> earlier) {
      this.shards = shards;
      this.owned = owned;
      this.earlier = earlier;
      done = loader.load(shards, () -> lacksOnlyUnreadable = true);
    }

    boolean hasAllThatIsReadable(Lookup lookup) {
      return hopeless && lacksOnlyUnreadable && shards.get(lookup.key().shard());
    }

    boolean mayReplace(Stored stored, Lookup lookup) {
      return stored.storedAtMillis() < beganAtMillis && lookup.needsNewest(stored);
    }
  }

  private final Loop loop;
  private final Duration round;
  private final Supplier<BitSet> owned;
  private final Loader loader;
  private final Lenders lenders;
  private final Consumer<Lookup> next;
  private final BitSet loaded = new BitSet();

  /** Raising it cancels the loads that are planned. */
  private int catchUpPlan;

  private List<Lookup> held = new ArrayList<>();
  private @Nullable Load load;

  NamespaceGate(
      Loop loop,
      Duration round,
      Supplier<BitSet> owned,
      Loader loader,
      Lenders lenders,
      Consumer<Lookup> next) {
    this.loop = loop;
    this.round = round;
    this.owned = owned;
    this.loader = loader;
    this.lenders = lenders;
    this.next = next;
  }

  void pass(Lookup lookup) {
    if (!tryPass(lookup)) {
      held.add(lookup);
      lookup.held();
      if (load == null && held.size() == 1) {
        loop.execute(this::startLoad);
      }
    }
  }

  BitSet loaded() {
    return (BitSet) loaded.clone();
  }

  /** Whether look-ups wait for a load that has already taken a while. */
  boolean holdsUp() {
    return load != null
        && load.rounds >= NOTABLE_ROUNDS
        && !(held.isEmpty() && load.earlier.isEmpty());
  }

  /** Whether a load stands still for want of the store. */
  boolean isStuck() {
    return load != null
        && load.roundsWithoutProgress >= MOST_ROUNDS_WITHOUT_PROGRESS
        && !load.lacksOnlyUnreadable;
  }

  private boolean tryPass(Lookup lookup) {
    int shard = lookup.key().shard();
    if (loaded.get(shard)) {
      next.accept(lookup);
    } else if (load != null
        && load.rounds > 0
        && lenders.cover(shard)
        && !lookup.isIrreplaceable()) {
      // A lender does not say whether its miss is due to a lost file.
      next.accept(new Borrowing(lookup, load));
    } else if (load != null && load.hopeless) {
      if (load.lacksOnlyUnreadable && !load.shards.get(shard)) {
        // It would go on for minutes, and the next one will have this shard.
        load.done.cancel(false);
        return false;
      }
      next.accept(new Unloaded(lookup, load));
    } else {
      return false;
    }
    return true;
  }

  void offered(Map<Integer, Peer> lendersByShard) {
    lenders.accept(lendersByShard);
    lenders.release(loaded);
  }

  void assignmentChanged() {
    BitSet now = owned.get();
    lenders.handOver(loaded);
    loaded.and(now);
    if (load != null) {
      load.owned.and(now);
    }
    catchUpLater();
  }

  /** The index may lack answers of these shards, so they must be loaded again. */
  void unload(BitSet shards) {
    loaded.andNot(shards);
    if (load != null) {
      load.owned.andNot(shards);
    }
  }

  private void startLoad() {
    BitSet wanted = SegmentLoader.missing(owned.get(), loaded);
    BitSet shards = (BitSet) wanted.clone();
    held.forEach(lookup -> shards.set(lookup.key().shard()));
    load = new Load(shards, wanted, held);
    held = new ArrayList<>();
    awaitRound(load);
  }

  private void awaitRound(Load current) {
    CompletableFuture<Void> over = current.done.copy();
    loop.schedule(() -> over.complete(null), round.toNanos());
    over.whenCompleteAsync((_, _) -> endRound(current), loop);
  }

  private void endRound(Load current) {
    int left = loader.segmentsLeft();
    current.rounds++;
    current.roundsWithoutProgress =
        left == current.segmentsLeft ? current.roundsWithoutProgress + 1 : 0;
    current.segmentsLeft = left;
    if (current.done.isDone()) {
      finish(current);
      return;
    }
    current.hopeless =
        current.roundsWithoutProgress >= MOST_ROUNDS_WITHOUT_PROGRESS
            || current.rounds >= MOST_ROUNDS;
    current.earlier = unpassed(current.earlier);
    held = unpassed(held);
    awaitRound(current);
  }

  private List<Lookup> unpassed(List<Lookup> lookups) {
    List<Lookup> left = new ArrayList<>();
    for (Lookup lookup : lookups) {
      if (!tryPass(lookup)) {
        left.add(lookup);
      }
    }
    return left;
  }

  private void finish(Load current) {
    load = null;
    if (current.done.isCompletedExceptionally()) {
      current.hopeless = true;
      current.earlier.forEach(lookup -> next.accept(new Unloaded(lookup, current)));
    } else {
      loaded.or(current.owned);
      lenders.release(loaded);
      current.earlier.forEach(next);
    }
    List<Lookup> later = held;
    held = new ArrayList<>();
    later.forEach(this::pass);
    catchUpLater();
  }

  void catchUpLater() {
    int plan = ++catchUpPlan;
    for (int seconds : CATCH_UP_SECONDS) {
      loop.schedule(() -> catchUp(plan), TimeUnit.SECONDS.toNanos(seconds));
    }
  }

  private void catchUp(int plan) {
    if (plan == catchUpPlan && !loaded.isEmpty()) {
      loader.load((BitSet) loaded.clone());
    }
  }

  /** Starts no more loads of its own accord. */
  void close() {
    catchUpPlan++;
  }

  /** Looks in an index that lacks some of the store's answers. */
  private final class Unloaded extends ForwardingLookup {
    private final Load pending;
    private final boolean seesAllThatIsReadable;

    Unloaded(Lookup lookup, Load pending) {
      super(lookup);
      this.pending = pending;
      seesAllThatIsReadable = pending.hasAllThatIsReadable(lookup);
    }

    @Override
    public void found(@Nullable Stored stored) {
      if (lookup.needsCertainty() || (stored == null && !seesAllThatIsReadable)) {
        lookup.unknown();
      } else if (stored == null) {
        lookup.maybeLost();
      } else if (!pending.mayReplace(stored, lookup)) {
        lookup.found(stored);
      } else if (seesAllThatIsReadable) {
        loader
            .unreadReplacement(key().shard(), stored)
            .ifPresentOrElse(lookup::unreadable, () -> lookup.found(stored));
      } else {
        lookup.unknown();
      }
    }
  }

  /** Looks on this node's disk and on the lender's, and takes the newer answer. */
  private final class Borrowing extends ForwardingLookup {
    private final Load pending;

    Borrowing(Lookup lookup, Load pending) {
      super(lookup);
      this.pending = pending;
    }

    @Override
    public void found(@Nullable Stored own) {
      if (own == null) {
        lenders.borrow(lookup, () -> pass(lookup));
      } else if (pending.mayReplace(own, lookup)) {
        lenders.borrow(new NewerOf(lookup, own), () -> pass(lookup));
      } else {
        lookup.found(own);
      }
    }
  }
}
