package dev.lanternfish.plan;

import dev.lanternfish.core.model.CallSite;
import java.util.List;
import java.util.Set;

/**
 * All the work of one statement.
 *
 * @param fragments each after those that it reads, so the last is the root, which runs on the
 *     coordinator
 * @param callSites by id
 * @param limitedSites the ids of the call sites under a LIMIT, whose hedges must fit in its slack
 * @param estimatedCalls the requests expected at the gateways if no answer is stored
 */
public record DistributedPlan(
    List<Fragment> fragments,
    List<CallSite> callSites,
    Set<Integer> limitedSites,
    long estimatedCalls) {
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
