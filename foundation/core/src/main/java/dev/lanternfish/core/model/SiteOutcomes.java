package dev.lanternfish.core.model;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How the rows of each call site have fared, whoever asked about them.
 *
 * @param answered the ids of the sites at which a row has had a value
 * @param failedRows by the id of the site
 */
public record SiteOutcomes(
    Set<Integer> answered, Map<Integer, Long> failedRows, List<CopiedFailure> inCopies) {
  public static final SiteOutcomes NONE = new SiteOutcomes(Set.of(), Map.of(), List.of());

  /**
   * An input that failed at one of several copies of an expression.
   *
   * @param original as in {@link CallSite}
   * @param hash of the row's text
   */
  public record FailedInput(int original, long hash, Answer.Reason reason) {}

  /**
   * @param halvings how often its task has halved the sample in {@link CopiedFailures}
   */
  public record CopiedFailure(int site, FailedInput input, long rows, int halvings) {}

  /** What an earlier release stored has no failures in copies. */
  public SiteOutcomes {
    inCopies = requireNonNullElse(inCopies, List.of());
  }

  /** Whether several rows have failed at a site, and none has had a value there. */
  public boolean anySiteOnlyFailed() {
    return failedRows.entrySet().stream()
        .anyMatch(site -> site.getValue() > 1 && !answered.contains(site.getKey()));
  }
}
