package dev.lanternfish.scheduler;

/**
 * What a running plan asks of the cluster, by which its statement is admitted.
 *
 * @param processorSeconds how long its drivers have run, on all nodes together
 * @param load the part of the cluster's cores, from 0 to 1, that it would keep busy if it were
 *     alone
 * @param unread whether its client has stopped taking rows
 * @param expectedSeconds the processor time that all of it will take at its pace so far. It is 0
 *     unless the plan reads much, and could begin again at no other cost
 * @param rows those of the files that the plan reads, or 0 if that is not known
 */
public record ResourceUsage(
    double processorSeconds,
    double load,
    long calls,
    boolean lacksMemory,
    boolean unread,
    double expectedSeconds,
    long rows) {
  public static final ResourceUsage NONE = new ResourceUsage(0, 0, 0, false, false, 0, 0);

  /** Whether it waits for something that may come only after other statements have ended. */
  public boolean stalled() {
    return lacksMemory || unread;
  }

  /** With what the statement's earlier plans used. */
  public ResourceUsage after(ResourceUsage earlier) {
    return new ResourceUsage(
        processorSeconds + earlier.processorSeconds,
        load,
        calls + earlier.calls,
        lacksMemory,
        unread,
        expectedSeconds,
        Math.max(rows, earlier.rows));
  }
}
