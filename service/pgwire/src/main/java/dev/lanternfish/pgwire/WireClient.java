package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import io.netty.buffer.ByteBuf;
import io.trino.spi.Page;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Writes a session's results as protocol messages. */
final class WireClient implements Client {
  /** How long a client that is being dropped has to take the reason. */
  static final Duration FAREWELL = Duration.ofSeconds(1);

  private final Inbox in;
  private final Outbox out;
  private final Socket socket;

  WireClient(Inbox in, Outbox out, Socket socket) {
    this.in = in;
    this.out = out;
    this.socket = socket;
  }

  @Override
  public synchronized void describe(RowShape shape) {
    ByteBuf fields = out.begin('T').writeShort(shape.columns().size());
    for (int i = 0; i < shape.columns().size(); i++) {
      Column column = shape.columns().get(i);
      out.string(column.name());
      // The zeros say that the column comes from no particular table.
      fields
          .writeZero(Integer.BYTES + Short.BYTES)
          .writeInt(column.type().oid())
          .writeShort(WireTypes.length(column.type()))
          .writeInt(WireTypes.modifier(column.type()))
          .writeShort(shape.formats().get(i).ordinal());
    }
    out.end();
  }

  @Override
  public synchronized void rows(RowShape shape, Page page, ZoneId timeZone) {
    var encoder = new RowEncoder(shape, timeZone);
    for (int position = 0; position < page.getPositionCount(); position++) {
      encoder.write(page, position, out.begin('D'));
      out.end();
    }
  }

  @Override
  public void checkRows(RowShape shape, Collection<Page> pages, ZoneId timeZone) {
    var nowhere = new WireClient(in, new Outbox(OutputStream.nullOutputStream()), socket);
    pages.forEach(page -> nowhere.rows(shape, page, timeZone));
  }

  @Override
  public synchronized void complete(String tag) {
    out.send('C', tag);
  }

  @Override
  public synchronized void suspend() {
    out.send('s');
  }

  @Override
  public synchronized void emptyQuery() {
    out.send('I');
  }

  @Override
  public synchronized void notice(Notice notice) {
    out.notice(notice);
  }

  @Override
  public synchronized void flush() {
    out.flush();
  }

  @Override
  public synchronized InputStream copyIn(int columns, Format format) {
    // Clients send these before they know that the statement is a COPY, and await no reply.
    while (in.isNext('S') || in.isNext('H')) {
      in.take();
    }
    startCopy('G', columns, format);
    out.flush();
    return new CopyInStream(in);
  }

  @Override
  public synchronized OutputStream copyOut(int columns, Format format) {
    startCopy('H', columns, format);
    return new OutputStream() {
      @Override
      public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        synchronized (WireClient.this) {
          out.begin('d').writeBytes(bytes, offset, length);
          out.end();
        }
      }

      @Override
      public void close() {
        synchronized (WireClient.this) {
          out.send('c');
        }
      }
    };
  }

  @Override
  public void disconnect(SqlException reason) {
    in.refuse(reason);
    CompletableFuture.delayedExecutor(FAREWELL.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> PgServer.closeQuietly(socket));
  }

  @Override
  public void disconnectWhenAnswered(SqlException reason) {
    in.refuse(reason);
  }

  @Override
  public String address() {
    return socket.getInetAddress().getHostAddress();
  }

  @Override
  public boolean syncFollows() {
    return in.isNext('S');
  }

  @Override
  public boolean executeFollows() {
    return in.isNext('E', "BD");
  }

  @Override
  public boolean isQuiet() {
    return in.isQuiet();
  }

  private void startCopy(char type, int columns, Format format) {
    ByteBuf response = out.begin(type).writeByte(format.ordinal()).writeShort(columns);
    for (int i = 0; i < columns; i++) {
      response.writeShort(format.ordinal());
    }
    out.end();
  }
}
