package dev.lanternfish.scheduler.exchange;

import dev.lanternfish.net.Link;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * What passes on a stream. Each message is its kind, the ids of the reader's outlet and of the
 * sender's inlet, the number of pages that the stream had before it, and for a page its bytes.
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

  private static final int HEADER_BYTES = 1 + 3 * Long.BYTES;

  void send(Link link, long outlet, long inlet) {
    send(link, outlet, inlet, 0, Slices.EMPTY_SLICE);
  }

  /** A stream cannot do without any of its messages, so failing to send one closes the link. */
  void send(Link link, long outlet, long inlet, long pagesBefore, Slice page) {
    try {
      ByteBuf header =
          Unpooled.buffer(HEADER_BYTES)
              .writeByte(ordinal())
              .writeLong(outlet)
              .writeLong(inlet)
              .writeLong(pagesBefore);
      link.send(Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(page.toByteBuffer())));
    } catch (RuntimeException | Error e) {
      link.close();
      throw e;
    }
  }
}
