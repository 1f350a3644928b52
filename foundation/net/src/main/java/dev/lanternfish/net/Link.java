package dev.lanternfish.net;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.CompletableFuture;

/**
 * One connection to a peer for one topic, usable from both ends. Messages arrive whole, once and in
 * order, until the link closes; after that an unknown tail of them is lost. Any thread may call any
 * method, and none blocks.
 */
public interface Link {
  int MAX_MESSAGE_BYTES = 256 << 20;

  /** Releases a message that is too long, and throws. */
  static void checkLength(ByteBuf message) {
    int length = message.readableBytes();
    if (length > MAX_MESSAGE_BYTES) {
      message.release();
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of %d bytes between nodes exceeds the limit of %d"
              .formatted(length, MAX_MESSAGE_BYTES));
    }
  }

  Peer peer();

  ByteBufAllocator allocator();

  /**
   * Queues a message and takes over its reference. Messages sent close together share one system
   * call. On a closed link it is dropped.
   *
   * @throws SqlException if it is longer than {@link #MAX_MESSAGE_BYTES}
   */
  void send(ByteBuf message);

  /** False while about a megabyte is queued. A sender without a bound of its own must then wait. */
  boolean isWritable();

  /** Completes once the link is writable or closed. */
  CompletableFuture<Void> whenWritable();

  /** Completes with the reason, after the last message was received or connecting failed. */
  CompletableFuture<SqlException> closed();

  void close();
}
