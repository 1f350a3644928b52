package dev.lanternfish.calls.wire;

import dev.lanternfish.net.Link;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Gathers frames into messages for one link. */
public final class Outbox {
  private static final int MESSAGE_BYTES = 64 << 10;

  private final Link link;
  private @Nullable ByteBuf message;

  public Outbox(Link link) {
    this.link = link;
  }

  public void add(Frame frame) {
    if (message == null) {
      message = link.allocator().buffer(4096);
    }
    Frames.write(message, frame);
    if (message.readableBytes() >= MESSAGE_BYTES) {
      flush();
    }
  }

  public void flush() {
    if (message != null) {
      link.send(message);
      message = null;
    }
  }
}
