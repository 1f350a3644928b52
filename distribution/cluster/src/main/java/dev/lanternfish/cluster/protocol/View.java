package dev.lanternfish.cluster.protocol;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.ShardAssignment;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of the leader's ledger that every node follows.
 *
 * @param version the number of the ledger in which it last changed
 * @param members by name
 * @param owners the names of each gateway's owners
 * @param standIns for each gateway, as {@link ShardAssignment} takes them; null in format 1
 */
public record View(
    long version,
    List<Member> members,
    Map<String, List<String>> owners,
    @Nullable Map<String, Map<String, String>> standIns) {
  public static final View EMPTY = new View(0, List.of(), Map.of(), Map.of());

  /** The step between two views. It spares a large cluster from sending all members to all. */
  public record Change(
      long from,
      long to,
      List<Member> removed,
      List<Member> added,
      Map<String, List<String>> owners,
      @Nullable Map<String, Map<String, String>> standIns) {}

  public Map<String, String> standInsAt(String gateway) {
    return standIns == null ? Map.of() : standIns.getOrDefault(gateway, Map.of());
  }

  public Change since(View old) {
    return new Change(
        old.version,
        version,
        without(old.members, members),
        without(members, old.members),
        owners,
        standIns);
  }

  /** The view after a change that starts from this one. */
  public View after(Change change) {
    Map<String, Member> byName = new TreeMap<>();
    without(members, change.removed()).forEach(member -> byName.put(member.name(), member));
    change.added().forEach(member -> byName.put(member.name(), member));
    return new View(change.to(), List.copyOf(byName.values()), change.owners(), change.standIns());
  }

  private static List<Member> without(List<Member> all, List<Member> others) {
    Set<Member> excluded = new HashSet<>(others);
    return all.stream().filter(member -> !excluded.contains(member)).toList();
  }
}
