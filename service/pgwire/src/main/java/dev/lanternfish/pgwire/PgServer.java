package dev.lanternfish.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.micrometer.core.instrument.Metrics;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the PostgreSQL protocol, with two virtual threads for each connection. */
public final class PgServer implements AutoCloseable {
  public static final int MAX_CONNECTIONS = 2000;

  private static final Logger LOG = LoggerFactory.getLogger(PgServer.class);
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ACCEPT_RETRY = Duration.ofMillis(100);
  // Room for the cancel requests of a full server, and for telling others that it is full.
  private static final int SPARE_SOCKETS = 500;

  private final ServerSocket listener;
  private final Supplier<ServerTls> tls;
  private final SilentPeers silent;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final MessageMemory memory =
      new MessageMemory(Runtime.getRuntime().maxMemory() / 3, Duration.ofMinutes(1));

  /** The sockets that have yet to log in, oldest first. */
  private final Queue<Socket> strangers = new ConcurrentLinkedQueue<>();

  private final Semaphore sessions = new Semaphore(MAX_CONNECTIONS);
  private volatile Backend served = new StartingBackend();

  /** Takes the port. Logins are refused until {@link #serve} is called. */
  public PgServer(InetSocketAddress address, Supplier<ServerTls> tls) {
    this(listen(address), tls);
  }

  PgServer(ServerSocket listener, Supplier<ServerTls> tls) {
    this.listener = listener;
    this.tls = tls;
    silent = new SilentPeers(port());
    Metrics.gaugeCollectionSize("lanternfish.sql.connections", List.of(), sockets);
    Thread.ofVirtual().name("pgwire-accept").start(this::acceptAll);
  }

  private static ServerSocket listen(InetSocketAddress address) {
    try {
      return new PacedSocket.Listener(address, SPARE_SOCKETS, NativeSocket::boundProbeInterval);
    } catch (IOException e) {
      throw new SqlException(
          SqlState.SYSTEM_ERROR,
          "cannot serve SQL on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
  }

  public int port() {
    return listener.getLocalPort();
  }

  public void serve(Backend backend) {
    served = backend;
    Thread.ofVirtual().name("pgwire-silent-peers").start(this::dropSilentPeers);
  }

  /** Gives the sessions that have been ended a moment to send their last message. */
  public void awaitFarewells() {
    closeQuietly(listener);
    var _ =
        Uninterruptibles.tryAcquireUninterruptibly(sessions, MAX_CONNECTIONS, WireClient.FAREWELL);
  }

  @Override
  public void close() {
    closeQuietly(listener);
    sockets.forEach(PgServer::closeQuietly);
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (sockets.size() >= MAX_CONNECTIONS + SPARE_SOCKETS && !closeOldestStranger()) {
          socket.close();
        } else {
          sockets.add(socket);
          strangers.add(socket);
          Thread.ofVirtual().name("pgwire-session").start(() -> handle(socket, served));
        }
      } catch (IOException e) {
        if (!listener.isClosed()) {
          LOG.warn("Cannot accept a SQL connection: {}", e.toString());
          Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY);
        }
      }
    }
  }

  /** Otherwise connections that never log in would keep everyone out. */
  private boolean closeOldestStranger() {
    if (strangers.poll() instanceof Socket oldest) {
      closeQuietly(oldest);
      return true;
    }
    return false;
  }

  private void dropSilentPeers() {
    while (!listener.isClosed()) {
      try {
        Set<InetSocketAddress> gone = silent.poll();
        sockets.stream()
            .filter(socket -> gone.contains((InetSocketAddress) socket.getRemoteSocketAddress()))
            .forEach(PgServer::closeQuietly);
      } catch (IOException e) {
        LOG.warn("Cannot look for vanished SQL clients: {}", e.toString());
      }
      Uninterruptibles.sleepUninterruptibly(SilentPeers.POLL);
    }
  }

  private void handle(Socket socket, Backend backend) {
    try (socket) {
      configure(socket);
      var loggedIn = new CompletableFuture<Boolean>();
      loggedIn
          .completeOnTimeout(false, LOGIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .thenAccept(
              inTime -> {
                if (!inTime) {
                  closeQuietly(socket);
                }
              });
      Optional<Handshake.Login> login = new Handshake(socket, tls.get(), backend).run();
      loggedIn.complete(true);
      strangers.remove(socket);
      if (login.isPresent()) {
        admit(login.get(), socket, backend);
      }
    } catch (IOException | SqlException e) {
      LOG.debug("A SQL connection ended: {}", e.toString());
    } finally {
      strangers.remove(socket);
      sockets.remove(socket);
    }
  }

  /** Probes a silent client, so that one whose machine or network died is noticed in 30 s. */
  private static void configure(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 5);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 5);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 4);
  }

  private void admit(Handshake.Login login, Socket socket, Backend backend) {
    if (!sessions.tryAcquire()) {
      login
          .out()
          .fatal(
              new SqlException(
                  SqlState.TOO_MANY_CONNECTIONS,
                  "this coordinator already has " + MAX_CONNECTIONS + " connections"));
      return;
    }
    var gone = new CompletableFuture<Boolean>();
    try (var inbox =
        new Inbox(
            login.in(),
            new SocketPeer(socket, login.out()),
            memory.new Share(),
            SessionMemory.OF_THIS_NODE.charge(login.user()),
            () -> gone.complete(true))) {
      var client = new WireClient(inbox, login.out(), socket);
      try (Session session =
          backend.open(login.user(), login.database(), login.settings(), client)) {
        gone.thenRun(session::abandon);
        new Conversation(session, inbox, login.out(), client).run();
      } catch (SqlException e) {
        login.out().fatal(e);
      }
    } finally {
      sessions.release();
    }
  }

  private record SocketPeer(Socket socket, Outbox out) implements Inbox.Peer {
    @Override
    public boolean hasUnreadBytes() {
      try {
        return socket.getInputStream().available() > 0;
      } catch (IOException _) {
        return false;
      }
    }

    @Override
    public void probe() throws IOException {
      out.probe();
    }
  }

  static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Cannot close a socket: {}", e.toString());
    }
  }
}
