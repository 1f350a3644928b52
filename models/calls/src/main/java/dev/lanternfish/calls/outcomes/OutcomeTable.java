package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A worker's way to one model's part of a statement's table, during one epoch. It takes each entry
 * to the home of its shard, which is this worker unless shards have just moved. It lives on the
 * loop.
 *
 * <p>A result fails with an {@link EpochEnded}, or with the error of a missing or damaged file.
 */
public final class OutcomeTable implements Flusher.Flushable {
  private static final long RETRY_AFTER = MILLISECONDS.toNanos(50);
  private static final int OFFERS_PER_REQUEST = 128;

  private record Pending(Messages.Offer offer, CompletableFuture<@Nullable Outcome> winner) {}

  private final Messages.TableId id;
  private final long life;
  private final HomeServices services;

  /** Gives a grant to its home, and returns that. */
  private final Function<Messages.Own, OutcomeShardHost> homes;

  private final Map<Integer, Peer> otherHomes = new HashMap<>();
  private final ListMultimap<Peer, Pending> unsent = ArrayListMultimap.create();
  private List<Pending> homeless = new ArrayList<>();

  /** Null until the coordinator has confirmed it in this epoch. */
  private @Nullable OutcomeShardHost home;

  private boolean claiming;

  /**
   * Null until it is closed. All calls share it, since a stack trace for each would stall the loop.
   */
  private @Nullable CompletionException ended;

  OutcomeTable(
      Messages.TableId id,
      long life,
      HomeServices services,
      Function<Messages.Own, OutcomeShardHost> homes) {
    this.id = id;
    this.life = life;
    this.services = services;
    this.homes = homes;
  }

  /** Completes with the call's one outcome, which is this one unless another was entered before. */
  public CompletableFuture<Result> enter(OutcomeKey key, Result result) {
    return offer(new Messages.Offer(key, Outcome.of(result)))
        .thenApply(first -> first == null ? result : first.result());
  }

  /** True if this is now the call's one outcome. Otherwise only {@link #enter} can say which is. */
  public boolean tryEnter(OutcomeKey key, Result result) {
    return readyHome(key.shard()) instanceof OutcomeShardHost ready
        && ready.enterOrFind(key, Outcome.of(result)) == null;
  }

  /** True if the call has no outcome yet. Otherwise only {@link #find} can say. */
  public boolean surelyLacks(OutcomeKey key) {
    return readyHome(key.shard()) instanceof OutcomeShardHost ready
        && ready.enterOrFind(key, null) == null;
  }

  /** Brings the entries of the first so many keys into the processor's cache, all at once. */
  public void prefetch(CallKey[] keys, int count) {
    for (int i = 0; home != null && i < count; i++) {
      home.prefetch(OutcomeKey.highOf(keys[i]));
    }
  }

  private @Nullable OutcomeShardHost readyHome(int shard) {
    return !isClosed()
            && home != null
            && home.loadOf(shard) instanceof CompletableFuture<Void> load
            && load.state() == Future.State.SUCCESS
        ? home
        : null;
  }

  public CompletableFuture<Optional<Result>> find(OutcomeKey key) {
    return offer(new Messages.Offer(key, null))
        .thenApply(first -> Optional.ofNullable(first).map(Outcome::result));
  }

  public boolean isClosed() {
    return ended != null;
  }

  /**
   * The sender takes this worker for the home. If it is not, only the coordinator can say which is.
   */
  CompletableFuture<Messages.Winners> enterFor(List<Messages.Offer> offers) {
    offers.forEach(offer -> otherHomes.remove(offer.key().shard()));
    var winners = offers.stream().map(this::offer).toList();
    return CompletableFuture.allOf(winners.toArray(CompletableFuture[]::new))
        .thenCompose(_ -> replicated())
        .thenApply(
            _ ->
                new Messages.Winners(
                    winners.stream().map(CompletableFuture::join).toList(),
                    offers.stream().allMatch(offer -> isHere(offer.key().shard()))));
  }

  private CompletableFuture<@Nullable Outcome> offer(Messages.Offer offer) {
    if (ended != null) {
      return failedFuture(ended);
    }
    if (home != null && home.loadOf(offer.key().shard()) instanceof CompletableFuture<Void> load) {
      if (load.state() == Future.State.SUCCESS) {
        return home.enter(offer);
      }
      return offer.outcome() == null && home.willLack(offer.key())
          ? completedFuture(null)
          : load.thenCompose(_ -> offer(offer));
    }
    var pending = new Pending(offer, new CompletableFuture<>());
    enqueue(pending);
    return pending.winner();
  }

  private void enqueue(Pending pending) {
    if (otherHomes.get(pending.offer().key().shard()) instanceof Peer other) {
      unsent.put(other, pending);
    } else {
      homeless.add(pending);
    }
    services.flusher().soon(this);
  }

  /** One that must wait on keeps its future, or each retry would add a link to a chain of them. */
  private void offerAgain(Pending pending) {
    if (!isClosed() && !isHere(pending.offer().key().shard())) {
      enqueue(pending);
      return;
    }
    offer(pending.offer())
        .whenComplete(
            (winner, failure) -> {
              if (failure == null) {
                pending.winner().complete(winner);
              } else {
                pending.winner().completeExceptionally(failure);
              }
            });
  }

  @Override
  public void flush() {
    for (Peer other : List.copyOf(unsent.keySet())) {
      Lists.partition(unsent.removeAll(other), OFFERS_PER_REQUEST)
          .forEach(some -> send(other, some));
    }
    if (!homeless.isEmpty() && !claiming) {
      claim();
    }
  }

  private void send(Peer other, List<Pending> some) {
    var entries = new Messages.Entries(id, some.stream().map(Pending::offer).toList());
    replicated()
        .thenCompose(_ -> services.detours().call(other, Messages.ENTER, entries))
        .whenCompleteAsync(
            (winners, failure) -> {
              if (failure != null && OutcomeStorage.isFinal(failure)) {
                some.forEach(pending -> pending.winner().completeExceptionally(failure));
                return;
              }
              if (failure != null) {
                otherHomes.values().removeIf(other::equals);
                services.loop().schedule(() -> some.forEach(this::offerAgain), RETRY_AFTER);
                return;
              }
              if (!winners.allHere()) {
                otherHomes.values().removeIf(other::equals);
              }
              for (int i = 0; i < some.size(); i++) {
                some.get(i).winner().complete(winners.outcomes().get(i));
              }
            },
            services.loop());
  }

  /**
   * An answer leaves this worker only once it would outlive it, or a later statement would pay
   * again.
   */
  private CompletableFuture<Void> replicated() {
    return services.answers().replicate();
  }

  private void claim() {
    claiming = true;
    BitSet wanted = new BitSet();
    homeless.forEach(pending -> wanted.set(pending.offer().key().shard()));
    BitSet owned = id.namespace().shardsOf(services.rpc().self(), services.membership());
    var claim = new Messages.Claim(id, life, wanted.toLongArray(), owned.toLongArray());
    services
        .callCoordinator(id.coordinator(), Messages.CLAIM, claim)
        .exceptionally(_ -> Messages.Grant.LATER)
        .thenAcceptAsync(grant -> granted(grant, wanted), services.loop());
  }

  private void granted(Messages.Grant grant, BitSet wanted) {
    if (isClosed() || grant.ended()) {
      close();
      return;
    }
    if (grant.own() instanceof Messages.Own own) {
      home = homes.apply(own);
      otherHomes.keySet().removeIf(BitSet.valueOf(own.shards())::get);
    }
    for (Messages.Elsewhere other : grant.others()) {
      BitSet.valueOf(other.shards()).stream().forEach(shard -> otherHomes.put(shard, other.home()));
    }
    offerHomelessAgain();
    boolean allFound =
        wanted.stream().allMatch(shard -> isHere(shard) || otherHomes.containsKey(shard));
    services
        .loop()
        .schedule(
            () -> {
              claiming = false;
              flush();
            },
            allFound ? 0 : RETRY_AFTER);
  }

  private boolean isHere(int shard) {
    return home != null && home.loadOf(shard) != null;
  }

  private void offerHomelessAgain() {
    List<Pending> due = homeless;
    homeless = new ArrayList<>();
    due.forEach(this::offerAgain);
  }

  void close() {
    ended = new CompletionException(new EpochEnded());
    offerHomelessAgain();
  }
}
