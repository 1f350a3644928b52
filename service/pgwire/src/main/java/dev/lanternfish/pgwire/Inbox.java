package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection's messages ahead of the session. The socket is thus read while a statement
 * runs, and a client that has vanished is noticed before more is spent on it.
 */
final class Inbox implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int READ_AHEAD_BYTES = 4 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 100;
  private static final Message TERMINATE = new Message('X', ByteBuffer.allocate(0));

  private final Queue<Message> messages = new ArrayDeque<>();
  private final MessageMemory.Share memory;
  private long bytes;
  private boolean reading;
  private boolean awaited;
  private boolean closed;
  private boolean ended;
  private volatile @Nullable SqlException refusal;

  Inbox(DataInputStream in, MessageMemory.Share memory, Runnable onGone) {
    this.memory = memory;
    Thread.ofVirtual().name("pgwire-reader").start(() -> readAll(in, onGone));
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
    awaited = true;
    awaitUntil(() -> ended || !messages.isEmpty() || withdrawn.getAsBoolean());
    awaited = false;
    Message message = withdrawn.getAsBoolean() ? null : messages.poll();
    if (message == null) {
      return TERMINATE;
    }
    bytes -= weight(message);
    // The reader is let go with room for many messages, not woken for each.
    if (bytes < READ_AHEAD_BYTES / 2) {
      notifyAll();
    }
    return message;
  }

  synchronized boolean isNext(char type) {
    return messages.peek() instanceof Message next && next.type() == type;
  }

  /** Whether the session is waiting for a message that has not begun to be read. */
  synchronized boolean isAwaited() {
    return awaited && messages.isEmpty() && !reading;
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
    }
    notifyAll();
  }

  private synchronized void setReading(boolean now) {
    reading = now;
  }

  private void readAll(DataInputStream in, Runnable onGone) {
    try {
      boolean open = true;
      while (open) {
        char type = (char) in.readUnsignedByte();
        int length = Message.readLength(in, MAX_MESSAGE_BYTES);
        setReading(true);
        memory.cover(type, length);
        open = add(Message.readBody(type, in, length));
      }
    } catch (SqlException e) {
      refusal = e;
    } catch (OutOfMemoryError e) {
      refusal = SqlException.from(e);
    } catch (IOException _) {
      // The connection has closed, at one end or the other.
    } finally {
      onGone.run();
      setReading(false);
      end();
    }
  }

  /** Returns false if no more messages are wanted. */
  private synchronized boolean add(Message message) {
    awaitUntil(() -> ended || bytes < READ_AHEAD_BYTES);
    messages.add(message);
    reading = false;
    bytes += weight(message);
    notifyAll();
    return !ended;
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

  private static int weight(Message message) {
    return message.body().capacity() + MESSAGE_OVERHEAD_BYTES;
  }
}
