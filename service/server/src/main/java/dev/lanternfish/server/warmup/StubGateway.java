package dev.lanternfish.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.net.InetSocketAddress;
import java.net.URI;

/** An HTTP/2 server on the loopback address, which gives every request the same chat reply. */
final class StubGateway implements AutoCloseable {
  static final String LOOPBACK = "127.0.0.1";
  static final String ANSWER = "yes";

  private static final int MOST_STREAMS = 1000;
  private static final Http2Headers HEADERS =
      new DefaultHttp2Headers().status("200").add("content-type", "application/json");
  private static final byte[] BODY =
      """
      {"id":"0","object":"chat.completion","model":"stub","choices":[{"index":0,"message":\
      {"role":"assistant","content":"%s"},"finish_reason":"stop"}],\
      "usage":{"prompt_tokens":90,"completion_tokens":1,"total_tokens":91}}"""
          .formatted(ANSWER)
          .getBytes(UTF_8);

  private final Channel server;

  StubGateway(Transport transport) {
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    newHandler(),
                    new ChannelInboundHandlerAdapter() {
                      /** The client ends its connections with a reset. */
                      @Override
                      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        var _ = context.close();
                      }
                    });
          }
        };
    server =
        Transport.listen(transport.server().childHandler(initializer), LOOPBACK, 0, "a rehearsal");
  }

  URI url() {
    return URI.create(
        "http://%s:%d/v1"
            .formatted(LOOPBACK, ((InetSocketAddress) server.localAddress()).getPort()));
  }

  private static Http2ConnectionHandler newHandler() {
    return new Http2ConnectionHandlerBuilder()
        .server(true)
        .initialSettings(new Http2Settings().maxConcurrentStreams(MOST_STREAMS))
        .gracefulShutdownTimeoutMillis(0)
        .frameListener(
            new Http2FrameAdapter() {
              @Override
              public int onDataRead(
                  ChannelHandlerContext context,
                  int stream,
                  ByteBuf data,
                  int padding,
                  boolean last) {
                if (last) {
                  reply(context, stream);
                }
                return data.readableBytes() + padding;
              }
            })
        .build();
  }

  /** The handler flushes once it has read all that has come. */
  private static void reply(ChannelHandlerContext context, int stream) {
    Http2ConnectionEncoder out = ((Http2ConnectionHandler) context.handler()).encoder();
    var _ = out.writeHeaders(context, stream, HEADERS, 0, false, context.newPromise());
    var _ =
        out.writeData(context, stream, Unpooled.wrappedBuffer(BODY), 0, true, context.newPromise());
  }

  @Override
  public void close() {
    server.close().awaitUninterruptibly();
  }
}
