package dev.lanternfish.core.model;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * How the rows of each call site have fared, whoever asked about them.
 *
 * @param answered the ids of the sites at which a row has had a value
 * @param failedRows by the id of the site
 */
public record SiteOutcomes(Set<Integer> answered, Map<Integer, Long> failedRows) {
  public static final SiteOutcomes NONE = new SiteOutcomes(Set.of(), Map.of());

  public SiteOutcomes plus(SiteOutcomes other) {
    Map<Integer, Long> failed = new HashMap<>(failedRows);
    other.failedRows.forEach((site, rows) -> failed.merge(site, rows, Long::sum));
    return new SiteOutcomes(Set.copyOf(Sets.union(answered, other.answered)), failed);
  }

  /** Whether several rows have failed at a site, and none has had a value there. */
  public boolean anySiteOnlyFailed() {
    return failedRows.entrySet().stream()
        .anyMatch(site -> site.getValue() > 1 && !answered.contains(site.getKey()));
  }
}
