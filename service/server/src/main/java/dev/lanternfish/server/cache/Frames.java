package dev.lanternfish.server.cache;

import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Topic;
import dev.lanternfish.tables.io.Excerpt;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between a reader and a file's home. Each is a kind, a request's id and a body. */
final class Frames {
  static final Topic TOPIC = new Topic("table-data");

  enum Kind {
    /** From the reader, with a {@link Request}. */
    READ,
    /** From the reader, which no longer waits. */
    WITHDRAW,
    /** From the reader, with the key of a file of which it was given damaged bytes. */
    DISCARD,
    /** From the home, with the next bytes. With none, it says that the home waits for the store. */
    BYTES,
    /**
     * From the home, which would not keep the bytes, was refused them, or hears nothing from the
     * store. The reader asks the store.
     */
    DECLINED,
    /** From the home, which cannot give the bytes. */
    FAILED
  }

  /** The statement whose share of the store a fetch uses. */
  record Asker(String statement, Workload workload) {}

  record Request(String key, List<Excerpt> wanted, @Nullable Asker asker) {}

  private Frames() {}

  static void send(Link link, Kind kind, long id) {
    send(link, kind, id, Unpooled.EMPTY_BUFFER);
  }

  static void send(Link link, Kind kind, long id, ByteBuf body) {
    ByteBuf header = Unpooled.buffer(1 + Long.BYTES).writeByte(kind.ordinal()).writeLong(id);
    link.send(Unpooled.wrappedBuffer(header, body));
  }
}
