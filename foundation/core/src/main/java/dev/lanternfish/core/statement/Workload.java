package dev.lanternfish.core.statement;

import java.time.Duration;

/**
 * For whom a statement runs, and so what it gets of the quotas and the cores. It is resolved once,
 * when the statement is submitted.
 *
 * @param group its resource group, which had this {@code weight} then
 * @param job whether it runs in the background, with no client waiting for it
 */
public record Workload(String group, int weight, String user, boolean job) {

  /** The group of those who were given no other. */
  public static final String DEFAULT_GROUP = "default";

  public static final int DEFAULT_WEIGHT = 1;

  /** Whether it waits for workers, a store or a gateway that are down, rather than fail. */
  public boolean waitsOutOutages() {
    return job;
  }

  /**
   * How long a worker may hear nothing from the store before its work moves. A job has more to
   * lose.
   */
  public Duration storePatience() {
    return Duration.ofSeconds(job ? 10 : 4);
  }

  /** How often the same work may be lost. Past that, it may be what kills the workers. */
  public int maxLosses() {
    return job ? 10 : 5;
  }
}
