package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * What the refresh of a view of rows, and of one of conversations, writes after scattered changes.
 */
@Command(name = "refresh", description = "Measure what a refresh writes after scattered edits.")
public final class RefreshBench implements Callable<Integer> {
  private static final Map<String, String> VIEWS =
      ImmutableMap.of(
          "by_row", "SELECT id, reference, ai_summarize(body) AS gist FROM tickets",
          "by_conversation",
              "SELECT conversation AS id, min(reference) AS reference, ai_summarize(string_agg(body, ' ' ORDER BY id)) AS gist FROM tickets GROUP BY 1");

  @Option(names = "--rows", description = "Tickets in the table, four to a conversation.")
  long rows = 40_000_000;

  @Option(names = "--edits")
  int edits = 1000;

  @Option(names = "--workers")
  int workers = 4;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (var scratch = new ScratchCluster();
        var gateway = PipelineBench.startGateway();
        var sql = new Sql(scratch.start(workers, 1).connect(0))) {
      PipelineBench.defineModel(sql, gateway);
      sql.run("SET model_hedging = 'off'");
      // Merges in the background would count as the refresh's bytes.
      sql.run(
          "CREATE TABLE tickets WITH (auto_optimize = 'off') AS SELECT id, id / 4 AS conversation, left(md5(id::text), 12) AS reference, 'ticket ' || id %% 20000 AS body FROM generate_series(0::bigint, %d) AS id"
              .formatted(rows - 1));
      var meter =
          new Meter(sql, gateway.client(), new DirectoryStore(scratch.dir().resolve("store")));
      Map<String, Long> sizes = new HashMap<>();
      for (var view : VIEWS.entrySet()) {
        sizes.put(
            view.getKey(),
            meter.bytesOf(
                "CREATE MATERIALIZED VIEW %s AS %s".formatted(view.getKey(), view.getValue()),
                "create " + view.getKey()));
      }
      long gap = rows / edits;
      String edit = "UPDATE tickets SET body = 'edited ' || id WHERE id % " + gap + " = ";
      Map<String, List<String>> changes =
          ImmutableMap.of(
              "edits", List.of(edit + 1),
              "inserts",
                  List.of(
                      "INSERT INTO tickets SELECT -id, conversation, reference, 'reply ' || id FROM tickets WHERE id % "
                          + gap
                          + " = 5"),
              "deletes", List.of("DELETE FROM tickets WHERE id % " + gap + " = 9"),
              "edits and OPTIMIZE", List.of(edit + 13, "OPTIMIZE tickets"));
      double worst = 0;
      for (var change : changes.entrySet()) {
        for (String statement : change.getValue()) {
          sql.run(statement);
        }
        for (var view : new TreeMap<>(sizes).entrySet()) {
          long bytes =
              meter.bytesOf(
                  "REFRESH MATERIALIZED VIEW " + view.getKey(),
                  view.getKey() + " after " + change.getKey());
          worst = Math.max(worst, 100.0 * bytes / view.getValue());
        }
      }
      String digest = "SELECT count(*), sum(hashtext(concat(id, reference, gist))) FROM (%s) v";
      for (var view : VIEWS.entrySet()) {
        checkState(
            sql.rows(digest.formatted("TABLE " + view.getKey()))
                .equals(sql.rows(digest.formatted(view.getValue()))),
            "%s differs from its query",
            view.getKey());
      }
      System.out.printf("a refresh wrote at most %.3f%% of its view's bytes%n", worst);
    }
    return 0;
  }

  private record Meter(Sql sql, FakeModelClient gateway, ObjectStore store) {
    /** The size of the files that a statement leaves among the tables and the views' records. */
    long bytesOf(String statement, String name) throws SQLException {
      Set<ObjectStore.Listed> before = files();
      gateway.reset();
      long start = System.nanoTime();
      sql.run(statement);
      double seconds = (System.nanoTime() - start) / 1e9;
      long bytes =
          Sets.difference(files(), before).stream().mapToLong(ObjectStore.Listed::size).sum();
      System.out.printf(
          "%s: %.2f s, %,d calls, %,d bytes%n", name, seconds, gateway.stats().arrivals, bytes);
      return bytes;
    }

    private Set<ObjectStore.Listed> files() {
      return Stream.of("tables/", "views/")
          .flatMap(folder -> store.list(folder).stream())
          .collect(Collectors.toSet());
    }
  }
}
