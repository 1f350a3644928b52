package dev.lanternfish.calls.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.Topic;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Calls and links between nodes, with random delays. Messages pass in their real encodings. */
final class Network {
  private static final int LINK_BYTES = 1 << 20;

  /** What each link carries in a second. */
  double bytesPerSecond = 1e9;

  /** The nodes that each method was called on, by its name. */
  final ListMultimap<String, String> called = ArrayListMultimap.create();

  /** The names of the methods whose calls never arrive. */
  Set<String> lost = Set.of();

  /** The nodes that run only for the first tenth of each {@link #starvedPeriod}. */
  Set<Peer> starved = Set.of();

  long starvedPeriod = Timeline.nanos(0.5);

  long requestBytes;

  /** How many have been sent on links. */
  long messages;

  long mostQueuedBytes;
  private final Timeline time;
  private final Map<Peer, Port> ports = new HashMap<>();
  private final List<End> links = new ArrayList<>();

  Network(Timeline time) {
    this.time = time;
  }

  Rpc attach(Peer self) {
    return ports.computeIfAbsent(self, Port::new);
  }

  void detach(Peer peer) {
    ports.remove(peer);
    List.copyOf(links).stream()
        .filter(link -> link.self.equals(peer) || link.peer().equals(peer))
        .forEach(End::close);
  }

  void breakALink() {
    if (!links.isEmpty()) {
      links.get(time.random.nextInt(links.size())).close();
    }
  }

  /** How long after that time the node next runs. */
  long pauseOf(Peer node, long at) {
    long phase = at % starvedPeriod;
    return starved.contains(node) && phase >= starvedPeriod / 10 ? starvedPeriod - phase : 0;
  }

  private long delayTo(Peer node) {
    long delay = delay();
    return delay + pauseOf(node, time.now() + delay);
  }

  private long delay() {
    return time.random.nextLong(100_000, 3_000_000);
  }

  private final class Port implements Rpc {
    final Peer self;
    final Map<String, BiFunction<Peer, byte[], CompletableFuture<byte[]>>> handlers =
        new HashMap<>();
    Receiver receiver = (_, _) -> {};

    Port(Peer self) {
      this.self = self;
    }

    @Override
    public Peer self() {
      return self;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(Peer to, Method<Q, R> method, Q request) {
      CompletableFuture<R> reply = new CompletableFuture<>();
      called.put(method.name(), to.name());
      byte[] body = Json.write(request);
      requestBytes += body.length;
      time.after(
          method.timeout().toNanos(),
          () -> reply.completeExceptionally(new PeerLostException(to, "no reply")));
      time.after(
          delayTo(to),
          () -> {
            if (!ports.containsKey(to)) {
              reply.completeExceptionally(new PeerLostException(to, "its port is closed"));
            } else if (!lost.contains(method.name()) && ports.get(to) instanceof Port port) {
              CompletableFuture<byte[]> handled =
                  port.handlers.get(method.name()).apply(self, body);
              // A handler's broken invariant must stop the simulation, not pass for a lost call.
              handled.whenComplete(
                  (_, failure) ->
                      time.after(
                          delay(),
                          () -> {
                            if (failure != null
                                && Throwables.getRootCause(failure) instanceof SqlException e) {
                              reply.completeExceptionally(e);
                            } else {
                              reply.complete(Json.read(handled.join(), method.response()));
                            }
                          }));
            }
          });
      return reply;
    }

    @Override
    public <Q, R> void handle(
        Method<Q, R> method, BiFunction<Peer, Q, CompletableFuture<R>> handler) {
      handlers.put(
          method.name(),
          (from, body) ->
              handler.apply(from, Json.read(body, method.request())).thenApply(Json::write));
    }

    @Override
    public Link link(Peer to, Topic topic) {
      End near = new End(self);
      near.other = new End(to);
      near.other.other = near;
      links.add(near);
      if (!ports.containsKey(to)) {
        near.close();
      }
      return near;
    }

    @Override
    public void receive(Topic topic, Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public void receive(Topic topic, Receiver receiver, EventLoop thread) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <Q, R> void handleBlocking(Method<Q, R> method, BiFunction<Peer, Q, R> handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void disconnect(Peer peer) {
      throw new UnsupportedOperationException();
    }
  }

  private final class End implements Link {
    final Peer self;
    final CompletableFuture<SqlException> closed = new CompletableFuture<>();
    End other = this;
    CompletableFuture<Void> writable = new CompletableFuture<>();
    long lastArrival;
    long queuedBytes;

    End(Peer self) {
      this.self = self;
    }

    @Override
    public Peer peer() {
      return other.self;
    }

    @Override
    public ByteBufAllocator allocator() {
      return new UnpooledByteBufAllocator(false);
    }

    @Override
    public void send(ByteBuf message) {
      int bytes = message.readableBytes();
      messages++;
      queuedBytes += bytes;
      mostQueuedBytes = Math.max(mostQueuedBytes, queuedBytes);
      lastArrival =
          Math.max(lastArrival, time.now() + delayTo(peer()))
              + Timeline.nanos(bytes / bytesPerSecond);
      time.after(
          lastArrival - time.now(),
          () -> {
            queuedBytes -= bytes;
            if (!other.closed.isDone() && ports.get(other.self) instanceof Port port) {
              port.receiver.onMessage(other, message);
            }
            if (isWritable()) {
              writable.complete(null);
            }
          });
    }

    @Override
    public boolean isWritable() {
      return queuedBytes < LINK_BYTES || closed.isDone();
    }

    @Override
    public CompletableFuture<Void> whenWritable() {
      writable = writable.isDone() ? new CompletableFuture<>() : writable;
      return isWritable() ? completedFuture(null) : writable;
    }

    @Override
    public CompletableFuture<SqlException> closed() {
      return closed;
    }

    @Override
    public void close() {
      links.remove(this);
      links.remove(other);
      time.after(delay(), this::end);
      time.after(delay(), other::end);
    }

    private void end() {
      if (closed.complete(new PeerLostException(peer(), "closed"))) {
        writable.complete(null);
        if (ports.get(self) instanceof Port port) {
          port.receiver.onClosed(this);
        }
      }
    }
  }
}
