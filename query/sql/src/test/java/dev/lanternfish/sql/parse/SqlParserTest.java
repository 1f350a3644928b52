package dev.lanternfish.sql.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.SyntaxException;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.sql.statement.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "<=>",
      quoteCharacter = '`',
      textBlock =
          """
          7 / 2::float8 <=> 7 / (2::float8)
          n = '1'::int <=> n = CAST('1' AS int)
          -a ^ 2 * 3 <=> ((-a) ^ 2) * 3
          a=-1 <=> a = (-1)
          NOT a = b IS NULL OR c AND d <=> (NOT ((a = b) IS NULL)) OR (c AND d)
          j ->> 'a' || 'b' LIKE c || '%' <=> ((j ->> 'a') || 'b') ~~ (c || '%')
          a BETWEEN 1 + 2 AND 3 AND b <=> (a BETWEEN (1 + 2) AND 3) AND b
          a + b AT TIME ZONE 'UTC' <=> a + timezone('UTC', b)
          a OPERATOR(pg_catalog.~) b <=> a ~ b
          a isnull <=> a IS NULL
          trim(LEADING 'x' FROM a) <=> ltrim(a, 'x')
          substring(a FOR 2) <=> substring(a, 1, 2)
          interval '3' day <=> '3 day'::interval
          $tag$it's $$ $tag$ <=> 'it''s $$ '
          E'\\x41\\101\\u00e9\\'' <=> 'AAé'''
          MixedCase /* a /* nested */ comment */ <=> "mixedcase"
          ((SELECT 1) UNION SELECT 2) <=> ((((SELECT 1) UNION SELECT 2)))
          """)
  void readsBothSpellingsAlike(String one, String other) {
    assertThat(StatementParser.parseExpression(one))
        .isEqualTo(StatementParser.parseExpression(other));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE GATEWAY main WITH (url = 'u', Requests_Per_Second = 15000) | CreateGateway[name=main, ifNotExists=false, options={url=u, requests_per_second=15000}]
          ALTER MODEL small SET (temperature = 0.5) | AlterModel[name=small, options={temperature=0.5}, reset=[]]
          CLEAR MODEL CACHE FOR MODEL small | ClearModelCache[model=small]
          WAIT FOR JOB nightly | WaitForJob[name=nightly]
          CREATE USER ana PASSWORD 'p' | CreateRole[name=ana, attributes={password=p, login=true}]
          ALTER USER ana SET daily_model_cost = 50 | AlterRoleSetting[name=ana, setting=daily_model_cost, value=50]
          GRANT ALL ON MODEL small TO ana | Grant[privileges=[USAGE], columns={}, on=Models[names=[small]], grantees=[ana]]
          REVOKE SELECT ON model FROM PUBLIC | Revoke[privileges=[SELECT], columns={}, on=Tables[names=[model]], grantees=[public]]
          COPY s.t (a) FROM STDIN CSV HEADER DELIMITER AS ';' | CopyFrom[table=s.t, columns=[a], path=null, options={format=csv, header=true, delimiter=;}]
          SET search_path TO a, "B" | SetSetting[name=search_path, value=a, "B", local=false]
          SET LOCAL TIME ZONE DEFAULT | SetSetting[name=timezone, value=null, local=true]
          BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY | Begin[modes=Modes[isolation=REPEATABLE_READ, readOnly=true]]
          ROLLBACK TO SAVEPOINT a | RollbackToSavepoint[name=a]
          FETCH FORWARD 10 FROM c | Fetch[cursor=c, count=10, discard=false]
          ALTER TABLE t ADD b int DEFAULT 1 + 1 NOT NULL | AlterRelation[kind=TABLE, name=t, ifExists=false, alterations=[AddColumn[column=ColumnDefinition[name=b, type=integer, notNull=true, defaultSql=1 + 1], ifNotExists=false]]]
          COMMENT ON COLUMN lanternfish.s.t.c IS NULL | Comment[relation=s.t, column=c, text=null]
          COMMENT ON COLUMN lake.s.t.c IS NULL | Comment[relation=lake.s.t, column=c, text=null]
          """)
  void parsesUtilityStatements(String sql, String expected) {
    assertThat(SqlParser.parse(sql)).singleElement().hasToString(expected);
  }

  @Test
  void aJobKeepsItsStatementsOwnText() {
    List<Statement> statements =
        SqlParser.parse(";SUBMIT JOB j AS CREATE TABLE d (x) AS SELECT ';' -- done\n; COMMIT");
    assertThat(statements).hasSize(2);
    DataStatement statement = ((JobStatement.SubmitJob) statements.getFirst()).statement();
    assertThat(statement.sql()).isEqualTo("CREATE TABLE d (x) AS SELECT ';'");
    assertThat(SqlParser.parse(statement.sql())).containsExactly(statement);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELEC 1 | 42601 | syntax error at or near "SELEC"
          SELECT 1 + | 42601 | syntax error at end of input
          SELECT 1 < 2 < 3 | 42601 | syntax error at or near "<"
          SELECT 'a | 42601 | unterminated quoted string
          CREATE USER ana PASWORD 'secret' | 42601 | syntax error at or near "PASWORD"
          CREATE USER ana 'secret' | 42601 | syntax error at or near "'...'"
          CREATE INDEX ON t (a) | 0A000 | CREATE INDEX without USING ivf or USING text is not supported
          CREATE TABLE t (a int PRIMARY KEY) | 0A000 | a constraint other than NOT NULL is not supported
          INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING | 0A000 | ON CONFLICT is not supported
          """)
  void namesWhatIsWrong(String sql, String state, String message) {
    assertThat(failure(sql))
        .hasMessage(message)
        .extracting(error -> error.state().code())
        .isEqualTo(state);
  }

  @Test
  void pointsAtTheErrorInCharacters() {
    assertThat(((SyntaxException) failure("SELECT '🐟' FROM WHERE")).position()).isEqualTo(17);
    assertThat(((SyntaxException) failure("SELECT /* */ 'open")).position()).isEqualTo(14);
  }

  @Test
  void refusesWhatIsTooDeepOrTooLong() {
    for (String level :
        List.of("(", "NOT ", "- ", "a + ", "CASE WHEN ", "ARRAY[", "1 EXCEPT SELECT ")) {
      assertThat(failure("SELECT " + level.repeat(10_000) + "1").state())
          .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }
    assertThat(failure("SELECT " + "1,".repeat(StatementLimits.MAX_TOKENS)).state())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(SqlParser.parse("SELECT " + "a OR ".repeat(10_000) + "b")).hasSize(1);
  }

  @Test
  void anyTextEitherParsesOrFailsWithASqlState() {
    String[] words =
        "SELECT a , ( ) [ ] . * 1 'x' $1 :: - = NOT IN FROM JOIN ON AS UNION WITH CASE OVER ORDER BY CREATE TABLE ALTER SET COPY GRANT ; \" ' $ /*"
            .split(" ");
    Random random = new Random(1);
    int parsed = 0;
    for (int i = 0; i < 20_000; i++) {
      String sql =
          random
              .ints(random.nextInt(8), 0, words.length)
              .mapToObj(at -> words[at])
              .collect(Collectors.joining(" "));
      try {
        parsed += SqlParser.parse(i % 2 == 0 ? sql : "SELECT " + sql).size();
      } catch (SqlException expected) {
        assertThat(expected.state().code()).as(sql).matches("42...|0A000");
      }
    }
    assertThat(parsed).isPositive();
  }

  private static SqlException failure(String sql) {
    return catchThrowableOfType(SqlException.class, () -> SqlParser.parse(sql));
  }
}
