package dev.lanternfish.calls.answers;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Holds a shelf's look-ups while their shard is loaded from the store. A large statement waits
 * while the load makes progress, since loading is many times faster than paying again. A small one
 * waits only for a short load, since its misses cost little and someone is watching it.
 */
final class ShelfGate {
  static final Duration ROUND = Duration.ofMillis(250);
  static final int SEGMENTS_IN_A_SHORT_LOAD = 32;
  static final int MOST_ROUNDS_IF_SMALL = 12;
  static final int MOST_ROUNDS_WITHOUT_PROGRESS = 40;
  private static final int MOST_ROUNDS = 1200;

  /** By then a shard's last owner has copied out the answers that it was still waiting for. */
  private static final long CATCH_UP_SECONDS = 3;

  interface Loader {
    CompletableFuture<Void> load(BitSet shards);

    /** How many the load in progress has listed and not yet read. */
    int segmentsLeft();
  }

  private final EventLoop loop;
  private final Duration round;
  private final Supplier<BitSet> owned;
  private final Loader loader;
  private final Consumer<AnswerStore.Lookup> next;
  private final BitSet loaded = new BitSet();
  private List<AnswerStore.Lookup> held = new ArrayList<>();
  private boolean loading;
  private boolean smallOnesPass;
  private int rounds;
  private int roundsWithoutProgress;
  private int segmentsLeft;

  ShelfGate(
      EventLoop loop,
      Duration round,
      Supplier<BitSet> owned,
      Loader loader,
      Consumer<AnswerStore.Lookup> next) {
    this.loop = loop;
    this.round = round;
    this.owned = owned;
    this.loader = loader;
    this.next = next;
  }

  void pass(AnswerStore.Lookup lookup) {
    if (loaded.get(lookup.key().shard()) || (smallOnesPass && !lookup.isOneOfMany())) {
      next.accept(lookup);
      return;
    }
    held.add(lookup);
    if (!loading) {
      loading = true;
      loop.execute(this::load);
    }
  }

  /** Another node will add to the shards that this one does not own. */
  void dealChanged() {
    loaded.and(owned.get());
  }

  private void load() {
    BitSet shards = SegmentLoader.missing(owned.get(), loaded);
    held.forEach(lookup -> shards.set(lookup.key().shard()));
    awaitRound(shards, loader.load(shards));
  }

  private void awaitRound(BitSet shards, CompletableFuture<Void> load) {
    load.copy()
        .completeOnTimeout(null, round.toNanos(), TimeUnit.NANOSECONDS)
        .whenCompleteAsync((_, _) -> endRound(shards, load), loop);
  }

  private void endRound(BitSet shards, CompletableFuture<Void> load) {
    int left = loader.segmentsLeft();
    rounds++;
    roundsWithoutProgress = left == segmentsLeft ? roundsWithoutProgress + 1 : 0;
    segmentsLeft = left;
    if (load.isDone()
        || roundsWithoutProgress == MOST_ROUNDS_WITHOUT_PROGRESS
        || rounds == MOST_ROUNDS) {
      open(shards);
      return;
    }
    awaitRound(shards, load);
    if (!smallOnesPass && (left > SEGMENTS_IN_A_SHORT_LOAD || rounds == MOST_ROUNDS_IF_SMALL)) {
      smallOnesPass = true;
      passHeld();
    }
  }

  private void passHeld() {
    List<AnswerStore.Lookup> waiting = held;
    held = new ArrayList<>();
    waiting.forEach(this::pass);
  }

  private void open(BitSet shards) {
    loaded.or(shards);
    loading = false;
    smallOnesPass = false;
    rounds = 0;
    roundsWithoutProgress = 0;
    passHeld();
    loop.schedule(() -> loader.load(shards), CATCH_UP_SECONDS, TimeUnit.SECONDS);
  }
}
