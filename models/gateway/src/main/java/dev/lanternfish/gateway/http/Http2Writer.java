package dev.lanternfish.gateway.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of an HTTP/2 client. All frames between two flushes share one buffer, and only a
 * body that must wait is remembered. Netty's encoder queues four buffers and their promises for
 * every request.
 *
 * @param <T> what stands for a request
 */
final class Http2Writer<T> {
  /** Bodies are copied to native memory only so far ahead of the socket. */
  private static final int BUFFER_BYTES = 256 << 10;

  /** Reached only if the gateway asks for acknowledgments and does not read them. */
  private static final int MOST_QUEUED_BYTES = 16 * BUFFER_BYTES;

  private final class Body {
    final int stream;
    final byte[] bytes;
    final T request;
    int sent;

    /** What the gateway has granted beyond the initial window. */
    long granted;

    Body(int stream, byte[] bytes, T request) {
      this.stream = stream;
      this.bytes = bytes;
      this.request = request;
    }
  }

  private final Channel channel;
  private final Consumer<T> onWritten;

  /** Each request has another length, which would only churn the header table. */
  private final DefaultHttp2HeadersEncoder hpack =
      new DefaultHttp2HeadersEncoder(
          (name, _) -> HttpHeaderNames.CONTENT_LENGTH.contentEquals(name),
          /* ignoreMaxHeaderListSize= */ true);

  private final ByteBuf headerBlock = Unpooled.buffer();
  private final Map<Integer, Body> waiting = new LinkedHashMap<>();
  private @Nullable ByteBuf buffer;

  /** The requests of which nothing follows the buffer. */
  private List<T> complete = new ArrayList<>();

  private long window = DEFAULT_WINDOW_SIZE;
  private int initialStreamWindow = DEFAULT_WINDOW_SIZE;
  private long waitingBytes;
  private int unwritten;

  /**
   * @param onWritten hears of each request once, when no later frame can overtake any of it
   */
  Http2Writer(Channel channel, Consumer<T> onWritten) {
    this.channel = channel;
    this.onWritten = onWritten;
  }

  void preface(Http2Settings own) {
    channel.write(Http2CodecUtil.connectionPrefaceBuf());
    ByteBuf out =
        frame(own.size() * Http2CodecUtil.SETTING_ENTRY_LENGTH, Http2FrameTypes.SETTINGS, 0, 0);
    own.forEach((name, value) -> out.writeChar(name).writeInt(value.intValue()));
  }

  void request(int stream, Http2Headers headers, byte[] bytes, T request) {
    try {
      hpack.encodeHeaders(stream, headers, headerBlock.clear());
    } catch (Http2Exception e) {
      throw new IllegalStateException("headers could not be encoded", e);
    }
    for (byte type = Http2FrameTypes.HEADERS;
        headerBlock.isReadable();
        type = Http2FrameTypes.CONTINUATION) {
      int length = Math.min(headerBlock.readableBytes(), DEFAULT_MAX_FRAME_SIZE);
      int flags = length == headerBlock.readableBytes() ? Http2Flags.END_HEADERS : 0;
      frame(length, type, flags, stream).writeBytes(headerBlock, length);
    }
    unwritten++;
    waitingBytes += bytes.length;
    Body body = new Body(stream, bytes, request);
    if (!write(body)) {
      waiting.put(stream, body);
    }
  }

  /** Writes what the windows and the socket have room for. Says whether that was all. */
  private boolean write(Body body) {
    while (hasRoom()) {
      int left = body.bytes.length - body.sent;
      long allowed = Math.min(window, initialStreamWindow + body.granted - body.sent);
      int length = Math.clamp(allowed, 0, Math.min(left, DEFAULT_MAX_FRAME_SIZE));
      if (length == 0 && left > 0) {
        return false;
      }
      frame(length, Http2FrameTypes.DATA, length == left ? Http2Flags.END_STREAM : 0, body.stream)
          .writeBytes(body.bytes, body.sent, length);
      body.sent += length;
      window -= length;
      waitingBytes -= length;
      if (length == left) {
        complete.add(body.request);
        return true;
      }
    }
    return false;
  }

  private boolean hasRoom() {
    return channel.isWritable() && (buffer == null || buffer.readableBytes() < BUFFER_BYTES);
  }

  /** Whether a request would go to the wire without waiting behind others. */
  boolean isWritable() {
    return channel.isWritable() && window > waitingBytes;
  }

  boolean hasWrittenAll() {
    return unwritten == 0;
  }

  /** The streams whose bodies wait. They are open at the gateway, even if it has replied. */
  Iterable<Integer> unfinishedStreams() {
    return waiting.keySet();
  }

  /** Sends no more of a stream that has been reset. */
  void drop(int stream) {
    if (waiting.remove(stream) instanceof Body body) {
      waitingBytes -= body.bytes.length - body.sent;
      complete.add(body.request);
    }
  }

  /** The gateway has widened a stream's window, or with 0 the connection's. */
  void granted(int stream, int bytes) {
    if (stream == 0) {
      window += bytes;
    } else if (waiting.get(stream) instanceof Body body) {
      body.granted += bytes;
    }
  }

  void accept(Http2Settings theirs) throws Http2Exception {
    initialStreamWindow = requireNonNullElse(theirs.initialWindowSize(), initialStreamWindow);
    if (theirs.headerTableSize() instanceof Long size) {
      hpack.maxHeaderTableSize(size);
    }
    acknowledgment(0, Http2FrameTypes.SETTINGS);
  }

  void ping(long number) {
    frame(Long.BYTES, Http2FrameTypes.PING, 0, 0).writeLong(number);
  }

  void answerPing(long number) throws Http2Exception {
    acknowledgment(Long.BYTES, Http2FrameTypes.PING).writeLong(number);
  }

  private ByteBuf acknowledgment(int length, byte type) throws Http2Exception {
    if (channel.isActive() && channel.bytesBeforeWritable() > MOST_QUEUED_BYTES) {
      throw Http2Exception.connectionError(Http2Error.ENHANCE_YOUR_CALM, "it reads nothing");
    }
    return frame(length, type, Http2Flags.ACK, 0);
  }

  /** Lets the gateway send more on a stream, or with 0 on the connection. */
  void grant(int stream, int bytes) {
    if (bytes > 0) {
      frame(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, stream).writeInt(bytes);
    }
  }

  void reset(int stream, Http2Error cause) {
    drop(stream);
    frame(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, stream).writeInt((int) cause.code());
  }

  private ByteBuf frame(int length, byte type, int flags, int stream) {
    if (buffer == null) {
      buffer = channel.alloc().ioBuffer(DEFAULT_MAX_FRAME_SIZE);
    }
    return buffer.writeInt(length << Byte.SIZE | type).writeByte(flags).writeInt(stream);
  }

  /** Also goes on with the bodies that wait, so it is due whenever they may have more room. */
  void flush() {
    while (true) {
      if (!waiting.isEmpty()) {
        waiting.values().removeIf(this::write);
      }
      if (buffer == null && complete.isEmpty()) {
        return;
      }
      ByteBuf frames = requireNonNullElse(buffer, Unpooled.EMPTY_BUFFER);
      List<T> requests = complete;
      buffer = null;
      complete = new ArrayList<>();
      channel.writeAndFlush(frames).addListener(_ -> written(requests));
    }
  }

  private void written(List<T> requests) {
    unwritten -= requests.size();
    requests.forEach(onWritten);
  }

  /** The channel has closed. */
  void closed() {
    List.copyOf(waiting.keySet()).forEach(this::drop);
    ReferenceCountUtil.release(buffer);
    buffer = null;
    announceBuffered();
  }

  /** Announces now the requests that end in the buffer. Any frame from here on follows them. */
  void announceBuffered() {
    List<T> requests = complete;
    complete = new ArrayList<>();
    written(requests);
  }
}
