package dev.lanternfish.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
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
import java.net.SocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries many requests. One has arrived once a PING written after it has been answered. Streams
 * that are hung up on are reset at a pace that servers tolerate. If more wait and nobody needs the
 * connection, it is closed instead, which ends them all at once.
 */
final class Http2Connection extends Http2EventAdapter implements Connection {
  /**
   * For the connection. Each stream keeps the default 64 kB until the {@link ReplyRoom} admits it.
   */
  private static final int RECEIVE_WINDOW = 1 << 30;

  private static final int BUSY_STREAMS = 128;
  private static final long LONGEST_REST = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int LATENCIES_PER_REST = 16;
  private static final int LAST_STREAM_ID = Integer.MAX_VALUE - 2;
  private static final long PAUSE_AFTER_SILENCE = TimeUnit.SECONDS.toNanos(1);

  private static final long RESET_RETRY_MILLIS = 50;
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private static final class Stream {
    final Exchange exchange;
    @Nullable Http2Headers headers;
    @Nullable ReplyBody body;

    Stream(Exchange exchange) {
      this.exchange = exchange;
    }

    void discard() {
      if (body != null) {
        body.discard();
      }
    }
  }

  private final Channel channel;
  private final Pool pool;
  private final Promise<Connection> opened;
  private final DefaultHttp2Connection state = new DefaultHttp2Connection(false);
  private final Http2ConnectionHandler codec;
  private final ChannelHandlerContext context;
  private final IntObjectMap<Stream> streams = new IntObjectHashMap<>();
  private final Pings pings;
  private final ResetAllowance resets = new ResetAllowance();

  /** The streams that wait for their reset. */
  private final SequencedSet<Integer> hungUp = new LinkedHashSet<>();

  private boolean resetScheduled;
  private boolean retired;
  private boolean answered;
  private boolean closedByUs;
  private boolean shared;
  private long lastPingAt = System.nanoTime();
  private Future<?> restEnd;
  private long restNanos;

  private long unwrittenBytes;
  private long idleSince = System.nanoTime();
  private String closeCause = "the connection was closed";

  private Http2Connection(Channel channel, Pool pool, Promise<Connection> opened) {
    this.channel = channel;
    this.pool = pool;
    this.opened = opened;
    pings = new Pings(pool.habits().pingSpacing(), System.nanoTime());
    restEnd = channel.newSucceededFuture();
    // The default distributor keeps a priority tree, which costs time with thousands of streams.
    state
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(state, new UniformStreamByteDistributor(state)));
    state.addListener(this);
    codec = Http2Codec.of(state, this, Http2Settings.defaultSettings().pushEnabled(false));
    channel.pipeline().addLast(codec, new Lifecycle());
    context = channel.pipeline().context(codec);
  }

  /** The connection is open once the gateway's SETTINGS have named its stream cap. */
  static void install(Channel channel, Pool pool, Promise<Connection> opened) {
    new Http2Connection(channel, pool, opened).channel.flush();
  }

  @Override
  public int freeSlots() {
    if (retired
        || state.goAwayReceived()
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
    exchange.onHangUp(() -> hangUp(id));
    shared = streams.size() > 1;
    Http2Headers headers =
        new DefaultHttp2Headers(false, 8)
            .method(HttpMethod.POST.asciiName())
            .scheme(target.scheme)
            .authority(target.authority)
            .path(target.path(post))
            .add(HttpHeaderNames.CONTENT_TYPE, target.contentType)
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

  private void hangUp(int id) {
    Stream stream = streams.get(id);
    if (stream != null) {
      stream.discard();
      hungUp.add(id);
      resetWhatMayBe();
    }
  }

  private void resetWhatMayBe() {
    long now = System.nanoTime();
    boolean alone = retired && isProven() && now - lastPingAt > SECOND;
    while (!hungUp.isEmpty() && channel.isActive() && resets.tryTake(now, alone)) {
      int id = hungUp.getFirst();
      Stream stream = requireNonNull(forget(id));
      codec.resetStream(context, id, Http2Error.CANCEL.code(), context.newPromise());
      channel.flush();
      stream.exchange.end();
    }
    if (!hungUp.isEmpty() && !resetScheduled && channel.isActive()) {
      resetScheduled = true;
      channel.eventLoop().schedule(this::resetLater, RESET_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void resetLater() {
    resetScheduled = false;
    if (!hungUp.isEmpty() && hungUp.size() == streams.size() && isProven()) {
      close();
    } else {
      resetWhatMayBe();
    }
  }

  private boolean isProven() {
    return unwrittenBytes == 0 && !pings.isOpen() && !pings.isWanted();
  }

  private @Nullable Stream forget(int id) {
    if (!hungUp.isEmpty()) {
      hungUp.remove(id);
    }
    Stream stream = streams.remove(id);
    if (stream != null) {
      stream.discard();
    }
    return stream;
  }

  @Override
  public boolean isWorn() {
    return resets.isOverwhelmedBy(hungUp.size());
  }

  @Override
  public void retire() {
    retired = true;
  }

  @Override
  public SocketAddress remoteAddress() {
    return channel.remoteAddress();
  }

  @Override
  public void flush() {
    channel.flush();
  }

  private void ping(long number) {
    lastPingAt = System.nanoTime();
    codec.encoder().writePing(context, false, number, context.newPromise());
    channel.flush();
    channel.config().setAutoRead(true);
  }

  @Override
  public boolean poll() {
    pings.sendIfDue(System.nanoTime(), this::ping);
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
    closedByUs = true;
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
    pings.answered(number, System.nanoTime());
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
    boolean discarded = !hungUp.isEmpty() && hungUp.contains(id);
    int before = stream.body == null ? 0 : stream.body.size();
    if (!discarded && before + data.readableBytes() > stream.exchange.maxReplyBytes) {
      stream.exchange.fail(Reply.TOO_LARGE);
    } else if (last) {
      finish(id, stream, data);
    } else if (!discarded) {
      ReplyBody body = body(id, stream);
      body.add(data);
      return body.isWaiting() ? 0 : consumed;
    }
    return consumed;
  }

  private ReplyBody body(int id, Stream stream) {
    if (stream.body == null) {
      Integer length =
          stream.headers == null ? null : stream.headers.getInt(HttpHeaderNames.CONTENT_LENGTH);
      int most = stream.exchange.maxReplyBytes;
      stream.body =
          new ReplyBody(
              pool.room(), length, most, () -> channel.eventLoop().execute(() -> widen(id, most)));
    }
    return stream.body;
  }

  private void widen(int id, int bytes) {
    if (state.stream(id) instanceof Http2Stream stream) {
      try {
        state.local().flowController().incrementWindowSize(stream, bytes);
        channel.flush();
      } catch (Http2Exception e) {
        channel.pipeline().fireExceptionCaught(e);
      }
    }
  }

  private void finish(int id, Stream stream, ByteBuf tail) {
    Http2Headers headers = stream.headers;
    Integer status = headers == null ? null : headers.getInt(":status");
    if (headers == null || status == null) {
      stream.exchange.fail("the reply has no status");
      return;
    }
    byte[] body = stream.body == null ? ByteBufUtil.getBytes(tail) : stream.body.finish(tail);
    forget(id);
    answered = true;
    pool.habits().saw(headers::get);
    pool.replied(this, status);
    restNanos =
        Math.min(LONGEST_REST, (System.nanoTime() - stream.exchange.sentAt) / LATENCIES_PER_REST);
    stream.exchange.reply(Reply.of(status, headers::get, body));
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext context, int id, long code) {
    Stream stream = forget(id);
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
    Stream stream = forget(closed.id());
    if (stream != null) {
      if (state.goAwayReceived() && closed.id() > state.local().lastStreamKnownByPeer()) {
        stream.exchange.turnAway();
      } else if (channel.isActive()) {
        stream.exchange.fail("the reply is not valid HTTP/2");
      } else {
        lose(stream);
      }
    }
    pool.freed(this);
  }

  /** A request that was alone on the connection may be why it ended. */
  private void lose(Stream stream) {
    stream.discard();
    if (shared || closedByUs) {
      stream.exchange.lose(closeCause);
    } else {
      stream.exchange.fail(closeCause);
    }
  }

  @Override
  public void onGoAwayRead(ChannelHandlerContext context, int lastId, long code, ByteBuf debug) {
    if (code == Http2Error.ENHANCE_YOUR_CALM.code()) {
      pool.habits().toldToCalmDown(pings.leastSpacing());
    }
  }

  private final class Lifecycle extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (state.goAwayReceived() && streams.isEmpty()) {
        Connector.reset(channel);
      }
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
      Connector.reset(channel);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      opened.tryFailure(new IOException("it did not speak HTTP/2: " + closeCause));
      pool.closed(Http2Connection.this, !answered && !closedByUs);
      pings.closed(System.nanoTime());
      List.copyOf(streams.values()).forEach(Http2Connection.this::lose);
    }
  }
}
