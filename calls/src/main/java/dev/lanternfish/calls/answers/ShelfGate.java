package dev.lanternfish.calls.answers;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Holds a shelf's look-ups while their shard is loaded from the store, but not for long: a miss
 * costs a call, and a wait costs the quota.
 */
final class ShelfGate {
  private static final long LONGEST_WAIT_SECONDS = 10;

  /** By then a shard's last owner has copied out the answers that it was still waiting for. */
  private static final long CATCH_UP_SECONDS = 3;

  private final EventLoop loop;
  private final Supplier<BitSet> owned;
  private final Function<BitSet, CompletableFuture<Void>> loader;
  private final Consumer<AnswerStore.Lookup> next;
  private final BitSet loaded = new BitSet();
  private List<AnswerStore.Lookup> held = new ArrayList<>();
  private boolean loading;

  ShelfGate(
      EventLoop loop,
      Supplier<BitSet> owned,
      Function<BitSet, CompletableFuture<Void>> loader,
      Consumer<AnswerStore.Lookup> next) {
    this.loop = loop;
    this.owned = owned;
    this.loader = loader;
    this.next = next;
  }

  void pass(AnswerStore.Lookup lookup) {
    if (loaded.get(lookup.key().shard())) {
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
    loader
        .apply(shards)
        .completeOnTimeout(null, LONGEST_WAIT_SECONDS, TimeUnit.SECONDS)
        .whenCompleteAsync((_, _) -> open(shards), loop);
  }

  private void open(BitSet shards) {
    loaded.or(shards);
    loading = false;
    List<AnswerStore.Lookup> waiting = held;
    held = new ArrayList<>();
    waiting.forEach(this::pass);
    loop.schedule(() -> loader.apply(shards), CATCH_UP_SECONDS, TimeUnit.SECONDS);
  }
}
