package dev.lanternfish.store;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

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
