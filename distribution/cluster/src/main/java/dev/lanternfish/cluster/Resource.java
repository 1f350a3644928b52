package dev.lanternfish.cluster;

/** What a slow node waits for. A wait for several counts for the first, which delays the others. */
public enum Resource {
  /** The process is paused, or its threads get no core. */
  PROCESSOR,
  DISK,
  NETWORK
}
