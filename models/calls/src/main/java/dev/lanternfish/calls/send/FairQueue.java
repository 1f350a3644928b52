package dev.lanternfish.calls.send;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Shares a gateway among users, then among a user's statements, then among a statement's sources,
 * by the quota that each has used: start-time fair queueing at every level. Interactive statements
 * weigh four times what jobs do, so jobs get what is left and never less than a fifth. Small
 * interactive statements together weigh as much as all large ones, however many users run those.
 */
final class FairQueue<T> {
  private static final double INTERACTIVE_WEIGHT = 4;

  private final class Node {
    final @Nullable Node parent;
    final Object key;
    final double weight;
    final Map<Object, Node> children = new HashMap<>();
    final Queue<Node> turns = new PriorityQueue<>(2, order);
    @Nullable T source;
    boolean small;

    /** When its next turn starts, in its parent's virtual time. */
    double start;

    long ticket;

    /** Where a child that joins starts, so that waiting elsewhere earns nothing. */
    double virtualTime;

    Node(@Nullable Node parent, Object key, double weight) {
      this.parent = parent;
      this.key = key;
      this.weight = weight;
    }

    Node child(Object key, double weight) {
      return children.computeIfAbsent(key, _ -> queue(new Node(this, key, weight), virtualTime));
    }

    Node queue(Node child, double start) {
      child.start = start;
      child.ticket = ++tickets;
      turns.add(child);
      return child;
    }

    void unqueue(Node child) {
      turns.remove(child);
      virtualTime = Math.max(virtualTime, child.start);
    }
  }

  private final Comparator<Node> order =
      (a, b) -> a.start == b.start ? Long.compare(a.ticket, b.ticket) : a.start < b.start ? -1 : 1;
  private final Node root = new Node(null, "", 1);
  private final Map<T, Node> leaves = new HashMap<>();
  private long tickets;

  /** Does nothing if the source is already queued. */
  void offer(T source, boolean job, boolean small, String user, String statement) {
    if (!leaves.containsKey(source)) {
      Node leaf =
          root.child(job, job ? 1 : INTERACTIVE_WEIGHT)
              .child(small, 1)
              .child(user, 1)
              .child(statement, 1)
              .child(source, 1);
      leaf.source = source;
      leaf.small = small;
      leaves.put(source, leaf);
    }
  }

  /** Whether a queued source was offered as small. */
  boolean isAmongSmall(T source) {
    return requireNonNull(leaves.get(source)).small;
  }

  /** The source whose turn it is. */
  @Nullable T peek() {
    Node node = root;
    while (node.turns.peek() instanceof Node next) {
      node = next;
    }
    return node.source;
  }

  /** The source from {@link #peek} has used so much of the quota. */
  void served(T source, double share) {
    for (Node node = requireNonNull(leaves.get(source)); node.parent != null; node = node.parent) {
      node.parent.unqueue(node);
      node.parent.queue(node, node.start + share / node.weight);
    }
  }

  /** The source from {@link #peek} has nothing to send, and leaves. */
  void drop(T source) {
    Node node = requireNonNull(leaves.remove(source));
    for (; node.parent != null && node.turns.isEmpty(); node = node.parent) {
      node.parent.unqueue(node);
      node.parent.children.remove(node.key);
    }
  }
}
