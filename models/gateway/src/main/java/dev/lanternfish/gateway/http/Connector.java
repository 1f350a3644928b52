package dev.lanternfish.gateway.http;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.proxy.ProxyHandler;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections to one gateway: TCP, a proxy's tunnel, verified TLS and the choice of protocol.
 */
final class Connector {
  private static final long HANDSHAKE_SECONDS = 5;

  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final String host;
  private final int port;
  private final boolean secure;
  private final Gateway gateway;
  private final Duration deliveryTimeout;
  private final Connection.Pool pool;
  private final @Nullable ForwardProxy proxy;
  private final Addresses addresses;
  private @Nullable SslContext tls;
  private @Nullable Unusable badProxy;

  /** A fault in this node's set-up, which waiting does not cure. */
  static final class Unusable extends Exception {
    private static final long serialVersionUID = 1;

    Unusable(String problem) {
      super(problem);
    }
  }

  Connector(
      Transport transport,
      Gateway gateway,
      Map<String, String> environment,
      Duration deliveryTimeout,
      Connection.Pool pool) {
    this.loop = transport.group().next();
    this.gateway = gateway;
    this.deliveryTimeout = deliveryTimeout;
    this.pool = pool;
    URI url = gateway.url();
    host = host(url);
    secure = url.getScheme().equalsIgnoreCase("https");
    port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
    proxy = secure ? findProxy(environment) : null;
    addresses = new Addresses(loop, proxy == null ? host : proxy.host);
    // Without SO_LINGER=0 the kernel would go on delivering a killed node's unsent requests.
    bootstrap =
        transport
            .client()
            .disableResolver()
            .option(ChannelOption.SO_LINGER, 0)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 16, 1 << 18));
  }

  static String host(URI url) {
    return url.getHost().replaceAll("[\\[\\]]", "");
  }

  private @Nullable ForwardProxy findProxy(Map<String, String> environment) {
    try {
      return ForwardProxy.to(host, port, environment);
    } catch (IllegalArgumentException e) {
      badProxy = new Unusable(String.valueOf(e.getMessage()));
      return null;
    }
  }

  /** For a while, new connections prefer the name's other addresses to this one's. */
  void avoid(Connection broken) {
    if (broken.remoteAddress() instanceof InetSocketAddress remote) {
      addresses.failed(remote.getAddress());
    }
  }

  /** How many addresses are worth a connection each. */
  int usableAddresses() {
    return addresses.usable();
  }

  /** The future completes on the loop, once the connection can carry a request. */
  Future<Connection> connect() {
    try {
      if (badProxy != null) {
        throw badProxy;
      }
      if (secure && (tls == null || gateway.caFile() != null)) {
        tls = Authorities.of(gateway);
      }
    } catch (Unusable e) {
      return loop.newFailedFuture(e);
    }
    Promise<Connection> connected = loop.newPromise();
    Future<?> deadline =
        loop.schedule(
            () -> connected.tryFailure(new TimeoutException("connecting timed out")),
            HANDSHAKE_SECONDS,
            TimeUnit.SECONDS);
    connected.addListener(done -> deadline.cancel(false));
    addresses
        .resolve()
        .addListener(
            done -> {
              if (done.isSuccess()) {
                connect(addresses.size(), connected);
              } else {
                connected.tryFailure(done.cause());
              }
            });
    return connected;
  }

  /** An address that refuses is passed over at once. */
  private void connect(int tries, Promise<Connection> connected) {
    InetAddress address = addresses.take();
    Bootstrap client =
        bootstrap
            .clone()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (proxy != null) {
                      channel
                          .pipeline()
                          .addLast(proxy.tunnel(new InetSocketAddress(address, proxy.port)));
                    }
                    channel.pipeline().addLast(new Quiet());
                  }
                });
    ChannelFuture socket =
        proxy == null
            ? client.connect(address, port)
            : client.connect(InetSocketAddress.createUnresolved(host, port));
    Channel channel = socket.channel();
    channel.closeFuture().addListener(done -> addresses.release(address));
    connected.addListener(
        done -> {
          if (!done.isSuccess()) {
            addresses.failed(address);
            if (channel.isRegistered()) {
              reset(channel);
            }
          }
        });
    socket.addListener(
        done -> {
          if (done.isSuccess()) {
            Transport.limitUnacknowledged(channel, deliveryTimeout);
            tunnel(channel, connected);
          } else if (tries > 1 && !connected.isDone()) {
            addresses.failed(address);
            connect(tries - 1, connected);
          } else {
            connected.tryFailure(done.cause());
          }
        });
  }

  private void tunnel(Channel channel, Promise<Connection> connected) {
    ProxyHandler tunnel = channel.pipeline().get(ProxyHandler.class);
    Future<?> open = tunnel == null ? channel.newSucceededFuture() : tunnel.connectFuture();
    open.addListener(
        done -> {
          if (!done.isSuccess()) {
            connected.tryFailure(done.cause());
          } else if (tls == null) {
            speak(channel, gateway.http() == Gateway.Http.HTTP_2, connected);
          } else {
            secure(channel, tls.newHandler(channel.alloc(), host, port), connected);
          }
        });
  }

  private void secure(Channel channel, SslHandler handler, Promise<Connection> connected) {
    channel.pipeline().addBefore(channel.pipeline().context(Quiet.class).name(), null, handler);
    handler
        .handshakeFuture()
        .addListener(
            done -> {
              if (done.isSuccess()) {
                String protocol = handler.applicationProtocol();
                speak(channel, ApplicationProtocolNames.HTTP_2.equals(protocol), connected);
              } else {
                connected.tryFailure(done.cause());
              }
            });
  }

  private void speak(Channel channel, boolean http2, Promise<Connection> connected) {
    if (http2) {
      Http2Connection.install(channel, pool, connected);
    } else {
      connected.trySuccess(Http1Connection.install(channel, pool, proxy != null));
    }
    channel.pipeline().remove(Quiet.class);
  }

  /** Closes the socket itself, skipping the farewells of HTTP/2 and TLS, which could wait. */
  static void reset(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  /** Keeps a failed handshake out of the log, since the future of {@link #connect} reports it. */
  private static final class Quiet extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
