package dev.lanternfish.scheduler.exchange;

import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.Topic;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's ends of all its streams. They share one link to each peer, which a full reader never
 * blocks, since each stream has a window of its own.
 */
public final class Exchanges {
  private static final Topic TOPIC = new Topic("exchange");
  private static final Message[] MESSAGES = Message.values();

  private final Rpc rpc;
  private final Map<Long, RemoteOutlet> outlets = new ConcurrentHashMap<>();
  private final Map<Long, RemoteInlet> inlets = new ConcurrentHashMap<>();
  private final AtomicLong inletIds = new AtomicLong();

  public Exchanges(Rpc rpc) {
    this.rpc = rpc;
    rpc.receive(TOPIC, new Receiver());
  }

  /** Must exist before any sender starts, or the sender will take the reader to be gone. */
  public RemoteOutlet openOutlet(long id, int senders, int readers, Reservation memory) {
    RemoteOutlet outlet = new RemoteOutlet(id, senders, readers, memory, () -> outlets.remove(id));
    outlets.put(id, outlet);
    return outlet;
  }

  public Optional<RemoteOutlet> outlet(long id) {
    return Optional.ofNullable(outlets.get(id));
  }

  /** Whether an outlet that was opened here has all that its reader will ever take. */
  public boolean needsNoMore(long id) {
    return outlet(id).map(RemoteOutlet::isComplete).orElse(true);
  }

  /** Sends nothing until it is opened. */
  public RemoteInlet createInlet(TaskSpec.Target target, int writers, Reservation memory) {
    long id = inletIds.incrementAndGet();
    RemoteInlet inlet =
        new RemoteInlet(id, target, writers, memory, () -> rpc.link(target.peer(), TOPIC));
    inlets.put(id, inlet);
    inlet.delivered().whenComplete((_, _) -> inlets.remove(id));
    return inlet;
  }

  private final class Receiver implements Rpc.Receiver {
    @Override
    public void onMessage(Link link, ByteBuf bytes) {
      Message message = MESSAGES[bytes.readByte()];
      long outletId = bytes.readLong();
      long inletId = bytes.readLong();
      long pagesBefore = bytes.readLong();
      if (message == Message.TAKEN || message == Message.CLOSED) {
        RemoteInlet inlet = inlets.get(inletId);
        if (inlet != null && message == Message.TAKEN) {
          inlet.onTaken();
        } else if (inlet != null) {
          inlet.onReaderClosed();
        }
        return;
      }
      RemoteOutlet.Sender sender = new RemoteOutlet.Sender(link, inletId);
      RemoteOutlet outlet = outlets.get(outletId);
      if (outlet == null) {
        Message.CLOSED.send(link, outletId, inletId);
      } else if (message == Message.OPEN) {
        outlet.onOpen(sender);
      } else if (message == Message.PAGE) {
        outlet.onPage(sender, pagesBefore, bytes);
      } else {
        outlet.onEnd(sender, pagesBefore);
      }
    }

    /** Both ends of a stream fail, since only one of them may ever learn of a cut. */
    @Override
    public void onClosed(Link link) {
      inlets.values().forEach(inlet -> inlet.onClosed(link));
      outlets.values().forEach(outlet -> outlet.onClosed(link));
    }
  }
}
