package dev.lanternfish.pgwire;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection's messages ahead of the session. The socket is thus read while a statement
 * runs, and a client that has vanished is noticed before more is spent on it.
 */
final class Inbox implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int READ_AHEAD_BYTES = 4 << 20;

  /** The bounds of CopyData mean nothing, so it is read in pieces that are never refused. */
  private static final int COPY_PIECE_BYTES = 16 << 10;

  private static final int MESSAGE_OVERHEAD_BYTES = 100;
  private static final Message TERMINATE = new Message('X', ByteBuffer.allocate(0));

  /** The second probe of a closed connection fails, so its calls stop well within 2 s. */
  private static final long PROBE_MILLIS = 400;

  private static final long SETTLE_NANOS = 100_000;

  /** The connection under the stream. */
  interface Peer {
    /** Whether the kernel holds bytes that the reader has not taken. */
    boolean hasUnreadBytes();

    /** Writes something harmless, which a client that has gone answers with a reset. */
    void probe() throws IOException;
  }

  private final Queue<Message> messages = new ArrayDeque<>();
  private final MessageMemory.Share memory;
  private final SessionMemory.Charge charge;
  private final Peer peer;
  private final Thread reader;

  // The weights of the messages, and of the one that is being read.
  private long bytes;
  private long arriving;

  /** Whether the session waits for a message. */
  private boolean wanted;

  // How many messages have begun to arrive, have been taken, and have been answered.
  private long begun;
  private long taken;
  private long answered;

  /** The number of the last message that prepares or runs a statement. */
  private long lastStatement;

  private boolean reading;
  private boolean closed;
  private boolean ended;
  private volatile @Nullable SqlException refusal;

  Inbox(
      DataInputStream in,
      Peer peer,
      MessageMemory.Share memory,
      SessionMemory.Charge charge,
      Runnable onGone) {
    this.charge = charge;
    this.memory = memory;
    this.peer = peer;
    reader = Thread.ofVirtual().name("pgwire-reader").start(() -> readAll(in, onGone));
  }

  /** The next message. Once the client is gone, that is a Terminate. */
  Message take() {
    return take(() -> false);
  }

  /**
   * As {@link #take()}, but gives a Terminate once withdrawn. Call {@link #wake} when that is so.
   */
  synchronized Message take(BooleanSupplier withdrawn) {
    if (messages.isEmpty() && !reading) {
      memory.release();
    }
    if (messages.isEmpty()) {
      wanted = true;
      notifyAll();
      awaitUntil(() -> ended || !messages.isEmpty() || withdrawn.getAsBoolean());
      wanted = false;
    }
    Message message = withdrawn.getAsBoolean() ? null : messages.poll();
    if (message == null) {
      return TERMINATE;
    }
    taken++;
    giveBack(weight(message.body().capacity()));
    // The reader is let go with room for many messages, not woken for each.
    if (bytes < READ_AHEAD_BYTES / 2) {
      notifyAll();
    }
    return message;
  }

  /** Whether the next message has arrived, and is of this type. */
  boolean isNext(char type) {
    return isNext(type, "");
  }

  /** The same for the next message that is of none of some other types. */
  boolean isNext(char type, String passedOver) {
    settleUnless(() -> nextOtherThan(passedOver).isPresent());
    return nextOtherThan(passedOver).filter(next -> next.type() == type).isPresent();
  }

  private synchronized Optional<Message> nextOtherThan(String types) {
    return messages.stream().filter(message -> types.indexOf(message.type()) < 0).findFirst();
  }

  /** The client needs nothing more for the messages that were taken. */
  synchronized void markAnswered() {
    answered = taken;
  }

  /** Whether every statement that has begun to arrive is answered. */
  boolean isQuiet() {
    settleUnless(() -> lastStatement > answered);
    synchronized (this) {
      return lastStatement <= answered;
    }
  }

  /**
   * Waits until the reader has accounted for all that has arrived. No count can be exact between a
   * read's return and the next line, but a reader that is parked is not there.
   */
  private void settleUnless(BooleanSupplier known) {
    while (true) {
      boolean drained = !peer.hasUnreadBytes();
      Thread.State state = reader.getState();
      boolean parked = state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
      synchronized (this) {
        if (ended || known.getAsBoolean() || (parked && (drained || reading))) {
          return;
        }
      }
      LockSupport.parkNanos(SETTLE_NANOS);
    }
  }

  /** Ends the conversation once the messages that have arrived are answered. */
  void refuse(SqlException reason) {
    refusal = reason;
    end();
  }

  synchronized void wake() {
    notifyAll();
  }

  /** Why the server ended the conversation, if it did. */
  Optional<SqlException> refusal() {
    return Optional.ofNullable(refusal);
  }

  @Override
  public synchronized void close() {
    closed = true;
    end();
  }

  /** The memory is released by whichever of the reader and the session ends last. */
  private synchronized void end() {
    ended = true;
    if (closed && !reading) {
      memory.release();
      charge.shrinkTo(0);
    }
    notifyAll();
  }

  private synchronized void startReading(char type) {
    reading = true;
    begun++;
    if ("QPBE".indexOf(type) >= 0) {
      lastStatement = begun;
    }
  }

  private synchronized void stopReading() {
    reading = false;
  }

  private void readAll(DataInputStream in, Runnable onGone) {
    try {
      boolean open = true;
      while (open) {
        char type = (char) in.readUnsignedByte();
        startReading(type);
        open =
            type == 'd'
                ? readCopyData(in)
                : read(type, in, Message.readLength(in, MAX_MESSAGE_BYTES));
      }
    } catch (SqlException e) {
      refusal = e;
    } catch (OutOfMemoryError e) {
      refusal = SqlException.from(e);
    } catch (IOException | InterruptedException _) {
      // The connection has closed, at one end or the other.
    } finally {
      onGone.run();
      stopReading();
      end();
    }
  }

  private boolean readCopyData(DataInputStream in) throws IOException, InterruptedException {
    int rest = Message.readLength(in, Integer.MAX_VALUE);
    for (; rest > COPY_PIECE_BYTES; rest -= COPY_PIECE_BYTES) {
      if (!read('d', in, COPY_PIECE_BYTES)) {
        return false;
      }
      startReading('d');
    }
    return read('d', in, rest);
  }

  /** Returns false if no more messages are wanted. */
  private boolean read(char type, DataInputStream in, int length)
      throws IOException, InterruptedException {
    // A close comes behind all that is unread, so only a write can show it meanwhile.
    while (!awaitRoom(weight(length))) {
      // Some drivers take nothing else during a COPY, which makes no calls.
      if (!isCopying(type)) {
        peer.probe();
      }
    }
    if (hasEnded()) {
      return false;
    }
    byte[] body;
    try (var _ = CancellationCheck.begin(new CompletableFuture<>())) {
      memory.cover(type, length);
      reserve(weight(length));
      CancellationCheck.spend(length);
      body = new byte[length];
    } catch (SqlException e) {
      return add(Message.skipBody(type, in, length, e));
    }
    return add(Message.readBody(type, in, body));
  }

  private synchronized boolean hasEnded() {
    return ended;
  }

  private synchronized boolean isCopying(char type) {
    return (messages.peek() instanceof Message next ? next.type() : type) == 'd';
  }

  /** Waits a while, and says whether to go on: the session waits for it, or memory is to spare. */
  private synchronized boolean awaitRoom(long weight) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PROBE_MILLIS);
    while (!ended && !(wanted && messages.isEmpty()) && !tryReadAhead(weight)) {
      long left = deadline - System.nanoTime();
      if (left <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    return true;
  }

  private boolean tryReadAhead(long weight) {
    if (bytes + weight > READ_AHEAD_BYTES || !charge.trySpare(bytes + weight)) {
      return false;
    }
    arriving = weight;
    return true;
  }

  private synchronized void reserve(long weight) {
    charge.require(bytes + weight);
    arriving = weight;
  }

  private synchronized boolean add(Message message) {
    messages.add(message);
    reading = false;
    arriving = 0;
    bytes += weight(message.body().capacity());
    notifyAll();
    return !ended;
  }

  private void giveBack(long weight) {
    bytes -= weight;
    charge.shrinkTo(bytes + arriving);
  }

  private void awaitUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SqlException(
          SqlState.QUERY_CANCELED, "interrupted while reading from the client", e);
    }
  }

  private static long weight(int length) {
    return SessionMemory.OF_THIS_NODE.weigh(length + MESSAGE_OVERHEAD_BYTES);
  }
}
