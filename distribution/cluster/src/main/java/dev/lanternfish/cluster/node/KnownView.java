package dev.lanternfish.cluster.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.protocol.View;
import dev.lanternfish.net.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A view made ready for look-ups on the path of a call. */
record KnownView(
    View view,
    Map<String, Member> byName,
    List<Member> activeWorkers,
    Map<String, ShardAssignment> assignments) {
  static final KnownView EMPTY = new KnownView(View.EMPTY, Map.of(), List.of(), Map.of());

  /** This view after a change, or unchanged if the change is old or starts from another. */
  KnownView after(View.Change change) {
    boolean whole = change.from() == View.EMPTY.version();
    if (change.to() <= view.version() || !(whole || change.from() == view.version())) {
      return this;
    }
    View next = (whole ? View.EMPTY : view).after(change);
    Map<String, Member> members = Maps.uniqueIndex(next.members(), Member::name);
    Map<String, ShardAssignment> nextAssignments = new HashMap<>();
    next.owners()
        .forEach(
            (gateway, names) -> {
              List<Peer> owners =
                  names.stream().map(name -> requireNonNull(members.get(name)).peer()).toList();
              ShardAssignment old = assignments.get(gateway);
              if (!owners.isEmpty()) {
                Map<String, String> standIns = next.standInsAt(gateway);
                boolean same =
                    old != null && old.owners().equals(owners) && old.standIns().equals(standIns);
                nextAssignments.put(gateway, same ? old : new ShardAssignment(owners, standIns));
              }
            });
    List<Member> active = next.members().stream().filter(Member::isActiveWorker).toList();
    return new KnownView(next, members, active, nextAssignments);
  }

  boolean contains(Member member) {
    return member.equals(byName.get(member.name()));
  }
}
