package dev.lanternfish.planner.explain;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The lines of EXPLAIN that say what the model calls cost.
 *
 * @param notes by the site's id
 * @param hints lines on how to make fewer calls
 */
public record CallReport(List<SiteEstimate> sites, Map<Integer, String> notes, List<String> hints) {
  /** See {@link SiteEstimate#forShare}. */
  public CallReport forShare(double share) {
    return new CallReport(sites.stream().map(site -> site.forShare(share)).toList(), notes, hints);
  }

  public List<String> estimated() {
    if (sites.isEmpty()) {
      return List.of("Model calls: none");
    }
    List<String> lines = new ArrayList<>(List.of("Estimated model calls, if no answer is stored:"));
    for (SiteEstimate site : sites) {
      lines.add(
          label(site.site())
              + usage(site.calls(), site.inputTokens(), site.outputTokens(), site.cost()));
      if (notes.containsKey(site.site().id())) {
        lines.add("     " + notes.get(site.site().id()));
      }
    }
    lines.add("  total: " + total(sites));
    if (sites.stream().anyMatch(site -> site.storedShare().isPresent())) {
      lines.add("Less the stored answers, by a sample of the inputs:");
      for (SiteEstimate site : sites) {
        lines.add(
            label(site.site())
                + (site.storedShare().isPresent()
                    ? String.format(
                        Locale.ROOT, "%.1f%% stored", 100 * site.storedShare().getAsDouble())
                    : "not looked up"));
      }
      lines.add("  left: " + total(sites.stream().map(SiteEstimate::unstored).toList()));
    }
    lines.addAll(hints);
    return lines;
  }

  /**
   * @param samples what the plan's preliminary steps paid
   */
  public List<String> measured(
      Map<Integer, CallStats> bySite, CallStats samples, boolean withEstimates) {
    if (sites.isEmpty() && samples.calls() == 0) {
      return estimated();
    }
    List<String> lines = new ArrayList<>(List.of("Model calls:"));
    for (SiteEstimate site : sites) {
      lines.add(
          label(site.site())
              + usage(bySite.getOrDefault(site.site().id(), CallStats.ZERO))
              + (withEstimates ? ", estimated calls " + NodeText.count(site.calls()) : ""));
    }
    if (samples.calls() > 0) {
      lines.add("  samples taken first: " + usage(samples));
    }
    lines.add("  total: " + usage(bySite.values().stream().reduce(samples, CallStats::plus)));
    return lines;
  }

  private static String total(List<SiteEstimate> sites) {
    return usage(
            sum(sites, SiteEstimate::calls),
            sum(sites, SiteEstimate::inputTokens),
            sum(sites, SiteEstimate::outputTokens),
            sum(sites, SiteEstimate::cost))
        + ", time at the quota "
        + duration(secondsAtQuota(sites));
  }

  /** Gateways work side by side, each at its tightest limit. */
  public static double secondsAtQuota(List<SiteEstimate> sites) {
    return sites.stream()
        .flatMap(site -> site.byRoute().stream())
        .collect(
            Collectors.toMap(
                part -> part.site().model().gateway().name(), part -> part, SiteEstimate::plus))
        .values()
        .stream()
        .mapToDouble(SiteEstimate::secondsOnRoute)
        .max()
        .orElse(0);
  }

  private static double sum(List<SiteEstimate> sites, ToDoubleFunction<SiteEstimate> figure) {
    return sites.stream().mapToDouble(figure).sum();
  }

  private static String label(CallSite site) {
    return "  #"
        + site.id()
        + " "
        + site.function().sqlName()
        + " on "
        + site.model().name()
        + ": ";
  }

  private static String usage(CallStats used) {
    return usage(
            (double) used.calls(),
            (double) used.inputTokens(),
            (double) used.outputTokens(),
            used.cost())
        + String.format(
            Locale.ROOT,
            ", retries %d, hedges %d, shared %d, cache hits %d",
            used.retries(),
            used.hedges(),
            used.sharedCalls(),
            used.cacheHits())
        + (used.proxyAnswers() > 0 ? ", proxy answers " + used.proxyAnswers() : "");
  }

  private static String usage(double calls, double inputTokens, double outputTokens, double cost) {
    return String.format(
        Locale.ROOT,
        "calls %.0f, input tokens %.0f, output tokens %.0f, cost %.4f",
        calls,
        inputTokens,
        outputTokens,
        cost);
  }

  public static String duration(double seconds) {
    if (seconds < 120) {
      return String.format(Locale.ROOT, "%.1f s", seconds);
    }
    return seconds < 7200
        ? String.format(Locale.ROOT, "%.0f min", seconds / 60)
        : String.format(Locale.ROOT, "%.1f h", seconds / 3600);
  }
}
