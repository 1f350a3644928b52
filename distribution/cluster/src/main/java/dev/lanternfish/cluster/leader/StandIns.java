package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import com.google.common.collect.Sets;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The spare workers that own one gateway's shards in place of owners that have left. A restart then
 * moves one owner's shards, there and back. Without them it takes shards to and from every owner,
 * and each of those has to load some from the store.
 */
final class StandIns {
  /** After so long an owner is not expected back, and its stand-in owns by its own name. */
  private static final long LONGEST = 600 * SECOND;

  private record Place(String name, long since) {}

  private final Map<Peer, Place> places = new HashMap<>();

  /**
   * The owners once those that have left have a stand-in, as far as there are workers to spare.
   *
   * @param ready the workers that can own shards now, the best spare first
   */
  Set<Peer> fillIn(Set<Peer> owners, List<Peer> ready, long now) {
    places.values().removeIf(place -> now - place.since() > LONGEST);
    Set<Peer> next = new HashSet<>(owners);
    next.retainAll(Set.copyOf(ready));
    Iterator<Peer> spare =
        ready.stream().filter(each -> !owners.contains(each) && !actFor(each.name())).iterator();
    for (Peer gone :
        Sets.difference(owners, next).stream().sorted(Comparator.comparing(Peer::name)).toList()) {
      Place place = places.remove(gone);
      if (spare.hasNext()) {
        Peer standIn = spare.next();
        next.add(standIn);
        places.put(standIn, place == null ? new Place(gone.name(), now) : place);
      }
    }
    return next;
  }

  /** The owners once the workers that are back have their places again. */
  Set<Peer> relieve(Set<Peer> owners, List<Peer> back) {
    Set<Peer> next = new HashSet<>(owners);
    back.forEach(worker -> next.removeIf(owner -> placeOf(owner).equals(worker.name())));
    next.addAll(back);
    retain(next);
    return next;
  }

  /** The name by which the worker is ranked and scored. */
  String placeOf(Peer worker) {
    return places.get(worker) instanceof Place place ? place.name() : worker.name();
  }

  boolean actFor(String name) {
    return places.values().stream().anyMatch(place -> place.name().equals(name));
  }

  Map<String, String> byName() {
    Map<String, String> names = new TreeMap<>();
    places.forEach((standIn, place) -> names.put(standIn.name(), place.name()));
    return names;
  }

  void retain(Set<Peer> owners) {
    places.keySet().retainAll(owners);
  }

  void clear() {
    places.clear();
  }
}
