package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** The data of a COPY FROM STDIN. It ends only at CopyDone: a cut-off load never looks whole. */
final class CopyInStream extends InputStream {
  private final Inbox inbox;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private boolean done;
  private volatile boolean closed;

  CopyInStream(Inbox inbox) {
    this.inbox = inbox;
  }

  @Override
  public int read() {
    return fill() ? Byte.toUnsignedInt(chunk.get()) : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    if (length == 0) {
      return 0;
    }
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(into, offset, count);
    return count;
  }

  /**
   * A thread still reading after the statement has failed must not take the client's next query.
   */
  @Override
  public void close() {
    closed = true;
    inbox.wake();
  }

  private boolean fill() {
    while (!done && !chunk.hasRemaining()) {
      Message message = inbox.take(() -> closed);
      switch (message.type()) {
        case 'd' -> chunk = message.body();
        case 'c' -> done = true;
        case 'f' ->
            throw new SqlException(
                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.string());
        // Clients send Flush and Sync before they know that the statement is a COPY.
        case 'H', 'S' -> {}
        case 'X' -> throw new SqlException(SqlState.QUERY_CANCELED, "COPY from stdin was cut off");
        default ->
            throw new SqlException(
                SqlState.PROTOCOL_VIOLATION,
                "unexpected message type '" + message.type() + "' during COPY from stdin");
      }
    }
    return !done;
  }
}
