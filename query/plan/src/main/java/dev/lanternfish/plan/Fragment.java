package dev.lanternfish.plan;

import java.util.List;
import java.util.Optional;

/**
 * A part of a plan that runs as one or more tasks, with no exchange inside it. It holds at most one
 * {@link Scan}, and unless it is the plan's root, a {@link RemoteSource} reads it. If several do,
 * it runs once, and each gets all its rows at a pace of its own.
 *
 * @param id its position in {@link DistributedPlan#fragments}
 * @param limitRepeated whether its reader applies its LIMIT again, so that pieces may share it out
 *     and together give too many rows
 */
public record Fragment(
    int id, PlanNode root, Placement placement, Partitioning output, boolean limitRepeated) {
  public Fragment(int id, PlanNode root, Placement placement, Partitioning output) {
    this(id, root, placement, output, false);
  }

  public enum Placement {
    /** One task, on the statement's coordinator. It gets all the splits of its scan. */
    COORDINATOR,
    /** One task, on any worker. It gets all the splits of its scan. */
    SINGLE,
    /**
     * Any number of tasks, across the workers. They share out the splits of the scan, and each gets
     * its own part of a hashed or spread input and all of a broadcast one.
     */
    WORKERS
  }

  /** In the order of the root's descendants. */
  public List<RemoteSource> remoteSources() {
    return root.descendants()
        .filter(RemoteSource.class::isInstance)
        .map(RemoteSource.class::cast)
        .toList();
  }

  public boolean has(Class<? extends PlanNode> kind) {
    return root.descendants().anyMatch(kind::isInstance);
  }

  public Optional<Scan> scan() {
    return root.descendants().filter(Scan.class::isInstance).map(Scan.class::cast).findFirst();
  }
}
