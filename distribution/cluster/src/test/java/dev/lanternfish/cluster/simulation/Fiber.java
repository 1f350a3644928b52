package dev.lanternfish.cluster.simulation;

import java.util.concurrent.Semaphore;

/**
 * Blocking code on the timeline. It has a thread, but runs only while the timeline waits for it.
 */
final class Fiber {
  private static final ScopedValue<Fiber> CURRENT = ScopedValue.newInstance();

  /** Unwinds a fiber whose process has died. It is no exception, so the code cannot handle it. */
  private static final class Killed extends Error {}

  private final Node node;
  private final Semaphore fiberTurn = new Semaphore(0);
  private final Semaphore timelineTurn = new Semaphore(0);
  private boolean killed;
  private boolean done;
  private RuntimeException failure;

  Fiber(Node node, Runnable body) {
    this.node = node;
    Thread.startVirtualThread(() -> ScopedValue.where(CURRENT, this).run(() -> live(body)));
    node.after(0, this::resume);
  }

  /** Lets simulated time pass if called on a fiber, and does nothing elsewhere. */
  static void sleep(long nanos) {
    if (CURRENT.isBound()) {
      Fiber fiber = CURRENT.get();
      fiber.node.after(nanos, fiber::resume);
      fiber.timelineTurn.release();
      fiber.awaitTurn();
    }
  }

  void kill() {
    killed = true;
    resume();
  }

  private void live(Runnable body) {
    try {
      awaitTurn();
      body.run();
    } catch (Killed expected) {
      // The thread ends here.
    } catch (RuntimeException e) {
      failure = e;
    } finally {
      done = true;
      timelineTurn.release();
    }
  }

  private void awaitTurn() {
    fiberTurn.acquireUninterruptibly();
    if (killed) {
      throw new Killed();
    }
  }

  private void resume() {
    if (!done) {
      fiberTurn.release();
      timelineTurn.acquireUninterruptibly();
    }
    if (failure != null) {
      throw failure;
    }
  }
}
