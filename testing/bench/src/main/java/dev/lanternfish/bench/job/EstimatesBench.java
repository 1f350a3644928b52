package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The calls and time of estimates, or how often their intervals hold the true value. */
@Command(
    name = "estimates",
    description = "Time a share within one point, or measure its coverage.")
public final class EstimatesBench implements Callable<Integer> {
  private static final String ANGRY = "ai_filter(body, 'Is it angry?')";
  private static final String SCORE = "ai_score(body, 'How urgent?')";

  /** The fake model's score of a ticket. Its filter passes those under 20. */
  private static final String TRUE_SCORE =
      IntStream.range(0, 4)
          .mapToObj(
              i ->
                  "(get_byte(sha256(convert_to(body, 'utf8')), %d)::bigint << %d)"
                      .formatted(i, 24 - 8 * i))
          .collect(Collectors.joining(" + ", "((", ") % 100)"));

  /** An estimate, and the exact aggregate that it stands for. */
  private record Case(String name, String estimate, String exact) {}

  @Mixin RigOptions options;

  @Option(names = "--runs", description = "Timed runs of each query, with no answer stored.")
  int runs = 5;

  @Option(
      names = "--coverage",
      description = "Instead, take this many samples. Use about 200,000 rows.")
  int samples;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (Rig rig = new Rig(options);
        Sql sql = rig.connect()) {
      if (samples > 0) {
        cover(sql);
      } else {
        time(rig, sql, "status");
        System.out.printf(
            "one group of %,d rows took a median of %.2f s%n", options.rows, time(rig, sql, null));
      }
    }
    return 0;
  }

  private static String interval(String estimate) {
    return "estimate_low(%1$s) AS low, %1$s AS estimate, estimate_high(%1$s) AS high"
        .formatted(estimate);
  }

  /** Gives the median seconds. */
  private double time(Rig rig, Sql sql, @Nullable String key) throws IOException, SQLException {
    String rows =
        " FROM tickets" + (key == null ? "" : " GROUP BY %1$s ORDER BY %1$s".formatted(key));
    var truth = sql.rows("SELECT avg((" + TRUE_SCORE + " < 20)::int)" + rows);
    double[] seconds = new double[runs];
    for (int run = 0; run < runs; run++) {
      // A new question finds no answer stored.
      String share =
          "estimate_share(ai_filter(body, 'Is it angry? %s %d'), error => 0.01)"
              .formatted(key, run);
      rig.gateway.reset();
      Duration cpu = rig.cpu();
      long start = System.nanoTime();
      var groups = sql.rows("SELECT " + interval(share) + rows);
      seconds[run] = (System.nanoTime() - start) / 1e9;
      var stats = rig.gateway.stats();
      System.out.printf(
          "%d groups: %.2f s, %.1f s of CPU, %,d texts, %,d requests%n",
          groups.size(),
          seconds[run],
          rig.cpu().minus(cpu).toMillis() / 1e3,
          stats.distinctInputs,
          stats.arrivals);
      checkState(groups.size() == truth.size(), "groups are missing");
      for (int i = 0; i < groups.size(); i++) {
        double[] ends = groups.get(i).stream().mapToDouble(Double::parseDouble).toArray();
        double exact = Double.parseDouble(truth.get(i).getFirst());
        checkState(
            ends[2] - ends[0] <= 0.02 && Math.abs(ends[1] - exact) <= 0.025,
            "%s is far from %s",
            groups.get(i),
            exact);
      }
    }
    Arrays.sort(seconds);
    return seconds[runs / 2];
  }

  /**
   * The table is sorted by its answers, and only passing ones are stored. Each sample has draws of
   * its own, since its number is a part of its rows' origin.
   */
  private void cover(Sql sql) throws SQLException {
    sql.run(
        "CREATE TABLE sorted AS SELECT *, %s AS score FROM (SELECT id, left(md5(body), 12) AS body FROM tickets) t ORDER BY score"
            .formatted(TRUE_SCORE));
    sql.run("SELECT count(%s), count(%s) FROM sorted WHERE score < 20".formatted(ANGRY, SCORE));
    List<Case> cases =
        List.of(
            new Case(
                "a share of 20%",
                "estimate_share(%s, error => 0.02)".formatted(ANGRY), "avg((score < 20)::int)"),
            share("50%", "@ < 50"),
            share("0.5%", "@ + id % 2 = 0"),
            share("0.1%", "@ + id % 10 = 0"),
            new Case(
                "a count of 5%",
                "estimate_count(error => 0.02) FILTER (WHERE %s < 5)".formatted(SCORE),
                "count(*) FILTER (WHERE score < 5)"),
            new Case(
                "a relative count of 5%",
                "estimate_count(relative_error => 0.3) FILTER (WHERE %s < 5)".formatted(SCORE),
                "count(*) FILTER (WHERE score < 5)"),
            new Case("an average", "estimate_avg(%s, error => 3)".formatted(SCORE), "avg(score)"));
    String covered =
        cases.stream()
            .map(
                each ->
                    "((SELECT %s FROM sorted) BETWEEN estimate_low(%2$s) AND estimate_high(%2$s))::int"
                        .formatted(each.exact, each.estimate))
            .collect(Collectors.joining(", "));
    var results =
        sql.rows(
            "SELECT %s FROM sorted, generate_series(1, %d) sample GROUP BY sample"
                .formatted(covered, samples));
    double least = 100;
    for (int i = 0; i < cases.size(); i++) {
      int column = i;
      double percent =
          100.0 * results.stream().filter(row -> "1".equals(row.get(column))).count() / samples;
      System.out.printf("%s: %.2f%%%n", cases.get(i).name, percent);
      least = Math.min(least, percent);
    }
    System.out.printf("over %,d samples, the least coverage was %.2f%%%n", samples, least);
  }

  /** The condition has an @ for the score. */
  private static Case share(String size, String condition) {
    return new Case(
        "a share of " + size,
        "estimate_share(%s, error => 0.02)".formatted(condition.replace("@", SCORE)),
        "avg((%s)::int)".formatted(condition.replace("@", "score")));
  }
}
