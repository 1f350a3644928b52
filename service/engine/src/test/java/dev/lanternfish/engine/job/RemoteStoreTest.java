package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.session.CollectingClient;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.pgwire.Authenticator;
import dev.lanternfish.pgwire.Format;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a query waits for where the store is S3. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemoteStoreTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final InMemoryStore store = new InMemoryStore();
  private volatile CompletableFuture<?> catalogAnswers = CompletableFuture.completedFuture(null);
  private final ScriptedCoordinator node = new ScriptedCoordinator("node", asS3());
  private final ScriptedCoordinator other = new ScriptedCoordinator("other", asS3());
  private final LocalSession session = node.coordinator.openLocal(Bootstrap.ADMINISTRATOR, "test");

  private ObjectStore asS3() {
    return asS3(() -> catalogAnswers.join());
  }

  private ObjectStore asS3(Runnable beforeCatalog) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("isRemote")) {
                return true;
              }
              if (arguments != null && String.valueOf(arguments[0]).startsWith("catalog/")) {
                beforeCatalog.run();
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
  void aHolderThatAloneLosesTheStoreClaimsNoJobThoughItReadsThroughItsLeader() throws Exception {
    var cut = new AtomicBoolean();
    Runnable refuseIfCut =
        () -> {
          if (cut.get()) {
            throw StoreException.unclear("the connection was reset", null);
          }
        };
    try (var holder = new ScriptedCoordinator("holder", asS3(refuseIfCut))) {
      node.lead(holder);
      holder.coordinator.start("password");
      holder.run("SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT generate_series(1, 9)");
      var _ = holder.nextPlan();
      await().atMost(PATIENCE).until(() -> node.claimsOf(holder).size() == 1);
      try {
        cut.set(true);
        await().atMost(PATIENCE).until(() -> node.claimsOf(holder).isEmpty());
      } finally {
        cut.set(false);
      }
      await().atMost(PATIENCE).until(() -> node.claimsOf(holder).size() == 1);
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

  @Test
  void theRecordOfAQueryThatArrivesWithItsExecuteIsWrittenBesideTheReadOfItsParse()
      throws Exception {
    node.run("CREATE TABLE source (n int)");
    try (Session pipelined = openPipelined()) {
      catalogAnswers = new CompletableFuture<>();
      var read =
          CompletableFuture.runAsync(
              () -> {
                pipelined.prepare("", "SELECT * FROM source", List.of());
                pipelined.bind("", "", List.of(), List.of(Format.TEXT));
                pipelined.execute("", 0);
                pipelined.sync();
              },
              Thread::startVirtualThread);

      await().until(() -> keptRecords().contains("source"));
      assertThat(node.hasStartedAPlan()).isFalse();
      catalogAnswers.complete(null);
      node.endNextPlan();
      read.join();
    }

    assertThat(store.list("audit/")).hasSize(1);
    assertThat(statesOfReads()).containsExactly(QueryInfo.State.FINISHED);
  }

  @Test
  void aQueryThatBeganAtItsParseAndNeverRunsEndsWithOneRecord() {
    node.run("CREATE TABLE source (n int)");
    try (Session pipelined = openPipelined()) {
      pipelined.prepare("", "SELECT * FROM source", List.of());
      pipelined.fail();
      assertThat(statesOfReads()).containsExactly(QueryInfo.State.CANCELLED);

      other.run("DROP TABLE source");
      assertThatThrownBy(() -> pipelined.prepare("", "SELECT * FROM source", List.of()))
          .hasMessageContaining("does not exist");
      pipelined.fail();
    }

    assertThat(statesOfReads())
        .containsExactlyInAnyOrder(QueryInfo.State.CANCELLED, QueryInfo.State.FAILED);
  }

  private Session openPipelined() {
    var client =
        new CollectingClient("test") {
          @Override
          public boolean executeFollows() {
            return true;
          }
        };
    return node.coordinator.open(Bootstrap.ADMINISTRATOR, "lanternfish", Map.of(), client);
  }

  private List<QueryInfo.State> statesOfReads() {
    return node.queries().stream()
        .filter(query -> query.sql().startsWith("SELECT"))
        .map(QueryInfo::state)
        .toList();
  }

  @Test
  void aLoginIsRecordedBesideTheCatalogsReadAndWaitsForBoth() {
    node.run("CREATE USER ana PASSWORD 'the first password'");
    node.lead(other);
    catalogAnswers = new CompletableFuture<>();

    var login =
        CompletableFuture.runAsync(() -> challenge("ana").admit(true), Thread::startVirtualThread);

    await().atMost(Duration.ofSeconds(30)).until(() -> keptRecords().contains("10.0.0.7"));
    assertThat(login).isNotDone();
    catalogAnswers.complete(null);
    login.join();
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER USER ana NOLOGIN, true",
    "DROP USER ana, true",
    "ALTER USER ana PASSWORD 'the second password', true",
    "ALTER USER ana PASSWORD 'the second password', false"
  })
  void aChangeThatNoMemberKnowsOfStillRefusesALogin(String change, boolean proved) {
    node.run("CREATE USER ana PASSWORD 'the first password'");
    node.lead(other);
    catalogAnswers = new CompletableFuture<>();
    try (var stranger = new ScriptedCoordinator("stranger", asS3(() -> {}))) {
      stranger.run(change);
    }

    Authenticator.Challenge challenge = challenge("ana");
    var login =
        CompletableFuture.runAsync(() -> challenge.admit(proved), Thread::startVirtualThread);
    catalogAnswers.complete(null);

    assertThatThrownBy(login::join).hasMessageContaining("try again");
  }

  @Test
  void aPasswordThatAnotherCoordinatorHasJustSetIsTheOneAskedFor() {
    node.run("CREATE USER ana PASSWORD 'the first password'");
    node.lead(other);
    for (int i = 0; i < 5; i++) {
      other.run("ALTER USER ana PASSWORD 'the password number %d'".formatted(i));

      assertThat(challenge("ana").verifier().matches("the password number " + i)).isTrue();
    }
  }

  @Test
  void anUnknownUserIsRefusedLikeAWrongPassword() {
    node.lead(other);
    catalogAnswers = new CompletableFuture<>();
    Authenticator.Challenge challenge = challenge("nobody");
    catalogAnswers.complete(null);

    assertThatThrownBy(() -> challenge.admit(false)).hasMessageContaining("authentication failed");
  }

  private Authenticator.Challenge challenge(String user) {
    return node.coordinator.logins().challenge(user, "10.0.0.7").orElseThrow();
  }

  private String keptRecords() {
    return store.list("audit/").stream()
        .flatMap(file -> store.get(file.key()).stream())
        .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
        .collect(Collectors.joining());
  }
}
