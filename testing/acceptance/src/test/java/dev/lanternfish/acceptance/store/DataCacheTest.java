package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.execution.Rig;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.store.Minio;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataCacheTest {
  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE people", "DELETE FROM people"})
  void vacuumErasesTheCopiesOfThatTableAlone(String removal, @TempDir Path directory)
      throws Exception {
    try (Minio minio = new Minio(directory);
        TestCluster cluster = OldStore.clusterOn(minio, "s3://lanternfish/cached");
        Sql sql = cluster.connect()) {
      // The coordinator reads the small table, and the worker the large one.
      sql.run("CREATE TABLE kept AS SELECT generate_series(1, 100) AS id");
      sql.run(
          "CREATE TABLE people AS SELECT id, 'name ' || id AS name FROM generate_series(1, 300000) id");
      assertThat(sql.number("SELECT sum(id) FROM kept")).isEqualTo(5_050);
      List<Path> ofKept = copies(cluster);
      assertThat(sql.number("SELECT count(DISTINCT name) FROM people")).isEqualTo(300_000);
      assertThat(copies(cluster)).anyMatch(copy -> copy.toString().contains("worker"));

      sql.run(removal);

      // A transaction of the coordinator's own may hold the files for a moment.
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> {
                sql.run("VACUUM people RETAIN '0 hours'");
                assertThat(copies(cluster)).isNotEmpty().isEqualTo(ofKept);
              });
      cluster.nodes().down();
      assertThat(copies(cluster)).isEmpty();
    }
  }

  @Test
  void aNodeThatMissedAnErasureKeepsNoCopy(@TempDir Path directory) throws Exception {
    try (Minio minio = new Minio(directory);
        TestCluster cluster = OldStore.clusterOn(minio, "s3://lanternfish/cached");
        Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE people AS SELECT id, 'name ' || id AS name FROM generate_series(1, 300000) id");
      assertThat(sql.number("SELECT count(DISTINCT name) FROM people")).isEqualTo(300_000);
      LocalNode worker = cluster.nodes().nodes(Member.Role.WORKER).getFirst();
      assertThat(copies(cluster)).anyMatch(copy -> copy.startsWith(worker.dir()));

      Rig.signal("STOP", worker);
      try {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> !sql.rows("SELECT name FROM system.nodes").contains(List.of(worker.name())));
        sql.run("TRUNCATE people");
        sql.run("VACUUM people RETAIN '0 hours'");
      } finally {
        Rig.signal("CONT", worker);
      }

      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(
              () -> assertThat(copies(cluster)).noneMatch(copy -> copy.startsWith(worker.dir())));
    }
  }

  private static List<Path> copies(TestCluster cluster) throws IOException {
    return cluster.nodes().nodes().stream()
        .flatMap(node -> Stream.of(node.dir().resolve("data-cache").toFile().listFiles()))
        .map(File::toPath)
        .sorted()
        .toList();
  }
}
