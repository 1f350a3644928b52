package dev.lanternfish.fakemodel;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2ResetFrame;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One HTTP/2 connection. A request is stamped when read, which is before a later PING is answered.
 */
final class Http2Handler extends ChannelInboundHandlerAdapter {
  /** Netty would end the whole connection on data for a later stream, where nginx ignores it. */
  private static final int STREAMS_AFTER_GOAWAY = 10_000;

  private final ModelService service;
  private final Map<Http2FrameStream, Stream> open = new HashMap<>();
  private int requests;

  Http2Handler(ModelService service) {
    this.service = service;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    switch (frame) {
      case Http2HeadersFrame headers -> {
        Stream stream = new Stream(context, headers);
        open.put(headers.stream(), stream);
        if (++requests == service.behavior().requestsPerConnection) {
          context.write(
              new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR)
                  .setExtraStreamIds(STREAMS_AFTER_GOAWAY));
        }
        stream.receive(new byte[0], headers.isEndStream());
      }
      case Http2DataFrame data -> {
        if (data.initialFlowControlledBytes() > 0) {
          context.write(
              new DefaultHttp2WindowUpdateFrame(data.initialFlowControlledBytes())
                  .stream(data.stream()));
        }
        Stream stream = open.get(data.stream());
        if (stream != null) {
          stream.receive(ByteBufUtil.getBytes(data.content()), data.isEndStream());
        }
      }
      case Http2ResetFrame reset -> {
        Stream stream = open.remove(reset.stream());
        if (stream != null) {
          stream.onAbandoned.run();
        }
      }
      default -> {}
    }
    ReferenceCountUtil.release(frame);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    open.values().forEach(stream -> stream.onAbandoned.run());
    open.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The codec has already answered a protocol error on the stream or connection that made it.
    if (cause instanceof IOException) {
      context.pipeline().firstContext().close();
    }
  }

  private final class Stream extends Exchange {
    private final ChannelHandlerContext context;
    private final Http2FrameStream id;
    private final Http2Headers requestHeaders;
    private final List<byte[]> parts = new ArrayList<>();

    Stream(ChannelHandlerContext context, Http2HeadersFrame frame) {
      super(String.valueOf(frame.headers().path()), System.nanoTime(), true, context.executor());

      this.context = context;
      this.id = frame.stream();
      requestHeaders = frame.headers();
    }

    @Override
    String method() {
      return String.valueOf(requestHeaders.method());
    }

    @Override
    String header(String name) {
      return requestHeaders.get(name, "").toString();
    }

    void receive(byte[] bytes, boolean last) {
      parts.add(bytes);
      if (last) {
        byte[] body = Bytes.concat(parts.toArray(byte[][]::new));
        parts.clear();
        service.handle(this, body);
      }
    }

    @Override
    void send(Reply reply) {
      open.remove(id);
      Http2Headers headers =
          new DefaultHttp2Headers(false)
              .status(Integer.toString(reply.status()))
              .set(HttpHeaderNames.CONTENT_TYPE, "application/json");
      reply.headers().forEach(headers::set);
      context.write(new DefaultHttp2HeadersFrame(headers).stream(id));
      context.writeAndFlush(
          new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(reply.body()), true).stream(id));
    }

    @Override
    void reset() {
      open.remove(id);
      if (service.behavior().resetWholeConnection) {
        context.channel().setOption(ChannelOption.SO_LINGER, 0);
        context.pipeline().firstContext().close();
      } else {
        Http2Error error =
            service.behavior().refuseStreams
                ? Http2Error.REFUSED_STREAM
                : Http2Error.INTERNAL_ERROR;
        context.writeAndFlush(new DefaultHttp2ResetFrame(error).stream(id));
      }
    }
  }
}
