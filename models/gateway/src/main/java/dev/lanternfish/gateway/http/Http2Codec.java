package dev.lanternfish.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Settings;

/** Netty's codec, without its habit of answering each late frame of a reset stream with a reset. */
final class Http2Codec extends Http2ConnectionHandler {
  private Http2Codec(
      Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
    super(decoder, encoder, settings);
  }

  static Http2Codec of(Http2Connection state, Http2FrameListener listener, Http2Settings settings) {
    return new Builder().of(state, listener, settings);
  }

  /** Writes one request to nowhere, which loads the codec's classes. */
  static void rehearse() {
    Http2Codec codec =
        of(
            new DefaultHttp2Connection(false),
            new Http2FrameAdapter(),
            Http2Settings.defaultSettings());
    var channel = new EmbeddedChannel(codec);
    ChannelHandlerContext context = channel.pipeline().context(codec);
    var headers = new DefaultHttp2Headers(false).method("POST").path("/");
    codec.encoder().writeHeaders(context, 3, headers, 0, false, context.newPromise());
    codec.encoder().writeData(context, 3, Unpooled.EMPTY_BUFFER, 0, true, context.newPromise());
    channel.flush();
    channel.finishAndReleaseAll();
  }

  @Override
  protected void onStreamError(
      ChannelHandlerContext context,
      boolean outbound,
      Throwable cause,
      Http2Exception.StreamException error) {
    if (connection().stream(error.streamId()) != null) {
      super.onStreamError(context, outbound, cause, error);
    }
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2Codec, Builder> {
    /** The limits on resets are a server's defence. In a client they would close the connection. */
    Http2Codec of(Http2Connection state, Http2FrameListener listener, Http2Settings settings) {
      return connection(state)
          .frameListener(listener)
          .initialSettings(settings)
          // Each request has another length, which would only churn the header table.
          .headerSensitivityDetector(
              (name, _) -> HttpHeaderNames.CONTENT_LENGTH.contentEquals(name))
          .gracefulShutdownTimeoutMillis(0)
          .encoderEnforceMaxRstFramesPerWindow(0, 0)
          .decoderEnforceMaxRstFramesPerWindow(0, 0)
          .build();
    }

    @Override
    protected Http2Codec build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2Codec(decoder, encoder, settings);
    }
  }
}
