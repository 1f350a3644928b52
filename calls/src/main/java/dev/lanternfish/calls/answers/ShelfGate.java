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
 * Holds a shelf's look-ups while their shard is loaded from the store. A small statement waits one
 * round at most, since its misses cost little. A large one waits while the load makes progress,
 * since loading is many times faster than paying again.
 */
final class ShelfGate {
  private static final int MOST_ROUNDS = 30;

  /** By then a shard's last owner has copied out the answers that it was still waiting for. */
  private static final long CATCH_UP_SECONDS = 3;

  interface Loader {
    CompletableFuture<Void> load(BitSet shards);

    /** Rises while a load gets somewhere. */
    long progress();
  }

  private final EventLoop loop;
  private final Duration round;
  private final Supplier<BitSet> owned;
  private final Loader loader;
  private final Consumer<AnswerStore.Lookup> next;
  private final BitSet loaded = new BitSet();
  private List<AnswerStore.Lookup> held = new ArrayList<>();
  private boolean loading;
  private int rounds;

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
    if (loaded.get(lookup.key().shard()) || (rounds > 0 && !lookup.isOneOfMany())) {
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
    awaitRound(shards, loader.progress(), loader.load(shards));
  }

  private void awaitRound(BitSet shards, long progressBefore, CompletableFuture<Void> load) {
    load.copy()
        .completeOnTimeout(null, round.toNanos(), TimeUnit.NANOSECONDS)
        .whenCompleteAsync(
            (_, _) -> {
              long progress = loader.progress();
              if (load.isDone() || progress == progressBefore || ++rounds == MOST_ROUNDS) {
                open(shards);
              } else {
                awaitRound(shards, progress, load);
              }
              List<AnswerStore.Lookup> waiting = held;
              held = new ArrayList<>();
              waiting.forEach(this::pass);
            },
            loop);
  }

  private void open(BitSet shards) {
    loaded.or(shards);
    loading = false;
    rounds = 0;
    loop.schedule(() -> loader.load(shards), CATCH_UP_SECONDS, TimeUnit.SECONDS);
  }
}
