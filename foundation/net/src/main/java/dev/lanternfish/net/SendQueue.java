package dev.lanternfish.net;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps messages on the heap, in order, while their link is full. What a link has taken is in
 * native memory, which all links share, and cannot be withdrawn.
 */
final class SendQueue {
  private final Link link;
  private final SequencedMap<Object, ByteBuf> waiting = new LinkedHashMap<>();
  private boolean awaitsLink;

  SendQueue(Link link) {
    this.link = link;
  }

  /** As {@link Link#send}. The key must be the message's own. */
  synchronized void send(Object key, ByteBuf message) {
    Link.checkLength(message);
    waiting.put(key, message);
    sendWhatFits();
  }

  /** Drops the message, unless the link has taken it. */
  synchronized void withdraw(Object key) {
    if (waiting.remove(key) instanceof ByteBuf message) {
      message.release();
    }
  }

  private void sendWhatFits() {
    while (!waiting.isEmpty() && link.isWritable()) {
      link.send(waiting.pollFirstEntry().getValue());
    }
    if (!waiting.isEmpty() && !awaitsLink) {
      awaitsLink = true;
      link.whenWritable().thenRun(this::resume);
    }
  }

  private synchronized void resume() {
    awaitsLink = false;
    sendWhatFits();
  }
}
