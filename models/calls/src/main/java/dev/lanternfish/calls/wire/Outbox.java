package dev.lanternfish.calls.wire;

import dev.lanternfish.net.Link;
import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers frames into messages for one link. */
public final class Outbox {
  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);
  private static final int MESSAGE_BYTES = 64 << 10;
  private static final int LEAST_BUFFER_BYTES = 4 << 10;

  private final Link link;
  private @Nullable ByteBuf message;
  private int expectedBytes = LEAST_BUFFER_BYTES;
  private boolean broken;

  public Outbox(Link link) {
    this.link = link;
  }

  /**
   * If a frame cannot be written, as for want of memory, the link is closed. Its peer would take
   * the next frames for the rest of it, and both ends already ask again for what a link loses.
   */
  public void add(Frame frame) {
    if (broken) {
      return;
    }
    try {
      if (message == null) {
        message = link.allocator().buffer(expectedBytes);
      }
      Frames.write(message, frame);
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.warn("Closing the link to {}, since a frame could not be written", link.peer(), e);
      link.close();
      ReferenceCountUtil.release(message);
      message = null;
      broken = true;
      return;
    }
    if (message.readableBytes() >= MESSAGE_BYTES) {
      flush();
    }
  }

  public void flush() {
    if (message != null) {
      // Growing a buffer copies it, and the next message is likely to be as long.
      expectedBytes =
          Math.clamp(message.readableBytes() * 9L / 8, LEAST_BUFFER_BYTES, 2 * MESSAGE_BYTES);
      link.send(message);
      message = null;
    }
  }
}
