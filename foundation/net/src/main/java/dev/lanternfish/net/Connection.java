package dev.lanternfish.net;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link over one TCP connection. Senders fill a queue, which the network thread drains. */
final class Connection implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int HIGH_WATER_BYTES = 1 << 20;
  private static final int LOW_WATER_BYTES = HIGH_WATER_BYTES / 2;

  /** Smaller messages are copied together, which costs less than a write for each. */
  private static final int COPY_BELOW_BYTES = 16 << 10;

  private static final int BATCH_BYTES = 64 << 10;

  /** After a cut, a new connection is quicker than TCP's ever slower retransmissions. */
  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration DATA_TIMEOUT = Duration.ofSeconds(15);

  private final Peer peer;
  private final Topic topic;
  private final EventLoop thread;
  private final Rpc.Receiver receiver;
  private final Queue<ByteBuf> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final CompletableFuture<SqlException> closed = new CompletableFuture<>();
  private CompletableFuture<Void> writable = CompletableFuture.completedFuture(null);
  private volatile boolean closing;

  // Used only on the network thread.
  private @Nullable Channel channel;

  /** Null until the connection is open. */
  private @Nullable Trust trust;

  /** Whether a large message is going out a piece at a time, which the others must wait for. */
  private boolean inPieces;

  /** The small messages that {@link #writeQueued} has copied and not yet written. */
  private @Nullable ByteBuf batch;

  Connection(Peer peer, Topic topic, EventLoop thread, Rpc.Receiver receiver) {
    this.peer = peer;
    this.topic = topic;
    this.thread = thread;
    this.receiver = receiver;
  }

  Topic topic() {
    return topic;
  }

  /** How long connecting may take, and how long sent bytes may go unacknowledged. */
  Duration timeout() {
    return topic.equals(Topic.CONTROL) ? CONTROL_TIMEOUT : DATA_TIMEOUT;
  }

  boolean isClosing() {
    return closing;
  }

  /** Takes over the socket, before its handshake ends. */
  void attach(Channel socket) {
    channel = socket;
    Transport.limitUnacknowledged(socket, timeout());
    socket.closeFuture().addListener(_ -> lose("the connection was closed"));
    if (closed.isDone()) {
      socket.close();
    }
  }

  /** Replaces the handshake's handler, and sends what has waited. */
  void open(ChannelHandlerContext handshake, Trust established) {
    // Changing the pipeline delivers whatever came in the same read.
    trust = established;
    handshake.pipeline().replace(handshake.handler(), null, new Inbound());
    Handshake.allowMessages(handshake.channel());
    closeIfFails(this::checkTrust);
  }

  void secretsChanged() {
    onThread(this::checkTrust);
  }

  private void checkTrust() {
    if (trust != null && !trust.holds()) {
      fail(PeerLostException.untrusted(peer));
    } else {
      drain();
    }
  }

  void lose(String reason) {
    fail(new PeerLostException(peer, reason));
  }

  void fail(SqlException reason) {
    closing = true;
    onThread(() -> finish(reason));
  }

  @Override
  public Peer peer() {
    return peer;
  }

  @Override
  public ByteBufAllocator allocator() {
    return ByteBufAllocator.DEFAULT;
  }

  @Override
  public void send(ByteBuf message) {
    Link.checkLength(message);
    unsentBytes.addAndGet(Integer.BYTES + message.readableBytes());
    queue.add(message);
    if (drainScheduled.compareAndSet(false, true)) {
      onThread(this::drain);
    }
  }

  @Override
  public boolean isWritable() {
    return unsentBytes.get() < HIGH_WATER_BYTES || closed.isDone();
  }

  @Override
  public synchronized CompletableFuture<Void> whenWritable() {
    if (isWritable()) {
      return CompletableFuture.completedFuture(null);
    }
    if (writable.isDone()) {
      writable = new CompletableFuture<>();
    }
    return writable.copy();
  }

  @Override
  public CompletableFuture<SqlException> closed() {
    return closed;
  }

  @Override
  public void close() {
    lose("this node closed the connection");
  }

  private void onThread(Runnable task) {
    try {
      thread.execute(() -> closeIfFails(task));
    } catch (RejectedExecutionException stopped) {
      closed.complete(new PeerLostException(peer, "this node is stopping"));
      drain();
    }
  }

  /** A step that fails may have lost a message, so no later one may follow on this link. */
  private void closeIfFails(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      abort(e);
    }
  }

  /** Closes the link at once. Only the network thread may call it. */
  private void abort(Throwable failure) {
    boolean wasOpen = !closed.isDone();
    closing = true;
    finish(new PeerLostException(peer, Transport.reason(failure)));
    if (wasOpen && !(failure instanceof IOException)) {
      LOG.warn("Closed the {} link to {}", topic.name(), peer, failure);
    }
  }

  private void drain() {
    drainScheduled.set(false);
    if (closed.isDone()) {
      for (ByteBuf message; (message = queue.poll()) != null; ) {
        message.release();
      }
    } else if (trust != null && channel != null && !inPieces) {
      if (trust.isOutdated()) {
        channel.write(Handshake.proofsFrame(channel, trust.prove()));
      }
      writeQueued(channel);
    }
  }

  private void writeQueued(Channel socket) {
    // Only what is queued now, so that a busy sender cannot keep this thread from its other links.
    long budget = unsentBytes.get();
    // A message stays queued until it is copied, so that closing the link releases it.
    for (ByteBuf message; budget > 0 && (message = queue.peek()) != null; ) {
      int length = message.readableBytes();
      budget -= Integer.BYTES + length;
      batch = batch == null ? socket.alloc().ioBuffer(2048) : batch;
      batch.writeInt(length);
      if (length < COPY_BELOW_BYTES) {
        batch.writeBytes(message);
        queue.remove().release();
        if (batch.readableBytes() >= BATCH_BYTES) {
          writeBatch(socket);
        }
        continue;
      }
      queue.remove();
      writeBatch(socket);
      if (length > MessageDecoder.PIECE_BYTES) {
        inPieces = true;
        writePiece(socket, message);
        return;
      }
      write(socket, message);
    }
    writeBatch(socket);
    socket.flush();
  }

  private void writeBatch(Channel socket) {
    if (batch instanceof ByteBuf full) {
      batch = null;
      write(socket, full);
    }
  }

  /** The socket copies all that it is given to native memory, so it gets one piece at a time. */
  private void writePiece(Channel socket, ByteBuf message) {
    write(
            socket,
            message.readRetainedSlice(
                Math.min(message.readableBytes(), MessageDecoder.PIECE_BYTES)))
        .addListener(
            written ->
                onThread(
                    () -> {
                      if (written.isSuccess() && message.isReadable()) {
                        writePiece(socket, message);
                      } else {
                        message.release();
                        inPieces = false;
                        drain();
                      }
                    }));
    socket.flush();
  }

  private ChannelFuture write(Channel socket, ByteBuf bytes) {
    int length = bytes.readableBytes();
    return socket
        .write(bytes)
        .addListener(
            written -> {
              if (!written.isSuccess()) {
                abort(written.cause());
              } else if (unsentBytes.addAndGet(-length) <= LOW_WATER_BYTES) {
                wakeSenders();
              }
            });
  }

  private void wakeSenders() {
    CompletableFuture<Void> waiting;
    synchronized (this) {
      waiting = writable;
    }
    waiting.complete(null);
  }

  private void finish(SqlException reason) {
    if (!closed.complete(reason)) {
      return;
    }
    if (channel != null) {
      channel.close();
    }
    ReferenceCountUtil.release(batch);
    batch = null;
    drain();
    wakeSenders();
    receiver.onClosed(this);
  }

  final class Inbound extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (message instanceof Trust.Proofs proofs) {
        if (!requireNonNull(trust).accept(proofs)) {
          fail(PeerLostException.untrusted(peer));
        }
      } else if (!closing) {
        receiver.onMessage(Connection.this, (ByteBuf) message);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      abort(failure);
    }
  }
}
