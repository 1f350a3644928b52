package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One namespace's loans. A worker that loses a shard still has its answers on disk, and offers them
 * to the new owner, which can then serve the shard while it is loading.
 */
final class Loans implements NamespaceGate.Lenders, Flusher.Flushable {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int KEYS_PER_REQUEST = 128;

  static final Method<Offer, Void> OFFER =
      new Method<>("answers.offer", Offer.class, Void.class, PATIENCE);
  static final Method<Keys, Found> BORROW =
      new Method<>("answers.borrow", Keys.class, Found.class, PATIENCE);

  record Offer(CacheNamespace namespace, Map<Integer, Peer> lendersByShard) {}

  record Keys(CacheNamespace namespace, List<CallKey> keys) {}

  record Found(List<@Nullable Stored> answers) {}

  private record Loan(CallKey key, CompletableFuture<@Nullable Stored> answer) implements Lookup {
    /** The borrower gives up on a slow lender by itself, and must not be told of a false miss. */
    @Override
    public boolean isOneOfMany() {
      return true;
    }

    @Override
    public void found(@Nullable Stored stored) {
      answer.complete(stored);
    }

    @Override
    public void unknown() {
      answer.completeExceptionally(StoreException.unclear("the store does not answer", null));
    }
  }

  private record Borrower(Lookup lookup, Runnable ifLenderIsGone) {}

  private final Rpc rpc;
  private final Loop loop;
  private final Flusher flusher;
  private final CacheNamespace namespace;
  private final Supplier<Optional<ShardAssignment>> assignment;
  private final Map<Integer, Peer> lenders = new HashMap<>();
  private final BitSet offered = new BitSet();
  private Map<Peer, List<Borrower>> unsent = new HashMap<>();

  Loans(
      Rpc rpc,
      Loop loop,
      Flusher flusher,
      CacheNamespace namespace,
      Supplier<Optional<ShardAssignment>> assignment) {
    this.rpc = rpc;
    this.loop = loop;
    this.flusher = flusher;
    this.namespace = namespace;
    this.assignment = assignment;
  }

  /** The lender's side: looks up each key on the loop. */
  CompletableFuture<Found> lend(Keys wanted, Consumer<Lookup> lookUp) {
    if (!wanted.keys().stream().allMatch(key -> offered.get(key.shard()))) {
      return CompletableFuture.failedFuture(
          StoreException.unclear("these answers were closed since they were offered", null));
    }
    List<Loan> loans =
        wanted.keys().stream().map(key -> new Loan(key, new CompletableFuture<>())).toList();
    loans.forEach(lookUp);
    return CompletableFuture.allOf(
            loans.stream().map(Loan::answer).toArray(CompletableFuture[]::new))
        .thenApply(_ -> new Found(loans.stream().map(loan -> loan.answer().join()).toList()));
  }

  @Override
  public void accept(Map<Integer, Peer> lendersByShard) {
    lenders.putAll(lendersByShard);
  }

  @Override
  public boolean cover(int shard) {
    return lenders.containsKey(shard);
  }

  @Override
  public void release(BitSet shards) {
    lenders.keySet().removeIf(shards::get);
  }

  /** A shard that moves on before it was loaded takes its lender with it. */
  @Override
  public void handOver(BitSet loaded) {
    ShardAssignment current = assignment.get().orElse(null);
    if (current == null) {
      return;
    }
    offered.or(loaded);
    Map<Peer, Map<Integer, Peer>> offers = new HashMap<>();
    for (int shard = 0; shard < ShardAssignment.SHARDS; shard++) {
      Peer owner = current.owner(shard);
      if (!owner.equals(rpc.self())) {
        Peer borrowedFrom = lenders.remove(shard);
        Peer lender = loaded.get(shard) ? rpc.self() : borrowedFrom;
        if (lender != null) {
          offers.computeIfAbsent(owner, _ -> new HashMap<>()).put(shard, lender);
        }
      }
    }
    offers.forEach((owner, byShard) -> rpc.call(owner, OFFER, new Offer(namespace, byShard)));
  }

  @Override
  public void borrow(Lookup lookup, Runnable ifLenderIsGone) {
    Peer lender = lenders.get(lookup.key().shard());
    if (lender == null) {
      ifLenderIsGone.run();
      return;
    }
    unsent
        .computeIfAbsent(lender, _ -> new ArrayList<>())
        .add(new Borrower(lookup, ifLenderIsGone));
    flusher.soon(this);
  }

  @Override
  public void flush() {
    Map<Peer, List<Borrower>> due = unsent;
    unsent = new HashMap<>();
    due.forEach(
        (lender, all) -> Lists.partition(all, KEYS_PER_REQUEST).forEach(some -> ask(lender, some)));
  }

  private void ask(Peer lender, List<Borrower> borrowers) {
    List<CallKey> keys = borrowers.stream().map(borrower -> borrower.lookup.key()).toList();
    rpc.call(lender, BORROW, new Keys(namespace, keys))
        .whenCompleteAsync(
            (found, failure) -> {
              if (failure != null) {
                lenders.values().removeIf(lender::equals);
                borrowers.forEach(borrower -> borrower.ifLenderIsGone.run());
                return;
              }
              for (int i = 0; i < borrowers.size(); i++) {
                borrowers.get(i).lookup.found(found.answers.get(i));
              }
            },
            loop);
  }
}
