package dev.lanternfish.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.SyntaxException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Builds messages for the client in a buffer, which goes out when it is full or flushed. */
final class Outbox {
  private static final int FLUSH_BYTES = 64 << 10;
  private static final int INITIAL_BYTES = 8 << 10;

  private final OutputStream out;
  private final Lock writing = new ReentrantLock();
  private ByteBuf buffer = newBuffer();
  private int messageStart = -1;

  Outbox(OutputStream out) {
    this.out = out;
  }

  /** Starts a message, whose fields go into the buffer returned. One left unended is dropped. */
  ByteBuf begin(char type) {
    if (messageStart >= 0) {
      buffer.writerIndex(messageStart);
    }
    messageStart = buffer.writerIndex();
    return buffer.writeByte(type).writeInt(0);
  }

  void end() {
    buffer.setInt(messageStart + 1, buffer.writerIndex() - messageStart - 1);
    messageStart = -1;
    if (buffer.readableBytes() >= FLUSH_BYTES) {
      flush();
    }
  }

  /** Sends a message made only of strings. */
  void send(char type, String... strings) {
    begin(type);
    for (String string : strings) {
      string(string);
    }
    end();
  }

  void string(String string) {
    buffer.writeCharSequence(string.replace('\0', '\uFFFD'), UTF_8);
    buffer.writeByte(0);
  }

  void notice(Notice notice) {
    report('N', notice.severity().name(), notice.state(), notice.message(), "");
  }

  void error(String severity, SqlException failure) {
    String field =
        switch (failure) {
          case StaleStatementException _ -> "R" + StaleStatementException.ROUTINE;
          case SyntaxException syntax -> "P" + syntax.position();
          default -> "";
        };
    report('E', severity, failure.state(), String.valueOf(failure.getMessage()), field);
  }

  void fatal(SqlException failure) {
    error("FATAL", failure);
    flush();
  }

  private void report(char type, String severity, SqlState state, String message, String field) {
    begin(type);
    List.of("S" + severity, "V" + severity, "C" + state.code(), "M" + message)
        .forEach(this::string);
    if (!field.isEmpty()) {
      string(field);
    }
    string("");
    end();
  }

  /**
   * Repeats a setting that never changes, which may come between any two messages. Any thread may
   * call this. It does nothing during a flush, which shows as well whether the client is there.
   */
  void probe() throws IOException {
    if (writing.tryLock()) {
      try {
        var apart = new Outbox(out);
        apart.send('S', "server_encoding", "UTF8");
        apart.buffer.readBytes(out, apart.buffer.readableBytes());
      } finally {
        writing.unlock();
      }
    }
  }

  void flush() {
    writing.lock();
    try {
      buffer.readBytes(out, buffer.readableBytes());
    } catch (IOException e) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the client's connection is lost", e);
    } finally {
      writing.unlock();
      // One wide row must not enlarge an idle connection for good.
      buffer = buffer.capacity() > 4 * FLUSH_BYTES ? newBuffer() : buffer.clear();
    }
  }

  private static ByteBuf newBuffer() {
    return Unpooled.buffer(INITIAL_BYTES);
  }
}
