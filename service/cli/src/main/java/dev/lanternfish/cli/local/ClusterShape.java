package dev.lanternfish.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.core.LocalPorts;
import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.server.NodeMemory;
import java.nio.file.Path;

/**
 * The nodes of a cluster on one machine.
 *
 * @param port coordinator i serves SQL on port + i
 */
public record ClusterShape(
    int workers,
    int coordinators,
    int port,
    NodeConfig.Store store,
    NodeMemory workerMemory,
    NodeMemory coordinatorMemory) {
  private static final int MAX_NODES = 200;
  private static final int CONSOLE_PORT_OFFSET = 10_000;

  public ClusterShape {
    checkArgument(
        workers >= 1 && coordinators >= 1,
        "a cluster needs at least one worker and one coordinator");
    checkArgument(
        workers + coordinators <= MAX_NODES, "one machine runs at most %s nodes", MAX_NODES);
    checkArgument(port >= 1 && port + coordinators <= 65_536, "%s is not a usable port", port);
  }

  public static ClusterShape defaults(Path dir) {
    NodeMemory memory = NodeMemory.parse("1g");
    return new ClusterShape(
        3,
        1,
        5439,
        new NodeConfig.Store(dir.toAbsolutePath().resolve("store").toString(), null),
        memory,
        memory);
  }

  /** The defaults, but with these counts and on ports that are free now. */
  public static ClusterShape onFreePorts(Path dir, int workers, int coordinators) {
    ClusterShape defaults = defaults(dir);
    int port = LocalPorts.reserve(coordinators);
    return new ClusterShape(
        workers,
        coordinators,
        port,
        defaults.store,
        defaults.workerMemory,
        defaults.coordinatorMemory);
  }

  public ClusterShape withWorkers(int count) {
    return new ClusterShape(count, coordinators, port, store, workerMemory, coordinatorMemory);
  }

  public ClusterShape withStore(NodeConfig.Store other) {
    return new ClusterShape(workers, coordinators, port, other, workerMemory, coordinatorMemory);
  }

  public ClusterShape withWorkerMemory(NodeMemory memory) {
    return new ClusterShape(workers, coordinators, port, store, memory, coordinatorMemory);
  }

  public ClusterShape withCoordinatorMemory(NodeMemory memory) {
    return new ClusterShape(workers, coordinators, port, store, workerMemory, memory);
  }

  /** The same at each start, so that an open page finds it again. If it is taken, 0 for any. */
  int consolePort(int coordinator) {
    int usual = port + coordinator + CONSOLE_PORT_OFFSET;
    return usual < 65_536 && LocalPorts.isFree(usual) ? usual : 0;
  }
}
