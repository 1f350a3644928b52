package dev.lanternfish.exec.call;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.ModelCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A call operator's {@link Backlog} at each pool of gateways. Rows start while any of them has
 * room, so one arm of a CASE does not wait for another's slower gateway.
 */
final class Backlogs {
  private final List<Backlog> all = new ArrayList<>();
  private final Map<Integer, Backlog> bySite = new HashMap<>();

  /** Those that reading further rows could not get round. */
  private final List<Backlog> unavoidable = new ArrayList<>();

  /**
   * @param tasks how many share the quota
   */
  Backlogs(ModelCall node, ModelCaller caller, int tasks, int subBatch, boolean ofJob) {
    Map<Set<String>, List<Ask>> byPool =
        node.asks().stream()
            .collect(
                Collectors.groupingBy(ask -> Set.copyOf(ask.site().model().pool().gatewayNames())));
    for (List<Ask> asks : byPool.values()) {
      List<CallSite> sites = asks.stream().map(Ask::site).distinct().toList();
      Backlog backlog =
          new Backlog(caller, sites, QuotaRate.rowsPerSecond(asks) / tasks, subBatch, ofJob);
      all.add(backlog);
      sites.forEach(site -> bySite.put(site.id(), backlog));
      if (node.steps().size() > 1 || asks.stream().anyMatch(ask -> ask.guard() == null)) {
        unavoidable.add(backlog);
      }
    }
  }

  void update(long now) {
    all.forEach(backlog -> backlog.update(now));
  }

  Backlog of(CallSite site) {
    return requireNonNull(bySite.get(site.id()));
  }

  void send() {
    all.forEach(Backlog::send);
  }

  /** How many rows may start. */
  long room() {
    return unavoidable.stream().anyMatch(Backlog::hasParked)
        ? 0
        : all.stream().mapToLong(Backlog::room).max().orElse(0);
  }

  boolean haveParked() {
    return all.stream().anyMatch(Backlog::hasParked);
  }

  long parkedBytes() {
    return all.stream().mapToLong(Backlog::parkedBytes).sum();
  }

  boolean waitForQuota() {
    return all.stream().anyMatch(Backlog::waitsForQuota);
  }
}
