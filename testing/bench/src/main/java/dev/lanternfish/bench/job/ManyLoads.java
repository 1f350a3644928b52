package dev.lanternfish.bench.job;

import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Fills the table by many statements, so that it has as many files as years of loads leave. */
final class ManyLoads {
  private static final int AT_ONCE = 6;

  private ManyLoads() {}

  static void run(Rig rig, String folder, int files) throws InterruptedException, SQLException {
    List<Callable<Boolean>> loads =
        IntStream.range(0, Math.ceilDiv(files, 10))
            .mapToObj(ten -> "%s/tickets-%04d?.parquet".formatted(folder, ten))
            .<Callable<Boolean>>map(pattern -> () -> load(rig, pattern))
            .toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (var load : threads.invokeAll(loads)) {
        load.get();
      }
    } catch (ExecutionException e) {
      throw new SQLException("a load failed", e.getCause());
    }
  }

  private static boolean load(Rig rig, String pattern) throws SQLException {
    try (Sql sql = rig.connectToAny()) {
      sql.run("INSERT INTO tickets SELECT * FROM read_parquet(%s)".formatted(Sql.literal(pattern)));
      return true;
    }
  }
}
