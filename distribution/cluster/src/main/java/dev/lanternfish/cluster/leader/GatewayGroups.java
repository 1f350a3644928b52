package dev.lanternfish.cluster.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.lanternfish.cluster.leader.OwnerChoice.Candidate;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Gives the same owners to all the gateways that pools join, directly or through one another. An
 * input then has one owner whichever gateway answers it, and that owner has permits for each.
 */
final class GatewayGroups {
  private final OwnerCount ownerCount;
  private final Map<Set<String>, OwnerChoice> choices = new HashMap<>();

  GatewayGroups(OwnerCount ownerCount) {
    this.ownerCount = ownerCount;
  }

  /** Tells each gateway's accountant its owners for the next ledger. */
  void assign(
      Quotas quotas, Function<String, Accountant> accountants, List<Candidate> workers, long now) {
    Set<SortedSet<String>> groups = groupsOf(quotas);
    choices.keySet().retainAll(groups);
    for (SortedSet<String> names : groups) {
      List<Accountant> group = names.stream().map(accountants).toList();
      List<Accountant> busy = group.stream().filter(each -> each.reach.isBusy(now)).toList();
      OwnerChoice choice =
          choices.computeIfAbsent(
              names,
              _ ->
                  new OwnerChoice(
                      names.first(), (busy.isEmpty() ? group : busy).getFirst().writtenOwners()));
      Set<Peer> dealtOut = new HashSet<>();
      List<OwnerCount.Need> needs = new ArrayList<>();
      for (Accountant each : group) {
        List<Peer> cutOff =
            workers.stream()
                .filter(worker -> worker.unreachable().contains(each.gateway))
                .map(Candidate::peer)
                .toList();
        boolean othersAreIdle = busy.stream().allMatch(each::equals);
        dealtOut.addAll(each.reach.dealtOut(cutOff, choice.owners(), othersAreIdle, now));
        needs.add(each.need(requireNonNull(quotas.byGateway().get(each.gateway))));
      }
      int count = ownerCount.of(needs);
      List<Candidate> able =
          workers.stream().filter(each -> !dealtOut.contains(each.peer())).toList();
      dealtOut.addAll(Complaints.dealtOut(able, count, now));
      List<Peer> owners = choice.choose(count, workers, dealtOut, !busy.isEmpty(), now);
      group.forEach(each -> each.assign(owners, choice.standIns(), group));
    }
  }

  private static Set<SortedSet<String>> groupsOf(Quotas quotas) {
    MutableGraph<String> joined = GraphBuilder.undirected().allowsSelfLoops(true).build();
    quotas.byGateway().keySet().forEach(joined::addNode);
    for (Pool pool : quotas.pools().values()) {
      List<String> names =
          pool.gatewayNames().stream().filter(quotas.byGateway()::containsKey).toList();
      names.forEach(name -> joined.putEdge(names.getFirst(), name));
    }
    Set<SortedSet<String>> groups = new LinkedHashSet<>();
    joined.nodes().forEach(name -> groups.add(new TreeSet<>(Graphs.reachableNodes(joined, name))));
    return groups;
  }
}
