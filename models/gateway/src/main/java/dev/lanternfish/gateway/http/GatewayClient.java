package dev.lanternfish.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.net.Timers;
import dev.lanternfish.net.Transport;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.lang.management.ManagementFactory;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's connections to one gateway. The caller waits until it is {@link #ready}, takes a permit,
 * sends and flushes, all on the transport's one thread. The client itself never resends.
 */
public final class GatewayClient implements AutoCloseable {
  private static final long MILLIS = 1_000_000;
  private static final long POLL_INTERVAL = 2 * MILLIS;
  private static final long SWEEP_INTERVAL = 100 * MILLIS;
  private static final long SILENCE_IS_TROUBLE = 3_000 * MILLIS;
  private static final long SILENCE_LIMIT = 10_000 * MILLIS;

  /** Below the 5 s after which common servers drop an idle connection, maybe under a request. */
  private static final long IDLE_LIMIT = 4_000 * MILLIS;

  /** Bodies wait in native memory until they are delivered, and the nodes' links need it too. */
  private static final long MAX_UNDELIVERED_BYTES = 32 << 20;

  private static final int MAX_SPARE_SLOTS = 64;
  private static final int LARGE_BODY_BYTES = 64 << 10;
  private static final int MAX_CONNECTIONS_FOR_WINDOWS = 64;
  private static final long MAX_CONNECTIONS =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount() * 3 / 4
          : 4096;

  /**
   * Why no request can be sent.
   *
   * @param lasting whether waiting is pointless
   */
  public record Trouble(String cause, boolean lasting) {}

  private final EventLoop loop;
  private final Connector connector;
  private final Habits habits;
  private final ReplyReaders readers;
  private final ReplyBudget room = new ReplyBudget();
  private final Reconnects reconnects = new Reconnects();
  private final FailureRuns failures = new FailureRuns();
  private final Duration timeout;
  private final Duration deliveryTimeout;
  private final Runnable onReady;
  private final ScheduledFuture<?> sweeps;
  private final Set<Connection> connections = new HashSet<>();

  /** Those with a free slot, the last used first, so that the surplus goes idle and closes. */
  private final SequencedSet<Connection> available = new LinkedHashSet<>();

  private final Set<Connection> unwritten = new LinkedHashSet<>();
  private final Set<Connection> unflushed = new LinkedHashSet<>();
  private final Set<Connection> unacknowledged = new LinkedHashSet<>();
  private final SequencedSet<Exchange> open = new LinkedHashSet<>();
  private long undeliveredBytes;
  private int latestBodyBytes;
  private int connecting;
  private int slotsPerConnection = MAX_SPARE_SLOTS;

  /** Kept out of {@link #available} for the next lone request. */
  private @Nullable Connection reserved;

  /** What {@link #ready} said yes for. Time alone can make a connection unwritable meanwhile. */
  private @Nullable Connection chosen;

  private boolean reserving;
  private long lastFreedAt = System.nanoTime() - SILENCE_IS_TROUBLE;
  private boolean polling;
  private boolean awaited;

  /**
   * @param transport must have one thread
   * @param deliveryTimeout how long written bytes may go unacknowledged before they are dropped
   * @param onReady runs when it is worth asking {@link #ready} again after a no
   */
  public GatewayClient(
      Transport transport, Gateway gateway, Duration deliveryTimeout, Runnable onReady) {
    this(transport, gateway, System.getenv(), deliveryTimeout, onReady);
  }

  GatewayClient(
      Transport transport,
      Gateway gateway,
      Map<String, String> environment,
      Duration deliveryTimeout,
      Runnable onReady) {
    habits = new Habits(gateway.name());
    this.loop = transport.group().next();
    readers = new ReplyReaders(loop, ReplyReaders.SHARED);
    this.timeout = gateway.timeout();
    this.deliveryTimeout = deliveryTimeout;
    this.onReady = onReady;
    connector = new Connector(transport, gateway, environment, deliveryTimeout, new Pool());
    sweeps = Timers.repeat(loop, Duration.ZERO, Duration.ofNanos(SWEEP_INTERVAL), this::sweep);
  }

  /** Does once what makes a JVM's first request slow. */
  public static void rehearse() {
    Http2Connection.rehearse();
  }

  /** Whether a request can be written now. Opens connections ahead for so many that are waiting. */
  public boolean ready(int waiting) {
    connectAhead(Math.min(waiting, MAX_SPARE_SLOTS));
    chosen = undeliveredBytes < MAX_UNDELIVERED_BYTES ? writable() : null;
    awaited = chosen == null;
    if (awaited && isShortOfWindows()) {
      connect();
    }
    return !awaited;
  }

  /**
   * An HTTP/2 connection carries one flow-control window in each round trip, so large bodies may
   * need several.
   */
  private boolean isShortOfWindows() {
    return latestBodyBytes > LARGE_BODY_BYTES
        && undeliveredBytes < MAX_UNDELIVERED_BYTES
        && connecting == 0
        && !available.isEmpty()
        && available.size() < MAX_CONNECTIONS_FOR_WINDOWS
        && mayConnect();
  }

  /** Only straight after {@link #ready} said yes. */
  public Exchange send(Target target, Post post, Exchange.Listener listener) {
    Connection connection = requireNonNull(chosen, "the client is not ready");
    chosen = null;
    return send(connection, target, post, listener);
  }

  /** As {@link #ready}, for a request that shall share its connection with no other. */
  public boolean readyAlone() {
    if (slotsPerConnection == 1) {
      return ready(1);
    }
    if (reserved != null && reserved.freeSlots() > 0) {
      return true;
    }
    if (!reserving && mayConnect()) {
      reserving = true;
      connect();
    }
    awaited = true;
    return false;
  }

  /** Only straight after {@link #readyAlone} said yes. A failure is then that request's own. */
  public Exchange sendAlone(Target target, Post post, Exchange.Listener listener) {
    if (slotsPerConnection == 1) {
      return send(target, post, listener);
    }
    Connection connection = requireNonNull(reserved, "the client is not ready");
    reserved = null;
    connection.retire();
    return send(connection, target, post, listener);
  }

  /** False for a gateway that is known to go on with a call after its client has hung up. */
  public boolean abortsFreeSlots() {
    return habits.stopsAbortedCalls();
  }

  private Exchange send(
      Connection connection, Target target, Post post, Exchange.Listener listener) {
    int bytes = post.body().length;
    undeliveredBytes += bytes;
    latestBodyBytes = bytes;
    Runnable delivered =
        () -> {
          if (undeliveredBytes >= MAX_UNDELIVERED_BYTES) {
            wake();
          }
          undeliveredBytes -= bytes;
        };
    Exchange exchange = new Exchange(target, post, listener, delivered, open, habits, readers);
    connection.send(target, post, exchange);
    if (connection.freeSlots() == 0) {
      available.remove(connection);
    }
    unwritten.add(connection);
    return exchange;
  }

  /**
   * Writes what was sent, when more is about to follow.
   *
   * @param allowed asked just before each write. If it says no, that connection is reset instead,
   *     and its requests fail.
   */
  public void write(BooleanSupplier allowed) {
    write(allowed, Connection::flush);
  }

  private void write(BooleanSupplier allowed, Consumer<Connection> flush) {
    for (Connection connection : unwritten) {
      if (allowed.getAsBoolean()) {
        flush.accept(connection);
        unflushed.add(connection);
      } else {
        available.remove(connection);
        unflushed.remove(connection);
        connection.close();
      }
    }
    unwritten.clear();
  }

  /** Writes what was sent, and starts to watch for its arrival. */
  public void flush(BooleanSupplier allowed) {
    write(allowed, Connection::flushLast);
    for (Connection connection : unflushed) {
      if (connection.poll()) {
        unacknowledged.add(connection);
      }
    }
    unflushed.clear();
    schedulePoll();
  }

  /** Null while the gateway can be reached, or has not been tried. */
  public @Nullable Trouble trouble() {
    long now = System.nanoTime();
    if (now - lastFreedAt < SILENCE_IS_TROUBLE && !connections.isEmpty()) {
      return null;
    }
    if (available.isEmpty()) {
      return reconnects.trouble();
    }
    return available.stream().allMatch(each -> each.silentNanos(now) > SILENCE_IS_TROUBLE)
        ? new Trouble("it has stopped answering", false)
        : null;
  }

  /** Where the name has several addresses, the least loaded of its HTTP/2 connections. */
  private @Nullable Connection writable() {
    boolean spread = slotsPerConnection > 1 && connector.usableAddresses() > 1;
    Connection best = null;
    for (Connection connection : available) {
      if (connection.freeSlots() > (best == null ? 0 : best.freeSlots()) && connection.writable()) {
        best = connection;
        if (!spread) {
          break;
        }
      }
    }
    return best;
  }

  /** A worn connection serves until its replacement is open, so that no permit idles meanwhile. */
  private void connectAhead(int wantedSlots) {
    long slots = (long) connecting * slotsPerConnection;
    int sound = connecting;
    if (slotsPerConnection == 1) {
      slots += available.size();
      sound += connections.size();
    } else {
      for (Connection connection : available) {
        if (!connection.isWorn()) {
          slots += connection.freeSlots();
          sound++;
        }
      }
    }
    while ((slots < wantedSlots || sound < connector.usableAddresses()) && mayConnect()) {
      connect();
      slots += slotsPerConnection;
      sound++;
    }
  }

  private boolean mayConnect() {
    return connections.size() + connecting < MAX_CONNECTIONS
        && reconnects.allow(connecting, System.nanoTime());
  }

  private void connect() {
    connecting++;
    reconnects.started(System.nanoTime());
    Future<Connection> connected = connector.connect();
    connected.addListener(done -> connected(connected));
  }

  private void connected(Future<Connection> result) {
    connecting--;
    boolean reserve = reserving;
    reserving = false;
    long now = System.nanoTime();
    if (!result.isSuccess()) {
      reconnects.failed(trouble(result.cause()), now);
      return;
    }
    Connection connection = result.getNow();
    if (connection.freeSlots() == 0 || sweeps.isCancelled()) {
      reconnects.failed(new Trouble("it takes no request on a new connection", false), now);
      connection.close();
      return;
    }
    reconnects.opened(connection, now);
    slotsPerConnection = Math.clamp(connection.freeSlots(), 1, MAX_SPARE_SLOTS);
    connections.add(connection);
    if (reserve && slotsPerConnection > 1) {
      reserved = connection;
      wake();
      return;
    }
    if (slotsPerConnection > 1) {
      connections.stream().filter(Connection::isWorn).forEach(Connection::retire);
      available.removeIf(Connection::isWorn);
    }
    offer(connection);
  }

  private static Trouble trouble(Throwable failure) {
    String cause = Transport.reason(failure);
    return Throwables.getCausalChain(failure).stream()
            .anyMatch(CertificateException.class::isInstance)
        ? new Trouble("its certificate is not trusted: " + cause, true)
        : new Trouble(cause, failure instanceof Connector.Unusable);
  }

  private void offer(Connection connection) {
    if (connection.freeSlots() > 0 && connection != reserved) {
      available.addFirst(connection);
      wake();
    }
  }

  /** Through the loop, since a connection may be in the middle of reading. */
  private void wake() {
    if (awaited) {
      awaited = false;
      loop.execute(onReady);
    }
  }

  private void schedulePoll() {
    if (!polling && !unacknowledged.isEmpty()) {
      polling = true;
      loop.schedule(this::poll, POLL_INTERVAL, TimeUnit.NANOSECONDS);
    }
  }

  private void poll() {
    polling = false;
    unacknowledged.removeIf(connection -> !connection.poll());
    schedulePoll();
  }

  private void sweep() {
    long now = System.nanoTime();
    reconnects.review(now);
    open.stream()
        .takeWhile(exchange -> now - exchange.sentAt > timeout.toNanos())
        .filter(exchange -> now - exchange.sentAt > exchange.leastTimeout.toNanos())
        .toList()
        .forEach(late -> late.timeOut("no reply within " + timeout.toMillis() / 1000.0 + " s"));
    for (Connection connection : List.copyOf(connections)) {
      if (connection.idleNanos(now) > IDLE_LIMIT || connection.silentNanos(now) > SILENCE_LIMIT) {
        connection.close();
      }
      if (connection.freeSlots() == 0) {
        available.remove(connection);
      }
    }
    wake();
  }

  @Override
  public void close() {
    sweeps.cancel(false);
    List.copyOf(connections).forEach(Connection::close);
  }

  private final class Pool implements Connection.Pool {
    @Override
    public void freed(Connection connection) {
      lastFreedAt = System.nanoTime();
      offer(connection);
    }

    @Override
    public void unblocked() {
      wake();
    }

    @Override
    public void replied(Connection connection, int status) {
      reconnects.replied();
      if (failures.showsBroken(connection, status, System.nanoTime())) {
        connector.avoid(connection);
        connection.retire();
        available.remove(connection);
        wake();
      }
    }

    @Override
    public Duration deliveryTimeout() {
      return deliveryTimeout;
    }

    @Override
    public ReplyBudget room() {
      return room;
    }

    @Override
    public Habits habits() {
      return habits;
    }

    @Override
    public void closed(Connection connection, boolean fruitless) {
      reconnects.closed(connection, fruitless);
      failures.forget(connection);
      connections.remove(connection);
      available.remove(connection);
      wake();
    }
  }
}
