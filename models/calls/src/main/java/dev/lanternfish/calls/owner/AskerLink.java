package dev.lanternfish.calls.owner;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Outbox;
import dev.lanternfish.net.Link;
import java.util.HashMap;
import java.util.Map;

/** The lanes from one asking node. It is sent one answer for each ask, which bounds its outbox. */
final class AskerLink implements Flusher.Flushable {
  final Map<Integer, Inlet> inlets = new HashMap<>();
  private final Outbox outbox;
  private final Flusher flusher;
  private long batch;

  AskerLink(Link link, Flusher flusher) {
    this.outbox = new Outbox(link);
    this.flusher = flusher;
  }

  Inlet inlet(int lane) {
    return requireNonNull(inlets.get(lane), "the lane is not open");
  }

  /** Changes with each flush. */
  long batch() {
    return batch;
  }

  void send(Frame.ToAsker frame, int held, int open) {
    outbox.add(frame);
    flusher.schedule(this, held, open);
  }

  @Override
  public void flush() {
    batch++;
    outbox.flush();
  }
}
