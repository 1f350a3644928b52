package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.Minio;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loads with {@code only_new} from MinIO. In the paths, # is the bucket and @ a new folder. */
@Timeout(120)
class BucketLoadsTest {
  private static final List<String> SPELLINGS =
      List.of(
          "s3://#/@/a.csv", "s3://#//@/a.csv", "s3://#///@/a.csv", "s3a://#//@/a.csv", "s3://#/@");

  @AutoClose private static Minio minio;
  @AutoClose private static ObjectStore bucket;
  @AutoClose private static TestCluster cluster;
  @AutoClose private final Sql sql = cluster.connect();
  private final String folder = UUID.randomUUID().toString();

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    minio = new Minio(directory);
    bucket = ObjectStores.open("s3://" + Minio.BUCKET, minio.settings());
    Map<String, String> environment = new HashMap<>(Minio.CREDENTIALS);
    environment.put("AWS_ENDPOINT_URL", minio.endpoint().toString());
    cluster = TestCluster.start(1, 1, shape -> shape, environment);
  }

  BucketLoadsTest() throws Exception {
    sql.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id int)");
  }

  private void arrive(String name, int id) {
    bucket.replace(folder + "/" + name, ("id\n" + id).getBytes(UTF_8));
  }

  private String load(String path, String onChange) {
    return "INSERT INTO t SELECT id FROM read_csv('%s', only_new => true, on_change => '%s')"
        .formatted(path.replace("#", Minio.BUCKET).replace("@", folder), onChange);
  }

  @Test
  void eachVersionOfAFileLoadsOnceHoweverItsPathIsSpelled() throws Exception {
    var random = new Random(1);
    List<String> paths = new ArrayList<>(SPELLINGS);
    // So many records are merged.
    for (int version = 1; version <= 10; version++) {
      Collections.shuffle(paths, random);
      arrive("a.csv", version);
      if (version > 1) {
        assertFails(sql, load(paths.getLast(), "fail"), "55000");
      }
      for (String path : paths) {
        sql.run(load(path, "reload"));
      }
      assertThat(sql.number("SELECT count(*) FROM t")).isEqualTo(version);
    }
  }

  @Test
  void ofTwoRacingSpellingsOneCommits() throws Exception {
    arrive("a.csv", 1);
    sql.run("BEGIN; " + load("s3://#//@/a.csv", "fail"));
    try (Sql other = cluster.connect()) {
      other.run(load("s3://#/@", "fail"));
    }
    assertFails(sql, "COMMIT", "40001");
  }

  @Test
  void aKeyMayHaveAnyCharacter() throws Exception {
    List<String> names = List.of("a\1.csv", "a\r\n.csv", "a+ %41.csv", "a&<é.csv");
    names.forEach(name -> arrive(name, 1));
    sql.run(load("s3://#/@", "fail"));
    sql.run(load("s3://#/@/a+ %*", "fail"));
    assertThat(sql.number("SELECT count(*) FROM t")).isEqualTo(names.size());
  }
}
