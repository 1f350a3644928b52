package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.gateway.provider.Result;

/** One ask at its owner. */
final class Waiter {
  static final int BYTES = 128;

  final Site site;
  final Flight flight;
  final long since;
  private final Inlet inlet;
  private final int id;
  private boolean waiting = true;

  Waiter(Inlet inlet, int id, Site site, Flight flight, long now) {
    this.inlet = inlet;
    this.id = id;
    this.site = site;
    this.flight = flight;
    this.since = now;
    inlet.waiters.put(id, this);
    site.tenant.hold(BYTES);
  }

  boolean isWaiting() {
    return waiting;
  }

  void answer(Result result, Frame.Source source, long queuedNanos) {
    withdraw();
    site.tally.answered(source);
    int queueMillis = Math.clamp(queuedNanos / 1_000_000, 0, Integer.MAX_VALUE);
    inlet.send(new Frame.Answered(inlet.lane, id, source, queueMillis, result));
  }

  void giveBack(boolean busy) {
    withdraw();
    inlet.send(new Frame.Returned(inlet.lane, id, busy));
  }

  void withdraw() {
    waiting = false;
    inlet.waiters.remove(id);
    site.tenant.hold(-BYTES);
    flight.leave(this);
  }
}
