package dev.lanternfish.cluster.simulation;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.InMemoryStore;
import java.util.function.LongSupplier;

/** A host: it outlives the processes that run on it, and has its own paths to the outside. */
final class Machine {
  final String name;
  final Role role;
  final Path toGateway = new Path();
  final Path toStore = new Path();

  /** Until then its worker has nothing to send. */
  long idleUntil;

  /** The requests that its worker has yet to send, or -1 if it always has more. */
  long queued = -1;

  /** Until then its worker reports a long queue, whatever it sends. */
  long claimsQueuedUntil = Long.MIN_VALUE;

  /** Its worker's next write before then waits until then, with the lease already checked. */
  long freezesAtWriteUntil;

  /** Whether that freeze stops the kernel's timers too, as a suspension does. */
  boolean freezesWithItsKernel;

  /** What each packet to or from the gateway takes at least. */
  long distance;

  /** Until then, its disk takes 0.1 to 1 s for anything. */
  long slowDiskUntil;

  /** Until then, 15% of the packets between it and other nodes are lost. */
  long lossyUntil;

  /** Until then, an earlier process that is stopping still has its port. */
  long oldPortHeldUntil;

  /** If set, its next process is pointed at this and not at the cluster's store. */
  InMemoryStore copyOfStore;

  private final World world;
  private Node node;
  private String host;
  private int lives;
  private boolean poweredOff;

  Machine(World world, String name, Role role) {
    this.world = world;
    this.name = name;
    this.host = name;
    this.role = role;
  }

  /** The newest process, which may be dead. Null before the first start. */
  Node node() {
    return node;
  }

  boolean isUp() {
    return node != null && node.isAlive();
  }

  /** Whether the kernel answers that nothing listens for that peer. */
  boolean refuses(Peer peer) {
    return isUp() ? !node.member.peer().equals(peer) : !poweredOff;
  }

  void start() {
    if (!isUp()) {
      int port = world.time.chance(0.5) ? 1 : 2 + lives;
      var peer = new Peer(name, ++lives, host, port);
      node = new Node(world, this, new Member(peer, role, Member.State.ACTIVE, 0, 0));
      world.onStart(node);
    }
  }

  /** Lets its process run and pauses it, by turns, until then. */
  void stutter(LongSupplier runs, LongSupplier pauses, long until) {
    world.time.after(
        runs.getAsLong(),
        () -> {
          long pause = Math.min(pauses.getAsLong(), until - world.time.now());
          if (pause > 0) {
            node.pause(pause);
            world.time.after(pause, () -> stutter(runs, pauses, until));
          }
        });
  }

  /** The next process starts on another host. */
  void replace() {
    kill(true);
    host += "'";
  }

  /** Kills the process. Its peers hear of that from the kernel, unless the power went too. */
  void kill(boolean powerLoss) {
    if (isUp()) {
      node.die();
      poweredOff = powerLoss;
      if (!powerLoss) {
        world.network.resetConnections(node);
      }
    }
  }
}
