package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** An indexed table of embeddings, and a copy of them here by which searches are checked. */
final class TicketVectors {
  private static final int ROWS = 200_000;
  private static final int NEIGHBOURS = 10;
  private static final double ROUNDING = 1e-5;
  private static final List<float[]> VECTORS =
      IntStream.range(0, ROWS).mapToObj(id -> Answers.to("ticket " + id).embedding()).toList();

  private TicketVectors() {}

  static void create(Sql sql) throws SQLException {
    sql.run("DROP TABLE IF EXISTS ticket_vectors");
    sql.run("DROP MODEL IF EXISTS vectors");
    sql.run(
        "CREATE MODEL vectors WITH (gateway = 'main', kind = 'embedding', name = 'e', share_answers = 'all')");
    sql.run(
        "CREATE TABLE ticket_vectors AS SELECT id, ai_embed('ticket ' || id) AS v FROM generate_series(0, %d) id"
            .formatted(ROWS - 1));
    sql.run("CREATE INDEX ON ticket_vectors USING ivf (v)");
    sql.run("GRANT SELECT ON ticket_vectors TO PUBLIC; GRANT USAGE ON MODEL vectors TO PUBLIC");
  }

  /** Checks each distance and their order, and returns the share of the true neighbours found. */
  static double search(Sql sql, String text, double recall) throws SQLException {
    sql.run("SET vector_recall = " + recall);
    var rows =
        sql.rows(
            "SELECT id, v <=> ai_embed(%s) FROM ticket_vectors ORDER BY 2 LIMIT %d"
                .formatted(Sql.literal(text), NEIGHBOURS));
    checkState(
        rows.size() == NEIGHBOURS && rows.stream().distinct().count() == NEIGHBOURS,
        "a search gave %s",
        rows);
    float[] wanted = Answers.to(text).embedding();
    double[] distances = VECTORS.stream().mapToDouble(vector -> distance(wanted, vector)).toArray();
    double previous = 0;
    int found = 0;
    for (var row : rows) {
      double distance = distances[Integer.parseInt(row.get(0))];
      checkState(
          Math.abs(Double.parseDouble(row.get(1)) - distance) < ROUNDING
              && distance > previous - ROUNDING,
          "a search has a wrong distance or order: %s",
          rows);
      previous = distance;
      found +=
          Arrays.stream(distances).filter(other -> other < distance).count() < NEIGHBOURS ? 1 : 0;
    }
    return (double) found / NEIGHBOURS;
  }

  private static double distance(float[] a, float[] b) {
    return 1 - dot(a, b) / Math.sqrt(dot(a, a) * dot(b, b));
  }

  private static double dot(float[] a, float[] b) {
    double sum = 0;
    for (int i = 0; i < a.length; i++) {
      sum += (double) a[i] * b[i];
    }
    return sum;
  }
}
