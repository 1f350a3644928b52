package dev.lanternfish.store;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Upkeep in which one part's failure must not hold up the others, however long it lasts. */
public final class Chores {
  private static final int DELETES_FOR_A_CHECK = 128;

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

  /** Deletes what the store allows, and then throws its first refusal. An outage ends it sooner. */
  public static void deleteAll(ObjectStore store, List<String> keys) {
    deleteAll(store, keys, () -> {});
  }

  /** The same, with a check that runs before each few deletes, and ends them if it throws. */
  public static void deleteAll(ObjectStore store, List<String> keys, Runnable check) {
    var refusal = new AtomicReference<@Nullable StoreException>();
    for (List<String> some : Lists.partition(keys, DELETES_FOR_A_CHECK)) {
      check.run();
      Requests.forEach(
          some,
          key -> {
            try {
              store.delete(key);
            } catch (StoreException e) {
              if (e.isUnclear()) {
                throw e;
              }
              refusal.compareAndSet(null, e);
            }
          });
    }
    if (refusal.get() instanceof StoreException first) {
      throw first;
    }
  }
}
