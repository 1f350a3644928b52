package dev.lanternfish.gateway.http;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens connections to one gateway: name look-up, TCP, verified TLS and the choice of protocol. */
final class Connector {
  private static final long HANDSHAKE_SECONDS = 5;
  private static final long ADDRESS_TTL = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final String host;
  private final int port;
  private final Gateway.Http http;
  private final @Nullable SslContext tls;
  private final Duration deliveryTimeout;
  private final Connection.Pool pool;
  private @Nullable Future<InetAddress[]> addresses;
  private long resolvedAt;
  private int failures;

  Connector(
      Transport transport,
      URI url,
      Gateway.Http http,
      Duration deliveryTimeout,
      Connection.Pool pool) {
    this.loop = transport.group().next();
    this.http = http;
    this.deliveryTimeout = deliveryTimeout;
    this.pool = pool;
    host = url.getHost().replaceAll("[\\[\\]]", "");
    tls = url.getScheme().equalsIgnoreCase("https") ? tls(http) : null;
    port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
    // Without SO_LINGER=0 the kernel would go on delivering a killed node's unsent requests.
    bootstrap =
        transport
            .client()
            .option(ChannelOption.SO_LINGER, 0)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 16, 1 << 18))
            .handler(new Quiet());
  }

  /** The future completes on the loop, once the connection can carry a request. */
  Future<Connection> connect() {
    Promise<Connection> connected = loop.newPromise();
    Future<?> deadline =
        loop.schedule(
            () -> connected.tryFailure(new TimeoutException("connecting timed out")),
            HANDSHAKE_SECONDS,
            TimeUnit.SECONDS);
    connected.addListener(done -> deadline.cancel(false));
    Future<InetAddress[]> resolving = resolve();
    resolving.addListener(
        done -> {
          if (done.isSuccess()) {
            connect(resolving.getNow(), connected);
          } else {
            connected.tryFailure(done.cause());
          }
        });
    return connected;
  }

  /** The JDK's resolver blocks, so it runs off the loop. */
  private Future<InetAddress[]> resolve() {
    long now = System.nanoTime();
    if (addresses == null || addresses.cause() != null || now - resolvedAt > ADDRESS_TTL) {
      Promise<InetAddress[]> promise = loop.newPromise();
      Thread.startVirtualThread(
          () -> {
            try {
              promise.setSuccess(InetAddress.getAllByName(host));
            } catch (UnknownHostException e) {
              promise.setFailure(new UnknownHostException("unknown host " + host));
            }
          });
      addresses = promise;
      resolvedAt = now;
    }
    return addresses;
  }

  private void connect(InetAddress[] candidates, Promise<Connection> connected) {
    int turn = failures;
    ChannelFuture socket = bootstrap.connect(candidates[turn % candidates.length], port);
    Channel channel = socket.channel();
    connected.addListener(
        done -> {
          if (!done.isSuccess()) {
            failures = Math.max(failures, turn + 1);
            if (channel.isRegistered()) {
              reset(channel);
            }
          }
        });
    socket.addListener(
        done -> {
          if (!done.isSuccess()) {
            connected.tryFailure(done.cause());
            return;
          }
          Transport.limitUnacknowledged(channel, deliveryTimeout);
          if (tls == null) {
            speak(channel, http == Gateway.Http.HTTP_2, connected);
          } else {
            secure(channel, tls.newHandler(channel.alloc(), host, port), connected);
          }
        });
  }

  private void secure(Channel channel, SslHandler handler, Promise<Connection> connected) {
    channel.pipeline().addFirst(handler);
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
      connected.trySuccess(Http1Connection.install(channel, pool));
    }
    channel.pipeline().remove(Quiet.class);
  }

  private static SslContext tls(Gateway.Http http) {
    List<String> protocols =
        http == Gateway.Http.HTTP_1_1
            ? List.of(ApplicationProtocolNames.HTTP_1_1)
            : List.of(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1);
    try {
      return SslContextBuilder.forClient()
          .endpointIdentificationAlgorithm("HTTPS")
          .applicationProtocolConfig(
              new ApplicationProtocolConfig(
                  ApplicationProtocolConfig.Protocol.ALPN,
                  ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                  ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                  protocols))
          .build();
    } catch (SSLException e) {
      throw new IllegalStateException("TLS is not available", e);
    }
  }

  /** Closes the socket itself, skipping the farewells of HTTP/2 and TLS, which could wait. */
  static void reset(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  /** Keeps a failed handshake out of the log, since the future of {@link #connect} reports it. */
  @ChannelHandler.Sharable
  private static final class Quiet extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
