package dev.lanternfish.bench.storage;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The coordinator's CPU time for small queries of a table of many files, with 20 columns. */
record ManyFiles(ProcessHandle coordinator, Sql sql, int files) {
  private static final int FILES_PER_INSERT = 1000;
  private static final int WARM_UPS = 200;
  private static final int ROUNDS = 30;

  /** Each round follows a commit, which outdates whatever is cached for the whole table. */
  private static final int QUERIES_PER_ROUND = 5;

  /** Each row is a partition, and so a file. A look-up can use only the files' bounds. */
  void load() throws SQLException {
    String columns =
        IntStream.range(0, 18)
            .mapToObj(i -> "i + %d AS c%d".formatted(i, i))
            .collect(Collectors.joining(", "));
    String rows = "SELECT i AS id, i AS part, " + columns + " FROM generate_series(%d, %d) i";
    sql.run("CREATE TABLE wide WITH (partitioning = 'part') AS " + rows.formatted(1, 0));
    for (int first = 0; first < files; first += FILES_PER_INSERT) {
      sql.run(
          "INSERT INTO wide "
              + rows.formatted(first, Math.min(files, first + FILES_PER_INSERT) - 1));
    }
  }

  /** Returns the line of figures. */
  String measure() throws Exception {
    System.out.printf("The coordinator's CPU time for a whole query of %,d files:%n", files);
    double lookUp =
        millis(
            "a look-up",
            () -> {
              int id = ThreadLocalRandom.current().nextInt(files);
              checkState(sql.number("SELECT c1 FROM wide WHERE id = " + id) == id + 1);
            });
    double limit = millis("LIMIT 1", oneRow("SELECT * FROM wide LIMIT 1"));
    double filtered =
        millis("LIMIT 1 with a filter", oneRow("SELECT * FROM wide WHERE c1 > 5 LIMIT 1"));
    return "CPU at %,d files: a look-up %.0f ms, a LIMIT %.0f ms, with a filter %.0f ms (target 50)"
        .formatted(files, lookUp, limit, filtered);
  }

  private Timings.Work oneRow(String query) {
    return () -> checkState(sql.rows(query).size() == 1);
  }

  private double millis(String name, Timings.Work query) throws Exception {
    for (int i = 0; i < WARM_UPS; i++) {
      query.run();
    }

    var cpu = new Timings(name);
    for (int round = 1; round <= ROUNDS; round++) {
      sql.run("INSERT INTO wide (id, part) VALUES (-1, %d)".formatted(-round));
      long before = cpuNanos();
      for (int i = 0; i < QUERIES_PER_ROUND; i++) {
        query.run();
      }
      cpu.add((cpuNanos() - before) / 1e9 / QUERIES_PER_ROUND);
    }
    cpu.print();
    return cpu.percentile(50) * 1e3;
  }

  private long cpuNanos() {
    return coordinator.info().totalCpuDuration().orElseThrow().toNanos();
  }
}
