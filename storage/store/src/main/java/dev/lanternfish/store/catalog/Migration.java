package dev.lanternfish.store.catalog;

import java.util.List;

/** Turns the entries of an older catalog into those of today's format. */
@FunctionalInterface
public interface Migration {
  Migration NONE = _ -> Change.NONE;

  /**
   * Depends on nothing but its argument, since it is also applied to each earlier version that an
   * unfinished job reads, and the results must agree.
   */
  Change changeOf(CatalogSnapshot old);

  /** The steps to one format, which a catalog that already has that format skips. */
  static Migration toFormat(int format, List<Migration> steps) {
    return old -> StoreFormat.of(old) < format ? of(steps).changeOf(old) : Change.NONE;
  }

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
