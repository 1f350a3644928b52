package dev.lanternfish.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.net.Transport;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.lang.management.ManagementFactory;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's connections to one gateway. The caller waits until it is {@link #ready}, takes a permit,
 * sends and flushes, all on the transport's one thread. The client itself never resends.
 */
public final class GatewayClient implements AutoCloseable {
  private static final long MILLIS = 1_000_000;
  private static final long POLL_INTERVAL = 2 * MILLIS;
  private static final long SWEEP_INTERVAL = 100 * MILLIS;
  private static final long RECONNECT_DELAY = 250 * MILLIS;
  private static final long SILENCE_IS_TROUBLE = 3_000 * MILLIS;
  private static final long SILENCE_LIMIT = 10_000 * MILLIS;

  /** Below the 5 s after which common servers drop an idle connection, maybe under a request. */
  private static final long IDLE_LIMIT = 4_000 * MILLIS;

  private static final int MAX_SPARE_SLOTS = 64;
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
  private final Duration timeout;
  private final Runnable onReady;
  private final Future<?> sweeps;
  private final Set<Connection> connections = new HashSet<>();

  /** Those with a free slot, the last used first, so that the surplus goes idle and closes. */
  private final SequencedSet<Connection> available = new LinkedHashSet<>();

  private final Set<Connection> unwritten = new LinkedHashSet<>();
  private final Set<Connection> unflushed = new LinkedHashSet<>();
  private final Set<Connection> unacknowledged = new LinkedHashSet<>();
  private final SequencedSet<Exchange> open = new LinkedHashSet<>();
  private int connecting;
  private int slotsPerConnection = MAX_SPARE_SLOTS;
  private @Nullable Trouble connectFailure;
  private long failedAt;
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
    this.loop = transport.group().next();
    this.timeout = gateway.timeout();
    this.onReady = onReady;
    connector =
        new Connector(transport, gateway.url(), gateway.http(), deliveryTimeout, new Pool());
    sweeps = loop.scheduleWithFixedDelay(this::sweep, 0, SWEEP_INTERVAL, TimeUnit.NANOSECONDS);
  }

  /** Whether a request can be written now. Opens connections ahead for so many that are waiting. */
  public boolean ready(int waiting) {
    connectAhead(Math.min(waiting, MAX_SPARE_SLOTS));
    awaited = writable() == null;
    return !awaited;
  }

  /** Only straight after {@link #ready} said yes. */
  public Exchange send(Target target, Post post, Exchange.Listener listener) {
    Connection connection = requireNonNull(writable(), "the client is not ready");
    Exchange exchange = new Exchange(listener, open);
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
    for (Connection connection : unwritten) {
      if (allowed.getAsBoolean()) {
        connection.flush();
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
    write(allowed);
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
      return connectFailure;
    }
    return available.stream().allMatch(each -> each.silentNanos(now) > SILENCE_IS_TROUBLE)
        ? new Trouble("it has stopped answering", false)
        : null;
  }

  private @Nullable Connection writable() {
    for (Connection connection : available) {
      if (connection.freeSlots() > 0 && connection.writable()) {
        return connection;
      }
    }
    return null;
  }

  private void connectAhead(int wantedSlots) {
    long slots = (long) connecting * slotsPerConnection;
    if (slotsPerConnection == 1) {
      slots += available.size();
    } else {
      for (Connection connection : available) {
        slots += connection.freeSlots();
      }
    }
    for (; slots < wantedSlots && mayConnect(); slots += slotsPerConnection) {
      connecting++;
      Future<Connection> connected = connector.connect();
      connected.addListener(done -> connected(connected));
    }
  }

  private boolean mayConnect() {
    return connections.size() + connecting < MAX_CONNECTIONS
        && (connectFailure == null
            || (connecting == 0 && System.nanoTime() - failedAt > RECONNECT_DELAY));
  }

  private void connected(Future<Connection> result) {
    connecting--;
    if (!result.isSuccess()) {
      boolean untrusted =
          Throwables.getCausalChain(result.cause()).stream()
              .anyMatch(CertificateException.class::isInstance);
      String cause = Transport.reason(result.cause());
      connectFailure =
          new Trouble(untrusted ? "its certificate is not trusted: " + cause : cause, untrusted);
      failedAt = System.nanoTime();
      return;
    }
    Connection connection = result.getNow();
    if (sweeps.isCancelled()) {
      connection.close();
      return;
    }
    connectFailure = null;
    slotsPerConnection = Math.clamp(connection.freeSlots(), 1, MAX_SPARE_SLOTS);
    connections.add(connection);
    offer(connection);
  }

  private void offer(Connection connection) {
    if (connection.freeSlots() > 0) {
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
    while (!open.isEmpty() && now - open.getFirst().sentAt > timeout.toNanos()) {
      open.getFirst().fail("no reply within " + timeout.toMillis() / 1000.0 + " s");
    }
    for (Connection connection : List.copyOf(slotsPerConnection == 1 ? available : connections)) {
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
    public void closed(Connection connection) {
      connections.remove(connection);
      available.remove(connection);
      wake();
    }
  }
}
