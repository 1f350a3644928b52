package dev.lanternfish.net;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** {@link Rpc} over TCP: plain on loopback and TLS everywhere else. */
public final class RpcServer implements Rpc, AutoCloseable {
  /**
   * Where a node listens.
   *
   * @param advertiseHost how others reach it; null for the address that it listens on, or for the
   *     machine's own if that is a wildcard
   * @param port 0 for any free one
   * @param secrets a peer must know one of them
   */
  public record Config(
      String name,
      String listenHost,
      @Nullable String advertiseHost,
      int port,
      List<String> secrets) {
    public Config(
        String name, String listenHost, @Nullable String advertiseHost, int port, String secret) {
      this(name, listenHost, advertiseHost, port, List.of(secret));
    }

    @Override
    public String toString() {
      return name + " on " + listenHost + ":" + port;
    }
  }

  private record Route(Peer peer, Topic topic) {}

  private final Transport transport;
  private final Transport control = new Transport("control", 1);
  private final Security security;
  private final Requests requests;
  private final Map<Topic, Receiver> receivers = new ConcurrentHashMap<>();
  private final Map<Topic, EventLoop> threads = new ConcurrentHashMap<>();
  private final Map<Route, Connection> outgoing = new ConcurrentHashMap<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Channel listener;
  private final Peer self;
  private volatile boolean stopped;

  public static RpcServer start(Transport transport, Config config) {
    return new RpcServer(transport, config, InetAddress::isLoopbackAddress);
  }

  RpcServer(Transport transport, Config config, Predicate<InetAddress> mayBePlain) {
    this.transport = transport;
    this.requests = new Requests(transport.group());
    receivers.put(Requests.TOPIC, requests);
    threads.put(Topic.CONTROL, controlThread());
    try {
      security = new Security(config.secrets(), mayBePlain);
      InetAddress address = InetAddress.getByName(config.listenHost());
      String host = advertisedHost(config, address);
      security.prepareFor(address);
      var server =
          transport.server().option(ChannelOption.AUTO_READ, false).childHandler(new Acceptor());
      listener = Transport.listen(server, config.listenHost(), config.port(), "other nodes");
      int port = ((InetSocketAddress) listener.localAddress()).getPort();
      self = new Peer(config.name(), new SecureRandom().nextLong(), host, port);
      listener.config().setAutoRead(true);
    } catch (UnknownHostException e) {
      control.close();
      throw new SqlException(SqlState.SYSTEM_ERROR, "unknown host " + e.getMessage(), e);
    } catch (SqlException e) {
      control.close();
      throw e;
    }
  }

  /** Links stay open, except to peers that know none of these. */
  public void useSecrets(List<String> secrets) {
    security.use(secrets);
    connections.forEach(Connection::secretsChanged);
  }

  /** The thread that serves {@link Topic#CONTROL} and no other topic. */
  public EventLoop controlThread() {
    return control.group().next();
  }

  @Override
  public Peer self() {
    return self;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(Peer to, Method<Q, R> method, Q request) {
    return requests.call(link(to, Requests.TOPIC), method, request);
  }

  @Override
  public <Q, R> void handle(
      Method<Q, R> method, BiFunction<Peer, Q, CompletableFuture<R>> handler) {
    requests.handle(method, Runnable::run, handler);
  }

  @Override
  public <Q, R> void handleBlocking(Method<Q, R> method, BiFunction<Peer, Q, R> handler) {
    requests.handle(
        method,
        Thread::startVirtualThread,
        (from, request) -> CompletableFuture.completedFuture(handler.apply(from, request)));
  }

  @Override
  public Link link(Peer to, Topic topic) {
    var route = new Route(to, topic);
    Connection known = outgoing.get(route);
    if (known != null && !known.isClosing()) {
      return known;
    }
    return outgoing.compute(
        route, (_, old) -> old == null || old.isClosing() ? connect(to, topic) : old);
  }

  @Override
  public void receive(Topic topic, Receiver receiver) {
    if (receivers.putIfAbsent(topic, receiver) != null) {
      throw new IllegalStateException("two receivers for " + topic.name());
    }
  }

  @Override
  public void receive(Topic topic, Receiver receiver, EventLoop thread) {
    threads.put(topic, thread);
    receive(topic, receiver);
  }

  @Override
  public void disconnect(Peer peer) {
    for (Connection connection : connections) {
      if (connection.peer().equals(peer)) {
        connection.lose("it is no longer a member of the cluster");
      }
    }
  }

  /** Closes the port and every link. The transport stays open. */
  @Override
  public void close() {
    stopped = true;
    listener.close().awaitUninterruptibly();
    connections.forEach(Connection::close);
    control.close();
  }

  EventLoop threadFor(Topic topic, EventLoop otherwise) {
    return threads.getOrDefault(topic, otherwise);
  }

  Connection newConnection(Peer peer, Topic topic, EventLoop thread) {
    var connection = new Connection(peer, topic, thread, new Dispatch(topic));
    connections.add(connection);
    return connection;
  }

  private Connection connect(Peer to, Topic topic) {
    EventLoop thread = threadFor(topic, transport.group().next());
    Connection connection = newConnection(to, topic, thread);
    // Looking up a host name blocks, and so does loading the handshake's classes.
    Thread.startVirtualThread(() -> dial(connection, thread));
    return connection;
  }

  private void dial(Connection connection, EventLoop thread) {
    var address = new InetSocketAddress(connection.peer().host(), connection.peer().port());
    if (stopped || address.isUnresolved()) {
      connection.lose(stopped ? "this node is stopping" : "its host is unknown");
      return;
    }
    var handshake = new ClientHandshake(security, self, connection);
    var connecting =
        transport
            .client()
            .clone(thread)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) connection.timeout().toMillis())
            .handler(handshake)
            .connect(address);
    connecting.addListener(
        result -> {
          if (result.cause() instanceof ConnectException refusal
              && !(refusal instanceof ConnectTimeoutException)) {
            connection.fail(
                PeerLostException.refused(connection.peer(), Transport.reason(refusal)));
          } else if (!result.isSuccess()) {
            connection.lose(Transport.reason(result.cause()));
          }
        });
  }

  private static String advertisedHost(Config config, InetAddress listenAddress)
      throws UnknownHostException {
    if (config.advertiseHost() != null) {
      return config.advertiseHost();
    }
    return listenAddress.isAnyLocalAddress()
        ? InetAddress.getLocalHost().getHostAddress()
        : config.listenHost();
  }

  private final class Acceptor extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      ServerHandshake.begin(channel, security, RpcServer.this);
    }
  }

  /** Hands a connection's events to its topic's receiver, and forgets it once it has closed. */
  private final class Dispatch implements Receiver {
    private final Topic topic;

    Dispatch(Topic topic) {
      this.topic = topic;
    }

    @Override
    public void onMessage(Link link, ByteBuf message) {
      Receiver receiver = receivers.get(topic);
      if (receiver == null) {
        throw new IllegalStateException("this node does not receive " + topic.name());
      }
      receiver.onMessage(link, message);
    }

    @Override
    public void onClosed(Link link) {
      connections.remove((Connection) link);
      outgoing.remove(new Route(link.peer(), topic), link);
      Receiver receiver = receivers.get(topic);
      if (receiver != null) {
        receiver.onClosed(link);
      }
    }
  }
}
