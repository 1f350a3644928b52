package dev.lanternfish.scheduler.exchange;

import dev.lanternfish.net.Link;
import io.airlift.slice.Slice;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * What passes on a stream. Each message is its kind, the ids of the reader's outlet and of the
 * sender's inlet, and for a page its bytes.
 */
enum Message {
  /** From the sender: it exists, and wants to hear if the reader goes. */
  OPEN,
  PAGE,
  /** From the sender: there are no more pages. */
  END,
  /** From the reader: it has taken the oldest page. */
  TAKEN,
  /** From the reader: it has had the end, or wants no more. */
  CLOSED;

  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  void send(Link link, long outlet, long inlet) {
    link.send(header(link, outlet, inlet));
  }

  void send(Link link, long outlet, long inlet, Slice page) {
    link.send(
        Unpooled.wrappedBuffer(
            header(link, outlet, inlet), Unpooled.wrappedBuffer(page.toByteBuffer())));
  }

  private ByteBuf header(Link link, long outlet, long inlet) {
    return link.allocator()
        .buffer(HEADER_BYTES)
        .writeByte(ordinal())
        .writeLong(outlet)
        .writeLong(inlet);
  }
}
