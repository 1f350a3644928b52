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

  final List<OpenNamespace> byGateway = new ArrayList<>();
  final PeerWriters peerWriters;
  private final AnswerStore store;
  private final long id;

  SharedNamespace(AnswerStore store, long id) {
    this.store = store;
    this.id = id;
    peerWriters = new PeerWriters(id, this, store.node);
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
