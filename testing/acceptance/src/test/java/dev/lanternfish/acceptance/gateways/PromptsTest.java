package dev.lanternfish.acceptance.gateways;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.quota.ScriptedGateway;
import dev.lanternfish.acceptance.quota.ScriptedGateway.Reply;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import java.sql.PreparedStatement;
import java.sql.Types;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Typed answers, and the arguments that refine a question. */
class PromptsTest {
  private static final String READ =
      """
      ai_generate(t.body, 'Read this ticket.', choices => '{"topic": ["refund", "other"]}')
        AS x (summary text, topic text, amount numeric(6, 2), due date, items text[], urgent boolean)
      """;

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(5000);

  @AutoClose private final Sql sql = cluster.connect();

  PromptsTest() throws Exception {
    sql.run("SET model_cache = 'off'; SET model_hedging = 'off'");
    cluster.gateway().reset();
  }

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE tickets AS SELECT id, 'ticket ' || id % 500 AS body"
              + " FROM generate_series(1, 1000) id");
    }
  }

  @Test
  void generateGivesTypedColumnsFromOneCallForEachDistinctText() throws Exception {
    sql.run("CREATE TABLE read AS SELECT t.id, x.* FROM tickets t, " + READ);

    Answers expected = Answers.to("ticket 7");
    assertThat(
            sql.rows(
                "SELECT summary, topic, pg_typeof(amount), due, items[1], urgent::text FROM read"
                    + " WHERE id = 507 AND amount >= 0"))
        .containsExactly(
            List.of(
                expected.field("summary"),
                expected.choice(List.of("refund", "other")),
                "numeric",
                expected.date().toString(),
                expected.field("items"),
                "" + expected.yes(20)));
    assertThat(sql.number("SELECT count(due) FROM read")).isEqualTo(1000);
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(500);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT x.* FROM tickets t, %s LIMIT 5                              | 5    | 5
          SELECT x.* FROM tickets t, %s ORDER BY t.id DESC LIMIT 5           | 5    | 5
          SELECT x.* FROM tickets t, %s WHERE t.id <= 9                      | 9    | 9
          SELECT x.* FROM tickets t LEFT JOIN LATERAL %s ON true LIMIT 5     | 5    | 5
          SELECT x.* FROM tickets t CROSS JOIN %s WHERE x.urgent LIMIT 5     | 5    | 120
          SELECT CASE WHEN t.id < 4 THEN x.due END FROM tickets t, %s        | 1000 | 3
          SELECT t.id FROM tickets t, %s                                     | 1000 | 0
          SELECT x.* FROM (SELECT NULL::text AS body) t, %s                  | 1    | 0
          """)
  void generateAsksOnlyAboutTheRowsThatAreNeeded(String query, int rows, int mostCalls)
      throws Exception {
    assertThat(sql.rows(query.formatted(READ))).hasSize(rows);
    assertThat(cluster.gateway().stats().arrivals).isLessThanOrEqualTo(mostCalls);
  }

  @Test
  void labelsGivesAnArrayThatCanBeStoredAndUnnested() throws Exception {
    sql.run(
        """
        CREATE TABLE tagged AS SELECT id, ai_labels(nullif(body, 'ticket 1'), ARRAY(SELECT unnest('{late,rude}'::text[]))) AS tags
        FROM tickets""");

    assertThat(
            sql.rows(
                "SELECT tag, pg_typeof(tags) FROM tagged, unnest(tags) tag WHERE id IN (1, 7)"))
        .containsExactly(List.of(Answers.to("ticket 7").choice(List.of("late", "rude")), "text[]"));
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(499);
  }

  @Test
  void anAnswerThatItsColumnCannotHoldFailsItsRowAlone() throws Exception {
    sql.run("SET model_error_policy = 'null'");
    long fitting =
        (long)
            sql.number(
                "SELECT count(*) FROM tickets WHERE ai_score(body, 'Is it urgent?') BETWEEN 0 AND 9");

    assertThat(
            sql.rows(
                "SELECT count(*), count(n) FROM tickets, ai_generate(body, 'Count.') AS x (n numeric(2, 1))"))
        .containsExactly(List.of("1000", "" + fitting));
    assertThat(fitting).isBetween(1L, 999L);
  }

  /** The last column is empty where the type cannot hold the number. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          smallint        | -32767                 | -32767
          smallint        | -32768                 | -32768
          smallint        | -32769                 |
          smallint        | 32768                  |
          bigint          | -9223372036854775808   | -9223372036854775808
          float8          | 6.02e40                | 6.02e+40
          float8          | 1.2345678901234567e-25 | 1.2345678901234566e-25
          real            | 6.02e40                |
          numeric(38, 37) | 9                      | 9.0000000000000000000000000000000000000
          numeric(38, 37) | 12                     |
          """)
  void generateFailsARowOnlyIfItsNumberIsOutsideItsType(String type, String number, String shown)
      throws Exception {
    try (var gateway = new ScriptedGateway(_ -> Reply.answer("{\"n\": %s}".formatted(number), 9))) {
      sql.run("CREATE GATEWAY numbers WITH (url = '%s')".formatted(gateway.url()));
      sql.run("CREATE MODEL counter WITH (gateway = 'numbers'); SET model_error_policy = 'null'");

      assertThat(
              sql.rows(
                  "SELECT n FROM ai_generate('text', 'Count.', model => 'counter') AS x (n %s)"
                      .formatted(type)))
          .containsExactly(Collections.singletonList(shown));
    } finally {
      sql.run("DROP MODEL IF EXISTS counter; DROP GATEWAY IF EXISTS numbers");
    }
  }

  @Test
  void aListOfExamplesThatHasNoTypeIsRefused() throws Exception {
    String query = "SELECT ai_summarize('a', examples => %s)";

    assertThatThrownBy(() -> sql.run(query.formatted("'{one,two}'")))
        .hasMessageContaining("text[]");
    try (PreparedStatement listed = sql.connection().prepareStatement(query.formatted("?"))) {
      listed.setObject(1, "{one,two}", Types.OTHER);
      assertThatThrownBy(listed::execute).hasMessageContaining("text[]");
    }
    for (String clear :
        List.of("'{one,two}'::text", "'{one,two}'::text[]", "'{\"a\": 1, \"b\": 2}'")) {
      sql.run(query.formatted(clear));
    }

    assertThat(cluster.gateway().stats().arrivals).isEqualTo(3);
  }

  @Test
  void aSampleOfAConstantIsOneArgument() throws Exception {
    sql.run(
        """
        CREATE MODEL argument WITH (gateway = 'main', temperature = 1);
        CREATE FUNCTION values_of(x text) RETURNS bigint
          RETURN (SELECT count(DISTINCT x || id * 0) FROM tickets WHERE id <= 5)
        """);

    sql.run("SELECT values_of(ai_complete('a', model => 'argument'))");

    assertThat(cluster.gateway().stats().arrivals).isEqualTo(1);
  }

  @Test
  void aSchemaGivesNestedJson() throws Exception {
    Answers expected = Answers.to("a");
    assertThat(
            sql.rows(
                """
                SELECT ai_extract('a', schema => '{
                  "$defs": {"line": {"properties": {"sku": {"type": "string"}}}},
                  "properties": {"lines": {"items": {"$ref": "#/$defs/line"}}}
                }') #>> '{lines,0,sku}', ai_redact('a')
                """))
        .containsExactly(List.of(expected.field("sku"), expected.text()));
  }

  @Test
  void instructionsMakeANewQuestionAndACapDoesNot() throws Exception {
    String query = "SELECT count(ai_summarize('[tag:cap] ' || body%s)) FROM tickets WHERE id <= 10";
    sql.run("SET model_cache = 'on'");

    for (String same : List.of("", ", max_tokens => 999", ", instructions => NULL")) {
      assertThat(sql.number(query.formatted(same))).isEqualTo(10);
    }
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(10);
    sql.run(query.formatted(", instructions => 'In ' || id || ' words.', examples => ARRAY['a']"));
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(20);
    assertThat(sql.rows("SELECT ai_agg(body, 'Sum up.', max_tokens => 99) FROM tickets"))
        .hasSize(1);
    assertThat(sql.rows("EXPLAIN " + query.formatted(", max_tokens => 9")))
        .asString()
        .contains(", max_tokens => 9)");
    assertThatThrownBy(() -> sql.run("SELECT ai_complete('long', max_tokens => 2)"))
        .hasMessageContaining("raise max_tokens");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ai_classify(body, ARRAY['a', NULL]) FROM tickets                                   | 22023 | a NULL among its labels
          ai_classify(body, ARRAY(SELECT body FROM tickets WHERE id < 0)) FROM tickets       | 22023 | was given 0
          ai_classify(body, ARRAY['a', 'b'], descriptions => ARRAY['x']) FROM tickets        | 22023 | but 1 descriptions
          ai_summarize(body, max_tokens => 0) FROM tickets                                   | 22023 | max_tokens from 1
          ai_summarize(body, descriptions => ARRAY['x']) FROM tickets                        | 42883 | no argument named
          ai_embed(body, instructions => 'x') FROM tickets                                   | 42883 | no argument named
          ai_extract(body, schema => '{"$ref": "#"}') FROM tickets                           | 0A000 | refers to itself
          ai_extract(body, schema => '{"$ref": "other.json"}') FROM tickets                  | 22023 | its own parts
          ai_extract(body, schema => '{"type": "text"}') FROM tickets                        | 22023 | unknown type
          ai_generate(body, 'Read.') FROM tickets                                            | 42809 | belongs in FROM
          * FROM tickets, ai_generate(body, 'Read.') x                                       | 42601 | column definition list
          * FROM tickets, ai_generate(body, 'Read.') x (a bytea)                             | 0A000 | type bytea
          * FROM tickets, ai_generate(body, 'Read.', choices => '{"b": ["c"]}') x (a text)   | 22023 | no column
          * FROM tickets, ai_generate(body, 'Read.', choices => '{"a": ["c"]}') x (a int)    | 22023 | no integer
          """)
  void aBadQuestionFailsAtOnceUnderEitherPolicy(String query, String state, String message)
      throws Exception {
    sql.run("SET model_error_policy = 'null'");

    assertThatThrownBy(() -> sql.run("SELECT " + query))
        .hasFieldOrPropertyWithValue("SQLState", state)
        .hasMessageContaining(message);
    assertThat(cluster.gateway().stats().arrivals).isZero();
  }
}
