package dev.lanternfish.acceptance;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A cluster of real processes, with a fake gateway that answers in 5 ms and has no tail or quota.
 * Keep one in a static {@code @AutoClose} field, since starting takes seconds.
 */
public final class TestCluster implements AutoCloseable {
  private final ScratchCluster scratch;
  private final FakeModel model =
      FakeModel.start(Map.of("median", "5ms", "tail_share", 0, "quota", 0));

  private TestCluster(ScratchCluster scratch) {
    this.scratch = scratch;
  }

  public static TestCluster start(int workers, int coordinators) {
    return start(workers, coordinators, shape -> shape, Map.of());
  }

  /**
   * One whose planner checks its invariants after every pass, which is too slow for the largest
   * plans.
   */
  public static TestCluster startCheckingPasses(int workers) {
    return start(
        workers, 1, shape -> shape, Map.of("JAVA_TOOL_OPTIONS", "-ea:dev.lanternfish.planner..."));
  }

  public static TestCluster start(
      int workers,
      int coordinators,
      UnaryOperator<ClusterShape> adjust,
      Map<String, String> nodeEnvironment) {
    try {
      Map<String, String> environment = new HashMap<>(nodeEnvironment);
      // The test runner chooses the class's compiler and class archive.
      environment.put("JDK_JAVA_OPTIONS", System.getProperty("lanternfish.node.options", ""));
      ScratchCluster scratch = new ScratchCluster(environment);
      scratch
          .cluster()
          .up(adjust.apply(ClusterShape.onFreePorts(scratch.dir(), workers, coordinators)));
      return new TestCluster(scratch);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** One worker and one coordinator on a store in a folder, which outlasts them. */
  public static TestCluster startOn(Path folder) {
    var store = new NodeConfig.Store(folder.toString(), null);
    return start(1, 1, shape -> shape.withStore(store), Map.of());
  }

  /** A program from scripts/install-test-tools, such as psql, minio or python. */
  public static Path tool(String name) {
    return tool("tools", name);
  }

  /** A program from another of that script's environments. */
  public static Path tool(String environment, String name) {
    return Path.of(System.getProperty("user.home"), ".cache/lanternfish", environment, "bin", name);
  }

  /** Defines gateway main, chat model small and embedding model vectors. */
  public TestCluster withModels(int requestsPerSecond) {
    try (Sql sql = connect()) {
      sql.run(
          "CREATE GATEWAY main WITH (url = '%s', requests_per_second = %d, http = '2')"
              .formatted(model.url(), requestsPerSecond));
      sql.run(
          "CREATE MODEL small WITH (gateway = 'main', kind = 'chat', name = 'quill-small', input_price = 0.15, output_price = 0.60)");
      sql.run(
          "CREATE MODEL vectors WITH (gateway = 'main', kind = 'embedding', name = 'quill-embed', input_price = 0.15)");
      // Tests of pieces and splits rely on the files that they have written.
      sql.run("ALTER SYSTEM SET auto_optimize_delay = '1 hour'");
      return this;
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Connects to the first coordinator as the administrator. */
  public Sql connect() throws IOException, SQLException {
    return new Sql(nodes().connect(0));
  }

  /** For killing, restarting and connecting to particular nodes. */
  public LocalCluster nodes() {
    return scratch.cluster();
  }

  public FakeModelClient gateway() {
    return model.client();
  }

  /** For a test's own files too. */
  public Path dir() {
    return scratch.dir();
  }

  /** Keeps the nodes' logs under target/cluster-logs. */
  @Override
  public void close() throws IOException {
    try (scratch;
        model) {
      Path logs =
          Files.createDirectories(Path.of("target/cluster-logs").resolve(dir().getFileName()));
      for (LocalNode node : nodes().nodes()) {
        Files.copy(node.log(), logs.resolve(node.log().getFileName()));
      }
    }
  }
}
