package dev.lanternfish.scheduler.statement;

import dev.lanternfish.net.Peer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps workers in the order in which they were first seen. Work that needs few of them then stays
 * with those that have its code compiled and its links open, however many others there are.
 */
final class Seniority {
  private final Set<Peer> order = new LinkedHashSet<>();

  /** One that is left out loses its place. */
  synchronized List<Peer> sort(List<Peer> workers) {
    order.retainAll(Set.copyOf(workers));
    order.addAll(workers);
    return List.copyOf(order);
  }
}
