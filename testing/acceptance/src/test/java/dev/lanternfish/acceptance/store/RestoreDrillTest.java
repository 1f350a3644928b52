package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.server.StoreLayout;
import dev.lanternfish.store.Minio;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.tables.backup.Verification;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RestoreDrillTest {
  private static final String ORIGINAL = "s3://lanternfish/production";
  private static final String BACKUP = "s3://backups/nightly";
  private static final String RESTORED = "s3://recovery";
  private static final int ROWS = 2_000;

  @AutoClose private static Minio minio;
  private static String endpoint;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    minio = new Minio(directory);
    minio.createBucket("backups");
    minio.createBucket("recovery");
    endpoint = "--s3-endpoint=" + minio.endpoint();
  }

  @Test
  void aBusyClusterIsBackedUpDestroyedAndRestoredElsewhere() throws Exception {
    try (TestCluster production = OldStore.clusterOn(minio, ORIGINAL).withModels(40);
        ObjectStore original = ObjectStores.open(ORIGINAL, minio.settings())) {
      AtomicInteger acknowledged = new AtomicInteger();
      int writes;
      long paid;
      try (Sql sql = production.connect();
          Sql writer = production.connect()) {
        sql.run("CREATE USER boss SUPERUSER PASSWORD 'p'; CREATE TABLE orders (id int)");
        sql.run("CREATE TABLE tickets AS SELECT generate_series(1, " + ROWS + ") AS id");
        sql.run("SET model_hedging = off");
        sql.run(
            "SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT id, ai_summarize('[tag:drill] ' || id) AS s FROM tickets");
        sql.run("DELETE FROM tickets");
        AtomicBoolean done = new AtomicBoolean();
        FutureTask<Void> writing =
            new FutureTask<>(
                () -> {
                  while (!done.get()) {
                    writer.run("INSERT INTO orders VALUES (" + (acknowledged.get() + 1) + ")");
                    Thread.sleep(25);
                    if (acknowledged.incrementAndGet() % 20 == 0) {
                      writer.run("OPTIMIZE orders");
                    }
                  }
                  return null;
                });
        Thread.startVirtualThread(writing);
        await().atMost(Duration.ofMinutes(1)).until(() -> answered(production) >= 60);
        paid = answered(production);
        // A file that is begun after another has appeared holds all that was answered before both.
        for (int file = 0; file < 2; file++) {
          List<ObjectStore.Listed> stored = original.list("answers/");
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> !stored.containsAll(original.list("answers/")));
        }
        writes = acknowledged.get();

        Cli.succeed("backup", "--store=" + ORIGINAL, "--to=" + BACKUP, endpoint);

        done.set(true);
        writing.get();
      }
      production.nodes().kill();
      original.list("").parallelStream().forEach(file -> original.delete(file.key()));

      assertSound(BACKUP);
      Cli.succeed("restore", "--from=" + BACKUP, "--store=" + RESTORED, endpoint);
      assertSound(RESTORED);

      long before = answered(production);
      try (TestCluster recovery = OldStore.clusterOn(minio, RESTORED);
          Sql sql =
              new Sql(DriverManager.getConnection(recovery.nodes().jdbcUrl(0), "boss", "p"))) {
        assertThat(recovery.nodes().withdrawWrongPassword()).isTrue();
        assertThat(sql.number("SELECT count(*) FROM orders WHERE id <= " + writes))
            .isPositive()
            .isEqualTo(writes);
        assertThat(sql.rows("SELECT count(*) = max(id) FROM orders")).containsExactly(List.of("t"));
        assertThat(sql.rows("SELECT state FROM system.jobs")).containsExactly(List.of("cancelled"));
        assertThat(answered(production)).isEqualTo(before);

        sql.run("ALTER GATEWAY main SET (requests_per_second = 2000)");
        sql.run("RESUME JOB nightly; WAIT FOR JOB nightly");

        assertThat(sql.rows("SELECT s FROM digest ORDER BY id"))
            .isEqualTo(
                IntStream.rangeClosed(1, ROWS)
                    .mapToObj(id -> List.of(Answers.to("[tag:drill] " + id).text()))
                    .toList());
        assertThat(answered(production) - before).isLessThanOrEqualTo(ROWS - paid);
      }
    }
  }

  @Test
  void aCopyOfTheLastReleasesStoreIsRefusedButCanBeRestoredFrom(@TempDir Path directory)
      throws Exception {
    String copy = "s3://lanternfish/copy";
    OldStore.upload("format-1-store.zip", minio, copy);

    assertThatThrownBy(() -> OldStore.clusterOn(minio, copy)).hasMessageContaining("is a copy");

    Cli.succeed("restore", "--from=" + copy, "--store=" + directory, endpoint);
    assertThat(Cli.succeed("verify", "--store=" + directory)).contains("0 missing or damaged");
  }

  private static void assertSound(String location) {
    try (ObjectStore store = ObjectStores.open(location, minio.settings())) {
      assertThat(Verification.of(store, StoreLayout.CURRENT).problems()).isEmpty();
    }
  }

  private static long answered(TestCluster cluster) {
    return cluster.gateway().stats().tag("drill").answered;
  }
}
