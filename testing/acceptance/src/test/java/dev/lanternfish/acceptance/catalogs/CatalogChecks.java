package dev.lanternfish.acceptance.catalogs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;

/** What the tests of each type of catalog share. */
final class CatalogChecks {
  private CatalogChecks() {}

  static String rows(Sql session, String query) throws SQLException {
    return session.rows(query).stream().map(row -> String.join("|", row)).collect(joining(" "));
  }

  static void assertNotKept(TestCluster cluster, String... secrets) throws IOException {
    for (Path file : MoreFiles.fileTraverser().breadthFirst(cluster.dir())) {
      if (file.toString().endsWith(".json") || file.toString().endsWith(".log")) {
        try {
          assertThat(Files.readString(file, ISO_8859_1)).as("%s", file).doesNotContain(secrets);
        } catch (NoSuchFileException _) {
          // A finished job's files are deleted in the background.
        }
      }
    }
  }
}
