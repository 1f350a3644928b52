package dev.lanternfish.plan;

import dev.lanternfish.core.model.CallSite;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All the work of one statement.
 *
 * @param fragments each after those that it reads, so the last is the root, which runs on the
 *     coordinator
 * @param callSites by id
 * @param limitedSites the ids of the call sites under a LIMIT, whose hedges must fit in its slack
 * @param estimatedCalls the requests expected at the gateways if no answer is stored
 * @param estimatedCallsBySite the same, for each call site
 * @param estimatedInputs what those requests carry, which is more with packs and embeddings
 */
public record DistributedPlan(
    List<Fragment> fragments,
    List<CallSite> callSites,
    Set<Integer> limitedSites,
    long estimatedCalls,
    List<Double> estimatedCallsBySite,
    long estimatedInputs) {
  /** Takes all call sites to be equally busy. */
  public DistributedPlan(
      List<Fragment> fragments,
      List<CallSite> callSites,
      Set<Integer> limitedSites,
      long estimatedCalls) {
    this(
        fragments,
        callSites,
        limitedSites,
        estimatedCalls,
        Collections.nCopies(callSites.size(), (double) estimatedCalls / callSites.size()),
        estimatedCalls);
  }

  /**
   * The part of the estimated calls that a fragment makes, taking each site to make at least one.
   */
  public double shareOfCalls(Fragment fragment) {
    double all = estimatedCallsBySite.stream().mapToDouble(calls -> calls + 1).sum();
    return fragment
        .root()
        .descendants()
        .flatMap(node -> node instanceof ModelCall call ? call.asks().stream() : Stream.empty())
        .map(ask -> ask.site().id())
        .distinct()
        .mapToDouble(site -> (estimatedCallsBySite.get(site) + 1) / all)
        .sum();
  }

  /** Whether several RemoteSources read a fragment. */
  public boolean isShared(Fragment fragment) {
    return fragments.stream()
            .flatMap(reader -> reader.remoteSources().stream())
            .filter(source -> source.fragments().contains(fragment.id()))
            .count()
        > 1;
  }

  public Fragment root() {
    return fragments.getLast();
  }
}
