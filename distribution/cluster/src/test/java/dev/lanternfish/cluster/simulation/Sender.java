package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.Permits.Permit;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** A worker that sends all that it may, and the kernel under it. */
final class Sender {
  private static final long DELIVERY_TIMEOUT = Permits.DELIVERY_TIMEOUT.toNanos();
  private static final long WRITE_TIMEOUT = Permits.WRITE_TIMEOUT.toNanos();

  private record Request(Permit permit, long tokens) {}

  private final World world;
  private final Timeline time;
  private final Node node;
  private final ModelGateway gateway;
  private final Permits permits;
  private final LongSupplier sizes;
  private final long oneWay;
  private long nextTokens;
  private boolean hasConnected;

  private Sender(World world, String gateway, Node node, LongSupplier sizes, long oneWay) {
    this.world = world;
    this.time = world.time;
    this.node = node;
    this.permits = node.control.permits(gateway);
    this.gateway = world.gateway(gateway);
    this.sizes = sizes;
    this.oneWay = oneWay;
    this.nextTokens = sizes.getAsLong();
  }

  /**
   * @param sizes gives each request's tokens, which stand for its output too
   * @param oneWay the longest that a packet takes to or from the gateway
   */
  static void install(World world, LongSupplier sizes, long oneWay) {
    install(world, World.GATEWAY, sizes, oneWay);
  }

  static void install(World world, String gateway, LongSupplier sizes, long oneWay) {
    world.install(
        node -> {
          if (node.member.role() == Role.WORKER) {
            node.after(0, new Sender(world, gateway, node, sizes, oneWay)::sendWhatIsAllowed);
          }
        });
  }

  private void sendWhatIsAllowed() {
    if (time.now() < node.machine.idleUntil) {
      node.after(node.machine.idleUntil - time.now(), this::sendWhatIsAllowed);
      return;
    }
    // Only a worker that has been dealt in has a connection that could fail.
    hasConnected |= permits.heaviestRequest() < Long.MAX_VALUE;
    permits.setReachable(
        !hasConnected || node.machine.toGateway.delay(time.now()) <= DELIVERY_TIMEOUT);
    permits.setQueued(
        time.now() < node.machine.claimsQueuedUntil ? 1_000_000 : Math.max(0, node.machine.queued));
    List<Request> gathered = new ArrayList<>();
    while (gathered.size() < permits.mostPerWrite()
        && node.machine.queued != 0
        && permits.tryAcquire(nextTokens, 0, nextTokens) instanceof Permit permit) {
      if (world.bug == Bug.COOL_FROM_SEND) {
        permit.delivered();
      }
      gathered.add(new Request(permit, nextTokens));
      node.machine.queued -= node.machine.queued > 0 ? 1 : 0;
      nextTokens = sizes.getAsLong();
    }
    if (gathered.isEmpty()) {
      long lateTimer = time.between(0, MILLISECOND);
      node.after(permits.nanosUntilRetry(nextTokens) + lateTimer, this::sendWhatIsAllowed);
      return;
    }
    // A pause can begin between the check of the lease and the write.
    long checked = time.now();
    node.pause(node.machine.freezesAtWriteUntil - checked);
    if (node.pausedUntil() - checked > WRITE_TIMEOUT && !node.machine.freezesWithItsKernel) {
      time.after(WRITE_TIMEOUT, this::blowFuse);
    }
    node.after(
        MILLISECOND / 10,
        () -> {
          boolean late = time.now() - checked > MILLISECOND;
          gathered.forEach(request -> write(request.permit(), request.tokens(), late));
          sendWhatIsAllowed();
        });
  }

  private void blowFuse() {
    if (node.isAlive()) {
      node.machine.kill(false);
    }
  }

  /** From here on the kernel has the request, and delivers it even if the process dies. */
  private void write(Permit permit, long tokens, boolean late) {
    long delay = packetDelay();
    if (delay > DELIVERY_TIMEOUT && world.bug != Bug.NO_DELIVERY_TIMEOUT) {
      node.after(DELIVERY_TIMEOUT, permit::finished);
      return;
    }
    time.after(
        delay,
        () -> {
          Arrival arrival = gateway.arrive(tokens, late);
          long back = packetDelay();
          node.after(back, permit::delivered);
          node.after(
              back + arrival.answeredAt() - arrival.at(),
              arrival.refused()
                  ? permit::refused
                  : () -> {
                    permit.produced(reported(tokens, arrival));
                    permit.settle(reported(tokens, arrival));
                  });
        });
  }

  private long reported(long estimate, Arrival arrival) {
    return switch (world.bug) {
      case SETTLES_ONLY_DOWN -> Math.min(estimate, arrival.tokens());
      case SETTLES_TOO_LOW -> arrival.tokens() * 9 / 10;
      default -> arrival.tokens();
    };
  }

  private long packetDelay() {
    return node.machine.toGateway.delay(time.now())
        + node.machine.distance
        + time.between(oneWay / 2, oneWay);
  }
}
