package dev.lanternfish.core;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * The platform threads that run virtual ones. A virtual thread is never preempted, so as many busy
 * ones as there are carriers would stop all others. Each busy one therefore brings a carrier of its
 * own, and the kernel shares out the cores.
 */
public final class Carriers {
  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  private Carriers() {}

  /** Whether more virtual threads wait for a carrier than there are carriers. */
  public static boolean areCrowded() {
    return SCHEDULER.getQueuedVirtualThreadCount() > SCHEDULER.getParallelism();
  }

  static void add() {
    change(1);
    // The scheduler starts a carrier only when it is handed a thread.
    Thread.yield();
  }

  static void remove() {
    change(-1);
  }

  private static synchronized void change(int by) {
    SCHEDULER.setParallelism(SCHEDULER.getParallelism() + by);
  }
}
