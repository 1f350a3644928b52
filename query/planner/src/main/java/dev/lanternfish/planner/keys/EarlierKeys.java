package dev.lanternfish.planner.keys;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.calls.CallSites;

/**
 * Where a release before 0.6.0 may have stored a statement's random answers. Its calls look there
 * first, and copy what they find to the keys that {@link KeyRandomAnswers} gives them.
 */
public sealed interface EarlierKeys permits EarlierKeys.OfJob, EarlierViewKeys {
  /** Takes a finished plan. */
  Rel addTo(Rel rel);

  /** A job knew a row by its place in the file that it was read from, which the scan supplies. */
  record OfJob() implements EarlierKeys {
    @Override
    public Rel addTo(Rel rel) {
      return CallSites.map(rel, site -> site.isRandom() ? site.withEarlierKeys() : site);
    }
  }
}
