package dev.lanternfish.calls.route;

import dev.lanternfish.calls.wire.Advance;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Outbox;
import dev.lanternfish.calls.wire.Parts;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Peer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The lanes from this node to one owner. */
final class OwnerLink implements CallStream.Wire, Flusher.Flushable {
  /** Counted in checks and not by the clock, so that a pause of this node condemns no owner. */
  private static final int SILENT_CHECKS_ALLOWED = 10;

  final Link link;
  final Pulse pulse = new Pulse();
  private final Link sending;
  private final Loop loop;
  private final Flusher flusher;
  private final Outbox outbox;
  private final Map<Integer, CallStream> lanes = new LinkedHashMap<>();
  private final SequencedSet<CallStream> ready = new LinkedHashSet<>();
  private int lastLane;
  private int silentChecks;
  private boolean blocked;

  OwnerLink(Link link, Loop loop, Flusher flusher, Parts parts) {
    this.link = link;
    this.loop = loop;
    this.flusher = flusher;
    sending = parts.sending(link);
    outbox = new Outbox(sending);
  }

  CallStream open(
      StatementContext statement,
      long epoch,
      CallSite site,
      CallStream.Client client,
      boolean substitute,
      @Nullable Advance advance) {
    CallStream lane = new CallStream(++lastLane, site, client, this, substitute);
    lanes.put(lane.id, lane);
    send(new Frame.Open(lane.id, epoch, statement, site, substitute, advance));
    return lane;
  }

  @Override
  public Peer owner() {
    return link.peer();
  }

  @Override
  public void close(CallStream lane) {
    lanes.remove(lane.id);
    ready.remove(lane);
    outbox.add(new Frame.Close(lane.id));
    if (lane.sent().isEmpty()) {
      flusher.later(this);
    } else {
      flusher.soon(this);
    }
  }

  List<CallStream> lanes() {
    return List.copyOf(lanes.values());
  }

  @Override
  public void schedule(CallStream lane, int held, int open) {
    ready.add(lane);
    flusher.schedule(this, held, open);
  }

  @Override
  public void ready(CallStream lane) {
    ready.add(lane);
  }

  @Override
  public void flushRound() {
    flush();
  }

  @Override
  public void send(Frame.ToOwner frame) {
    outbox.add(frame);
    flusher.soon(this);
  }

  @Override
  public void write(Frame.ToOwner frame) {
    outbox.add(frame);
  }

  @Override
  public void flush() {
    while (!ready.isEmpty() && sending.isWritable()) {
      CallStream lane = ready.removeFirst();
      if (lane.write()) {
        ready.add(lane);
      }
    }
    outbox.flush();
    if (!ready.isEmpty() && !blocked && !link.closed().isDone()) {
      blocked = true;
      sending
          .whenWritable()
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
    if (frame instanceof Frame.Answers answers) {
      receive(answers);
    } else if (frame instanceof Frame.Pong) {
      pulse.ponged();
    } else if (frame instanceof Frame.ToLane toLane
        && lanes.get(toLane.lane()) instanceof CallStream lane) {
      lane.receive(toLane);
    }
  }

  private void receive(Frame.Answers answers) {
    CallStream lane = null;
    for (int i = 0; i < answers.count(); i++) {
      if (lane == null || lane.id != answers.lanes()[i]) {
        lane = lanes.get(answers.lanes()[i]);
      }
      if (lane != null) {
        lane.answered(answers.ids()[i], answers.sources()[i], answers.results()[i]);
      }
    }
  }

  /** Closes the link if the owner is silent, even though the leader may still hear it. */
  void check() {
    if (lanes.isEmpty()) {
      silentChecks = 0;
    } else if (silentChecks++ >= SILENT_CHECKS_ALLOWED) {
      link.close();
    } else if (silentChecks > 1) {
      ping();
    }
    lanes.values().forEach(CallStream::widen);
  }

  void ping() {
    if (pulse.tryPing()) {
      send(new Frame.Ping());
    }
  }
}
