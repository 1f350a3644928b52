package dev.lanternfish.core.statement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node in a tree that shares a resource by weight: start-time fair queueing at every level. The
 * leaves hold the items. A node keeps its debt while it is idle, and earns nothing by idling.
 */
final class FairTree<T> {

  /**
   * The most, in seconds of the resource, that a node can make up for once it has fallen behind.
   */
  static final double MOST_LAG = 0.05;

  private static final Comparator<FairTree<?>> ORDER =
      (a, b) -> a.start == b.start ? Long.compare(a.ticket, b.ticket) : a.start < b.start ? -1 : 1;

  private final @Nullable FairTree<T> parent;
  private final Object key;
  private final Map<Object, FairTree<T>> children = new HashMap<>();

  /** The children that have a waiting item below them. */
  private final NavigableSet<FairTree<T>> waiting = new TreeSet<>(ORDER);

  private @Nullable T item;
  private double weight = 1;
  private boolean isWaiting;

  /** When its next turn starts, in its parent's virtual time. */
  private double start;

  private long ticket;
  private long ticketsGiven;

  /** The start of the latest turn that a child has had. */
  private double virtualTime;

  FairTree() {
    this(null, "");
  }

  private FairTree(@Nullable FairTree<T> parent, Object key) {
    this.parent = parent;
    this.key = key;
  }

  /** Finds or makes a child, and gives it this weight. */
  FairTree<T> child(Object key, double weight) {
    FairTree<T> child = children.computeIfAbsent(key, _ -> new FairTree<>(this, key));
    child.weight = weight;
    return child;
  }

  FairTree<T> leaf(T item) {
    FairTree<T> leaf = child(item, 1);
    leaf.item = item;
    return leaf;
  }

  boolean isWaiting() {
    return isWaiting || !waiting.isEmpty();
  }

  /** Says whether this leaf's item wants a turn. */
  void setWaiting(boolean wanted) {
    if (parent == null || wanted == isWaiting) {
      return;
    }
    isWaiting = wanted;
    if (wanted) {
      start = Math.max(start, parent.virtualTime);
      parent.enqueue(this);
    } else {
      parent.waiting.remove(this);
    }
    parent.setWaiting(!parent.waiting.isEmpty());
  }

  private void enqueue(FairTree<T> child) {
    child.ticket = ++ticketsGiven;
    waiting.add(child);
  }

  /** The first waiting item, in the order of their turns, that is accepted. */
  @Nullable T find(Predicate<T> accepts) {
    if (item != null) {
      return accepts.test(item) ? item : null;
    }
    for (FairTree<T> child : waiting) {
      T found = child.find(accepts);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** This leaf's item has had so many seconds of the resource. */
  void charge(double seconds) {
    if (parent == null) {
      return;
    }
    // An only child keeps its place.
    boolean moves = isWaiting && parent.waiting.size() > 1;
    if (moves) {
      parent.waiting.remove(this);
    }
    parent.virtualTime = Math.max(parent.virtualTime, start);
    start = Math.max(start, parent.virtualTime - MOST_LAG / weight) + seconds / weight;
    if (moves) {
      parent.enqueue(this);
    }
    parent.charge(seconds);
  }

  /** Removes this leaf, and the nodes that held nothing else. */
  void remove() {
    setWaiting(false);
    if (parent != null && children.isEmpty()) {
      parent.children.remove(key);
      if (parent.children.isEmpty()) {
        parent.remove();
      }
    }
  }
}
