package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One namespace under all the gateways that this node has used it with, and its other writers. */
final class SharedNamespace implements PeerWriters.Host {
  private static final int READ_AFRESH_SECONDS = 10;

  /** Longer than a peer waits for a reply, so none that it takes comes from a closed namespace. */
  private static final long LEAST_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One that was used much is dear to load again, and so stays open for longer. */
  private static final long IDLE_NANOS_PER_KEY = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MOST_IDLE_NANOS = TimeUnit.HOURS.toNanos(1);

  final List<OpenNamespace> byGateway = new ArrayList<>();
  final PeerWriters peerWriters;
  final long id;
  private final AnswerStore store;
  private long usedAtNanos;
  private long keys;

  SharedNamespace(AnswerStore store, long id, long life) {
    this.store = store;
    this.id = id;
    peerWriters = new PeerWriters(id, life, this, store.node);
  }

  void noteUse() {
    usedAtNanos = store.node.loop().nanos();
  }

  void noteLookUps(int count) {
    keys += count;
  }

  /** Whether it has long been unused, and the store has all its answers. */
  boolean isIdle() {
    long patience =
        Math.max(
            LEAST_IDLE_NANOS,
            IDLE_NANOS_PER_KEY * Math.min(keys, MOST_IDLE_NANOS / IDLE_NANOS_PER_KEY));
    return store.node.loop().nanos() - usedAtNanos > patience
        && uploadedAtNanos() - usedAtNanos > OwnClaim.SPOOLED_NANOS;
  }

  @Override
  public BitSet ownedShards() {
    BitSet shards = new BitSet();
    byGateway.forEach(namespace -> shards.or(namespace.ownedShards()));
    return shards;
  }

  @Override
  public Map<CallKey, ? extends Pursuit> pursued() {
    return store.pursued();
  }

  @Override
  public Replicas replicas() {
    return store.replicas;
  }

  @Override
  public long uploadedAtNanos() {
    return store.disk.uploadedAtNanos();
  }

  /** Another worker may give these to rows, so they must be replicated first. */
  @Override
  public CompletableFuture<List<AnswerDisk.Known>> read(List<CallKey> keys) {
    CompletableFuture<Void> safe = store.replicate();
    return store.disk.read(id, keys).thenCombine(safe, (answers, _) -> answers);
  }

  @Override
  public CompletableFuture<List<AnswerDisk.Known>> readAfresh(List<CallKey> keys) {
    BitSet shards = new BitSet();
    keys.forEach(key -> shards.set(key.shard()));
    return byGateway
        .getFirst()
        .reader
        .load(shards)
        .thenComposeAsync(_ -> read(keys), store.node.loop())
        .orTimeout(READ_AFRESH_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> Collections.nCopies(keys.size(), new AnswerDisk.Known(null, false)));
  }

  @Override
  public CompletableFuture<Void> load(BitSet shards) {
    shards.and(ownedShards());
    return shards.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : byGateway.getFirst().reader.load(shards);
  }

  @Override
  public void unload(BitSet shards) {
    byGateway.forEach(namespace -> namespace.gate.unload(shards));
  }
}
