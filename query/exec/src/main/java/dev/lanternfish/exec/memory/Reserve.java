package dev.lanternfish.exec.memory;

/**
 * A share of the pool that one kind of statement can always have, however much the others hold.
 * Beyond it, they compete like the rest.
 */
public enum Reserve {
  /** Large queries. */
  NONE(0),
  /** Large cursors. They may lie idle, so those of one user never get the whole pool. */
  CURSOR(0),
  SMALL(0.1),
  JOB(0.15),
  /** An administrator's small statements, which find and end the others. */
  ADMINISTRATOR(0.05);

  final double share;

  Reserve(double share) {
    this.share = share;
  }
}
