package dev.lanternfish.calls.asker;

import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Outbox;
import dev.lanternfish.net.Link;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/** The lanes from this node to one owner. */
final class OwnerLink implements Flusher.Flushable {
  /** Counted in checks and not by the clock, so that a pause of this node condemns no owner. */
  private static final int SILENT_CHECKS_ALLOWED = 10;

  final Link link;
  private final EventLoop loop;
  private final Flusher flusher;
  private final Outbox outbox;
  private final Map<Integer, Lane> lanes = new HashMap<>();
  private final SequencedSet<Lane> ready = new LinkedHashSet<>();
  private int lastLane;
  private int silentChecks;
  private boolean blocked;

  OwnerLink(Link link, EventLoop loop, Flusher flusher) {
    this.link = link;
    this.loop = loop;
    this.flusher = flusher;
    outbox = new Outbox(link);
  }

  Lane openLane(Inquiry inquiry) {
    Lane lane = new Lane(++lastLane, inquiry, this);
    lanes.put(lane.id, lane);
    send(new Frame.Open(lane.id, inquiry.caller.statement, inquiry.site));
    return lane;
  }

  void closeLane(Lane lane) {
    lanes.remove(lane.id);
    ready.remove(lane);
    send(new Frame.Close(lane.id));
  }

  List<Lane> lanes() {
    return List.copyOf(lanes.values());
  }

  void schedule(Lane lane, int held, int open) {
    ready.add(lane);
    flusher.schedule(this, held, open);
  }

  void send(Frame.ToOwner frame) {
    outbox.add(frame);
    flusher.soon(this);
  }

  /** For a lane that is being flushed. */
  void write(Frame.ToOwner frame) {
    outbox.add(frame);
  }

  @Override
  public void flush() {
    while (!ready.isEmpty() && link.isWritable()) {
      Lane lane = ready.removeFirst();
      if (lane.write()) {
        ready.add(lane);
      }
    }
    outbox.flush();
    if (!ready.isEmpty() && !blocked && !link.closed().isDone()) {
      blocked = true;
      link.whenWritable()
          .thenRunAsync(
              () -> {
                blocked = false;
                flush();
              },
              loop);
    }
  }

  void receive(Frame.ToAsker frame) {
    silentChecks = 0;
    switch (frame) {
      case Frame.Answered answered when lanes.get(answered.lane()) instanceof Lane lane ->
          lane.answered(answered);
      case Frame.Returned returned when lanes.get(returned.lane()) instanceof Lane lane ->
          lane.returned(returned);
      case Frame.Failed failed when lanes.get(failed.lane()) instanceof Lane lane ->
          lane.inquiry.caller.fail(failed.error());
      case Frame.Outage outage when lanes.get(outage.lane()) instanceof Lane lane ->
          lane.inquiry.outage(outage.cause());
      default -> {}
    }
  }

  /** Closes the link if the owner is silent, even though the keeper may still hear it. */
  void check() {
    if (lanes.isEmpty()) {
      silentChecks = 0;
    } else if (silentChecks++ >= SILENT_CHECKS_ALLOWED) {
      link.close();
    } else if (silentChecks > 1) {
      send(new Frame.Ping());
    }
    lanes.values().forEach(Lane::widen);
  }
}
