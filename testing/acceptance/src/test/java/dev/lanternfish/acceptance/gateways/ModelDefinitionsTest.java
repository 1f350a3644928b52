package dev.lanternfish.acceptance.gateways;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What CREATE, ALTER and DROP of gateways and models do to calls and to stored answers. */
class ModelDefinitionsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(1000);

  @AutoClose
  private final FakeModel other = FakeModel.start(Map.of("median", "5ms", "tail_share", 0));

  @AutoClose private final Sql sql = cluster.connect();

  ModelDefinitionsTest() throws Exception {}

  @Test
  void answersSurviveEveryChangeOfTransport() throws Exception {
    sql.run("CREATE GATEWAY second WITH (url = '%s')".formatted(other.url()));
    sql.run("CREATE MODEL moving WITH (gateway = 'main')");
    assertThat(ask("moving")).isEqualTo(200);

    for (String change :
        List.of(
            "MODEL moving SET (max_output_tokens = 4000, input_price = 2)",
            "MODEL moving SET (structured_output = 'prompt', system_message = 'off')",
            "MODEL moving RESET (structured_output)",
            "MODEL moving SET (gateway = 'second')",
            "GATEWAY second SET (url = '%s/')".formatted(other.url()))) {
      assertThat(notice("ALTER " + change)).contains("kept");
      assertThat(ask("moving")).as(change).isZero();
    }

    for (String change :
        List.of("name = 'x'", "temperature = 'unset'", "parameters = '{\"top_p\": 1, \"a\": 2}'")) {
      assertThat(notice("ALTER MODEL moving SET (" + change + ")")).contains("afresh");
      assertThat(ask("moving")).as(change).isEqualTo(200);
    }
    assertThat(notice("ALTER MODEL moving SET (parameters = '{\"a\":2,\"top_p\":1}')"))
        .contains("kept");
    assertThat(ask("moving")).isZero();
  }

  /** The gateways are never committed, so no node can connect to them. */
  @Test
  void aPlainUrlOffLoopbackGetsANotice() throws Exception {
    Map<String, Boolean> isExposed =
        Map.of(
            "http://gateway.invalid/v1", true,
            "http://192.0.2.1/v1", true,
            "https://gateway.invalid/v1", false,
            "http://localhost:1/v1", false,
            "http://127.0.0.2:1/v1", false,
            "http://[::1]:1/v1", false);
    for (var url : isExposed.entrySet()) {
      sql.run("BEGIN");
      try {
        String notice = notice("CREATE GATEWAY unused WITH (url = '%s')".formatted(url.getKey()));
        assertThat(notice.contains("unencrypted")).as(url.getKey()).isEqualTo(url.getValue());
      } finally {
        sql.run("ROLLBACK");
      }
    }
  }

  @Test
  void aModelThatRefusesTemperatureStillShares() throws Exception {
    other.client().configure(Map.of("reject_parameter", "temperature"));
    sql.run("CREATE GATEWAY strict WITH (url = '%s')".formatted(other.url()));
    sql.run("CREATE MODEL thinker WITH (gateway = 'strict')");
    String query =
        "SELECT count(ai_sentiment('text ' || i % 5, model => 'thinker'))"
            + " FROM generate_series(1, 200) i";
    assertThatThrownBy(() -> sql.run(query)).hasMessageContaining("temperature = 'unset'");

    sql.run("ALTER MODEL thinker SET (temperature = 'unset')");

    assertThat(sql.number(query)).isEqualTo(200);
    assertThat(other.client().stats().answered).isEqualTo(5);
  }

  @Test
  void droppingTheDefaultLeavesNone() throws Exception {
    String defaults = "SELECT name FROM system.models WHERE is_default AND kind = 'embedding'";
    sql.run("CREATE MODEL cheap WITH (gateway = 'main', kind = 'embedding')");
    assertThat(sql.rows(defaults)).containsExactly(List.of("vectors"));
    sql.run("ALTER MODEL cheap SET DEFAULT");
    assertThat(sql.rows(defaults)).containsExactly(List.of("cheap"));
    sql.run("CREATE VIEW unnamed AS SELECT ai_embed('a')");
    sql.run("CREATE VIEW named AS SELECT ai_embed('a', MODEL=>'cheap')");

    assertThatThrownBy(() -> sql.run("DROP MODEL cheap")).hasMessageContaining("view named");
    sql.run("DROP VIEW named");
    assertThat(notice("DROP MODEL cheap")).contains("SET DEFAULT");
    sql.run("CREATE MODEL dear WITH (gateway = 'main', kind = 'embedding')");

    assertThat(sql.rows(defaults)).isEmpty();
    assertThatThrownBy(() -> sql.run("TABLE unnamed")).hasMessageContaining("SET DEFAULT");
    assertThat(sql.rows("SELECT name FROM system.models WHERE is_default"))
        .containsExactly(List.of("small"));
  }

  @Test
  void droppingAModelStopsItsJobAndLeavesNoRecordOfItsVectors() throws Exception {
    sql.run(
        "CREATE GATEWAY slow WITH (url = '%s', requests_per_second = 5)".formatted(other.url()));
    sql.run("CREATE MODEL doomed WITH (gateway = 'slow')");
    sql.run(
        "SUBMIT JOB doomed AS CREATE TABLE doomed AS"
            + " SELECT ai_summarize('t' || i, model => 'doomed') FROM generate_series(1, 300) i");
    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> other.client().stats().arrivals > 0);
    sql.run("DROP MODEL doomed");
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB doomed")).hasMessageContaining("was dropped");

    long before = vectorSpacesOnceErased();
    sql.run("BEGIN");
    sql.run("CREATE TABLE embedded (v real[])");
    sql.run("CREATE MODEL brief WITH (gateway = 'main', kind = 'embedding')");
    sql.run("INSERT INTO embedded SELECT ai_embed('a', model => 'brief')");
    assertThat(vectorSpaces()).isEqualTo(before + 1);
    sql.run("DROP MODEL brief");
    sql.run("COMMIT");
    assertThat(vectorSpacesOnceErased()).isEqualTo(before);
    assertThat(sql.number("SELECT count(v) FROM embedded")).isEqualTo(1);
  }

  @Test
  void droppingAModelErasesWhatViewsKeptAndItsSuccessorKeepsAgain() throws Exception {
    long before = vectorSpacesOnceErased();
    for (int life = 0; life < 2; life++) {
      sql.run("CREATE MODEL viewed WITH (gateway = 'main', kind = 'embedding')");
      sql.run("CREATE TABLE texts AS SELECT 'a' AS body");
      long arrivals = arrivals();
      sql.run(
          "CREATE MATERIALIZED VIEW kept AS SELECT ai_embed(body, model => 'viewed') AS v FROM texts");
      assertThat(arrivals()).isGreaterThan(arrivals);

      arrivals = arrivals();
      sql.run("CLEAR MODEL CACHE FOR MODEL viewed; INSERT INTO texts VALUES ('a')");
      sql.run("REFRESH MATERIALIZED VIEW kept");
      assertThat(sql.number("SELECT count(v) FROM kept")).isEqualTo(2);
      assertThat(arrivals()).isEqualTo(arrivals);

      sql.run("DROP MATERIALIZED VIEW kept; DROP TABLE texts; DROP MODEL viewed");
      assertThat(vectorSpacesOnceErased()).isEqualTo(before);
    }
  }

  @Test
  void aViewKeepsTheAnswerOfAConstantCallUntilItsModelIsDropped() throws Exception {
    String create = "CREATE MATERIALIZED VIEW fixed AS SELECT ai_embed('a', model => 'once') AS v";
    long before = vectorSpacesOnceErased();
    for (int life = 0; life < 2; life++) {
      sql.run("CREATE MODEL once WITH (gateway = 'main', kind = 'embedding')");
      assertThat(requestsOf(create)).isPositive();

      sql.run("CLEAR MODEL CACHE FOR MODEL once");
      assertThat(requestsOf("REFRESH MATERIALIZED VIEW fixed")).isZero();
      sql.run("DROP MATERIALIZED VIEW fixed");
      assertThat(requestsOf(create)).as("a new view after a clear").isPositive();
      sql.run("DROP MATERIALIZED VIEW fixed");
      assertThat(requestsOf(create)).as("a new view with no clear").isZero();
      assertThat(sql.number("SELECT count(v) FROM fixed")).isEqualTo(1);

      sql.run("DROP MATERIALIZED VIEW fixed; DROP MODEL once");
      assertThat(vectorSpacesOnceErased()).isEqualTo(before);
    }
  }

  private long vectorSpacesOnceErased() throws Exception {
    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> sql.number("SELECT count(*) FROM system.erasures") == 0);
    return vectorSpaces();
  }

  private long requestsOf(String statement) throws Exception {
    long before = arrivals();
    sql.run(statement);
    return arrivals() - before;
  }

  @Test
  void aKeyFileIsReadAgain() throws Exception {
    Path file = cluster.dir().resolve("key");
    sql.run(
        "CREATE GATEWAY keyed WITH (url = '%s', api_key_file = '%s')".formatted(other.url(), file));
    sql.run("CREATE MODEL keyed WITH (gateway = 'keyed')");
    for (String key : List.of("first", "second")) {
      other.client().configure(Map.of("api_key", key));
      Files.writeString(file, key + "\r\n");
      String query = "SELECT count(ai_complete('%s', model => 'keyed'))".formatted(key);
      Awaitility.await().ignoreExceptions().until(() -> sql.number(query) == 1);
    }
  }

  @Test
  void aNewUrlForgetsTheRoundTripThatWasVouchedFor() throws Exception {
    String trip = "SELECT min_round_trip FROM system.gateways WHERE name = 'far'";
    sql.run("CREATE GATEWAY far WITH (url = '%s', min_round_trip = '80ms')".formatted(other.url()));
    sql.run("ALTER GATEWAY far SET (timeout = '9s')");
    assertThat(sql.rows(trip)).containsExactly(List.of("80ms"));

    sql.run("ALTER GATEWAY far SET (url = '%s/')".formatted(other.url()));

    assertThat(sql.rows(trip)).containsExactly(List.of("0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          MODEL small SET (parameters = '[1]')                       | expected a JSON object
          MODEL small SET (parameters = '{"stream": true}')          | "stream" themselves
          MODEL small SET (fallback_gateway = 'main')                | must differ
          MODEL small SET (fallback_gateway = 'nowhere')             | does not exist
          MODEL vectors SET (system_message = 'off')                 | does not apply
          GATEWAY main SET (token_counting = 'cap')                  | prompt_plus_cap or larger
          GATEWAY main SET (headers_env = 'api-key: 123')            | not a key
          GATEWAY main SET (api_key_file = 'sk-123')                 | absolute path
          GATEWAY main SET (api_key_file = '/k', api_key_env = 'K')  | not both
          """)
  void aBadOptionIsNamed(String change, String message) {
    assertThatThrownBy(() -> sql.run("ALTER " + change)).hasMessageContaining(message);
  }

  /** The requests that two questions about a hundred texts cause. */
  private long ask(String model) throws SQLException {
    sql.run("SET model_hedging = 'off'");
    long before = arrivals();
    sql.run(
        """
        SELECT count(ai_summarize('t' || i, model => '%1$s')),
          count(ai_classify('t' || i, ARRAY['a', 'b'], model => '%1$s'))
        FROM generate_series(1, 100) i
        """
            .formatted(model));
    return arrivals() - before;
  }

  private static long vectorSpaces() throws IOException {
    Path folder = Files.createDirectories(cluster.dir().resolve("store/vector-spaces"));
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).count();
    }
  }

  private long arrivals() {
    return cluster.gateway().stats().arrivals + other.client().stats().arrivals;
  }

  private String notice(String command) throws SQLException {
    try (Statement statement = sql.connection().createStatement()) {
      statement.execute(command);
      return String.valueOf(statement.getWarnings());
    }
  }
}
