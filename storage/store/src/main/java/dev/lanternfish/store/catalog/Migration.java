package dev.lanternfish.store.catalog;

import java.util.List;

/** Turns the entries of a format 1 catalog into those of format 2. */
@FunctionalInterface
public interface Migration {
  Migration NONE = _ -> Change.NONE;

  /**
   * Depends on nothing but its argument, since it is also applied to each earlier version that an
   * unfinished job reads, and the results must agree.
   */
  Change changeOf(CatalogSnapshot old);

  /** Each step sees the changes of those before it. */
  static Migration of(List<Migration> steps) {
    return old -> {
      Change all = Change.NONE;
      for (Migration step : steps) {
        all = all.and(step.changeOf(old.with(all)));
      }
      return all;
    };
  }
}
