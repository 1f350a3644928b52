package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.Message.Renewal;
import dev.lanternfish.cluster.protocol.Message.StatementsAnswer;
import dev.lanternfish.cluster.protocol.PermitUsage;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Carries control messages, and loses, delays, repeats and reorders them when told to. */
final class Network {
  private record Route(String from, String to) {}

  private final World world;
  private final Timeline time;
  private final Map<String, Machine> machines = new HashMap<>();
  private final Map<Route, Path> paths = new HashMap<>();
  private Consumer<Message> observer = _ -> {};
  private long erraticUntil;

  Network(World world) {
    this.world = world;
    this.time = world.time;
  }

  void add(Machine machine) {
    machines.put(machine.name, machine);
  }

  Machine machine(String name) {
    return machines.get(name);
  }

  /** Shows each message that is sent to an observer. */
  void observe(Consumer<Message> observer) {
    this.observer = observer;
  }

  void cut(Machine from, Machine to, long nanos) {
    if (from != to) {
      paths
          .computeIfAbsent(new Route(from.name, to.name), _ -> new Path())
          .cutUntil(time.now() + nanos);
    }
  }

  void makeErratic(long nanos) {
    erraticUntil = time.now() + nanos;
  }

  void send(Node from, Peer to, Message message) {
    observer.accept(message);
    Machine target = machines.get(to.name());
    long held = held(from.machine, target) + retransmissions(from.machine, target);
    if (time.now() >= erraticUntil) {
      // Half of what a long cut holds back is lost with its connection.
      if (held < 2 * SECOND || time.chance(0.5)) {
        deliver(from, to, message, held + time.between(MILLISECOND / 10, MILLISECOND));
      }
      return;
    }
    for (long copies = time.between(0, 2); copies > 0; copies--) {
      long delay = time.between(0, time.chance(0.1) ? 6 * SECOND : 300 * MILLISECOND);
      deliver(from, to, message, held + delay);
    }
  }

  void resetConnections(Node dead) {
    for (Machine other : world.machines) {
      if (other.isUp()) {
        reset(other.node(), dead.member.peer(), held(dead.machine, other) + MILLISECOND);
      }
    }
  }

  private void reset(Node node, Peer peer, long delay) {
    node.after(
        delay, () -> node.control.connectionLost(peer, new PeerLostException(peer, "reset")));
  }

  /** TCP sends a lost packet again after 200 ms, and then waits twice as long each time. */
  private long retransmissions(Machine from, Machine to) {
    long delay = 0;
    while (from != to
        && time.now() < Math.max(from.lossyUntil, to.lossyUntil)
        && time.chance(0.15)) {
      delay = 2 * delay + 200 * MILLISECOND;
    }
    return delay;
  }

  private long held(Machine from, Machine to) {
    Path path = paths.isEmpty() ? null : paths.get(new Route(from.name, to.name));
    return path == null ? 0 : path.delay(time.now());
  }

  private void deliver(Node from, Peer to, Message message, long delay) {
    Machine target = machines.get(to.name());
    Node receiver = target.node();
    if (!target.refuses(to)) {
      receiver.after(
          delay,
          () -> {
            receiver.control.receive(from.member.peer(), plantBug(message, receiver));
            if (message instanceof Heartbeat beat) {
              speakForAll(beat, receiver);
            }
          });
    } else {
      reset(from, to, delay);
    }
  }

  private Message plantBug(Message message, Node receiver) {
    return switch (message) {
      case Renewal renewal when world.bug == Bug.ENDLESS_QUOTA_LEASE ->
          lengthened(renewal, 3600 * SECOND);
      case Renewal renewal when world.bug == Bug.QUOTA_LEASE_FROM_RECEIPT ->
          lengthened(renewal, receiver.now() - renewal.askedAt());
      case StatementsAnswer answer when world.bug == Bug.STATEMENT_LEASE_FROM_RECEIPT ->
          new StatementsAnswer(
              receiver.now(),
              answer.cursor(),
              answer.afresh(),
              answer.confirmed(),
              answer.ended(),
              answer.withheld());
      case Heartbeat beat when world.bug == Bug.COOLING_NOT_REPORTED -> withoutCooling(beat);
      default -> message;
    };
  }

  /** Lets one node's vote, or its adoption of a ledger, count for every member. */
  private void speakForAll(Heartbeat beat, Node leader) {
    boolean votes = world.bug == Bug.ONE_VOTE_IS_A_MAJORITY;
    if (!votes && world.bug != Bug.SUCCESSOR_DOES_NOT_WAIT_FOR_VOTERS) {
      return;
    }
    for (Member member : leader.control.members()) {
      var echo = new Message.Echo(NEVER, votes ? beat.echo().stamp() : NEVER);
      long adopted = votes ? 0 : beat.adopted();
      leader.control.receive(
          member.peer(),
          new Heartbeat(
              NEVER,
              member,
              NodeLoad.NONE,
              false,
              false,
              null,
              echo,
              0,
              adopted,
              0,
              0,
              List.of(),
              List.of(),
              Map.of(),
              Map.of()));
    }
  }

  private static Renewal lengthened(Renewal renewal, long nanos) {
    return new Renewal(
        renewal.askedAt(),
        renewal.ledger(),
        renewal.leaseNanos() + nanos,
        renewal.allowances(),
        renewal.view(),
        renewal.catalogInForce(),
        renewal.stamp(),
        renewal.stalled());
  }

  private static Heartbeat withoutCooling(Heartbeat beat) {
    Map<String, PermitUsage> usage = new TreeMap<>(beat.usage());
    usage.replaceAll(
        (_, real) -> {
          Amounts spent = real.spent();
          return new PermitUsage(
              spent,
              spent,
              spent,
              real.refused(),
              real.shutOut(),
              real.waitingTokens(),
              real.undelivered(),
              real.answerBytes(),
              real.queued());
        });
    return new Heartbeat(
        beat.askedAt(),
        beat.member(),
        beat.load(),
        beat.hearsLeader(),
        beat.wantsLedger(),
        beat.replaces(),
        beat.echo(),
        beat.viewVersion(),
        beat.adopted(),
        beat.settled(),
        beat.wantedCatalog(),
        beat.unreachable(),
        beat.complaints(),
        usage,
        beat.stalls());
  }
}
