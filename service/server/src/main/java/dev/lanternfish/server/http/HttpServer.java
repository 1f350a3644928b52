package dev.lanternfish.server.http;

import dev.lanternfish.net.Transport;
import dev.lanternfish.pgwire.ServerTls;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves HTTP, and HTTPS on the same port. A handler may block, and is interrupted if its client
 * leaves.
 */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** The longest token fits, also in base64. */
  private static final int MAX_HEADER_BYTES = 32 << 10;

  private final Transport transport = new Transport("http", 1);
  private final ExecutorService handlers = Executors.newVirtualThreadPerTaskExecutor();
  private final Function<Request, Response> handler;
  private final RequestMemory memory = new RequestMemory();
  private final int port;

  public HttpServer(
      String host,
      int port,
      @Nullable Supplier<ServerTls> tls,
      Function<Request, Response> handler) {
    this.handler = handler;
    var server =
        transport
            .server()
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(memory.meter(channel));
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(
                              new OptionalSslHandler(
                                  new JdkSslContext(
                                      tls.get().context(),
                                      false,
                                      null,
                                      IdentityCipherSuiteFilter.INSTANCE,
                                      null,
                                      ClientAuth.NONE,
                                      null,
                                      false)));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(
                                new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
                            new HttpServerKeepAliveHandler(),
                            new HttpObjectAggregator(MAX_BODY_BYTES),
                            new Connection());
                  }
                });
    this.port =
        ((InetSocketAddress) Transport.listen(server, host, port, "HTTP").localAddress()).getPort();
  }

  public int port() {
    return port;
  }

  @Override
  public void close() {
    transport.close();
    handlers.shutdownNow();
  }

  private FullHttpResponse answer(Request request) {
    Response response;
    try {
      response = handler.apply(request);
    } catch (RuntimeException e) {
      LOG.error("an HTTP request failed", e);
      response = Response.text(500, "internal error; see the node's log\n");
    }
    FullHttpResponse out =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    response.headers().forEach(out.headers()::set);
    out.headers()
        .set(
            HttpHeaderNames.CONTENT_SECURITY_POLICY,
            "default-src 'self'; frame-ancestors 'none'; form-action 'none'")
        .set("X-Content-Type-Options", "nosniff")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    HttpUtil.setContentLength(out, response.body().length);
    return out;
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpRequest> {
    private @Nullable Future<?> running;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest in) {
      // One request at a time: pipelining is not offered.
      if (in.decoderResult().isFailure() || running != null) {
        context.close();
        return;
      }
      InetAddress client = ((InetSocketAddress) context.channel().remoteAddress()).getAddress();
      boolean confidential =
          context.pipeline().get(SslHandler.class) != null || client.isLoopbackAddress();
      Request request =
          new Request(
              client.getHostAddress(),
              in.method().name(),
              in.uri(),
              in.headers().get(HttpHeaderNames.HOST, ""),
              in.headers().get(HttpHeaderNames.AUTHORIZATION, ""),
              ByteBufUtil.getBytes(in.content()),
              confidential);
      running =
          handlers.submit(
              () -> {
                FullHttpResponse response = answer(request);
                context
                    .executor()
                    .execute(
                        () -> {
                          running = null;
                          memory.answered(context.channel());
                          context.writeAndFlush(response);
                        });
              });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (running != null) {
        running.cancel(true);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
