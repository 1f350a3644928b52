package dev.lanternfish.gateway.http;

import dev.lanternfish.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Carries many requests. One has arrived once a PING written after it has been answered. */
final class Http2Connection extends Http2EventAdapter implements Connection {
  private static final int RECEIVE_WINDOW = 16 << 20;
  private static final int BUSY_STREAMS = 128;
  private static final long LONGEST_REST = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int LATENCIES_PER_REST = 16;
  private static final int LAST_STREAM_ID = Integer.MAX_VALUE - 2;
  private static final long PAUSE_AFTER_SILENCE = TimeUnit.SECONDS.toNanos(1);

  private static final class Stream {
    final Exchange exchange;
    @Nullable Http2Headers headers;
    @Nullable ByteBuf body;

    Stream(Exchange exchange) {
      this.exchange = exchange;
    }
  }

  private final Channel channel;
  private final Pool pool;
  private final Promise<Connection> opened;
  private final DefaultHttp2Connection state = new DefaultHttp2Connection(false);
  private final Http2ConnectionHandler codec;
  private final ChannelHandlerContext context;
  private final IntObjectMap<Stream> streams = new IntObjectHashMap<>();
  private final Pings pings = new Pings();
  private Future<?> restEnd;
  private long restNanos;

  private long unwrittenBytes;
  private long idleSince = System.nanoTime();
  private String closeCause = "the connection was closed";

  private Http2Connection(Channel channel, Pool pool, Promise<Connection> opened) {
    this.channel = channel;
    this.pool = pool;
    this.opened = opened;
    restEnd = channel.newSucceededFuture();
    // The default distributor keeps a priority tree, which costs time with thousands of streams.
    state
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(state, new UniformStreamByteDistributor(state)));
    state.addListener(this);
    codec =
        new Http2ConnectionHandlerBuilder()
            .connection(state)
            .frameListener(this)
            .initialSettings(
                Http2Settings.defaultSettings()
                    .pushEnabled(false)
                    .initialWindowSize(RECEIVE_WINDOW))
            .gracefulShutdownTimeoutMillis(0)
            .build();
    channel.pipeline().addLast(codec, new Lifecycle());
    context = channel.pipeline().context(codec);
  }

  /** The connection is open once the gateway's SETTINGS have named its stream cap. */
  static void install(Channel channel, Pool pool, Promise<Connection> opened) {
    new Http2Connection(channel, pool, opened).channel.flush();
  }

  @Override
  public int freeSlots() {
    if (state.goAwayReceived()
        || !channel.isActive()
        || state.local().lastStreamCreated() >= LAST_STREAM_ID) {
      return 0;
    }
    return Math.max(0, state.local().maxActiveStreams() - state.local().numActiveStreams());
  }

  @Override
  public boolean writable() {
    return channel.isWritable()
        && state.remote().flowController().windowSize(state.connectionStream()) > unwrittenBytes
        && silentNanos(System.nanoTime()) < PAUSE_AFTER_SILENCE;
  }

  @Override
  public void send(Target target, Post post, Exchange exchange) {
    byte[] body = post.body();
    int id = state.local().incrementAndGetNextStreamId();
    streams.put(id, new Stream(exchange));
    exchange.onAbort(() -> cancel(id));
    Http2Headers headers =
        new DefaultHttp2Headers(false, 8)
            .method(HttpMethod.POST.asciiName())
            .scheme(target.scheme)
            .authority(target.authority)
            .path(target.path(post))
            .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
            .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    target.headers.forEach(headers::add);
    unwrittenBytes += body.length;
    codec.encoder().writeHeaders(context, id, headers, 0, false, context.newPromise());
    // Flow control can hold the body back, so only a PING after its last byte proves anything.
    codec
        .encoder()
        .writeData(context, id, Unpooled.wrappedBuffer(body), 0, true, context.newPromise())
        .addListener(
            written -> {
              unwrittenBytes -= body.length;
              if (channel.isActive()) {
                pings.written(exchange);
              } else {
                exchange.arrive();
              }
            });
  }

  /**
   * Replies trickle in, and waking for each costs several times what reading it does. So a busy
   * connection reads them together with the answer to its next PING, or after a short rest.
   */
  private void rest() {
    if (streams.size() >= BUSY_STREAMS && !pings.isOpen() && channel.config().isAutoRead()) {
      channel.config().setAutoRead(false);
      restEnd.cancel(false);
      restEnd =
          channel
              .eventLoop()
              .schedule(() -> channel.config().setAutoRead(true), restNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void cancel(int id) {
    if (streams.remove(id) != null && channel.isActive()) {
      codec.resetStream(context, id, Http2Error.CANCEL.code(), context.newPromise());
      channel.flush();
    }
  }

  @Override
  public void flush() {
    channel.flush();
  }

  private void ping(long number) {
    codec.encoder().writePing(context, false, number, context.newPromise());
    channel.flush();
    channel.config().setAutoRead(true);
  }

  @Override
  public boolean poll() {
    pings.sendIfDue(this::ping);
    return unwrittenBytes > 0 || pings.isWanted();
  }

  @Override
  public long idleNanos(long now) {
    return streams.isEmpty() ? now - idleSince : 0;
  }

  @Override
  public long silentNanos(long now) {
    return pings.silentNanos(now);
  }

  @Override
  public void close() {
    Connector.reset(channel);
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
      throws Http2Exception {
    if (opened.isDone()) {
      pool.freed(this);
      return;
    }
    state.local().flowController().incrementWindowSize(state.connectionStream(), RECEIVE_WINDOW);
    opened.trySuccess(this);
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext context, long number) {
    pings.answered(number);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int id,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last) {
    Stream stream = streams.get(id);
    if (stream != null && headers.status() != null) {
      stream.headers = headers;
    }
    if (stream != null && last) {
      finish(id, stream, Unpooled.EMPTY_BUFFER);
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last) {
    int consumed = data.readableBytes() + padding;
    Stream stream = streams.get(id);
    if (stream == null) {
      return consumed;
    }
    if (last) {
      finish(id, stream, data);
    } else if (stream.body == null) {
      stream.body = Unpooled.buffer(data.readableBytes()).writeBytes(data);
    } else if (stream.body.writeBytes(data).readableBytes() > Reply.MAX_BODY_BYTES) {
      stream.exchange.fail("the reply is too large");
    }
    return consumed;
  }

  private void finish(int id, Stream stream, ByteBuf tail) {
    Http2Headers headers = stream.headers;
    Integer status = headers == null ? null : headers.getInt(":status");
    if (headers == null || status == null) {
      stream.exchange.fail("the reply has no status");
      return;
    }
    streams.remove(id);
    restNanos =
        Math.min(LONGEST_REST, (System.nanoTime() - stream.exchange.sentAt) / LATENCIES_PER_REST);
    byte[] body = ByteBufUtil.getBytes(stream.body == null ? tail : stream.body.writeBytes(tail));
    stream.exchange.reply(Reply.of(status, headers::get, body));
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext context, int id, long code) {
    Stream stream = streams.remove(id);
    if (stream == null) {
      return;
    }
    if (code == Http2Error.REFUSED_STREAM.code()) {
      stream.exchange.turnAway();
    } else {
      stream.exchange.fail("the gateway reset the stream");
    }
  }

  @Override
  public void onStreamClosed(Http2Stream closed) {
    idleSince = System.nanoTime();
    Stream stream = streams.remove(closed.id());
    if (stream != null) {
      if (state.goAwayReceived() && closed.id() > state.local().lastStreamKnownByPeer()) {
        stream.exchange.turnAway();
      } else {
        stream.exchange.fail(channel.isActive() ? "the reply is not valid HTTP/2" : closeCause);
      }
    }
    pool.freed(this);
  }

  private final class Lifecycle extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      rest();
      pool.unblocked();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      pool.unblocked();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeCause = Transport.reason(cause);
      close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      opened.tryFailure(new IOException("it did not speak HTTP/2: " + closeCause));
      pool.closed(Http2Connection.this);
      pings.closed();
      List.copyOf(streams.values()).forEach(stream -> stream.exchange.fail(closeCause));
    }
  }
}
