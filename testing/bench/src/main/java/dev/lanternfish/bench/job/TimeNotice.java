package dev.lanternfish.bench.job;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.joining;

import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads the notices of {@code SET report_time = on}, and sums them up. */
final class TimeNotice {
  /** The network, the client's own delays, and the wait to be read. */
  private static final String OUTSIDE = "outside";

  private static final Pattern STEP = Pattern.compile("[:,] ([a-z_]+) (\\d+)");
  private static final double LEAST_SHOWN_SECONDS = 0.005;

  private TimeNotice() {}

  /** Earlier releases lack the setting, and all their time counts as outside. */
  static Sql askFor(Sql sql) throws SQLException {
    try {
      sql.run("SET report_time = on");
    } catch (SQLException e) {
      if (!"42704".equals(e.getSQLState())) {
        sql.close();
        throw e;
      }
    }
    return sql;
  }

  /** Adds the seconds of each step, if it is such a notice. */
  static void add(String notice, Map<String, Double> seconds) {
    if (notice.startsWith("time: ")) {
      STEP.matcher(notice)
          .results()
          .forEach(
              step ->
                  seconds.merge(step.group(1), Long.parseLong(step.group(2)) / 1e3, Double::sum));
    }
  }

  /** The mean seconds of each step, the longest first. */
  static String mean(List<Analysts.Query> queries) {
    Map<String, Double> sums = new HashMap<>();
    for (Analysts.Query query : queries) {
      sums.merge(OUTSIDE, query.seconds(), Double::sum);
      query
          .steps()
          .forEach(
              (step, seconds) -> {
                sums.merge(step, seconds, Double::sum);
                sums.merge(OUTSIDE, -seconds, Double::sum);
              });
    }
    return sums.entrySet().stream()
        .filter(step -> step.getValue() / queries.size() >= LEAST_SHOWN_SECONDS)
        .sorted(comparingDouble(step -> -step.getValue()))
        .map(step -> "%s %.2f".formatted(step.getKey(), step.getValue() / queries.size()))
        .collect(joining(", "));
  }
}
