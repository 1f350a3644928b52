package dev.lanternfish.engine.coordination;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a task on a virtual thread, with a pause between runs, until it is closed. */
public final class Periodic implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Periodic.class);

  private final CountDownLatch closed = new CountDownLatch(1);

  public Periodic(String name, Duration pause, Runnable task) {
    Thread.ofVirtual().name(name).start(() -> repeat(name, pause, task));
  }

  /** Does not wait for a run that has begun. */
  @Override
  public void close() {
    closed.countDown();
  }

  private void repeat(String name, Duration pause, Runnable task) {
    boolean failing = false;
    while (!Uninterruptibles.awaitUninterruptibly(closed, pause)) {
      try {
        task.run();
        failing = false;
      } catch (RuntimeException | Error e) {
        // One line for a whole outage.
        if (!failing) {
          LOG.warn("Task {} failed, and will be repeated", name, e);
        }
        failing = true;
      }
    }
  }
}
