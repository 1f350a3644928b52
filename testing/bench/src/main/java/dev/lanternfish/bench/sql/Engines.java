package dev.lanternfish.bench.sql;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A Lanternfish cluster and an in-process DuckDB that reads the data files of its tables. */
final class Engines implements AutoCloseable {
  final Sql lanternfish;
  final Sql duckdb;
  final List<ProcessHandle> nodes = new ArrayList<>();
  private final Path dir;

  Engines(LocalCluster cluster, Path dir) throws IOException, SQLException {
    this.dir = dir;
    for (LocalNode node : cluster.nodes()) {
      nodes.add(node.process().orElseThrow());
    }
    lanternfish = new Sql(cluster.connect(0));
    duckdb = new Sql(DriverManager.getConnection("jdbc:duckdb:"));
    duckdb.run("SET autoinstall_known_extensions = false");
    duckdb.run("SET threads = " + Runtime.getRuntime().availableProcessors());
    // Lanternfish keeps no file contents between statements either.
    duckdb.run("SET enable_external_file_cache = false");
    duckdb.run("SET parquet_metadata_cache = true");
  }

  /** Starts the cluster that an earlier run left in a folder, or else a new one. */
  static LocalCluster startCluster(Path dir, int workers, NodeMemory workerMemory)
      throws IOException, InterruptedException {
    LocalCluster cluster = new LocalCluster(dir, ScratchCluster.NO_RESULT_CACHE);
    cluster.up(
        cluster
            .shape()
            .orElse(ClusterShape.onFreePorts(dir, workers, 1))
            .withWorkers(workers)
            .withWorkerMemory(workerMemory));
    return cluster;
  }

  /**
   * Makes a table from the Parquet files that {@code write} puts in a directory, unless an earlier
   * run has.
   */
  void load(String table, String options, Consumer<Path> write) throws IOException, SQLException {
    load(table, options, "*", write);
  }

  /** The table has the files' columns, which the select list may change and add to. */
  void load(String table, String options, String selectList, Consumer<Path> write)
      throws IOException, SQLException {
    Path link = dir.resolve(table);
    if (!Files.exists(link)) {
      System.out.println("Loading " + table);
      Path source = dir.resolve("source");
      write.accept(source);
      lanternfish.run(
          "CREATE TABLE %s %s AS SELECT %s FROM read_parquet(%s)"
              .formatted(table, options, selectList, Sql.literal(source.resolve("*.parquet"))));
      // DuckDB reads the table's folder, where merged files would lie beside their inputs.
      lanternfish.run("ALTER TABLE %s SET (auto_optimize = 'off')".formatted(table));
      Files.createSymbolicLink(link, tableWithColumnsOf(source));
      MoreFiles.deleteRecursively(source, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    duckdb.run(
        "CREATE VIEW %s AS SELECT * FROM read_parquet(%s, hive_partitioning = false)"
            .formatted(table, Sql.literal(link.toRealPath().resolve("data/**/*.parquet"))));
  }

  /** The cluster makes tables of its own too, at any time. */
  private Path tableWithColumnsOf(Path source) throws IOException, SQLException {
    for (Path table : MoreFiles.listFiles(dir.resolve("store/tables"))) {
      if (columns(table.resolve("data")).containsAll(columns(source))) {
        return table;
      }
    }
    throw new IllegalStateException("no table has the columns of " + source);
  }

  private List<?> columns(Path folder) throws SQLException {
    String files = Sql.literal(folder.resolve("*.parquet"));
    return duckdb.number("SELECT count(*) FROM glob(%s)".formatted(files)) == 0
        ? List.of()
        : duckdb.rows("SELECT DISTINCT name FROM parquet_schema(%s) ORDER BY 1".formatted(files));
  }

  @Override
  public void close() throws SQLException {
    try (duckdb) {
      lanternfish.close();
    }
  }
}
