package dev.lanternfish.server.cache;

import com.google.common.collect.Lists;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.engine.coordination.Periodic;
import dev.lanternfish.engine.results.ResultCache;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.tables.io.RangeCache;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the nodes delete their copies of the files that are collected, and their cached results.
 */
public final class CacheErasure {
  private static final Logger LOG = LoggerFactory.getLogger(CacheErasure.class);
  private static final int KEYS_IN_A_REQUEST = 500;

  record Keys(Set<String> keys) {}

  private static final Method<Keys, Boolean> ERASE =
      new Method<>("data.erase", Keys.class, Boolean.class);

  private CacheErasure() {}

  public static void serve(Rpc rpc, RangeCache cache, ResultCache results) {
    rpc.handleBlocking(
        ERASE,
        (_, request) -> {
          results.clear();
          cache.erase(request.keys());
          return true;
        });
  }

  /** A node hears of no erasure while it is no member, so it then keeps no copy. */
  public static Periodic clearWhileDropped(Cluster cluster, RangeCache cache, ResultCache results) {
    Membership membership = cluster.membership();
    var dropped = new AtomicBoolean();
    membership.onChange(
        now -> {
          if (cluster.joined().isDone()
              && now.members().stream()
                  .noneMatch(member -> member.peer().equals(now.self().peer()))) {
            dropped.set(true);
          }
        });
    return new Periodic(
        "clear-data-cache",
        Duration.ofSeconds(1),
        () -> {
          if (dropped.getAndSet(false) || membership.isCutOff()) {
            results.clear();
            cache.clear();
          }
        });
  }

  /** Waits until each node has answered or failed to, and says whether all answered. */
  public static boolean erase(Rpc rpc, Membership membership, List<String> keys) {
    List<Keys> requests =
        Lists.partition(
                keys.stream().filter(key -> key.endsWith(".parquet")).toList(), KEYS_IN_A_REQUEST)
            .stream()
            .map(some -> new Keys(Set.copyOf(some)))
            .toList();
    List<CompletableFuture<Boolean>> answers =
        membership.members().stream().map(member -> ask(rpc, member.peer(), requests)).toList();
    return answers.stream().map(CompletableFuture::join).reduce(true, Boolean::logicalAnd);
  }

  private static CompletableFuture<Boolean> ask(Rpc rpc, Peer node, List<Keys> requests) {
    CompletableFuture<Boolean> asked = CompletableFuture.completedFuture(true);
    for (Keys request : requests) {
      asked = asked.thenCompose(_ -> rpc.call(node, ERASE, request));
    }
    return asked.exceptionally(
        failure -> {
          LOG.warn("{} may keep copies of collected files for a day: {}", node, failure.toString());
          return false;
        });
  }
}
