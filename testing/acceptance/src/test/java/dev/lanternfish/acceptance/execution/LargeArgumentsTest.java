package dev.lanternfish.acceptance.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Joiner;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Declaration;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.TypeNames;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Calls every built-in function with large arguments on nodes of 1 GB. None may end a node or
 * outlast a cancel. {@code -Dlarge.rounds=N} tries every overload N times, with more time to grow.
 */
class LargeArgumentsTest {
  private static final long SEED = Long.getLong("large.seed", 1);
  private static final int ROUNDS = Integer.getInteger("large.rounds", 0);
  private static final Duration GRACE = Duration.ofSeconds(2);

  private static final List<String> TEXTS =
      List.of(
          "repeat('a', 12000000)",
          "repeat('a', 10000) || 'b'",
          "repeat('a ', 4000000)",
          "repeat('%_', 3000000)",
          "repeat('(a|b)*', 2000)",
          "repeat('\\w', 9000)",
          "repeat('9', 9000000)",
          "repeat('%s', 4000000)",
          "'a' || repeat(U&'\\0301\\0323', 2000000)",
          "repeat(U&'\\FDFA ', 5000000)",
          "repeat(chr(1), 30000000)",
          "repeat('YYYY ', 2000000)",
          "repeat(' ', 9000000) || 'x'",
          "'a'",
          "''",
          "'g'",
          "'$.**.**'",
          "'hex'",
          "'escape'");
  private static final List<String> JSON =
      List.of(
          "'[' || repeat('1,', 2000000) || '2]'",
          "'[' || repeat('2,', 100000) || '2]'",
          "'[' || repeat('1e9999,', 100000) || '2]'",
          "repeat('[', 190) || repeat('{},', 1000000) || '1' || repeat(']', 190)",
          "'{\"a\": \"' || repeat('x', 20000000) || '\"}'",
          "'{' || repeat('\"a\": 1,', 1000000) || '\"b\": 2}'");
  private static final List<String> NUMBERS =
      List.of(
          "repeat('9', 131000)",
          "'0.' || repeat('9', 16000)",
          "'1e-16000'",
          "'1e131000'",
          "'1.0000001'",
          "'7'");
  private static final List<String> ARRAYS =
      List.of(
          "string_to_array(repeat('a,', 3000000), ',')",
          "array_fill('b'::text, ARRAY[200000])",
          "array_fill(repeat('a', 1000000), ARRAY[50])");

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(3000);

  private final Random random = new Random(SEED);

  @Test
  void noFunctionEndsANodeOrOutlastsACancel() throws Exception {
    Map<String, List<Declaration>> byName =
        Functions.declarations().stream()
            .filter(LargeArgumentsTest::takesAnythingLarge)
            .collect(Collectors.groupingBy(Declaration::name, TreeMap::new, Collectors.toList()));
    List<String> faults = new ArrayList<>();
    int reached = 0;
    try (Sql sql = cluster.connect()) {
      for (List<Declaration> overloads : byName.values()) {
        List<Declaration> tried =
            ROUNDS == 0
                ? List.of(pick(overloads))
                : Collections.nCopies(ROUNDS, overloads).stream().flatMap(List::stream).toList();
        for (Declaration overload : tried) {
          int millis = ROUNDS > 0 || random.nextInt(25) == 0 ? 1000 : 60;
          reached +=
              run(sql, statement(overload), Duration.ofMillis(millis), faults).startsWith("42")
                  ? 0
                  : 1;
        }
      }
      setTimeout(sql, Duration.ofSeconds(1));
      assertThat(sql.number("SELECT 1")).isEqualTo(1);
    }
    assertThat(faults).isEmpty();
    assertThat(reached).isGreaterThan(byName.size() * 3 / 4);
  }

  @Test
  void whatFillsTheHeapFailsAlone() throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThat(
              run(
                  sql,
                  "SELECT cardinality(string_to_array(repeat('ąb', 25000000), NULL))",
                  Duration.ofMinutes(2),
                  new ArrayList<>()))
          .isEqualTo("53200");
      assertThat(
              run(
                  sql,
                  "SELECT 'a' ~ repeat('vxx.0.0-rc.4 (5b079d80c)', 2600000)",
                  Duration.ofMinutes(2),
                  new ArrayList<>()))
          .isEqualTo("2201B");
      assertThat(sql.number("SELECT count(*) FROM regexp_split_to_table(repeat('a', 3000000), '')"))
          .isEqualTo(3_000_000);
      assertThat(sql.number("SELECT strpos(repeat('a', 300000), repeat('a', 10000) || 'b')"))
          .isZero();
    }
  }

  @Test
  void largeParametersAndListsReachTheWorkers() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE notes AS SELECT g::bigint AS id, 'note ' || g AS body FROM generate_series(1, 100000) g");
      try (PreparedStatement count =
          sql.connection().prepareStatement("SELECT count(*) FROM notes WHERE body <> ?")) {
        count.setString(1, "x".repeat(16 << 20));
        assertThat(first(count)).isEqualTo(100_000);
      }
      try (PreparedStatement length = sql.connection().prepareStatement("SELECT length(?)")) {
        length.setString(1, "x".repeat(60_000_000));
        assertThat(first(length)).isEqualTo(60_000_000);
      }
      Long[] ids = LongStream.range(0, 450_000).mapToObj(id -> 2 * id).toArray(Long[]::new);
      assertThat(
              sql.number(
                  "SELECT count(*) FROM notes WHERE id IN (" + Joiner.on(',').join(ids) + ")"))
          .isEqualTo(50_000);
      try (PreparedStatement any =
          sql.connection().prepareStatement("SELECT count(*) FROM notes WHERE id = ANY(?)")) {
        any.setObject(1, ids);
        assertThat(first(any)).isEqualTo(50_000);
      }
    }
  }

  @Test
  void thePlanOfACaseGrowsInProportionToItsArms() throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThat(sql.rows("EXPLAIN " + choice(400)).toString().length())
          .isLessThan(3 * sql.rows("EXPLAIN " + choice(200)).toString().length());
      cluster.gateway().reset();
      assertThat(sql.number(choice(400))).isEqualTo(399);
      assertThat(cluster.gateway().stats().distinctInputs).isEqualTo(399);
    }
  }

  /** The inner conditions would divide by zero on the row that the outer one keeps from them. */
  private static String choice(int arms) {
    return IntStream.range(0, arms)
        .mapToObj(i -> "WHEN g * g / g <= %d THEN ai_complete('style %d: ' || g)".formatted(i, i))
        .collect(
            Collectors.joining(
                " ",
                "SELECT count(CASE WHEN g > 0 THEN CASE ",
                " END END) FROM generate_series(0, 500) g"));
  }

  @Test
  void aTableOfTheMostColumnsIsWrittenAndRead() throws Exception {
    String columns =
        IntStream.range(0, 1500)
            .mapToObj(i -> "substr(digest, %d, %d) AS c%d".formatted(1 + i % 25, 1 + i / 25, i))
            .collect(Collectors.joining(", "));
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE ids AS SELECT md5((g % 50)::text) AS digest FROM generate_series(1, 10001) g");
      sql.run("CREATE TABLE wide AS SELECT " + columns + " FROM ids");
      assertThat(sql.number("SELECT count(*) FROM wide WHERE c1499 = substr(md5('0'), 25)"))
          .isEqualTo(200);
    }
  }

  private static long first(PreparedStatement query) throws SQLException {
    try (ResultSet rows = query.executeQuery()) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }

  /**
   * Returns the SQLSTATE. Time counts only as far as the nodes had a core, so a busy machine is no
   * fault.
   */
  private static String run(Sql sql, String statement, Duration timeout, List<String> faults)
      throws Exception {
    setTimeout(sql, timeout);
    Duration cpu = cpu();
    Stopwatch wall = Stopwatch.createStarted();
    String state = "00000";
    try {
      sql.run(statement);
    } catch (SQLException e) {
      state = e.getSQLState();
      assertThat(state).as("%s: %s", statement, e).doesNotStartWith("08");
      if (state.equals("XX000")) {
        faults.add(statement + ": " + e.getMessage());
      }
    }
    // A driver can still be at work after the client has heard.
    for (int waits = 0; state.equals("57014") && waits < 200 && isBusy(); waits++) {
      Thread.sleep(50);
    }
    Duration took = Comparators.min(wall.elapsed(), cpu().minus(cpu));
    if (took.compareTo(timeout.plus(GRACE)) > 0) {
      faults.add(statement + " took " + took);
    }
    return state;
  }

  /** The SET runs under the last timeout, which a pause of the machine can pass. */
  private static void setTimeout(Sql sql, Duration timeout) {
    await()
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsMatching(
            e -> e instanceof SQLException error && "57014".equals(error.getSQLState()))
        .untilAsserted(() -> sql.run("SET statement_timeout = " + timeout.toMillis()));
  }

  /** Whether a driver's thread is running or ready to. */
  private static boolean isBusy() throws IOException {
    for (LocalNode node : cluster.nodes().nodes()) {
      for (File thread :
          requireNonNull(
              new File("/proc/%d/task".formatted(node.process().orElseThrow().pid()))
                  .listFiles())) {
        try {
          if (Files.readString(thread.toPath().resolve("stat"))
              .matches("(?s).*\\(driver-\\d+\\) R .*")) {
            return true;
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return false;
  }

  private static Duration cpu() throws IOException {
    Duration total = Duration.ZERO;
    for (LocalNode node : cluster.nodes().nodes()) {
      total = total.plus(node.process().orElseThrow().info().totalCpuDuration().orElseThrow());
    }
    return total;
  }

  private static boolean takesAnythingLarge(Declaration function) {
    return function.parameters().stream()
        .anyMatch(
            oid ->
                TypeNames.byOid(oid)
                    .map(
                        type ->
                            type.layout() == Layout.BYTES
                                || type.layout() == Layout.ARRAY
                                || type.kind() == Kind.INTEGER)
                    .orElse(true));
  }

  private String statement(Declaration function) {
    List<String> arguments =
        new ArrayList<>(function.parameters().stream().map(this::argument).toList());
    String name = function.name();
    String call;
    if (name.matches("\\W+( any| all)?")) {
      call =
          (arguments.size() > 1 ? arguments.getFirst() : "")
              + " "
              + name
              + " ("
              + arguments.getLast()
              + ")";
    } else {
      String sorted =
          function.kind() == FunctionKind.ORDERED_SET
              ? " WITHIN GROUP (ORDER BY " + arguments.removeLast() + ")"
              : "";
      call =
          '"'
              + name
              + "\"("
              + String.join(", ", arguments)
              + ")"
              + sorted
              + (function.kind() == FunctionKind.WINDOW ? " OVER ()" : "");
    }
    return "SELECT count(v) FROM (SELECT " + call + " AS v FROM generate_series(1, 20)) calls";
  }

  private String argument(int oid) {
    SqlType type =
        TypeNames.byOid(oid)
            .orElse(oid == Declaration.ANY_ARRAY ? SqlType.arrayOf(SqlType.TEXT) : SqlType.TEXT);
    String value =
        switch (type.kind()) {
          case TEXT, CHAR, NAME, BYTEA -> pick(TEXTS);
          case JSON, JSONB -> pick(JSON);
          case NUMERIC -> pick(NUMBERS);
          case ARRAY ->
              type.elementType().kind() == Kind.TEXT
                  ? pick(ARRAYS)
                  : pick(List.of("array_fill(1, ARRAY[3000000])", "ARRAY[7000000]"));
          case INTEGER, BIGINT, OID -> pick(List.of("2147483647", "60000000", "16000", "1", "0"));
          case REAL, DOUBLE -> pick(List.of("1e38", "0.5"));
          case INTERVAL -> pick(List.of("'1 microsecond'", "'170000000 years'"));
          case DATE, TIMESTAMP, TIMESTAMPTZ -> pick(List.of("'4000-01-01 BC'", "'290000-01-01'"));
          case TIME -> "'24:00'";
          case UUID -> "gen_random_uuid()";
          default -> "'1'";
        };
    return "(" + value + ")::" + (type.kind() == Kind.CHAR ? "bpchar" : type);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
