package dev.lanternfish.server.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.server.cache.Frames.Kind;
import dev.lanternfish.tables.io.Excerpt;
import dev.lanternfish.tables.io.SharedRanges;
import dev.lanternfish.tables.io.Waits;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Asks files' homes for their bytes. A home only saves requests, so whatever goes wrong with one,
 * the reader goes to the store, and leaves that home alone for a while.
 */
final class HomeClient implements SharedRanges.Homes {
  /** One request asks for at most this much, which holds the largest of a file's usual parts. */
  private static final int MOST_REQUEST_BYTES = (4 << 20) + (64 << 10);

  /** However often a home says that it is waiting for the store. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(30).toNanos();

  /** A home that failed is left alone for so many times the patience. */
  private static final int AVOIDED_PATIENCES = 3;

  private static final Counter BORROWED = Metrics.counter("lanternfish.data.cache.borrowed.bytes");
  private static final Counter FALLBACKS = Metrics.counter("lanternfish.data.cache.fallbacks");

  private static final class Reply {
    final Link link;
    final byte[] bytes;

    /** Gives {@link Kind#BYTES} once they have all come. */
    final CompletableFuture<Kind> ended = new CompletableFuture<>();

    volatile long heardNanos = System.nanoTime();
    int received;

    Reply(Link link, int length) {
      this.link = link;
      bytes = new byte[length];
    }
  }

  private final Rpc rpc;
  private final Function<String, Optional<Peer>> homeOf;
  private final long patienceNanos;
  private final Cache<Peer, Boolean> avoided;
  private final Map<Long, Reply> replies = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();

  /**
   * @param homeOf gives a key's home, unless that is this node
   * @param patience how long a home may say nothing of a request
   */
  HomeClient(Rpc rpc, Function<String, Optional<Peer>> homeOf, Duration patience) {
    this.rpc = rpc;
    this.homeOf = homeOf;
    patienceNanos = patience.toNanos();
    avoided =
        Caffeine.newBuilder().expireAfterWrite(patience.multipliedBy(AVOIDED_PATIENCES)).build();
  }

  @Override
  public Optional<List<Slice>> fetch(String key, List<Excerpt> wanted) {
    if (!(homeOf.apply(key).orElse(null) instanceof Peer home)
        || wanted.stream().anyMatch(each -> each.part().length() > MOST_REQUEST_BYTES)) {
      return Optional.empty();
    }
    List<Slice> given = new ArrayList<>();
    while (given.size() < wanted.size()) {
      if (avoided.getIfPresent(home) != null) {
        FALLBACKS.increment();
        return Optional.empty();
      }
      List<Slice> some = ask(home, key, firstThatFit(wanted.subList(given.size(), wanted.size())));
      if (some.isEmpty()) {
        return Optional.empty();
      }
      given.addAll(some);
    }
    return Optional.of(given);
  }

  private static List<Excerpt> firstThatFit(List<Excerpt> wanted) {
    int count = 0;
    for (long bytes = 0; count < wanted.size(); count++) {
      bytes += wanted.get(count).range().length();
      if (bytes > MOST_REQUEST_BYTES) {
        break;
      }
    }
    return wanted.subList(0, count);
  }

  /** Empty if the home declines or fails. */
  private List<Slice> ask(Peer home, String key, List<Excerpt> wanted) {
    Frames.Asker asker =
        Requester.current()
            .map(Requester::statement)
            .map(statement -> new Frames.Asker(statement.id(), statement.workload()))
            .orElse(null);
    byte[] request = Json.write(new Frames.Request(key, wanted, asker));
    Link link = rpc.link(home, Frames.TOPIC);
    var reply = new Reply(link, wanted.stream().mapToInt(each -> each.range().length()).sum());
    long id = lastId.incrementAndGet();
    replies.put(id, reply);
    try {
      Frames.send(link, Kind.READ, id, Unpooled.wrappedBuffer(request));
      Kind end = link.closed().isDone() ? Kind.FAILED : await(reply);
      if (end == Kind.FAILED) {
        FALLBACKS.increment();
        avoided.put(home, true);
      }
      if (end != Kind.BYTES) {
        return List.of();
      }
    } finally {
      replies.remove(id);
      if (!reply.ended.isDone()) {
        Frames.send(link, Kind.WITHDRAW, id);
      }
    }
    BORROWED.increment(reply.bytes.length);
    List<Slice> cut = new ArrayList<>();
    int offset = 0;
    for (Excerpt each : wanted) {
      cut.add(Slices.wrappedBuffer(reply.bytes, offset, each.range().length()));
      offset += each.range().length();
    }
    return cut;
  }

  private Kind await(Reply reply) {
    long start = System.nanoTime();
    while (!reply.ended.isDone()) {
      long now = System.nanoTime();
      long left = reply.heardNanos + patienceNanos - now;
      if (left <= 0 || now - start > LONGEST_WAIT_NANOS) {
        return Kind.FAILED;
      }
      var _ = Waits.until(reply.ended, left);
    }
    return reply.ended.join();
  }

  @Override
  public void discard(String key) {
    homeOf
        .apply(key)
        .ifPresent(
            home ->
                Frames.send(
                    rpc.link(home, Frames.TOPIC),
                    Kind.DISCARD,
                    0,
                    Unpooled.copiedBuffer(key, UTF_8)));
  }

  void onBytes(long id, ByteBuf bytes) {
    if (replies.get(id) instanceof Reply reply) {
      int count = bytes.readableBytes();
      bytes.readBytes(reply.bytes, reply.received, count);
      reply.received += count;
      reply.heardNanos = System.nanoTime();
      if (reply.received == reply.bytes.length) {
        reply.ended.complete(Kind.BYTES);
      }
    }
  }

  void onEnded(long id, Kind end) {
    if (replies.get(id) instanceof Reply reply) {
      reply.ended.complete(end);
    }
  }

  void onClosed(Link link) {
    for (Reply reply : replies.values()) {
      if (reply.link == link) {
        reply.ended.complete(Kind.FAILED);
      }
    }
  }
}
