package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.Wire;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.server.NodeMemory;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster for one test, of the smallest nodes. One whose heap is ever full exits at once. */
record SmallNodes(TestCluster cluster) implements AutoCloseable {
  static SmallNodes start(String... jvmOptions) {
    NodeMemory least = NodeMemory.parse("768m");
    return new SmallNodes(
        TestCluster.start(
            1,
            1,
            shape -> new ClusterShape(1, 1, shape.port(), shape.store(), least, least),
            Map.of(
                "JAVA_TOOL_OPTIONS",
                "-XX:+ExitOnOutOfMemoryError " + String.join(" ", jvmOptions))));
  }

  /** Runs statements in a session of their own, and returns the replies as {@link Wire} does. */
  List<String> ask(String... statements) throws Exception {
    List<String> replies = new ArrayList<>();
    try (Wire wire = new Wire(cluster)) {
      wire.waitAtMost(Duration.ofMinutes(2));
      for (String statement : statements) {
        replies.addAll(wire.ask(statement));
      }
    } catch (EOFException | SocketException e) {
      replies.add(e.toString());
    }
    assertNoHeapWasFull();
    return replies;
  }

  void run(String statements) throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(statements);
    }
  }

  void assertNoHeapWasFull() throws IOException {
    for (LocalNode node : cluster.nodes().nodes()) {
      assertThat(
              Files.readAllLines(node.log()).stream()
                  .filter(
                      line ->
                          line.matches(".*(java.lang.OutOfMemoryError|node is out of memory).*")))
          .as("the log of " + node.name())
          .isEmpty();
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}
