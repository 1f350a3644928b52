package dev.lanternfish.gateway.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One host name's addresses, and which of them the next connection should take. */
final class Addresses {
  private static final long TTL = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private final String host;
  private final Multiset<InetAddress> inUse = HashMultiset.create();
  private final Map<InetAddress, Long> failedAt = new HashMap<>();
  private List<InetAddress> known = List.of();
  private int usable = 1;
  private @Nullable Future<List<InetAddress>> lookUp;
  private long resolvedAt;

  Addresses(EventLoop loop, String host) {
    this.loop = loop;
    this.host = host;
  }

  /** The JDK's resolver blocks, so it runs off the loop. */
  Future<?> resolve() {
    long now = System.nanoTime();
    if (lookUp == null || lookUp.cause() != null || now - resolvedAt > TTL) {
      Promise<List<InetAddress>> promise = loop.newPromise();
      promise.addListener(done -> learn(done.isSuccess() ? promise.getNow() : known, now));
      Thread.startVirtualThread(
          () -> {
            try {
              promise.setSuccess(List.of(InetAddress.getAllByName(host)));
            } catch (UnknownHostException e) {
              promise.setFailure(new UnknownHostException("unknown host " + host));
            }
          });
      lookUp = promise;
      resolvedAt = now;
    }
    return lookUp;
  }

  private void learn(List<InetAddress> addresses, long now) {
    known = addresses;
    failedAt.values().removeIf(time -> now - time > TTL);
    count();
  }

  /** How many addresses are worth a connection each. */
  int usable() {
    return usable;
  }

  int size() {
    return known.size();
  }

  /**
   * The least used of those that have not failed lately. The resolver's first family goes first,
   * since a host often has no route to the other.
   */
  InetAddress take() {
    List<InetAddress> shuffled = new ArrayList<>(known);
    Collections.shuffle(shuffled);
    InetAddress best =
        Collections.min(
            shuffled,
            Comparator.<InetAddress, Long>comparing(
                    failedAt::get, Comparator.nullsFirst(Comparator.naturalOrder()))
                .thenComparing(address -> !isPreferred(address))
                .thenComparing(inUse::count));
    inUse.add(best);
    return best;
  }

  void release(InetAddress address) {
    inUse.remove(address);
  }

  void failed(InetAddress address) {
    failedAt.put(address, System.nanoTime());
    count();
  }

  private boolean isPreferred(InetAddress address) {
    return address.getClass() == known.getFirst().getClass();
  }

  private void count() {
    long working = known.stream().filter(a -> isPreferred(a) && !failedAt.containsKey(a)).count();
    usable = Math.clamp(working, 1, 8);
  }
}
