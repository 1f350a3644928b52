package dev.lanternfish.calls.batch;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Hands each outcome to the owner of its key. */
public final class OwnerDeliveries implements Delivery.Sink {
  private final Rpc rpc;
  private final Membership membership;
  private final Set<Peer> owners = new HashSet<>();

  public OwnerDeliveries(Rpc rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
  }

  @Override
  public void add(Delivery all) {
    ShardAssignment assignment =
        CacheNamespace.of(all.purchase().model())
            .assignment(membership)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INSUFFICIENT_RESOURCES, "no worker owns the model's answers"));
    Map<Peer, List<Delivery.Item>> parts =
        all.items().stream()
            .collect(Collectors.groupingBy(item -> assignment.owner(item.key().shard())));
    owners.addAll(parts.keySet());
    awaitAll(
        parts.entrySet().stream()
            .map(
                part ->
                    rpc.call(
                        part.getKey(),
                        Delivery.KEEP,
                        new Delivery(
                            all.purchase(),
                            all.question(),
                            all.servedBy(),
                            all.agreed(),
                            part.getValue()))));
  }

  @Override
  public void finish() {
    awaitAll(owners.stream().map(owner -> rpc.call(owner, Delivery.AWAIT_UPLOAD, true)));
  }

  private static void awaitAll(Stream<CompletableFuture<Void>> calls) {
    CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).join();
  }
}
