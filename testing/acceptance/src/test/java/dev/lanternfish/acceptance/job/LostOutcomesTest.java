package dev.lanternfish.acceptance.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.quota.ScriptedGateway;
import dev.lanternfish.acceptance.quota.ScriptedGateway.Reply;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A job whose plan runs one predicate twice, while the first run's answers lose all their copies.
 */
@Timeout(240)
class LostOutcomesTest {
  private static final String ACCEPTED = "ai_complete(body, model => 'fickle') = 'yes'";

  /** It counts three for every note. Its calls stall, which holds the job between the two runs. */
  private static final String TEAMS =
      "(SELECT count(ai_summarize(name, model => 'small')) FROM teams WHERE 500 / id > t.id)";

  private final AtomicBoolean acceptsAll = new AtomicBoolean();

  @AutoClose
  private final ScriptedGateway fickle =
      new ScriptedGateway(
          request ->
              Reply.answer(
                  acceptsAll.get() || request.body().toString().contains("note 7") ? "yes" : "no",
                  1));

  @AutoClose private final TestCluster cluster = TestCluster.start(2, 1).withModels(1000);
  @AutoClose private final Sql sql = cluster.connect();

  LostOutcomesTest() throws Exception {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, CASE WHEN %s THEN %s END AS n FROM notes t",
        "SELECT * FROM (SELECT id, %2$s AS n FROM notes t WHERE %1$s) counted WHERE n < 9"
      })
  void aSubqueryFindsItsRowsThoughAllWorkersAreLostWithTheirDisks(String query) throws Exception {
    sql.run("CREATE GATEWAY fickle WITH (url = '%s')".formatted(fickle.url()));
    sql.run(
        """
        CREATE MODEL fickle WITH (gateway = 'fickle');
        CREATE TABLE notes AS SELECT id, 'note ' || id AS body FROM generate_series(1, 20) id;
        CREATE TABLE teams AS SELECT id, 'team ' || id AS name FROM generate_series(1, 3) id""");
    // A file in their folder's place keeps answers out of the store.
    Path obstacle = Files.createFile(cluster.dir().resolve("store/answers"));
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run("SUBMIT JOB counts AS CREATE TABLE counts AS " + query.formatted(ACCEPTED, TEAMS));
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                cluster.gateway().stats().inFlight > 0
                    || sql.number(
                            "SELECT count(*) FROM system.jobs WHERE waiting_for LIKE '%uploaded%'")
                        > 0);

    for (LocalNode worker : cluster.nodes().nodes(Role.WORKER)) {
      worker.kill();
    }
    for (LocalNode worker : cluster.nodes().nodes(Role.WORKER)) {
      MoreFiles.deleteRecursively(worker.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    Files.delete(obstacle);
    acceptsAll.set(true);
    cluster.gateway().configure(Map.of("stalled", false));
    cluster.nodes().up();
    sql.run("WAIT FOR JOB counts");

    assertThat(sql.rows("SELECT DISTINCT n FROM counts WHERE n IS NOT NULL"))
        .containsExactly(List.of("3"));
    // Note 7 is accepted whenever it is asked about, and a CASE drops no row.
    assertThat(sql.rows("SELECT n FROM counts WHERE id = 7")).containsExactly(List.of("3"));
    if (query.contains("CASE")) {
      assertThat(sql.rows("SELECT count(*), count(DISTINCT id) FROM counts"))
          .containsExactly(List.of("20", "20"));
    }
  }
}
