package dev.lanternfish.operators.hash;

import io.trino.spi.Page;

/** Finds the number of a key's group. Any number of threads may use one that is complete. */
public interface KeyIndex {
  int ABSENT = -1;

  /** Each row's group, or {@link #ABSENT}. */
  int[] find(Page keys);

  /** How many groups there are. They are numbered from 0. */
  int size();
}
