package dev.lanternfish.engine.session;

import dev.lanternfish.catalog.Principal;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.net.Method;

/** What {@code pg_cancel_backend} and {@code pg_terminate_backend} ask of every coordinator. */
public record BackendSignal(int processId, boolean terminate, Principal sender) {
  static final Method<BackendSignal, Boolean> METHOD =
      new Method<>("sessions.signal", BackendSignal.class, Boolean.class, Coordinators.PATIENCE);

  /** Returns whether there is such a session, and the sender may signal it. */
  public boolean send(Coordinators coordinators) {
    return coordinators.askUntil(METHOD, this, found -> found).contains(true);
  }
}
