package dev.lanternfish.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection's messages ahead of the session. The socket is thus read while a statement
 * runs, and a client that has vanished is noticed before more is spent on it.
 */
final class Inbox implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int READ_AHEAD_BYTES = 4 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 100;
  private static final Message END = new Message('X', ByteBuffer.allocate(0));

  // Bounded by room.
  private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(READ_AHEAD_BYTES);
  private final Thread reader;
  private volatile @Nullable SqlException refusal;

  Inbox(DataInputStream in, Runnable onGone) {
    reader = Thread.ofVirtual().name("pgwire-reader").start(() -> readAll(in, onGone));
  }

  /** The next message. Once the client is gone, that is a Terminate. */
  Message take() {
    Message message = Uninterruptibles.takeUninterruptibly(messages);
    if (message == END) {
      messages.add(END);
    }
    room.release(weight(message));
    return message;
  }

  /** Why reading stopped, if the cause was a message that cannot be accepted. */
  Optional<SqlException> refusal() {
    return Optional.ofNullable(refusal);
  }

  @Override
  public void close() {
    reader.interrupt();
  }

  private void readAll(DataInputStream in, Runnable onGone) {
    try {
      while (true) {
        Message message = Message.read(in, MAX_MESSAGE_BYTES);
        room.acquire(weight(message));
        messages.add(message);
      }
    } catch (SqlException e) {
      refusal = e;
    } catch (IOException | InterruptedException _) {
      // The connection has closed, at one end or the other.
    } finally {
      onGone.run();
      messages.add(END);
    }
  }

  private static int weight(Message message) {
    return Math.min(READ_AHEAD_BYTES, message.body().capacity() + MESSAGE_OVERHEAD_BYTES);
  }
}
