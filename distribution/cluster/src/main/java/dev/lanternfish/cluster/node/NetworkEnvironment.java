package dev.lanternfish.cluster.node;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.cluster.protocol.Timing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Timers;
import dev.lanternfish.net.Topic;
import dev.lanternfish.store.ObjectStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real clock and network, which drive a {@link ControlNode}. */
public final class NetworkEnvironment implements Environment, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NetworkEnvironment.class);

  private record Loads(Map<String, NodeLoad> byName) {}

  private static final Method<Boolean, Loads> LOADS =
      new Method<>("cluster.loads", Boolean.class, Loads.class, Duration.ofSeconds(2));

  private static final Method<Long, Boolean> SEES_MARK =
      new Method<>("cluster.seesMark", Long.class, Boolean.class, Duration.ofSeconds(10));

  private final RpcServer rpc;
  private final ObjectStore store;
  private final EventLoop thread;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final long origin = System.nanoTime();

  /** Real threads, since virtual ones wait their turn behind whatever statements compute. */
  private final ExecutorService storeThreads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("control-store-", 0).daemon().factory());

  private volatile boolean closed;

  public NetworkEnvironment(RpcServer rpc, ObjectStore store) {
    this.rpc = rpc;
    this.store = store;
    this.thread = rpc.controlThread();
  }

  /** Starts to hand the node its ticks and messages. */
  public void drive(ControlNode node) {
    rpc.handle(LOADS, (_, _) -> supplyAsync(() -> new Loads(node.reportedLoads()), thread));
    rpc.handle(SEES_MARK, (_, nonce) -> background(() -> store.stat(markKey(nonce)).isPresent()));
    rpc.receive(
        Topic.CONTROL,
        new Rpc.Receiver() {
          @Override
          public void onMessage(Link link, ByteBuf message) {
            Message read = Json.read(ByteBufUtil.getBytes(message), Message.class);
            run(() -> node.receive(link.peer(), read));
          }

          @Override
          public void onClosed(Link link) {
            run(() -> node.connectionLost(link.peer(), link.closed().join()));
          }
        });
    Timers.repeat(thread, Duration.ZERO, Duration.ofNanos(Timing.TICK), () -> run(node::tick));
  }

  @Override
  public long now() {
    return System.nanoTime() - origin;
  }

  @Override
  public long cpuNanos(Thread watched) {
    return threads.getThreadCpuTime(watched.threadId());
  }

  @Override
  public void execute(Runnable task) {
    try {
      thread.execute(() -> run(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a task: the node is stopping", e);
    }
  }

  @Override
  public void send(Peer to, Message message) {
    Link link = rpc.link(to, Topic.CONTROL);
    // A frozen peer's queue must not grow, and the next message says it all again.
    if (link.isWritable()) {
      link.send(Unpooled.wrappedBuffer(Json.write(message)));
    }
  }

  @Override
  public <T> CompletableFuture<T> background(Supplier<T> work) {
    return supplyAsync(work, storeThreads).whenCompleteAsync((_, _) -> {}, this::execute);
  }

  @Override
  public boolean isVacant(Peer peer) {
    return peer.isVacant();
  }

  @Override
  public CompletableFuture<Boolean> hasEnded(Peer peer) {
    return failureToReach(peer)
        .thenCompose(
            lost -> background(() -> lost.filter(PeerLostException::hasEnded).isPresent()));
  }

  CompletableFuture<Boolean> runsOtherRelease(Peer peer) {
    return failureToReach(peer)
        .thenApply(lost -> lost.filter(PeerLostException::runsOtherRelease).isPresent());
  }

  private CompletableFuture<Optional<PeerLostException>> failureToReach(Peer peer) {
    return rpc.call(peer, LOADS, true)
        .handle(
            (_, failure) ->
                failure != null && SqlException.from(failure) instanceof PeerLostException lost
                    ? Optional.of(lost)
                    : Optional.empty());
  }

  @Override
  public CompletableFuture<Boolean> writesReach(Peer leader) {
    long nonce = new SecureRandom().nextLong();
    return background(
        () -> {
          store.put(markKey(nonce), new byte[0]);
          try {
            return rpc.call(leader, SEES_MARK, nonce).join();
          } finally {
            store.delete(markKey(nonce));
          }
        });
  }

  private static String markKey(long nonce) {
    return "keeper/joining-" + HexFormat.of().toHexDigits(nonce);
  }

  @Override
  public CompletableFuture<Map<String, NodeLoad>> loads(Peer leader) {
    return rpc.call(leader, LOADS, true).thenApply(Loads::byName).exceptionally(_ -> Map.of());
  }

  /** Waits briefly for a write that is under way, so that the store is left alone afterwards. */
  @Override
  public void close() {
    closed = true;
    storeThreads.shutdown();
    if (!Uninterruptibles.awaitTerminationUninterruptibly(storeThreads, Duration.ofSeconds(1))) {
      LOG.warn("Stopping with a request to the store still open");
    }
  }

  private void run(Runnable task) {
    try {
      if (!closed) {
        task.run();
      }
    } catch (RuntimeException e) {
      if (!closed) {
        LOG.error("A step of the control plane failed", e);
      }
    }
  }
}
