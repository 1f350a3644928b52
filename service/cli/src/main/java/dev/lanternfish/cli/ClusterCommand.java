package dev.lanternfish.cli;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.NodeStatus;
import dev.lanternfish.core.Json;
import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "cluster",
    description = "Run a cluster on this machine, one process a node.",
    subcommands = {ClusterCommand.Up.class, ClusterCommand.Status.class, ClusterCommand.Down.class})
final class ClusterCommand {
  private abstract static class InDirectory implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "The cluster's directory.")
    Path dir;

    @Spec CommandSpec spec;

    PrintWriter out() {
      return spec.commandLine().getOut();
    }
  }

  @Command(
      name = "up",
      description = "Start the nodes that are down. An option left out keeps its last value.")
  static final class Up extends InDirectory {
    @Option(names = "--workers", description = "At first 3.")
    @Nullable Integer workers;

    @Option(names = "--coordinators", description = "At first 1.")
    @Nullable Integer coordinators;

    @Option(
        names = "--port",
        description = "Coordinator i serves SQL on this port + i. At first 5439.")
    @Nullable Integer port;

    @Option(
        names = "--store",
        description = "A directory or s3://bucket/prefix. At first DIR/store.")
    @Nullable String store;

    @Option(names = "--s3-endpoint", description = "The URL of an S3-compatible store.")
    @Nullable URI s3Endpoint;

    @Option(names = "--worker-memory", description = "Each worker's whole budget. At first 1g.")
    @Nullable NodeMemory workerMemory;

    @Option(
        names = "--coordinator-memory",
        description = "Each coordinator's whole budget. At first 1g.")
    @Nullable NodeMemory coordinatorMemory;

    @Override
    public Integer call() throws IOException, InterruptedException {
      LocalCluster cluster = new LocalCluster(dir);
      if (store == null) {
        cluster.requireRememberedStoreIsOwn();
      }
      ClusterShape last =
          cluster.wasServed() ? cluster.shape().orElseThrow() : ClusterShape.defaults(dir);
      // Of a first start that failed, only the store is kept: the default would pass for it.
      if (store == null) {
        last = last.withStore(cluster.shape().orElse(last).store());
      }
      cluster.up(
          new ClusterShape(
              requireNonNullElse(workers, last.workers()),
              requireNonNullElse(coordinators, last.coordinators()),
              requireNonNullElse(port, last.port()),
              new NodeConfig.Store(
                  store != null ? absolute(store) : last.store().location(),
                  s3Endpoint != null ? s3Endpoint : last.store().s3Endpoint()),
              requireNonNullElse(workerMemory, last.workerMemory()),
              requireNonNullElse(coordinatorMemory, last.coordinatorMemory())));
      NodeStatus first = cluster.nodes().getFirst().status();
      out()
          .printf(
              "SQL is served on 127.0.0.1:%d. Connect with:  . %s && psql%n",
              first.sqlPort(), dir.toAbsolutePath().normalize().resolve("env"));
      if (cluster.withdrawWrongPassword()) {
        out()
            .println(
                "The store has its own password for admin, so env has none. If it is lost, run 'lanternfish reset-admin-password'.");
      }
      out().printf("The console is at http://127.0.0.1:%d%n", first.httpPort());
      return 0;
    }

    /** A later start may be from another working directory. */
    private static String absolute(String store) {
      return store.matches("[a-z0-9]+:/.*")
          ? store
          : Path.of(store).toAbsolutePath().normalize().toString();
    }
  }

  @Command(name = "status", description = "List the nodes.")
  static final class Status extends InDirectory {
    private static final String ROW = "%-16s %-5s %8s %9s %9s%n";

    /**
     * Gives scripts a stable form. It is off, since people read the table. Its gain was not
     * measured, and it has no journal entry.
     */
    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
      List<NodeStatus> nodes = new ArrayList<>();
      for (LocalNode node : new LocalCluster(dir).nodes()) {
        nodes.add(node.status());
      }
      if (json) {
        out().println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(nodes));
        return 0;
      }
      out().printf(ROW, "name", "state", "pid", "sql_port", "http_port");
      for (NodeStatus node : nodes) {
        out()
            .printf(
                ROW,
                node.name(),
                node.up() ? "up" : "down",
                Objects.toString(node.pid(), ""),
                Objects.toString(node.sqlPort(), ""),
                Objects.toString(node.httpPort(), ""));
      }
      return 0;
    }
  }

  @Command(name = "down", description = "Stop the nodes. The data stays.")
  static final class Down extends InDirectory {
    @Override
    public Integer call() throws IOException, InterruptedException {
      new LocalCluster(dir).down();
      return 0;
    }
  }
}
