package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Generated loads with {@code only_new}, against plain reads of the same files. A refusal changes
 * nothing. Any other load records the files that pass its conditions on paths, and writes what the
 * same statement writes over just those. Unless it may drop rows, it writes every row that it would
 * write once the other tables are complete and the clock has moved on.
 *
 * <p>Each form gives the columns id, k, v, due and day from the relation @.
 */
@Timeout(300)
class LoadOracleTest {
  private enum Needs {
    NOTHING,
    THE_OPTION,
    THE_OPTION_AND_A_FRESH_CLOCK,
    A_REWRITE
  }

  private record Form(Needs needs, String sql) {
    static Stream<Form> all(Needs needs, String... texts) {
      return Stream.of(texts).map(text -> new Form(needs, text));
    }
  }

  /** The path without only_new is #. */
  private static final List<String> CHOOSING =
      List.of(
          "day < now()",
          "day <> '2021-01-01'",
          "day < clock_timestamp()",
          "filename ~ '[02468].csv$' OR day = '2020-01-01'",
          "day IN (SELECT day FROM days WHERE ready)",
          "EXISTS (SELECT FROM days d WHERE d.day = f.day AND NOT ready)",
          "day = (SELECT max(day) FROM # WHERE day < now())",
          "day = (SELECT min(day) FROM # p WHERE NOT EXISTS (SELECT FROM t WHERE t.day = p.day))",
          "(SELECT count(*) FROM customers) % 2 = 0");

  private static final List<Form> CONDITIONS =
      Stream.of(
              Form.all(
                  Needs.NOTHING,
                  "v > 0",
                  "k <> 2 OR v IS NULL",
                  "length(ai_summarize('row ' || id)) % 3 > 0",
                  "NOT EXISTS (SELECT FROM t WHERE t.k = f.k AND t.day = f.day)",
                  "NOT EXISTS (SELECT FROM t WHERE t.k = f.k AND t.v = 3)"),
              Form.all(
                  Needs.THE_OPTION,
                  "k IN (SELECT k FROM customers)",
                  "f.k NOT IN (SELECT k FROM t WHERE v = 3)",
                  "due < clock_timestamp()",
                  "v <> length(current_user) % 4",
                  "NOT EXISTS (SELECT FROM t WHERE t.v > f.v)",
                  "v = 0 OR EXISTS (SELECT FROM t WHERE t.k = f.k)",
                  "NOT EXISTS (SELECT FROM t WHERE t.k = f.k AND t.k NOT IN (TABLE customers))",
                  "v + random() >= 1"),
              Form.all(Needs.THE_OPTION_AND_A_FRESH_CLOCK, "due < now()", "age(due) > '0'"),
              Form.all(
                  Needs.A_REWRITE,
                  "day < now() OR v = 1",
                  "NOT EXISTS (SELECT FROM t WHERE t.k = f.k AND f.day > now())",
                  "ai_summarize(day::text) <> ''"))
          .flatMap(forms -> forms)
          .toList();

  private static final List<Form> QUERIES =
      Stream.of(
              Form.all(
                  Needs.NOTHING,
                  "SELECT DISTINCT * FROM @ f",
                  "SELECT DISTINCT ON (k) * FROM @ f ORDER BY k, day DESC, id",
                  "SELECT id, k, v, due, day FROM (SELECT *, row_number() OVER (PARTITION BY day, v ORDER BY id) r FROM @ x) f WHERE 1 = r",
                  "SELECT id, k, v, due, day FROM @ f GROUP BY id, k, v, due, day HAVING v < 3",
                  "SELECT f.* FROM @ f LEFT JOIN customers c USING (k)",
                  "SELECT f.* FROM days d RIGHT JOIN @ f ON d.day = f.day",
                  "SELECT f.* FROM @ f LEFT JOIN t ON t.id = f.id - 1 WHERE t.id IS NULL OR t.v < f.v",
                  "SELECT f.* FROM @ f, generate_series(1, least(v, 1)) g",
                  "SELECT f.* FROM @ f, LATERAL (SELECT day + 1 AS next, v + 1 AS w) l WHERE w <> 2",
                  "SELECT f.* FROM @ f, (SELECT count(*) FROM customers) c",
                  "SELECT * FROM @ f UNION ALL SELECT * FROM t WHERE false",
                  "SELECT * FROM @ f EXCEPT TABLE t",
                  "WITH w AS (SELECT * FROM @ f) TABLE w"),
              Form.all(
                  Needs.THE_OPTION,
                  "SELECT f.* FROM @ f JOIN customers c USING (k)",
                  "SELECT f.* FROM @ f LEFT JOIN customers c USING (k) WHERE c.k IS NOT NULL",
                  "SELECT f.* FROM @ f LEFT JOIN t ON t.id = f.id - 1 WHERE t.id IS NOT NULL",
                  "SELECT f.* FROM customers c, LATERAL (SELECT * FROM @ x WHERE x.k = c.k) f",
                  "SELECT DISTINCT ON (c.k) f.* FROM @ f LEFT JOIN customers c USING (k) ORDER BY c.k, id",
                  "SELECT id, k, v, due, day FROM (SELECT *, max(v) OVER () m FROM @ x) f WHERE v = m",
                  "SELECT f.* FROM @ f, unnest(ARRAY(SELECT k FROM customers c WHERE c.k = f.k)) u"),
              Form.all(
                  Needs.THE_OPTION_AND_A_FRESH_CLOCK,
                  "SELECT f.* FROM @ f, (SELECT now() AS upto) c WHERE due < upto"),
              Form.all(
                  Needs.A_REWRITE,
                  "SELECT * FROM @ f WHERE day < now()",
                  "SELECT f.* FROM @ f JOIN days d USING (day)",
                  "SELECT f.* FROM @ f LEFT JOIN days d USING (day) WHERE ready",
                  "SELECT f.* FROM customers c LEFT JOIN @ f USING (k)",
                  "SELECT id, k, v, due, day FROM (SELECT *, rank() OVER (ORDER BY day) r FROM @ x) f WHERE r = 1",
                  "WITH w AS (SELECT * FROM @ f) SELECT * FROM w WHERE id IN (SELECT id FROM w)"))
          .flatMap(forms -> forms)
          .toList();

  private static final String INSERT = " THEN INSERT VALUES (s.id, s.k, s.v, s.due, s.day)";
  private static final String MERGE = "MERGE INTO t USING @ s ON t.id = s.id - 4 WHEN ";

  private static final List<Form> WRITES =
      Stream.of(
              Form.all(
                  Needs.NOTHING,
                  "INSERT INTO t SELECT id, k, v, due, day FROM @ s",
                  "INSERT INTO t (id, k, v, due, day) SELECT id, k, v, due, day FROM @ s",
                  MERGE + "NOT MATCHED" + INSERT,
                  MERGE + "MATCHED AND s.day > t.day THEN DELETE WHEN NOT MATCHED" + INSERT,
                  MERGE
                      + "MATCHED AND s.day < now() THEN DELETE WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED AND s.v > 0"
                      + INSERT),
              Form.all(Needs.THE_OPTION, MERGE + "MATCHED THEN UPDATE SET v = s.v"),
              Form.all(
                  Needs.THE_OPTION_AND_A_FRESH_CLOCK,
                  MERGE + "NOT MATCHED AND due < now()" + INSERT),
              Form.all(
                  Needs.A_REWRITE,
                  MERGE + "MATCHED THEN DELETE WHEN NOT MATCHED AND s.day < now()" + INSERT))
          .flatMap(forms -> forms)
          .toList();

  private static final List<String> DAYS =
      List.of("2020-01-01", "2021-01-01", "2022-01-01", "2999-01-01");
  private static final String TABLE = "SELECT id || ' ' || v FROM t";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 2).withModels(1_000);
  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");
  private final String plain = "read_csv(%s, filename => true)".formatted(Sql.literal(drop));
  private int ids;

  LoadOracleTest() throws Exception {
    sql.run(
        """
        DROP TABLE IF EXISTS t, customers, days;
        CREATE TABLE t (id bigint, k bigint, v bigint, due date, day date);
        CREATE TABLE customers AS SELECT 1 AS k;
        CREATE TABLE days AS SELECT date '2020-01-01' AS day, true AS ready
          UNION ALL SELECT '2021-01-01', false
        """);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("loadSeeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLoadEqualsAPlainReadOfTheFilesThatItRecords(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    for (int round = 0; round < 3; round++) {
      for (int files = 3; files > 0; files--) {
        arrive(random);
      }
      if (random.nextBoolean()) {
        sql.run("INSERT INTO customers SELECT max(k) + 1 FROM customers");
      }
      load(random, 3 * seed + round);
    }
  }

  private void arrive(SplittableRandom random) throws IOException {
    Path folder = Files.createDirectories(drop.resolve("day=" + oneOf(DAYS, random)));
    StringBuilder rows = new StringBuilder("id,k,v,due");
    for (int row = random.nextInt(1, 4); row > 0; row--) {
      rows.append(
          "\n%d,%d,%d,%s"
              .formatted(++ids, random.nextInt(1, 6), random.nextInt(4), oneOf(DAYS, random)));
    }
    Files.writeString(folder.resolve(ids + ".csv"), rows);
  }

  private void load(SplittableRandom random, int number) throws SQLException {
    String choosing =
        random
            .ints(random.nextInt(3), 0, CHOOSING.size())
            .mapToObj(i -> " AND (" + CHOOSING.get(i).replace("#", plain) + ")")
            .collect(joining("", "true", ""));
    // Each form is tried in turn, among others that are mostly allowed.
    int turn = number % (CONDITIONS.size() + QUERIES.size() + WRITES.size());
    List<Form> forms =
        List.of(
            pick(CONDITIONS, turn, random),
            pick(QUERIES, -1, random),
            pick(QUERIES, turn - CONDITIONS.size(), random),
            pick(WRITES, turn - CONDITIONS.size() - QUERIES.size(), random));
    String shape =
        "SELECT id, k, v, due, day FROM @ f WHERE (%s) AND ?".formatted(forms.getFirst().sql);
    for (Form form : forms.subList(1, forms.size())) {
      shape = form.sql.replace("@", "(" + shape + ")");
    }
    Needs needs = forms.stream().map(Form::needs).max(Needs::compareTo).orElseThrow();
    boolean declared = needs != Needs.NOTHING || random.nextInt(4) == 0;
    String statement = shape.replace("@", call(declared)).replace("?", choosing);

    Set<String> before = column(TABLE);
    Set<String> fresh = newFiles();
    if (needs != Needs.NOTHING) {
      assertFails(sql, shape.replace("@", call(false)).replace("?", choosing), "0A000");
    }
    if (needs == Needs.A_REWRITE) {
      assertFails(sql, statement, "0A000");
    } else if (needs == Needs.THE_OPTION_AND_A_FRESH_CLOCK) {
      assertFails(sql, "BEGIN; SELECT FROM t; " + statement, "25001");
      sql.run("ROLLBACK");
    }
    assertThat(column(TABLE)).as(statement).isEqualTo(before);
    assertThat(newFiles()).as(statement).isEqualTo(fresh);
    if (needs == Needs.A_REWRITE) {
      return;
    }

    Set<String> chosen =
        Sets.intersection(fresh, column("SELECT filename FROM " + plain + " f WHERE " + choosing));
    String overChosen = shape.replace("@", plain).replace("?", isOneOf(chosen));
    Set<String> expected = tryOut(overChosen, TABLE);
    if (!declared) {
      // A later clock may change which clause of a MERGE acts, so only new rows are compared.
      String added = "SELECT id FROM t JOIN " + plain + " USING (id) WHERE " + isOneOf(chosen);
      String later =
          "INSERT INTO customers SELECT max(k) + generate_series(1, 5) FROM customers; UPDATE days SET ready = true; "
              + overChosen.replaceAll("(now|clock_timestamp)\\(\\)", "timestamptz '3000-01-01'");
      assertThat(tryOut(overChosen, added)).as(statement).containsAll(tryOut(later, added));
    }
    run(statement, needs, random);
    assertThat(Sets.difference(fresh, newFiles())).as(statement).isEqualTo(chosen);
    assertThat(column(TABLE)).as(statement).isEqualTo(expected);
    assertThat(sql.number("SELECT count(*) FROM t")).as(statement).isEqualTo(expected.size());
  }

  private void run(String statement, Needs needs, SplittableRandom random) throws SQLException {
    List<List<String>> ways = new ArrayList<>();
    ways.add(List.of(statement));
    ways.add(List.of("BEGIN", statement, "COMMIT"));
    ways.add(List.of("SUBMIT JOB feed AS " + statement, "WAIT FOR JOB feed", "DROP JOB feed"));
    if (needs != Needs.THE_OPTION_AND_A_FRESH_CLOCK && !statement.contains("s.day < now()")) {
      ways.add(List.of("BEGIN", "SELECT FROM t", statement, "COMMIT"));
    }
    for (String step : oneOf(ways, random)) {
      sql.run(step);
    }
  }

  /** The form at an index, or if there is none, one that needs nothing. */
  private static Form pick(List<Form> forms, int index, SplittableRandom random) {
    return index >= 0 && index < forms.size()
        ? forms.get(index)
        : oneOf(forms.stream().filter(form -> form.needs == Needs.NOTHING).toList(), random);
  }

  private static <T> T oneOf(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String isOneOf(Set<String> files) {
    return "filename = ANY ('{" + String.join(",", files) + "}')";
  }

  private String call(boolean mayDropRows) {
    return plain.replace("true)", "true, only_new => true, may_drop_rows => " + mayDropRows + ")");
  }

  private Set<String> newFiles() throws SQLException {
    return tryOut(
        "DELETE FROM t; INSERT INTO t (id) SELECT id FROM " + call(false),
        "SELECT filename FROM " + plain + " JOIN t USING (id)");
  }

  /** What a query gives after a change that is then undone. */
  private Set<String> tryOut(String change, String query) throws SQLException {
    sql.run("BEGIN; " + change);
    Set<String> values = column(query);
    sql.run("ROLLBACK");
    return values;
  }

  private Set<String> column(String query) throws SQLException {
    Set<String> values = new TreeSet<>();
    sql.rows(query).forEach(row -> values.add(row.getFirst()));
    return values;
  }
}
