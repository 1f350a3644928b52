package dev.lanternfish.core.statement;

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
}
