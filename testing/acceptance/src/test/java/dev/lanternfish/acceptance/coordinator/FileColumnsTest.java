package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each value of a file lands under its own name, or the statement fails. In the statements, @
 * stands for the call.
 */
@Timeout(300)
class FileColumnsTest {
  private static final List<String> STORED = List.of("a", "b", "c", "d");
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "x", "y");
  private static final String ONLY_NEW = ", only_new => true";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);
  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");

  FileColumnsTest() throws Exception {
    sql.run(
        "DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id int, subject text, body text, due date)");
  }

  private String over(String statement, String format, String options) {
    return statement.replace("@", "read_%s(%s%s)".formatted(format, Sql.literal(drop), options));
  }

  private void arrive(String name, String content) throws IOException {
    Files.createDirectories(drop.resolve(name).getParent());
    Files.writeString(drop.resolve(name), content.replace('~', '\n').replace('\'', '"'));
  }

  private String stored(String value) throws SQLException {
    return sql.rows(
            "SELECT coalesce(string_agg(coalesce((%s)::text, '-'), ' ' ORDER BY id), '') FROM t"
                .formatted(value))
        .getFirst()
        .getFirst();
  }

  /**
   * Keys are permuted, added, dropped and renamed, between files and within them. Each value is
   * tagged with its key. A model of the rules says which loads fail.
   */
  @ParameterizedTest
  @CsvSource({"json, 1", "json, 2", "json, 3", "csv, 4", "csv, 5", "parquet, 6", "parquet, 7"})
  void eachValueLandsUnderItsOwnNameOrTheLoadFails(String format, int seed) throws Exception {
    var random = new Random(seed);
    Set<String> outcomes = new HashSet<>();
    for (int table = 0; table < 3 || (table < 30 && outcomes.size() < 3); table++) {
      sql.run("DROP TABLE t; CREATE TABLE t (d text, id int, b text, a text, c text)");
      Set<String> seen = new HashSet<>();
      Map<Integer, List<String>> loaded = new TreeMap<>();
      List<String> keys = new ArrayList<>(List.of("id", "a", "b"));
      for (int run = 0; run < 8; run++) {
        Path folder = Files.createDirectory(drop.resolve("batch_%d_%d".formatted(table, run)));
        Map<Integer, List<String>> records = new TreeMap<>();
        for (int id = 10 * run, last = id + random.nextInt(3); id <= last; id++) {
          change(keys, random);
          records.put(id, List.copyOf(keys));
        }
        write(format, folder, records);
        Set<String> shown = new HashSet<>();
        records.values().forEach(shown::addAll);
        List<String> optional = KEYS.stream().filter(_ -> random.nextInt(5) == 0).toList();
        boolean star = random.nextBoolean();
        List<String> read =
            STORED.stream()
                .filter(key -> seen.contains(key) || shown.contains(key) || optional.contains(key))
                .filter(_ -> star || random.nextInt(4) > 0)
                .toList();
        String list = Stream.concat(Stream.of("id"), read.stream()).collect(joining(", "));
        String load =
            "INSERT INTO t %s FROM read_%s(%s, only_new => true, optional_columns => '%s')"
                .formatted(
                    star ? "SELECT *" : "(%s) SELECT %<s".formatted(list),
                    format,
                    Sql.literal(folder),
                    String.join(", ", optional));

        List<String> required = read.stream().filter(key -> !optional.contains(key)).toList();
        if (star && (shown.contains("x") || shown.contains("y"))) {
          assertFails(sql, load, "42703");
          outcomes.add("no place");
        } else if (records.values().stream().anyMatch(own -> !own.containsAll(required))) {
          assertFails(sql, load, "22P04").hasMessageContaining("optional_columns");
          outcomes.add("renamed");
        } else {
          sql.run(load);
          seen.addAll(shown);
          records.forEach(
              (id, own) -> loaded.put(id, own.stream().filter(read::contains).toList()));
          outcomes.add("loaded");
        }
        assertThat(stored("concat_ws(',', id, a, b, c, d)"))
            .as(load)
            .isEqualTo(
                loaded.entrySet().stream()
                    .map(row -> expected(row.getKey(), row.getValue()))
                    .collect(joining(" ")));
        assertThat(
                sql.rows(
                    "SELECT * FROM t WHERE (a, b, c, d) <> ('a' || id, 'b' || id, 'c' || id, 'd' || id)"))
            .isEmpty();
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder("no place", "renamed", "loaded");
  }

  /** Leaves the keys as they are, or adds, drops or renames one. Then it permutes them. */
  private static void change(List<String> keys, Random random) {
    String key = KEYS.get(random.nextInt(random.nextInt(3) == 0 ? KEYS.size() : STORED.size()));
    int kind = random.nextInt(6);
    if (kind == 0 || kind == 1) {
      keys.stream().filter(other -> !other.equals("id")).findFirst().ifPresent(keys::remove);
    }
    if ((kind == 1 || kind == 2) && !keys.contains(key)) {
      keys.add(key);
    }
    Collections.shuffle(keys, random);
  }

  private static String expected(int id, List<String> keys) {
    return Stream.concat(Stream.of(""), keys.stream().sorted())
        .map(key -> key + id)
        .collect(joining(","));
  }

  /** JSON has all the records in one file. */
  private void write(String format, Path folder, Map<Integer, List<String>> records)
      throws Exception {
    var objects = new StringBuilder();
    for (var record : records.entrySet()) {
      int id = record.getKey();
      List<String> keys = record.getValue();
      if (format.equals("json")) {
        objects.append(
            keys.stream()
                .map(key -> key.equals("id") ? "'id': " + id : "'%s': '%<s%d'".formatted(key, id))
                .collect(joining(", ", "{", "}~")));
        arrive(drop.relativize(folder) + "/all", objects.toString());
      } else {
        sql.run(
            "COPY (SELECT %s) TO %s (FORMAT %s)"
                .formatted(
                    keys.stream()
                        .map(
                            key ->
                                key.equals("id")
                                    ? id + " AS id"
                                    : "'%s%d' AS %1$s".formatted(key, id))
                        .collect(joining(", ")),
                    Sql.literal(folder.resolve("f" + id)),
                    format.equals("csv") ? "csv, HEADER" : format));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM @",
        "INSERT INTO t (body, id) SELECT * FROM @ RETURNING id",
        "INSERT INTO t SELECT DISTINCT ON (id) n.* FROM @ n ORDER BY id",
        "INSERT INTO t SELECT * FROM (SELECT *, current_date AS due FROM @) n",
        "WITH n AS (SELECT * FROM @) INSERT INTO t TABLE n",
        "MERGE INTO t USING (SELECT * FROM @) n ON t.id = n.id WHEN NOT MATCHED THEN INSERT (id, body) VALUES (n.id, n.body)"
      })
  void aLoneStarFillsColumnsByName(String statement) throws Exception {
    String load = over(statement, "json", ONLY_NEW);
    sql.run(load);
    arrive("1", "{'body': 'a', 'id': 1}");
    sql.run(load);
    sql.run(load);
    arrive("2", "{'id': 2, 'body': 'b'}");
    sql.run(load);
    assertThat(stored("concat(subject, ':', body)")).isEqualTo(":a :b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT *, 'x' FROM @",
        "INSERT INTO t (body, id, subject) SELECT 'x', n.* FROM @ n",
        "INSERT INTO t SELECT (n).* FROM @ n",
        "INSERT INTO t SELECT a, b FROM @ n (a, b)",
        "INSERT INTO t SELECT a FROM (SELECT * FROM @) n (a)",
        "WITH n (a, b) AS (SELECT * FROM @) INSERT INTO t SELECT a, b FROM n",
        "WITH n AS (SELECT * FROM @) INSERT INTO t SELECT a FROM n m (a)",
        "INSERT INTO t SELECT * FROM @ UNION ALL SELECT 1, 'x'",
        "INSERT INTO t SELECT * FROM (SELECT 1, 'x' UNION ALL SELECT * FROM @) n",
        "INSERT INTO t SELECT DISTINCT ON (1) * FROM @",
        "INSERT INTO t SELECT id, md5(n::text) FROM @ n",
        "INSERT INTO t SELECT id FROM @ n WHERE ROW(n.*) = (1, 'x')"
      })
  void anyOtherUseOfALoadsColumnsByPositionIsRefused(String statement) throws Exception {
    arrive("1", "{'id': 1, 'subject': 'a'}");
    assertFails(sql, over(statement, "json", ONLY_NEW), "0A000")
        .hasMessageContaining("by position");
  }

  @Test
  void filesWithoutAHeaderFillColumnsByPosition() throws Exception {
    String options = ONLY_NEW + ", header => false, optional_columns => 'column3'";
    String load = over("INSERT INTO t SELECT * FROM @", "csv", options);
    for (String content : List.of("1,a,b", "2,c")) {
      arrive(content, content);
      sql.run(load);
    }
    assertThat(stored("concat(subject, ':', body)")).isEqualTo("a:b c:");
    arrive("3", "3,d");
    assertFails(sql, load.replace("header", "filename => true, header"), "42703");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM @",
        "INSERT INTO t (id, subject, body) SELECT n.* FROM @ n",
        "INSERT INTO t SELECT *, current_date FROM @",
        "WITH n AS (SELECT * FROM @) INSERT INTO t SELECT * FROM n ORDER BY id",
        "INSERT INTO t SELECT * FROM @ UNION ALL SELECT 3, 'x', 'y'",
        "SELECT * FROM @ n (id, subject, body)",
        "CREATE TEMP TABLE u (id, subject, body) AS SELECT * FROM @",
        "SELECT id, subject, body FROM t UNION ALL SELECT * FROM @"
      })
  void aPlainStarMayNotPutAColumnInItsNamesakesPlace(String statement) throws Exception {
    arrive("1", "{'id': 1, 'body': 'a'}~{'id': 2, 'subject': 's', 'body': 'b'}");
    assertFails(sql, over(statement, "json", ""), "0A000").hasMessageContaining("\"subject\"");
    arrive("1", "{'id': 1, 'title': 's', 'body': 'a'}");
    sql.run(over(statement, "json", ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void aRenamedColumnFailsEvenIfOnlyAConditionReadsIt(String format) throws Exception {
    String statement = "INSERT INTO t (id) SELECT id FROM @ WHERE body = 'body1' OR body = 'body2'";
    write(format, Files.createDirectory(drop.resolve("one")), Map.of(1, List.of("id", "body")));
    sql.run(over(statement, format, ONLY_NEW));
    write(format, Files.createDirectory(drop.resolve("two")), Map.of(2, List.of("id", "text")));
    assertFails(sql, over(statement, format, ONLY_NEW), "22P04")
        .hasMessageContainingAll("\"body\"", "\"text\"", "optional_columns => 'body'");

    sql.run(
        over(
            "INSERT INTO t (id, body) SELECT id, coalesce(body, text) FROM @",
            format,
            ONLY_NEW + ", optional_columns => 'body'"));
    assertThat(stored("body")).isEqualTo("- text2");
  }

  @Test
  void aRenameToANameThatTheTableKnowsFails() throws Exception {
    String load = over("INSERT INTO t (id, body) SELECT id, body FROM @", "json", ONLY_NEW);
    arrive("1", "{'id': 1, 'body': 'a', 'text': 'a'}");
    sql.run(load);
    arrive("2", "{'id': 2, 'text': 'b'}");
    assertFails(sql, load, "22P04").hasMessageContaining("optional_columns => 'body'");
    sql.run(load.replace("SELECT id, body", "SELECT id, text"));
    assertThat(stored("body")).isEqualTo("a b");
  }

  @Test
  void aKeyThatIsRenamedBeyondTheSampleOfAFirstLoadFails() throws Exception {
    arrive("1", "{'id': 1, 'body': 'a'}~{'id': 2, 'text': 'b'}");
    for (String key : List.of("body", "text")) {
      assertFails(
          sql,
          over(
              "INSERT INTO t SELECT id, " + key + " FROM @",
              "json",
              ONLY_NEW + ", sample_rows => 1"),
          "22P04");
    }
  }

  @Test
  void aNumberedNameMustBeThereUnlessItIsOptional() throws Exception {
    String load = over("INSERT INTO t SELECT id, line, line_2 FROM @", "csv", ONLY_NEW);
    arrive("1", "id,line,line_2,tag~1,a,b,x");
    sql.run(load);
    arrive("2", "id,line,tag,tag~2,c,x,y");
    assertFails(sql, load, "22P04").hasMessageContaining("optional_columns => 'line_2'");
    sql.run(load.replace("only_new", "optional_columns => 'line_2', only_new"));
    arrive("3", "id,line,line2~3,d,e");
    assertFails(sql, load, "22P04").hasMessageContaining("optional_columns => 'line_2'");
  }

  @Test
  void aParquetFileWithoutRowsDoesNotMakeItsNamesFamiliar() throws Exception {
    String load = over("INSERT INTO t SELECT id, body FROM @", "parquet", ONLY_NEW);
    sql.run("COPY (SELECT 1 AS id, 'a' AS body) TO '%s/1.parquet'".formatted(drop));
    sql.run(load);
    sql.run("COPY (SELECT 2 AS id, 'b' AS text WHERE false) TO '%s/2.parquet'".formatted(drop));
    assertFails(sql, load, "22P04");
  }

  @ParameterizedTest
  @CsvSource({
    "csv, true",
    "csv, false",
    "json, true",
    "json, false",
    "parquet, true",
    "parquet, false"
  })
  void aRenamedFolderNeitherLoadsAsNullNorLosesItsRows(String format, boolean inFirstLoad)
      throws Exception {
    String load = over("INSERT INTO t SELECT id, shop FROM @", format, ONLY_NEW);
    write(format, Files.createDirectory(drop.resolve("shop=a")), Map.of(1, List.of("id")));
    if (!inFirstLoad) {
      sql.run(load);
    }
    write(format, Files.createDirectory(drop.resolve("store=b")), Map.of(2, List.of("id")));
    assertFails(sql, load, "22P04").hasMessageContainingAll("\"shop\"", "\"store\"");
    sql.run(load + " WHERE shop <> 'x'");
    sql.run(load + " WHERE shop <> 'x'");
    sql.run(over("INSERT INTO t SELECT id, store FROM @", format, ONLY_NEW));
    assertThat(stored("subject")).isEqualTo("a b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id       | {'id': 99, 'tickets': [{'id': 2, 'body': 'b'}]} | option records
          id, body | {'id': 99, 'tickets': [{'id': 2, 'body': 'b'}]} | option records
          id, body | {'error': 429}                                  | none of the columns
          """)
  void optionalColumnsLetInNoFileOfAnotherKind(String values, String later, String advice)
      throws Exception {
    String load =
        over(
            "INSERT INTO t SELECT " + values + " FROM @",
            "json",
            ONLY_NEW + ", optional_columns => 'id, body'");
    arrive("1", "[{'id': 1, 'body': 'a'}]");
    sql.run(load);
    arrive("2", later);
    assertFails(sql, load, "22P04").hasMessageContaining(advice);
    sql.run(load.replace("optional_columns", "union_by_name => true, optional_columns"));
  }

  /** Each run asks for one day, while folders of any day, or of none, arrive in any order. */
  @ParameterizedTest
  @CsvSource({"json, 1", "json, 2", "csv, 3", "csv, 4"})
  void anOddFolderDoesNotTurnTheChoiceOfFilesIntoATestOfRows(String format, int seed)
      throws Exception {
    var random = new Random(seed);
    String row = format.equals("json") ? "{'id': %d, 'day': '%s'}" : "id,day~%d,%s";
    String load = over("INSERT INTO t (id) SELECT id FROM @", format, ONLY_NEW);
    Map<Integer, String> waiting = new TreeMap<>();
    for (int id = 0; id < 12; id++) {
      String day = id % 3 == 1 ? "" : "2026-01-0" + (1 + random.nextInt(3));
      arrive("day=%s/%d".formatted(day.isEmpty() ? "unknown" : day, id), row.formatted(id, day));
      waiting.put(id, day);
      String asked = id == 0 ? day : "2026-01-0" + (1 + random.nextInt(3));
      sql.run(load + " WHERE day = '%s'".formatted(asked));
      waiting.values().removeIf(asked::equals);
      assertThat(sql.number("SELECT count(*) FROM t")).isEqualTo(id + 1 - waiting.size());
    }
    sql.run(load);
    assertThat(stored("id")).isEqualTo("0 1 2 3 4 5 6 7 8 9 10 11");
  }

  @Test
  void aStrayFileWaitsAlsoIfEarlierRowsRepeatedTheirFolder() throws Exception {
    String load = over("INSERT INTO t (id) SELECT id FROM @", "json", ONLY_NEW);
    arrive("day=1/a", "{'id': 1, 'day': 1}");
    sql.run(load + " WHERE day < 5");
    arrive("b", "{'id': 2}");
    sql.run(load + " WHERE day < 5");
    assertThat(stored("id")).isEqualTo("1");
    sql.run(load);
    assertThat(stored("id")).isEqualTo("1 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "{'n': 5}"})
  void aFilesOwnColumnDoesNotHideTheFoldersThatChoose(String own) throws Exception {
    String load = over("INSERT INTO t (id) SELECT id FROM @", "json", ONLY_NEW);
    arrive("shop=a/day=2026-01-01/a", "{'id': 1}");
    sql.run(load);
    arrive("shop=a/day=2026-01-02/a", "{'id': 2, 'day': %s}".formatted(own));
    arrive("shop=a/day=2026-01-03/a", "{'id': 3}");
    assertFails(sql, load + " WHERE day::text = '2026-01-03'", "42804")
        .hasMessageContainingAll("\"day\"", "filename");
    sql.run(load + " WHERE shop = 'a'");
    assertThat(stored("id")).isEqualTo("1 2 3");
  }

  @Test
  void aStrayFileWithTheFoldersColumnIsNotRecordedForBeingAlone() throws Exception {
    String load = over("INSERT INTO t (id) SELECT id FROM @", "json", ONLY_NEW);
    arrive("day=1/a", "{'id': 1, 'day': 1}");
    sql.run(load + " WHERE day = 1");
    arrive("flat/b", "{'id': 3, 'day': 3}");
    assertFails(sql, load + " WHERE day = 2", "22P04").hasMessageContainingAll("flat/b", "day=");
    sql.run(load.replace(drop.toString(), drop + "/flat") + " WHERE day = 3");
    assertThat(stored("id")).isEqualTo("1 3");
  }

  @Test
  void optionsMayNameColumnsAsTheHeaderWritesThem() throws Exception {
    String options = ONLY_NEW + ", text_columns => 'Body', optional_columns => 'Subject, Due'";
    String load = over("INSERT INTO t SELECT id, subject, body, due FROM @", "csv", options);
    arrive("1", "ID,Subject,Body~1,a,TRUE");
    sql.run(load);
    arrive("2", "ID,Body,Team~2,False,x");
    sql.run(load);
    assertThat(stored("body")).isEqualTo("TRUE False");
    assertThat(
            sql.rows(
                over(
                    "SELECT body FROM @ WHERE id = 1",
                    "csv",
                    ", union_by_name => true, text_columns => 'Body'")))
        .containsExactly(List.of("TRUE"));
  }

  @Test
  void theAdviceKeepsTheColumnsThatAreOptionalAlready() throws Exception {
    arrive("1", "{'id': 1, 'subject': 'a'}~{'id': 2, 'body': 'b'}");
    String options = ONLY_NEW + ", optional_columns => 'body'";
    assertFails(sql, over("INSERT INTO t SELECT * FROM @", "json", options), "22P04")
        .hasMessageContaining("optional_columns => 'body, subject'");
  }

  @Test
  void aFileThatWaitsDoesNotMakeItsNamesFamiliar() throws Exception {
    String load = over("INSERT INTO t SELECT id, body FROM @ WHERE day < ", "json", ONLY_NEW);
    arrive("day=1/a", "{'id': 1, 'body': 'a'}");
    sql.run(load + 2);
    arrive("day=2/a", "{'id': 2, 'body': 'b'}");
    arrive("day=3/a", "{'id': 3, 'text': 'c'}");
    sql.run(load + 3);
    assertFails(sql, load + 4, "22P04");
  }

  @Test
  void parquetAndCsvFilesOfOneTableKeepTheirOwnTypes() throws Exception {
    for (int id = 1; id <= 2; id++) {
      arrive("csv/" + id, "id,v~" + id + (id == 1 ? ",words" : ",2 Jan 2026"));
      sql.run("COPY (SELECT 1%d AS id, 5 AS v) TO '%s/%1$d.parquet'".formatted(id, drop));
      sql.run(
          "INSERT INTO t SELECT id, v FROM read_csv('%s/csv', only_new => true)".formatted(drop));
      sql.run(
          "INSERT INTO t SELECT id, v + 1 FROM read_parquet('%s/*.parquet', only_new => true)"
              .formatted(drop));
    }
    assertThat(stored("subject")).isEqualTo("words 2 Jan 2026 6 6");
  }

  /** The oracle is the same row beside one that has a value. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          '2026-01-02T03:04:05Z' | v::timestamptz IS NULL
          '2026-01-02T03:04:05Z' | v::timestamptz
          '2026-01-02T03:04:05Z' | date_trunc('day', v)
          '2026-01-02T03:04:05Z' | v BETWEEN now() AND now()
          '2026-01-02'           | coalesce(v, date '2020-01-01')
          '2026-01-02'           | CASE WHEN id = 1 THEN v ELSE current_date END
          '2026-01-02'           | count(v::date) OVER (PARTITION BY id)
          5                      | v + 1
          5                      | v IN (1, 2)
          5                      | sum(v) OVER (PARTITION BY id)
          true                   | NOT v
          'words'                | upper(v)
          'words'                | v::text IS NULL
          'words'                | count(v::text) OVER (PARTITION BY id)
          'words'                | (SELECT w IS NULL FROM (SELECT v::text AS w) s)
          'words'                | coalesce(v, '')
          'words'                | length(v)
          'words'                | v = ''
          'words'                | v
          """)
  void emptyStringsInAColumnWithoutValuesFitAnyUse(String other, String use) throws Exception {
    assertSameAloneAsBeside("''", other, use);
  }

  /** Beside a date the empty string would be NULL, and beside words it would not. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "v IS NULL",
        "v IS DISTINCT FROM NULL",
        "v < '2027-01-01'",
        "coalesce(v, '2020-01-01')",
        "count(v) OVER (PARTITION BY id)",
        "min(v) OVER (PARTITION BY id)"
      })
  void aUseThatDependsOnWhetherAnEmptyStringIsNullNeedsAType(String use) throws Exception {
    String query = "SELECT " + use + " FROM (SELECT * FROM @) n";
    arrive("1", "id,v~1,''");
    assertFails(sql, over(query, "csv", ""), "42P18").hasMessageContaining("text_columns");
    arrive("1", "{'id': 1, 'v': ''}");
    assertFails(sql, over(query, "json", ""), "42P18");
    assertThat(sql.rows(over(query, "json", ", text_columns => 'v'")))
        .isEqualTo(sql.rows(query.replace("@", "(SELECT 1 AS id, '' AS v) own")));
    assertThat(sql.rows(over(query, "json", ", null => ''")))
        .isEqualTo(sql.rows(query.replace("@", "(SELECT 1 AS id, NULL::text AS v) own")));
    assertSameAloneAsBeside("null", "'2026-01-02'", use);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v ->> 'score'",
        "v #>> '{a}'",
        "v['score']",
        "jsonb_typeof(v)",
        "(v -> 'a') IS NULL"
      })
  void nullsInAColumnWithoutValuesFitJsonsOperators(String use) throws Exception {
    assertSameAloneAsBeside("null", "{'score': 5}", use);
  }

  private void assertSameAloneAsBeside(String empty, String other, String use) throws Exception {
    String query = "SELECT id, (%s)::text FROM (SELECT * FROM @) n".formatted(use);
    String first = "SELECT * FROM (" + over(query, "json", "") + ") r WHERE id = 1";
    arrive("1", "{'id': 1, 'v': " + empty + "}");
    List<List<String>> alone = sql.rows(first);
    List<List<String>> loaded =
        sql.rows(over("INSERT INTO t " + query + " RETURNING id, subject", "json", ONLY_NEW));
    arrive("2", "{'id': 2, 'v': " + other + "}");
    assertThat(sql.rows(first)).isEqualTo(alone).isEqualTo(loaded);
  }

  @Test
  void aColumnThatIsDeclaredOrKnownToBeTextKeepsItsEmptyStrings() throws Exception {
    arrive("1", "id,v~1,words");
    sql.run(over("CREATE VIEW texts AS SELECT v IS NULL AS missing FROM @", "csv", ""));
    sql.run(over("INSERT INTO t SELECT id, v IS NULL FROM @", "csv", ONLY_NEW));
    Files.delete(drop.resolve("1"));
    arrive("2", "id,v~2,''");
    sql.run(over("INSERT INTO t SELECT id, v IS NULL FROM @", "csv", ONLY_NEW));
    assertThat(stored("subject")).isEqualTo("false false");
    assertThat(sql.rows("TABLE texts"))
        .isEqualTo(sql.rows(over("SELECT v IS NULL FROM @", "csv", ", text_columns => 'v'")))
        .containsExactly(List.of("f"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anIdIsOneTextWhetherOrNotItIsQuoted(int seed) throws Exception {
    var random = new Random(seed);
    for (int file = 0; file < 6; file++) {
      var objects = new StringBuilder();
      for (int row = random.nextInt(3); row >= 0; row--) {
        objects.append(random.nextBoolean() ? "{'team': 5017}" : "{'team': '5017'}");
      }
      arrive("f" + file, file == seed - 1 ? "{'team': 5017} {'team': '5017'}" : objects.toString());
      sql.run(over("INSERT INTO t (body) SELECT team FROM @", "json", ONLY_NEW));
    }
    assertThat(sql.rows("SELECT DISTINCT body FROM t")).containsExactly(List.of("5017"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3.60001E+11",
        "3,60001E+11",
        "3.60001e+11",
        "1.2345678901234568e+18",
        "4E+11",
        " 3.60001E+11 ",
        "3.60001E+011",
        "-1.23456789012346E+17"
      })
  void aNumberThatASpreadsheetShortenedIsRefused(String number) throws Exception {
    arrive("1", "ticket;n~360001234567;1~" + number + ";2");
    assertFails(sql, over("SELECT ticket FROM @", "csv", ""), "22003")
        .hasMessageContainingAll("line 3", "\"ticket\"", "lossy");
    assertThat(sql.number(over("SELECT sum(n) FROM @", "csv", ""))).isEqualTo(3);
    assertThat(
            sql.rows(over("SELECT ticket FROM @ WHERE n = 2", "csv", ", text_columns => 'ticket'")))
        .containsExactly(List.of(number));
  }

  @ParameterizedTest
  @CsvSource({
    "3.60001E+11, true",
    "3.60001234567E+11, false",
    "1.5E+03, false",
    "1e+20, false",
    "2.5E-11, false"
  })
  void otherExponentsAreNumbers(String number, boolean lossy) throws Exception {
    arrive("1", "v~" + number);
    assertThat(sql.rows(over("SELECT v = " + number + " FROM @", "csv", ", lossy => " + lossy)))
        .containsExactly(List.of("t"));
  }

  @Test
  @KnownBug(value = "Z6044", failure = "floats.csv.* as a spreadsheet shortens")
  void aLargeFloatThatWasExportedIsReadBack() throws Exception {
    sql.run(
        "COPY (SELECT 1.5e15::float8 AS v) TO %s (FORMAT csv, HEADER)"
            .formatted(Sql.literal(drop.resolve("floats.csv"))));
    assertThat(sql.rows(over("SELECT v = 1.5e15 FROM @", "csv", ""))).containsExactly(List.of("t"));
  }
}
