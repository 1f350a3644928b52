package dev.lanternfish.bench.sql;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.DoubleMath;
import com.google.common.math.Quantiles;
import dev.lanternfish.cli.demo.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The median times and mean CPU times of one query on two engines, whose answers always agreed. */
record Timing(
    double lanternfishMillis, double otherMillis, long nodesCpuMillis, long ownCpuMillis) {
  /** DuckDB averages and divides decimals as doubles. */
  private static final double TOLERANCE = 1e-9;

  /** The engines take turns. The first {@code warmups} rounds are not timed. */
  static Timing of(Engines engines, Sql other, String query, int warmups, int runs)
      throws SQLException {
    List<Double> ours = new ArrayList<>();
    List<Double> theirs = new ArrayList<>();
    List<ProcessHandle> self = List.of(ProcessHandle.current());
    long nodesCpu = 0;
    long ownCpu = 0;
    for (int round = 0; round < warmups + runs; round++) {
      if (round == warmups) {
        nodesCpu = cpuMillis(engines.nodes);
        ownCpu = cpuMillis(self);
      }
      List<@Nullable Object> actual = run(engines.lanternfish, query, ours);
      List<@Nullable Object> expected = run(other, query, theirs);
      checkState(
          actual.size() == expected.size()
              && IntStream.range(0, actual.size())
                  .allMatch(i -> agree(actual.get(i), expected.get(i))),
          "the answers differ: %s",
          query);
    }
    return new Timing(
        Quantiles.median().compute(ours.subList(warmups, ours.size())),
        Quantiles.median().compute(theirs.subList(warmups, theirs.size())),
        (cpuMillis(engines.nodes) - nodesCpu) / runs,
        (cpuMillis(self) - ownCpu) / runs);
  }

  static long cpuMillis(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(each -> each.info().totalCpuDuration().orElseThrow().toMillis())
        .sum();
  }

  /** For a query that was timed beside DuckDB, which runs in this process. */
  void print(String name) {
    System.out.printf(
        "%-13s %5.0f ms, DuckDB %5.0f ms %5.2fx; CPU %5d ms, DuckDB %5d ms%n",
        name, lanternfishMillis, otherMillis, ratio(), nodesCpuMillis, ownCpuMillis);
  }

  double ratio() {
    return lanternfishMillis / otherMillis;
  }

  /** All the values, row after row. */
  private static List<@Nullable Object> run(Sql engine, String query, List<Double> millis)
      throws SQLException {
    long start = System.nanoTime();
    List<@Nullable Object> values = new ArrayList<>();
    try (Statement statement = engine.connection().createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      int columns = rows.getMetaData().getColumnCount();
      while (rows.next()) {
        for (int column = 1; column <= columns; column++) {
          values.add(rows.getObject(column));
        }
      }
    }
    millis.add((System.nanoTime() - start) / 1e6);
    return values;
  }

  private static boolean agree(@Nullable Object actual, @Nullable Object expected) {
    return actual instanceof Number a && expected instanceof Number b
        ? DoubleMath.fuzzyEquals(
            a.doubleValue(), b.doubleValue(), Math.abs(b.doubleValue()) * TOLERANCE)
        : Objects.toString(actual).equals(Objects.toString(expected));
  }
}
