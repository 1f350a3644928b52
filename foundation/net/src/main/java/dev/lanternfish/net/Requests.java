package dev.lanternfish.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests and responses over a link. A frame is a kind, an id, a method's name and JSON. */
final class Requests implements Rpc.Receiver {
  static final Topic TOPIC = new Topic("requests");

  private static final Logger LOG = LoggerFactory.getLogger(Requests.class);

  private enum Kind {
    REQUEST,
    RESPONSE,
    FAILURE
  }

  /** A SqlException on its way to the caller. */
  private record Failure(SqlState state, String message) {}

  private record Pending(Link link, CompletableFuture<byte[]> response) {}

  private final Map<String, BiFunction<Peer, byte[], CompletableFuture<?>>> handlers =
      new ConcurrentHashMap<>();
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();
  private final Map<Link, SendQueue> queues = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();
  private final ScheduledExecutorService timers;

  Requests(ScheduledExecutorService timers) {
    this.timers = timers;
  }

  <Q, R> void handle(
      Method<Q, R> method, Executor executor, BiFunction<Peer, Q, CompletableFuture<R>> handler) {
    BiFunction<Peer, byte[], CompletableFuture<?>> decoding =
        (from, json) ->
            CompletableFuture.completedFuture(json)
                .thenComposeAsync(_ -> handler.apply(from, method.decodeRequest(json)), executor);
    if (handlers.putIfAbsent(method.name(), decoding) != null) {
      throw new IllegalStateException("two handlers for " + method.name());
    }
  }

  <Q, R> CompletableFuture<R> call(Link link, Method<Q, R> method, Q request) {
    long id = lastId.incrementAndGet();
    var response = new CompletableFuture<byte[]>();
    pending.put(id, new Pending(link, response));
    response.whenComplete((_, _) -> pending.remove(id));
    try {
      long millis = method.timeout().toMillis();
      Runnable expire =
          () ->
              response.completeExceptionally(
                  new PeerLostException(
                      link.peer(), "no response to %s in %d ms".formatted(method.name(), millis)));
      var timer = timers.schedule(expire, millis, TimeUnit.MILLISECONDS);
      response.whenComplete((_, _) -> timer.cancel(false));
      SendQueue queue = queueOf(link);
      queue.send(response, frame(Kind.REQUEST, id, method.name(), method.encodeRequest(request)));
      // Callers try again, so expired requests would otherwise pile up for a slow peer.
      response.whenComplete((_, _) -> queue.withdraw(response));
    } catch (RuntimeException e) {
      response.completeExceptionally(e);
    }
    if (link.closed().isDone()) {
      response.completeExceptionally(link.closed().join());
    }
    return response.thenApply(json -> Json.read(json, method.response()));
  }

  @Override
  public void onMessage(Link link, ByteBuf message) {
    Kind kind = Kind.values()[message.readByte()];
    long id = message.readLong();
    String method = message.readString(message.readUnsignedShort(), UTF_8);
    byte[] json;
    try {
      json = ByteBufUtil.getBytes(message);
    } catch (OutOfMemoryError e) {
      // Only this request fails, and not the link that others share.
      SqlException error = SqlException.from(e);
      json = Json.write(new Failure(error.state(), requireNonNullElse(error.getMessage(), "")));
      if (kind == Kind.REQUEST) {
        reply(link, Kind.FAILURE, id, method, json);
        return;
      }
      kind = Kind.FAILURE;
    }
    if (kind == Kind.REQUEST) {
      answer(link, id, method, json);
      return;
    }
    Pending call = pending.get(id);
    if (call == null) {
      return;
    }
    if (kind == Kind.RESPONSE) {
      call.response().complete(json);
    } else {
      Failure failure = Json.read(json, Failure.class);
      call.response().completeExceptionally(new SqlException(failure.state(), failure.message()));
    }
  }

  @Override
  public void onClosed(Link link) {
    for (Pending call : pending.values()) {
      if (call.link() == link) {
        call.response().completeExceptionally(link.closed().join());
      }
    }
  }

  private void answer(Link link, long id, String method, byte[] json) {
    handlers
        .getOrDefault(method, (_, _) -> unknown(method))
        .apply(link.peer(), json)
        .thenAccept(result -> reply(link, Kind.RESPONSE, id, method, Json.write(result)))
        .exceptionally(
            thrown -> {
              SqlException error = errorOf(thrown);
              if (error.state() == SqlState.INTERNAL_ERROR) {
                LOG.error("{} from {} failed", method, link.peer(), error);
              }
              var failure = new Failure(error.state(), requireNonNullElse(error.getMessage(), ""));
              reply(link, Kind.FAILURE, id, method, Json.write(failure));
              return null;
            });
  }

  /** A node stops its threads before it closes its port, so a request can find its thread gone. */
  private static SqlException errorOf(Throwable thrown) {
    return Throwables.getRootCause(thrown) instanceof RejectedExecutionException
        ? new SqlException(SqlState.CANNOT_CONNECT_NOW, "a node is stopping")
        : SqlException.from(thrown);
  }

  private static CompletableFuture<?> unknown(String method) {
    return CompletableFuture.failedFuture(
        new SqlException(SqlState.PROTOCOL_VIOLATION, "this node does not serve " + method));
  }

  private SendQueue queueOf(Link link) {
    SendQueue queue = queues.get(link);
    if (queue == null) {
      queue = queues.computeIfAbsent(link, SendQueue::new);
      link.closed().thenRun(() -> queues.remove(link));
    }
    return queue;
  }

  private void reply(Link link, Kind kind, long id, String method, byte[] json) {
    queueOf(link).send(new Object(), frame(kind, id, method, json));
  }

  private static ByteBuf frame(Kind kind, long id, String method, byte[] json) {
    byte[] name = method.getBytes(UTF_8);
    ByteBuf header = Unpooled.buffer(16 + name.length);
    header.writeByte(kind.ordinal()).writeLong(id).writeShort(name.length).writeBytes(name);
    return Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(json));
  }
}
