package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Outbox;
import dev.lanternfish.net.Link;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import static java.util.Objects.requireNonNull;

/** The lanes from one asking node. It is sent one answer for each ask, which bounds its outbox. */
final class AskerLink implements InboundLane.Reply, Flusher.Flushable {
  final Map<Integer, InboundLane> lanes = new LinkedHashMap<>();
  private final Set<InboundLane> changed = new LinkedHashSet<>();
  private final Outbox outbox;
  private final Flusher flusher;

  AskerLink(Link link, Flusher flusher) {
    outbox = new Outbox(link);
    this.flusher = flusher;
  }

  InboundLane lane(int id) {
    return requireNonNull(lanes.get(id), "the lane is not open");
  }

  void pong() {
    send(new Frame.Pong());
    flusher.soon(this);
  }

  @Override
  public void send(Frame.ToAsker frame) {
    outbox.add(frame);
  }

  @Override
  public void flush(InboundLane lane, int held, int open) {
    changed.add(lane);
    flusher.schedule(this, held, open);
  }

  @Override
  public void flush() {
    changed.forEach(InboundLane::flushed);
    changed.clear();
    outbox.flush();
  }
}
