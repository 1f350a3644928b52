package dev.lanternfish.store;

import java.util.ArrayList;
import java.util.List;

/** Upkeep in which one part's failure must not hold up the others, however long it lasts. */
public final class Chores {
  private Chores() {}

  /** Runs them all in order, and then throws the first failure. */
  public static void runAll(Runnable... chores) {
    List<RuntimeException> failures = new ArrayList<>();
    for (Runnable chore : chores) {
      try {
        chore.run();
      } catch (RuntimeException e) {
        failures.add(e);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }
}
