package dev.lanternfish.gateway.http;

import dev.lanternfish.net.Transport;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.ByteArrayInputStream;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries one request at a time, which has arrived once TCP has acknowledged all of it. In a tunnel
 * that is only the proxy's word, so the gateway must also have said "100 Continue", or replied.
 */
final class Http1Connection extends SimpleChannelInboundHandler<HttpObject> implements Connection {
  /** What is written waits in native memory, so a longer body goes as the socket takes it. */
  private static final int PART_BYTES = 256 << 10;

  /** A gateway that hangs must not keep ALTER GATEWAY waiting for the request's permit. */
  private static final long LONGEST_WAIT_FOR_CONTINUE = TimeUnit.SECONDS.toNanos(30);

  private final Channel channel;
  private final Pool pool;
  private final boolean tunnelled;
  private @Nullable Exchange current;
  private ChannelFuture written;
  private long idleSince = System.nanoTime();
  private @Nullable HttpResponse head;
  private @Nullable ReplyBody content;
  private boolean expectsContinue;
  private boolean continued;
  private boolean hangsUpOnArrival;
  private boolean answered;
  private boolean retired;
  private boolean closedByUs;
  private boolean deliveryLimited = true;
  private String closeCause = "the gateway closed the connection";

  private Http1Connection(Channel channel, Pool pool, boolean tunnelled) {
    this.channel = channel;
    this.pool = pool;
    this.tunnelled = tunnelled;
    written = channel.newSucceededFuture();
  }

  static Connection install(Channel channel, Pool pool, boolean tunnelled) {
    Http1Connection connection = new Http1Connection(channel, pool, tunnelled);
    channel.pipeline().addLast(new HttpClientCodec(), new ChunkedWriteHandler(), connection);
    return connection;
  }

  @Override
  public int freeSlots() {
    return current == null && channel.isActive() ? 1 : 0;
  }

  @Override
  public boolean writable() {
    return true;
  }

  @Override
  public void send(Target target, Post post, Exchange exchange) {
    byte[] body = post.body();
    current = exchange;
    exchange.onHangUp(() -> hangUp(exchange));
    String path = target.path(post).toString();
    boolean whole = body.length <= PART_BYTES;
    HttpRequest request =
        whole
            ? new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(body))
            : new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, path);
    request
        .headers()
        .add(HttpHeaderNames.HOST, target.authority)
        .add(HttpHeaderNames.CONTENT_TYPE, target.contentType(post))
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    expectsContinue = tunnelled && pool.habits().saysContinue();
    continued = false;
    hangsUpOnArrival = false;
    if (expectsContinue) {
      HttpUtil.set100ContinueExpected(request, true);
    }
    target.headers.forEach(request.headers()::add);
    written = channel.write(request);
    if (!whole) {
      written =
          channel.write(
              new HttpChunkedInput(new ChunkedStream(new ByteArrayInputStream(body), PART_BYTES)));
    }
  }

  /** It is asked only while a reply ends, and closes after that. */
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

  @Override
  public boolean poll() {
    if (current == null || current.hasArrived()) {
      return false;
    }
    if (written.isSuccess() && SendQueue.isEmpty(channel)) {
      limitDelivery(true);
      if (mayBeHeldByProxy(current)) {
        return true;
      }
      current.arrive();
      if (hangsUpOnArrival) {
        close();
      }
      return false;
    }
    limitDelivery(!current.isWanted() || !SendQueue.isHeldByPeer(channel));
    return true;
  }

  /** A proxy delivers what it has read though its client is gone, and nobody would hear when. */
  private void hangUp(Exchange exchange) {
    hangsUpOnArrival =
        !exchange.isWanted()
            && !exchange.hasArrived()
            && written.isSuccess()
            && mayBeHeldByProxy(exchange);
    if (!hangsUpOnArrival) {
      close();
    }
  }

  private boolean mayBeHeldByProxy(Exchange exchange) {
    return tunnelled
        && !continued
        && System.nanoTime() - exchange.sentAt < LONGEST_WAIT_FOR_CONTINUE;
  }

  /**
   * The kernel's limit also ends a connection whose peer is only slow to read. Such a request has
   * reached the gateway's host, so the limit is lifted while none of it is in the network.
   */
  private void limitDelivery(boolean limited) {
    if (limited != deliveryLimited && channel.isActive()) {
      deliveryLimited = limited;
      Transport.limitUnacknowledged(channel, limited ? pool.deliveryTimeout() : Duration.ZERO);
    }
  }

  @Override
  public long idleNanos(long now) {
    return current == null ? now - idleSince : 0;
  }

  /** TCP_USER_TIMEOUT ends a silent connection, and it holds up no other request. */
  @Override
  public long silentNanos(long now) {
    return 0;
  }

  @Override
  public void close() {
    closedByUs = true;
    Connector.reset(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    Exchange exchange = current;
    if (exchange == null || part.decoderResult().isFailure()) {
      breakOff("the reply is not valid HTTP/1.1");
      return;
    }
    if (part instanceof HttpResponse response) {
      head = response;
      continued |= response.status().equals(HttpResponseStatus.CONTINUE);
      content =
          new ReplyBody(
              pool.room(),
              response.headers().getInt(HttpHeaderNames.CONTENT_LENGTH),
              exchange.maxReplyBytes,
              () -> channel.eventLoop().execute(this::readIfAdmitted));
    }
    if (!(part instanceof HttpContent chunk) || head == null || content == null) {
      return;
    }
    if (content.size() + chunk.content().readableBytes() > exchange.maxReplyBytes) {
      exchange.fail(Reply.TOO_LARGE);
    } else if (!(part instanceof LastHttpContent)) {
      content.add(chunk.content());
    } else if (head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      finish(exchange, head, content.finish(chunk.content()));
    }
    readIfAdmitted();
  }

  private void readIfAdmitted() {
    channel.config().setAutoRead(content == null || !content.isWaiting());
  }

  private void finish(Exchange exchange, HttpResponse response, byte[] body) {
    limitDelivery(true);
    current = null;
    answered = true;
    idleSince = System.nanoTime();
    pool.habits().saw(response.headers()::get);
    if (expectsContinue) {
      pool.habits().expectationEnded(continued, response.status().code());
    } else if (response.status().equals(HttpResponseStatus.OK)) {
      pool.habits().answeredWithoutExpectation();
    }
    pool.replied(this, response.status().code());
    if (!retired && written.isSuccess() && HttpUtil.isKeepAlive(response)) {
      pool.freed(this);
    } else {
      close();
    }
    exchange.reply(Reply.of(response.status().code(), response.headers()::get, body));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    breakOff(Transport.reason(cause));
  }

  private void breakOff(String cause) {
    closeCause = cause;
    Connector.reset(channel);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (content != null) {
      content.discard();
    }
    pool.closed(this, !answered && !closedByUs);
    if (current != null) {
      if (expectsContinue && current.isWanted()) {
        pool.habits().expectationFailed();
      }
      current.arrive();
      if (closedByUs) {
        current.lose("the connection was closed");
      } else {
        current.fail(closeCause);
      }
    }
  }
}
