package dev.lanternfish.calls.simulation;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Deals and paced permits, in place of the control plane, which has a simulation of its own. */
final class Control extends FakeCluster {
  private static final long NEWS_DELAY = Timeline.nanos(0.7);

  final Map<String, Allowance> quotas = new LinkedHashMap<>();

  final Set<String> dropped = new HashSet<>();

  /** A low quota has few owners. */
  int mostOwners = Integer.MAX_VALUE;

  /** By gateway, the owners that a test has chosen. */
  final Map<String, List<Peer>> owners = new HashMap<>();

  /** Whether any shard has had two owners. */
  boolean shardsMoved;

  private final Timeline time;
  private final Network network;
  private final Set<List<Object>> unreachable = new HashSet<>();
  private final Map<Peer, Long> complainedOfAt = new HashMap<>();
  private final Map<String, ShardAssignment> assignments = new HashMap<>();

  Control(Timeline time, Network network) {
    this.network = network;
    this.time = time;
  }

  @Override
  public void leave(Member member) {
    time.after(NEWS_DELAY, () -> super.leave(member));
  }

  @Override
  public void changed() {
    assignments.clear();
    List<Peer> workers =
        activeWorkers().stream()
            .map(Member::peer)
            .sorted(Comparator.comparing(peer -> complainedOfAt.getOrDefault(peer, 0L)))
            .toList();
    for (String gateway : quotas.keySet()) {
      List<Peer> able = workers.stream().filter(peer -> reaches(peer, gateway)).toList();
      if (!workers.isEmpty() && !dropped.contains(gateway)) {
        assignments.put(
            gateway,
            new ShardAssignment(
                (able.isEmpty() ? workers : able).stream().limit(mostOwners).toList()));
      }
    }
    owners.forEach((gateway, chosen) -> assignments.put(gateway, new ShardAssignment(chosen)));
    shardsMoved |= time.now() > 0;
    super.changed();
  }

  /** Pooled gateways have the same owners, which must reach them all. */
  private boolean reaches(Peer worker, String gateway) {
    return (pools.isEmpty() ? Set.of(gateway) : quotas.keySet())
        .stream().noneMatch(each -> unreachable.contains(List.of(each, worker)));
  }

  @Override
  protected Optional<ShardAssignment> assignment(String gateway) {
    return Optional.ofNullable(assignments.get(gateway));
  }

  @Override
  protected void complainOf(Peer owner) {
    if (activeWorkers().size() > mostOwners) {
      complainedOfAt.put(owner, time.now());
      time.after(NEWS_DELAY, this::changed);
    }
  }

  @Override
  protected boolean isStalling(Member node) {
    return network.starved.contains(node.peer());
  }

  @Override
  protected Permits permits(Member owner, String gateway) {
    return quotas
        .get(gateway)
        .share(
            () ->
                assignment(gateway).map(assignment -> assignment.shardCount(owner.peer())).orElse(0)
                    / (double) ShardAssignment.SHARDS,
            reachable -> time.after(NEWS_DELAY, () -> setReachable(owner, gateway, reachable)));
  }

  private void setReachable(Member owner, String gateway, boolean reachable) {
    List<Object> key = List.of(gateway, owner.peer());
    if (reachable ? unreachable.remove(key) : unreachable.add(key)) {
      changed();
    }
  }
}
