package dev.lanternfish.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.Description;
import dev.lanternfish.sql.FakeCatalog;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinderTest {
  private final FakeCatalog catalog =
      new FakeCatalog(
          """
          CREATE TABLE tickets (id bigint NOT NULL, created_at timestamp, status varchar(10) DEFAULT 'open',
                                body text, tags text[], price numeric(8, 2));
          CREATE TABLE notes (id integer, note text);
          CREATE VIEW open_tickets (number) AS SELECT id, body FROM tickets WHERE status = 'open';
          CREATE VIEW loop AS SELECT * FROM loop
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1, 2147483648, -2147483648, 1.5, 'a' | ?column? integer, ?column? bigint, ?column? integer, ?column? numeric, ?column? text
          SELECT id::text, 1::bigint, CASE WHEN true THEN 1 END FROM notes | id text, int8 bigint, case integer
          SELECT * FROM open_tickets | number bigint, body text
          SELECT * FROM notes FULL JOIN (SELECT id, price FROM tickets) t USING (id) | id bigint, note text, price numeric(8,2)
          SELECT id FROM notes UNION SELECT '1' UNION SELECT 2.5 | id numeric
          SELECT status, count(*), sum(id) FROM tickets GROUP BY ROLLUP (status) | status character varying(10), count bigint, sum numeric
          SELECT unnest(tags) AS tag, count(*) FROM tickets GROUP BY tag | tag text, count bigint
          SELECT g.* FROM tickets, unnest(tags) WITH ORDINALITY g | g text, ordinality bigint
          SELECT rank() OVER w, sum(id) OVER (w RANGE 1 PRECEDING) FROM notes WINDOW w AS (ORDER BY id) | rank bigint, sum bigint
          SELECT ARRAY(SELECT id FROM notes), (SELECT max(id) FROM notes) | array integer[], max integer
          SELECT 'notes'::regclass, 'notes'::regclass::oid AS o | regclass text, o oid
          SELECT * FROM read_csv('a.csv', header => false) | csv{header=false} text
          SELECT ai_filter(body, 'q'), ai_embed(body), ai_error(ai_summarize(body)) FROM tickets | ai_filter boolean, ai_embed real[], ai_error text
          SELECT ai_agg(body, 'sum up') FROM tickets GROUP BY status | ai_agg text
          SELECT ai_agg('a', 'sum up'), ai_agg(NULL, 'sum up'), ai_agg($1, $2) | ai_agg text, ai_agg text, ai_agg text
          """)
  void namesAndTypesResultColumns(String sql, String expected) {
    assertThat(describe(sql).columns().stream().map(column -> column.name() + " " + column.type()))
        .containsExactly(expected.split(", "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT $1, $2 + 1 FROM tickets WHERE created_at > $3 LIMIT $4 | [text, integer, timestamp without time zone, bigint]
          SELECT 1 FROM tickets WHERE id = ANY ($1) AND status IN ($2, $3) | [bigint[], character varying, character varying]
          SELECT 1 FROM notes WHERE $1 IS NULL OR id = $1 | [integer]
          INSERT INTO tickets (id, price) VALUES ($1, $2) | [bigint, numeric]
          SELECT coalesce($1, 1 / 0), percentile_disc($2) WITHIN GROUP (ORDER BY id) FROM notes | [integer, double precision]
          INSERT INTO notes SELECT $1, $2 | [integer, text]
          UPDATE notes SET note = ai_classify(note, $1) WHERE id = $2 | [text[], integer]
          """)
  void infersParameterTypes(String sql, String expected) {
    assertThat(describe(sql).parameterTypes()).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * FROM missing | 42P01 | relation "missing" does not exist
          SELECT id FROM notes, tickets | 42702 | column reference "id" is ambiguous
          SELECT note FROM notes GROUP BY id | 42803 | column "notes.note" must appear
          SELECT (SELECT note), count(*) FROM notes | 42803 | subquery uses ungrouped column
          SELECT 1 FROM notes WHERE count(*) > 1 | 42803 | not allowed in WHERE
          SELECT 1 FROM notes WHERE id = 'x' | 22P02 | "x"
          SELECT ai_summarize(id) FROM notes | 42883 | ai_summarize(integer)
          SELECT ai_summarize(note, model => 'vectors') FROM notes | 42809 | kind 'chat'
          SELECT ai_error(note) FROM notes | 42809 | must be a model call
          INSERT INTO notes VALUES (true) | 42804 | column "id" is of type integer
          INSERT INTO open_tickets VALUES (1) | 0A000 | changing view
          WITH RECURSIVE r AS (TABLE r UNION SELECT 1) TABLE r | 0A000 | inside itself
          WITH RECURSIVE r AS (SELECT 1 UNION SELECT 1 FROM r, r s) TABLE r | 42P19 | more than once
          SELECT * FROM loop | 54001 | nested at most
          """)
  void failsWithPostgresCodes(String sql, String state, String message) {
    assertFails(sql, state, message);
  }

  @Test
  void refusesStatementsThatGrowExponentially() {

    assertFails(
        "SELECT " + "(".repeat(60) + "true" + " BETWEEN false AND true)".repeat(60),
        "54000",
        "expressions");
  }

  @Test
  void aChainOfWithQueriesCountsAsNesting() {
    String chain =
        IntStream.range(1, 500)
            .mapToObj(i -> ", t%d AS (TABLE t%d)".formatted(i, i - 1))
            .collect(Collectors.joining("", "WITH t0 AS (SELECT 1)", " TABLE t499"));
    assertFails(chain, "54001", "nested at most");
  }

  @Test
  void samplesAreDistinctButAnErrorSharesItsCall() {
    String call = "ai_complete(note, model => 'warm')";
    List<Term> outputs =
        rows("SELECT %s, %s, ai_error(%s) FROM notes".formatted(call, call, call))
            .query()
            .outputs();
    assertThat(outputs.get(0)).isNotEqualTo(outputs.get(1));
    assertThat(outputs.get(2)).isEqualTo(new Term.ModelError(outputs.get(0)));
  }

  @Test
  void reportsTheColumnsThatTheQueryItselfUses() {
    assertThat(rows("SELECT number FROM open_tickets, notes").columnsUsed())
        .hasToString("{public.open_tickets=[number], public.notes=[]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UPDATE notes SET note = 'a' | [UPDATE notes]
          UPDATE notes SET note = 'a' WHERE id = 1 | [SELECT notes, UPDATE notes]
          DELETE FROM notes USING tickets WHERE price > 1 | [DELETE notes, SELECT tickets]
          MERGE INTO notes n USING tickets t ON n.id = t.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (t.id) | [DELETE notes, INSERT notes, SELECT notes, SELECT tickets]
          """)
  void checksThePrivilegesThatAChangeNeeds(String sql, String expected) {
    assertThat(bind(sql)).isInstanceOf(BoundStatement.Rewrite.class);
    assertThat(catalog.privilegesChecked).hasToString(expected);
  }

  private void assertFails(String sql, String state, String message) {
    assertThatThrownBy(() -> bind(sql))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.state().code()).isEqualTo(state));
  }

  private Description describe(String sql) {
    return catalog.binder().describe((DataStatement) SqlParser.parse(sql).getFirst(), List.of());
  }

  private BoundStatement bind(String sql) {
    return catalog.binder().bind((DataStatement) SqlParser.parse(sql).getFirst(), List.of());
  }

  private BoundStatement.Rows rows(String sql) {
    return (BoundStatement.Rows) bind(sql);
  }
}
