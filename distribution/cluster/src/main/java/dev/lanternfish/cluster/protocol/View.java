package dev.lanternfish.cluster.protocol;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.Pool;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The part of the leader's ledger that every node follows.
 *
 * @param version the number of the ledger in which it last changed
 * @param members by name
 * @param owners the names of each gateway's owners
 * @param standIns for each gateway, as {@link ShardAssignment} takes them
 * @param pools by id, those that have or have had more than one gateway
 */
public record View(
    long version,
    List<Member> members,
    Map<String, List<String>> owners,
    Map<String, Map<String, String>> standIns,
    Map<String, Pool> pools) {
  public static final View EMPTY = new View(0, List.of(), Map.of(), Map.of(), Map.of());

  /** A stored ledger lacks the parts that are newer than it. */
  public View {
    standIns = requireNonNullElse(standIns, Map.of());
    pools = requireNonNullElse(pools, Map.of());
  }

  /** The step between two views. It spares a large cluster from sending all members to all. */
  public record Change(
      long from,
      long to,
      List<Member> removed,
      List<Member> added,
      Map<String, List<String>> owners,
      Map<String, Map<String, String>> standIns,
      Map<String, Pool> pools) {}

  public Map<String, String> standInsAt(String gateway) {
    return standIns.getOrDefault(gateway, Map.of());
  }

  public Change since(View old) {
    return new Change(
        old.version,
        version,
        without(old.members, members),
        without(members, old.members),
        owners,
        standIns,
        pools);
  }

  /** The view after a change that starts from this one. */
  public View after(Change change) {
    Map<String, Member> byName = new TreeMap<>();
    without(members, change.removed()).forEach(member -> byName.put(member.name(), member));
    change.added().forEach(member -> byName.put(member.name(), member));
    return new View(
        change.to(),
        List.copyOf(byName.values()),
        change.owners(),
        change.standIns(),
        change.pools());
  }

  private static List<Member> without(List<Member> all, List<Member> others) {
    Set<Member> excluded = new HashSet<>(others);
    return all.stream().filter(member -> !excluded.contains(member)).toList();
  }
}
