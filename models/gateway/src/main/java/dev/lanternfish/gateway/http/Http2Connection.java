package dev.lanternfish.gateway.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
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
final class Http2Connection extends Http2FrameAdapter implements Connection {
  /**
   * For the connection. Each stream keeps the default 64 kB until the {@link ReplyBudget} admits
   * it.
   */
  private static final int RECEIVE_WINDOW = 1 << 30;

  private static final int BUSY_STREAMS = 128;
  private static final long LONGEST_REST = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int LATENCIES_PER_REST = 16;
  private static final int LAST_STREAM_ID = Integer.MAX_VALUE - 2;
  private static final long PAUSE_AFTER_SILENCE = TimeUnit.SECONDS.toNanos(1);

  private static final long RESET_RETRY_MILLIS = 50;
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private static final String INVALID = "the reply is not valid HTTP/2";

  private static final class Stream {
    final Exchange exchange;
    @Nullable Http2Headers headers;
    @Nullable ReplyBody body;
    int droppedBytes;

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
  private final Http2Writer<Exchange> writer;
  private final IntObjectMap<Stream> streams = new IntObjectHashMap<>();
  private final Pings pings;
  private final ResetAllowance resets;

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

  private int lastStream = 1;
  private long mostStreams = Integer.MAX_VALUE;
  private int receivedBytes;

  /** Whether what is being read has freed a slot. */
  private boolean freed;

  private boolean goneAway;
  private long idleSince = System.nanoTime();
  private String closeCause = "the connection was closed";

  private Http2Connection(Channel channel, Pool pool, Promise<Connection> opened) {
    this.channel = channel;
    this.pool = pool;
    this.opened = opened;
    pings = new Pings(pool.habits().pingSpacing(), System.nanoTime());
    resets = new ResetAllowance(pool.habits());
    restEnd = channel.newSucceededFuture();
    writer = new Http2Writer<>(channel, this::written);
    channel.pipeline().addLast(new Http2Reader(this, this::invalid), new Lifecycle());
    writer.preface(Http2Settings.defaultSettings().pushEnabled(false));
  }

  /** Writes one request to nowhere, which loads the codec's classes. */
  static void rehearse() {
    var channel = new EmbeddedChannel(new Http2Reader(new Http2FrameAdapter(), _ -> {}));
    var writer = new Http2Writer<String>(channel, _ -> {});
    writer.request(1, new DefaultHttp2Headers(false).method("POST").path("/"), new byte[1], "");
    writer.flush();
    channel.finishAndReleaseAll();
  }

  /** The connection is open once the gateway's SETTINGS have named its stream cap. */
  static void install(Channel channel, Pool pool, Promise<Connection> opened) {
    new Http2Connection(channel, pool, opened).flush();
  }

  @Override
  public int freeSlots() {
    if (retired || goneAway || !channel.isActive() || lastStream >= LAST_STREAM_ID) {
      return 0;
    }
    long free = mostStreams - streams.size();
    for (int id : writer.unfinishedStreams()) {
      free -= streams.containsKey(id) ? 0 : 1;
    }
    return Math.clamp(free, 0, Integer.MAX_VALUE);
  }

  @Override
  public boolean writable() {
    return writer.isWritable() && silentNanos(System.nanoTime()) < PAUSE_AFTER_SILENCE;
  }

  @Override
  public void send(Target target, Post post, Exchange exchange) {
    lastStream += 2;
    int id = lastStream;
    streams.put(id, new Stream(exchange));
    exchange.onHangUp(() -> hangUp(id));
    shared = streams.size() > 1;
    writer.request(id, target.http2Headers(post), post.body(), exchange);
  }

  /** Flow control can hold a body back, so only a PING after its last byte proves anything. */
  private void written(Exchange exchange) {
    if (channel.isActive()) {
      pings.written(exchange);
    } else {
      exchange.arrive();
    }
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
      writer.reset(id, Http2Error.CANCEL);
      writer.flush();
      slotsFreed();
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

  private void slotsFreed() {
    idleSince = System.nanoTime();
    pool.freed(this);
  }

  private boolean isProven() {
    return writer.hasWrittenAll() && !pings.isOpen() && !pings.isWanted();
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
    writer.flush();
  }

  /** A PING that is due shares the requests' write, and so their packet. */
  @Override
  public void flushLast() {
    long now = System.nanoTime();
    if (channel.isActive() && pings.maySend(now)) {
      writer.announceBuffered();
      pings.sendIfDue(now, this::ping);
    }
    writer.flush();
  }

  private void ping(long number) {
    lastPingAt = System.nanoTime();
    writer.ping(number);
    writer.flush();
    channel.config().setAutoRead(true);
  }

  @Override
  public boolean poll() {
    pings.sendIfDue(System.nanoTime(), this::ping);
    return !writer.hasWrittenAll() || pings.isWanted();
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
    writer.accept(settings);
    mostStreams = requireNonNullElse(settings.maxConcurrentStreams(), mostStreams);
    if (opened.isDone()) {
      pool.freed(this);
      return;
    }
    writer.grant(0, RECEIVE_WINDOW);
    opened.trySuccess(this);
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext context, int id, int bytes) {
    writer.granted(id, bytes);
  }

  @Override
  public void onPingRead(ChannelHandlerContext context, long number) throws Http2Exception {
    writer.answerPing(number);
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
    onHeadersRead(context, id, headers, padding, last);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context, int id, Http2Headers headers, int padding, boolean last) {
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
    receivedBytes += consumed;
    if (receivedBytes >= RECEIVE_WINDOW / 2) {
      writer.grant(0, receivedBytes);
      receivedBytes = 0;
    }
    Stream stream = streams.get(id);
    if (stream == null) {
      return consumed;
    }
    boolean discarded = !hungUp.isEmpty() && hungUp.contains(id);
    int before = stream.body == null ? 0 : stream.body.size();
    if (!discarded && before + data.readableBytes() > stream.exchange.maxReplyBytes) {
      if (last) {
        end(id);
      }
      stream.exchange.fail(Reply.TOO_LARGE);
    } else if (last) {
      finish(id, stream, data);
    } else if (discarded) {
      giveBack(id, stream, consumed);
    } else {
      body(id, stream).add(data);
      giveBack(id, stream, padding);
    }
    return consumed;
  }

  /**
   * Returns the window of bytes that were not kept, but seldom: servers limit the rate of such
   * frames.
   */
  private void giveBack(int id, Stream stream, int bytes) {
    stream.droppedBytes += bytes;
    if (stream.droppedBytes >= Http2CodecUtil.DEFAULT_WINDOW_SIZE / 2) {
      writer.grant(id, stream.droppedBytes);
      stream.droppedBytes = 0;
    }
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
    if (streams.containsKey(id)) {
      writer.grant(id, Math.min(bytes, RECEIVE_WINDOW));
      writer.flush();
    }
  }

  /** The gateway has ended the stream. */
  private @Nullable Stream end(int id) {
    freed |= streams.containsKey(id);
    return forget(id);
  }

  private void invalid(int id) {
    if (streams.get(id) instanceof Stream stream) {
      stream.exchange.fail(INVALID);
    }
  }

  private void finish(int id, Stream stream, ByteBuf tail) {
    Http2Headers headers = stream.headers;
    boolean discarded = !hungUp.isEmpty() && hungUp.contains(id);
    byte[] body = stream.body == null ? ByteBufUtil.getBytes(tail) : stream.body.finish(tail);
    end(id);
    Integer status =
        headers == null ? null : headers.getInt(Http2Headers.PseudoHeaderName.STATUS.value());
    if (headers == null || status == null) {
      stream.exchange.fail("the reply has no status");
      return;
    }
    if (!discarded && headers.getInt(HttpHeaderNames.CONTENT_LENGTH, body.length) != body.length) {
      stream.exchange.fail(INVALID);
      return;
    }
    answered = true;
    pool.habits().saw(headers::get);
    pool.replied(this, status);
    restNanos =
        Math.min(LONGEST_REST, (System.nanoTime() - stream.exchange.sentAt) / LATENCIES_PER_REST);
    stream.exchange.reply(Reply.of(status, headers::get, body));
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext context, int id, long code) {
    writer.drop(id);
    Stream stream = end(id);
    if (stream == null) {
      return;
    }
    if (code == Http2Error.REFUSED_STREAM.code()) {
      stream.exchange.turnAway();
    } else {
      stream.exchange.fail("the gateway reset the stream");
    }
  }

  /** A request that was alone on the connection may be why it ended. */
  private void lose(Stream stream) {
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
    goneAway = true;
    for (int id : List.copyOf(streams.keySet())) {
      if (id > lastId && end(id) instanceof Stream disowned) {
        writer.drop(id);
        disowned.exchange.turnAway();
      }
    }
  }

  private final class Lifecycle extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      writer.flush();
      if (freed) {
        freed = false;
        slotsFreed();
      }
      if (goneAway && streams.isEmpty()) {
        Connector.reset(channel);
      }
      rest();
      pool.unblocked();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      // Not at once, since the channel may be in the middle of a flush.
      channel.eventLoop().execute(writer::flush);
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
      writer.closed();
      pings.closed(System.nanoTime());
      for (int id : List.copyOf(streams.keySet())) {
        if (forget(id) instanceof Stream stream) {
          lose(stream);
        }
      }
    }
  }
}
