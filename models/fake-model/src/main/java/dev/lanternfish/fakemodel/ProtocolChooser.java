package dev.lanternfish.fakemodel;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Lets HTTP/1.1 and HTTP/2 by prior knowledge share a port. */
final class ProtocolChooser extends ByteToMessageDecoder {
  private static final String HTTP_2_START = "PRI ";
  private static final int MAX_BODY_BYTES = 256 << 20;

  private final ModelService service;

  ProtocolChooser(ModelService service) {
    this.service = service;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (in.readableBytes() < HTTP_2_START.length()) {
      return;
    }
    Behavior behavior = service.behavior();
    if (in.toString(in.readerIndex(), HTTP_2_START.length(), StandardCharsets.US_ASCII)
        .equals(HTTP_2_START)) {
      Http2Settings settings =
          Http2Settings.defaultSettings()
              .maxConcurrentStreams(behavior.maxStreams)
              .initialWindowSize(4 << 20);
      context
          .pipeline()
          .addLast(
              new FlushConsolidationHandler(256, true),
              Http2FrameCodecBuilder.forServer()
                  .initialSettings(settings)
                  .decoderEnforceMaxRstFramesPerWindow(behavior.maxResets, 30)
                  .encoderEnforceMaxRstFramesPerWindow(0, 0)
                  .gracefulShutdownTimeoutMillis(0)
                  .build(),
              new Http2Handler(service));
    } else {
      context
          .pipeline()
          .addLast(
              new IdleStateHandler(0, 0, behavior.idleTimeout.toNanos(), TimeUnit.NANOSECONDS),
              new HttpServerCodec(),
              new HttpServerKeepAliveHandler(),
              new HttpObjectAggregator(MAX_BODY_BYTES),
              new Http1Handler(service));
    }
    context.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
