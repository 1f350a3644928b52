package dev.lanternfish.server;

import com.google.common.collect.Lists;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.tables.io.RangeCache;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the nodes delete their copies of the files that are collected. */
final class CacheErasure {
  private static final Logger LOG = LoggerFactory.getLogger(CacheErasure.class);
  private static final int KEYS_IN_A_REQUEST = 500;

  record Keys(Set<String> keys) {}

  private static final Method<Keys, Boolean> ERASE =
      new Method<>("data.erase", Keys.class, Boolean.class);

  private CacheErasure() {}

  static void serve(Rpc rpc, RangeCache cache) {
    rpc.handleBlocking(
        ERASE,
        (_, request) -> {
          cache.erase(request.keys());
          return true;
        });
  }

  /** Waits until each node has answered or failed to, and says whether all answered. */
  static boolean erase(Rpc rpc, Membership membership, List<String> keys) {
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
