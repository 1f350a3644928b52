package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Reads one namespace's answers from the store through another worker, chosen at random. */
record RelayedReads(Rpc rpc, Membership membership, CacheNamespace namespace)
    implements ReadThrough.Relay {
  static final Method<Wanted, Found> READ =
      new Method<>("answers.read", Wanted.class, Found.class, Duration.ofSeconds(10));

  record Wanted(CacheNamespace namespace, long series, Set<CallKey> keys) {}

  record Found(List<Entry> entries) {}

  /** The other worker's side. It blocks. */
  static Found serve(Wanted wanted, ReadThrough.Source source) {
    return new Found(
        source.read(wanted.series(), wanted.keys()).entrySet().stream()
            .map(found -> Entry.of(found.getKey(), found.getValue()))
            .toList());
  }

  @Override
  public CompletableFuture<Map<CallKey, Stored>> read(long series, Set<CallKey> keys) {
    List<Peer> others =
        membership.activeWorkers().stream()
            .map(Member::peer)
            .filter(peer -> !peer.equals(rpc.self()))
            .toList();
    if (others.isEmpty()) {
      return CompletableFuture.failedFuture(new IllegalStateException("there is no other worker"));
    }
    Peer other = others.get(ThreadLocalRandom.current().nextInt(others.size()));
    return rpc.call(other, READ, new Wanted(namespace, series, keys))
        .thenApply(
            found -> found.entries().stream().collect(Collectors.toMap(Entry::key, Entry::stored)));
  }
}
