package dev.lanternfish.acceptance.calls;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Labelling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A proxy for labels from a table, for many labels, after other calls and for a later batch. */
class EverydayProxyTest {
  private static final int ROWS = 24_000;
  private static final String EXACT = "ai_classify(body, ARRAY['a', 'b', 'c'])";
  private static final Tickets TICKETS =
      new Tickets(ROWS, 5, Tickets.previousMonth(), 1, 0, Tickets.Placement.NATURAL, false, 100);

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(20_000);
  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    cluster.gateway().configure(Map.of("difficulty", 0.01));
    try (Sql admin = cluster.connect()) {
      OvernightJob.load(admin, OvernightJob.writeFiles(TICKETS, cluster.dir().resolve("tickets")));
    }
  }

  @BeforeEach
  void startCold() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = 'off'; CLEAR MODEL CACHE");
    cluster.gateway().reset();
  }

  private static String proxied(String call) {
    return call.substring(0, call.length() - 1) + ", agreement => 0.9)";
  }

  private static String labelling(String call) {
    return "SELECT body, %1$s AS label, ai_source(%1$s) AS source FROM tickets "
        .formatted(proxied(call));
  }

  /** The promise is broken narrowly in one run of twenty, so this looks for a wide miss. */
  private static void assertMostlyRight(List<List<String>> rows, List<String> labels) {
    assertThat(rows)
        .filteredOn(row -> row.get(2).equals("proxy"))
        .hasSizeGreaterThan(rows.size() / 10);
    assertThat(rows)
        .filteredOn(row -> labels.indexOf(row.get(1)) != answer(row.getFirst(), labels.size()))
        .allMatch(row -> row.get(2).equals("proxy"))
        .hasSizeLessThan(rows.size() * 14 / 100);
  }

  private static int answer(String text, int labels) {
    return Labelling.learnable(Answers.to(text), labels, 0.01);
  }

  private static long textsOfTheModel(List<List<String>> rows) {
    return rows.stream()
        .filter(row -> row.get(2).equals("model"))
        .map(List::getFirst)
        .distinct()
        .count();
  }

  @Test
  void manyLabelsFromATableGetAProxyAndTheSampleIsUsedInTheResult() throws Exception {
    sql.run("CREATE TABLE topics AS SELECT g::text AS name FROM generate_series(229, 100, -1) g");
    String call = "ai_classify(body, (SELECT array_agg(name) FROM topics))";

    sql.run("SUBMIT JOB many AS CREATE TABLE many AS " + labelling(call) + "WHERE id < 12000");
    sql.run("WAIT FOR JOB many");

    List<List<String>> rows = sql.rows("TABLE many");
    assertThat(rows).hasSize(12_000);
    assertMostlyRight(rows, IntStream.range(100, 230).mapToObj(String::valueOf).toList());
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(textsOfTheModel(rows));
  }

  @Test
  void aCallAfterAModelsFilterGetsAProxyAndNoRowIsFilteredTwice() throws Exception {
    sql.run("SET model_cache = 'off'");
    List<String> texts = sql.rows("SELECT body FROM tickets").stream().map(List::getFirst).toList();

    List<List<String>> rows = sql.rows(labelling(EXACT) + "WHERE ai_filter(body, 'Late?')");

    assertThat(rows.stream().map(List::getFirst).sorted().toList())
        .isEqualTo(texts.stream().filter(text -> answer(text, 2) == 1).sorted().toList());
    assertMostlyRight(rows, List.of("a", "b", "c"));
    assertThat(
            sql.rows(
                """
                SELECT s.calls FROM system.call_sites s JOIN system.queries USING (query_id)
                WHERE sql LIKE 'SELECT body, %Late?'')' ORDER BY function"""))
        .containsExactly(
            List.of("" + textsOfTheModel(rows)), List.of("" + Set.copyOf(texts).size()));
  }

  @Test
  void aFilterAndTheCallAfterItEachGetAProxy() throws Exception {
    String query = labelling(EXACT) + "WHERE " + proxied("ai_filter(body, 'Late?')");

    List<List<String>> rows = sql.rows(query);

    assertMostlyRight(rows, List.of("a", "b", "c"));
    assertThat(cluster.gateway().stats().arrivals).isLessThan(ROWS * 3 / 4);
    cluster.gateway().reset();
    assertThat(Set.copyOf(sql.rows(query))).isEqualTo(Set.copyOf(rows));
    assertThat(cluster.gateway().stats().arrivals).isZero();
  }

  /**
   * The model's answers to some texts defy their words. The filter's proxy lets those through,
   * except for the ones in its own sample, so the next call must not draw that same sample.
   */
  @Test
  void aPromiseCoversTheRowsThatAnEarlierProxyLetsThroughWrongly() throws Exception {
    List<String> words = IntStream.range(1, 99).mapToObj("w"::repeat).toList();
    String chosen =
        Stream.concat(
                words.stream().filter(word -> answer(word, 2) == 1).limit(8),
                words.stream().filter(word -> answer(word, 2) == 0).limit(2))
            .collect(joining(","));
    sql.run(
        "CREATE TABLE notes AS SELECT ('{%s}'::text[])[1 + mod(i, 10)] || ' ' || i AS body FROM generate_series(1, 20000) i"
            .formatted(chosen));
    cluster.gateway().configure(Map.of("share_drift", 0.08));
    try {
      sql.run(
          """
          CREATE TABLE passed AS
          SELECT body, ai_classify(body, ARRAY['a', 'b', 'c'], agreement => 0.98) AS label
          FROM notes WHERE ai_filter(body, 'Late?', agreement => 0.8, label_agreement => 0.5)""");

      assertThat(sql.number("SELECT count(*) FROM passed WHERE label <> " + EXACT))
          .isLessThan(sql.number("SELECT count(*) FROM passed") * 3 / 100);
    } finally {
      cluster.gateway().configure(Map.of("share_drift", 0));
    }
  }

  @Test
  void aQueryOutlivesTheWorkersThatDrawItsSampleThroughAModelsFilter() throws Exception {
    String rows = " FROM tickets WHERE id < 12000 AND ai_filter(body, 'Late?')";
    var labelled =
        new FutureTask<>(() -> sql.number("SELECT count(" + proxied(EXACT) + ")" + rows));
    Thread.startVirtualThread(labelled);
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> cluster.gateway().stats().arrivals > 7000);

    for (var worker : cluster.nodes().nodes(Role.WORKER)) {
      worker.kill();
    }
    cluster.nodes().up();

    assertThat(labelled.get()).isEqualTo(sql.number("SELECT count(*)" + rows));
  }

  @Test
  void aSmallLaterBatchUsesTheWeightsUnlessItIsTooSmallToTest() throws Exception {
    sql.run("CREATE TABLE bound AS SELECT 21000 AS n");
    sql.run(
        "CREATE TABLE done AS SELECT id, %s FROM tickets WHERE id < (SELECT n FROM bound)"
            .formatted(proxied(EXACT)));
    cluster.gateway().reset();

    List<List<String>> rows = sql.rows(labelling(EXACT) + "WHERE id > (SELECT max(id) FROM done)");

    assertMostlyRight(rows, List.of("a", "b", "c"));
    assertThat(cluster.gateway().stats().arrivals).isLessThan(1500);
    assertThat(sql.rows(labelling(EXACT) + "WHERE id < 8"))
        .hasSize(8)
        .allMatch(row -> row.get(2).equals("model"));
    assertThat(sql.rows(labelling(EXACT) + "WHERE length(body) < 0")).isEmpty();
  }
}
