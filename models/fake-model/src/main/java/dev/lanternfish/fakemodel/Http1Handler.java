package dev.lanternfish.fakemodel;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection. */
final class Http1Handler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private final ModelService service;
  private @Nullable Exchange open;
  private int requests;

  Http1Handler(ModelService service) {
    this.service = service;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (request.decoderResult().isFailure()) {
      context.close();
      return;
    }
    boolean retire = ++requests == service.behavior().requestsPerConnection;
    HttpHeaders headers = request.headers();
    String method = request.method().name();
    open =
        new Exchange(
            request.uri(),
            ArrivalClock.arrivalNanos(context.channel()),
            false,
            context.executor()) {
          @Override
          String method() {
            return method;
          }

          @Override
          String header(String name) {
            return headers.get(name, "");
          }

          @Override
          void send(Reply reply) {
            open = null;
            FullHttpResponse response =
                new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    HttpResponseStatus.valueOf(reply.status()),
                    Unpooled.wrappedBuffer(reply.body()));
            response.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/json");
            reply.headers().forEach(response.headers()::set);
            HttpUtil.setContentLength(response, reply.body().length);
            HttpUtil.setKeepAlive(response, !retire);
            context.writeAndFlush(response);
          }

          @Override
          void reset() {
            open = null;
            context.channel().setOption(ChannelOption.SO_LINGER, 0);
            context.close();
          }
        };
    service.handle(open, ByteBufUtil.getBytes(request.content()));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && open == null) {
      context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (open != null) {
      open.onAbandoned.run();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
