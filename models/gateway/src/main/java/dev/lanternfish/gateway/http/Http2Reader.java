package dev.lanternfish.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2FrameReader;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Hands each HTTP/2 frame to a listener. An error of the whole connection goes down the pipeline.
 */
final class Http2Reader extends ByteToMessageDecoder {
  private final Http2FrameReader frames = new DefaultHttp2FrameReader();
  private final Http2FrameListener listener;
  private final IntConsumer onInvalidStream;

  Http2Reader(Http2FrameListener listener, IntConsumer onInvalidStream) {
    this.listener = listener;
    this.onInvalidStream = onInvalidStream;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    try {
      frames.readFrame(context, in, listener);
    } catch (Http2Exception.StreamException e) {
      onInvalidStream.accept(e.streamId());
    } catch (Http2Exception e) {
      context.fireExceptionCaught(e);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    frames.close();
  }
}
