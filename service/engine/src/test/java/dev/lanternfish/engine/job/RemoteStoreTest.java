package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a query waits for where the store is S3. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemoteStoreTest {
  private final InMemoryStore store = new InMemoryStore();
  private volatile CompletableFuture<?> catalogAnswers = CompletableFuture.completedFuture(null);
  private final ScriptedCoordinator node = new ScriptedCoordinator("node", asS3());
  private final ScriptedCoordinator other = new ScriptedCoordinator("other", asS3());
  private final LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test");

  private ObjectStore asS3() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("isRemote")) {
                return true;
              }
              if (arguments != null && String.valueOf(arguments[0]).startsWith("catalog/")) {
                catalogAnswers.join();
              }
              return method.invoke(store, arguments);
            });
  }

  @AfterEach
  void stop() {
    catalogAnswers.complete(null);
    session.close();
    node.close();
    other.close();
  }

  @Test
  void aQueryThatNamesNothingDoesNotReadTheCatalog() throws Exception {
    catalogAnswers = new CompletableFuture<>();
    for (String sql :
        List.of("SELECT 1", "SELECT version(), now(), upper('a')", "VALUES (1), (2)")) {
      var simple = session.run(sql, 10);
      node.endNextPlan();
      assertThat(simple.join().error()).isNull();

      var prepared = CompletableFuture.supplyAsync(() -> session.query(sql));
      node.endNextPlan();
      assertThat(prepared).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void aQueryThatNeedsANameOrARightReadsTheCatalog() {
    session.query("SET statement_timeout = 200");
    catalogAnswers = new CompletableFuture<>();
    for (String sql :
        List.of(
            "SELECT * FROM made_elsewhere",
            "SELECT made_elsewhere(1)",
            "SELECT ai_complete('a')",
            "SELECT current_schema()",
            "SELECT 'pg_class'::regclass",
            "SELECT * FROM pg_class",
            "SELECT * FROM read_csv('absent.csv')",
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")) {
      assertThat(session.run(sql, 10).join().error()).as(sql).hasMessageContaining("timeout");
      assertThat(node.hasStartedAPlan()).as(sql).isFalse();
    }
  }

  @Test
  void theNextStatementOfTheTransactionSeesWhatOthersCommitted() throws Exception {
    other.run("CREATE TABLE made_elsewhere (n int)");
    var script =
        session.run("BEGIN; SELECT 1; SAVEPOINT step; DROP TABLE made_elsewhere; COMMIT", 10);
    node.endNextPlan();
    assertThat(script.join().error()).isNull();
  }

  @Test
  void theStartRecordIsWrittenBesideTheCatalogsReadAndAgainIfItsGuessWasWrong() throws Exception {
    node.run("CREATE TABLE first_source (n int)");
    node.run("CREATE TABLE second_source (n int)");
    node.run("CREATE VIEW shown AS SELECT n FROM first_source");
    other.run("CREATE OR REPLACE VIEW shown AS SELECT n FROM second_source");
    catalogAnswers = new CompletableFuture<>();

    var read = session.run("SELECT * FROM shown", 10);
    await().until(() -> keptRecords().contains("first_source"));
    catalogAnswers.complete(null);
    node.endNextPlan();

    assertThat(read.join().error()).isNull();
    assertThat(keptRecords()).contains("second_source");
  }

  private String keptRecords() {
    return store.list("audit/").stream()
        .flatMap(file -> store.get(file.key()).stream())
        .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
        .collect(Collectors.joining());
  }
}
