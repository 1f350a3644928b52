package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.cli.Main;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.core.Json;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterCommandTest {
  @AutoClose private final ScratchCluster scratch = new ScratchCluster();
  private final StringWriter printed = new StringWriter();

  ClusterCommandTest() throws IOException {}

  @Test
  void upStartsOnlyWhatIsDownAndDownKeepsTheData() throws Exception {
    int port = ClusterShape.onFreePorts(scratch.dir(), 2, 1).port();
    assertThat(cluster("up", "--workers=2", "--port=" + port)).isZero();
    assertThat(Files.getPosixFilePermissions(scratch.dir().resolve("env")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    try (Sql sql = new Sql(scratch.cluster().connect(0))) {
      sql.run("CREATE TABLE kept AS SELECT 42 AS answer");
    }
    List<LocalNode> nodes = scratch.cluster().nodes();
    Long survivor = nodes.get(1).status().pid();
    nodes.get(2).kill();

    assertThat(cluster("status", "--json")).isZero();
    var status = Json.MAPPER.readTree(printed.toString());
    assertThat(status.findValuesAsText("up")).containsExactly("true", "true", "false");
    assertThat(status.findValuesAsText("sql_port"))
        .containsExactly(Integer.toString(port), "null", "null");

    assertThat(cluster("up")).isZero();
    assertThat(nodes.get(1).status().pid()).isEqualTo(survivor);
    assertThat(nodes.get(2).status().up()).isTrue();

    assertThat(cluster("down")).isZero();
    assertThat(nodes).allSatisfy(node -> assertThat(node.status().up()).isFalse());
    assertThat(cluster("up")).isZero();
    try (Sql sql = new Sql(scratch.cluster().connect(0))) {
      assertThat(sql.number("SELECT answer FROM kept")).isEqualTo(42);
    }
  }

  @Test
  void aTakenPortIsNamedAndLeavesNothingRunning() throws Exception {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(cluster("up", "--workers=1", "--port=" + taken.getLocalPort())).isOne();

      assertThat(printed.toString()).contains(":" + taken.getLocalPort(), "already in use");
      assertThat(scratch.cluster().nodes())
          .allSatisfy(node -> assertThat(node.status().up()).isFalse());
    }
  }

  @Test
  void aRetryOnAnotherPortDoesNotMakeAnotherStore() throws Exception {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              cluster(
                  "up",
                  "--workers=1",
                  "--port=" + taken.getLocalPort(),
                  "--store=" + scratch.dir().resolve("elsewhere")))
          .isOne();
    }

    var _ =
        cluster(
            "up", "--workers=1", "--port=" + ClusterShape.onFreePorts(scratch.dir(), 1, 1).port());

    assertThat(scratch.dir().resolve("store")).doesNotExist();
  }

  @Test
  void aStoreThatCannotBeUsedIsNamedAndNotRemembered() throws Exception {
    String port = "--port=" + ClusterShape.onFreePorts(scratch.dir(), 1, 1).port();
    Path file = Files.createFile(scratch.dir().resolve("file"));
    assertThat(cluster("up", "--workers=1", port, "--store=" + file)).isOne();
    assertThat(printed.toString()).containsIgnoringCase("not a directory");

    assertThat(cluster("up", "--workers=1", port)).isZero();
  }

  @Test
  void aRelativeStoreIsRememberedByItsWholePath() throws Exception {
    String port = "--port=" + ClusterShape.onFreePorts(scratch.dir(), 1, 1).port();
    Path store = scratch.dir().toRealPath().resolve("data");

    assertThat(
            cluster(
                "up",
                "--workers=1",
                port,
                "--store=" + Path.of("").toAbsolutePath().relativize(store)))
        .isZero();

    assertThat(scratch.cluster().shape().orElseThrow().store().location())
        .isEqualTo(store.toString());
  }

  @ParameterizedTest
  @CsvSource({
    "--workers=0, at least one worker",
    "--worker-memory=lots, not a size",
    "--worker-memory=1m, at least 768m",
    "--port=70000, not a usable port",
    "--wrokers=2, Unknown option"
  })
  void aBadOptionIsNamedAndChangesNothing(String option, String cause) {
    assertThat(cluster("up", option)).isNotZero();

    assertThat(printed.toString()).contains(cause);
    assertThat(scratch.dir()).isEmptyDirectory();
  }

  @Test
  void aCopyOfTheFolderDoesNotStartOnTheOriginalsStore(@TempDir Path copy) throws Exception {
    String port = "--port=" + ClusterShape.onFreePorts(scratch.dir(), 1, 1).port();
    assertThat(cluster("up", "--workers=1", port)).isZero();
    assertThat(cluster("down")).isZero();
    FileUtils.copyDirectory(scratch.dir().toFile(), copy.toFile());

    try {
      assertThat(clusterIn(copy, "up")).isOne();
      assertThat(printed.toString()).contains("is a copy of", "lanternfish restore");

      forgetFolder(copy);
      assertThat(clusterIn(copy, "up")).isOne();
      assertThat(printed.toString()).contains("is a copy of");
    } finally {
      new LocalCluster(copy).kill();
    }
  }

  /** Releases before 0.3.0 did not record it. */
  private static void forgetFolder(Path dir) throws IOException {
    File saved = dir.resolve("cluster.json").toFile();
    Json.MAPPER.writeValue(
        saved,
        ((ObjectNode) Json.MAPPER.readTree(saved))
            .retain("format", "shape", "secret", "adminPassword"));
  }

  @Test
  void anOldFolderStartsOnAStoreOutsideItOnlyIfThatIsNamed(
      @TempDir Path copy, @TempDir Path outside) throws Exception {
    String port = "--port=" + ClusterShape.onFreePorts(scratch.dir(), 1, 1).port();
    assertThat(cluster("up", "--workers=1", port, "--store=" + outside)).isZero();
    assertThat(cluster("down")).isZero();
    forgetFolder(scratch.dir());
    FileUtils.copyDirectory(scratch.dir().toFile(), copy.toFile());

    try {
      assertThat(clusterIn(copy, "up")).isOne();
      assertThat(printed.toString()).contains("may be a copy", "--store " + outside);
    } finally {
      new LocalCluster(copy).kill();
    }
    assertThat(cluster("up", "--store=" + outside)).isZero();
    assertThat(cluster("up")).isZero();
    assertThat(cluster("down")).isZero();
  }

  @Test
  void theStoreIsRememberedWithoutTheEnvFile() throws Exception {
    String port = "--port=" + ClusterShape.onFreePorts(scratch.dir(), 1, 1).port();
    Path store = scratch.dir().resolve("elsewhere");
    assertThat(cluster("up", "--workers=1", port, "--store=" + store)).isZero();
    assertThat(scratch.dir().resolve("env")).content().contains("PGPASSWORD");
    assertThat(cluster("down")).isZero();
    Files.delete(scratch.dir().resolve("env"));

    assertThat(cluster("up", "--workers=1", port)).isZero();

    assertThat(scratch.cluster().shape().orElseThrow().store().location())
        .isEqualTo(store.toString());
    assertThat(scratch.dir().resolve("store")).doesNotExist();
  }

  @Test
  void aStoreThatHasItsOwnPasswordIsNotGivenAnother() throws Exception {
    String port = "--port=" + ClusterShape.onFreePorts(scratch.dir(), 1, 1).port();
    ObjectStore store = new DirectoryStore(scratch.dir().resolve("store"));
    Catalogs.init(store);
    Bootstrap.ensure(new Catalog(store), "from the backup");

    assertThat(cluster("up", "--workers=1", port)).isZero();

    assertThat(scratch.dir().resolve("env"))
        .content()
        .contains("PGPORT")
        .doesNotContain("PGPASSWORD");
    assertThat(printed.toString()).contains("reset-admin-password");
  }

  @Test
  void theNodesOutliveAHangup() throws Exception {
    LocalCluster nodes = scratch.start(1, 1);

    for (LocalNode node : nodes.nodes()) {
      // The kernel drops a signal that is ignored, so nothing needs to be waited for.
      assertThat(Files.readAllLines(Path.of("/proc/" + node.status().pid() + "/status")))
          .anyMatch(line -> line.matches("SigIgn:.*[13579bdf]"));
    }
  }

  private int cluster(String... arguments) {
    return clusterIn(scratch.dir(), arguments);
  }

  private int clusterIn(Path dir, String... arguments) {
    printed.getBuffer().setLength(0);
    PrintWriter out = new PrintWriter(printed, true);
    return Main.commandLine(new Main())
        .setOut(out)
        .setErr(out)
        .execute(
            Stream.of(List.of("cluster"), List.of(arguments), List.of("--dir=" + dir))
                .flatMap(List::stream)
                .toArray(String[]::new));
  }
}
