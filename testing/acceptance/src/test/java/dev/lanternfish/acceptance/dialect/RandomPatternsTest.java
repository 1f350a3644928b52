package dev.lanternfish.acceptance.dialect;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Generated patterns that are mostly literals, since a search looks for those first. */
@Timeout(600)
class RandomPatternsTest {
  private static final int PATTERNS = Integer.getInteger("seeds.count", 300);
  private static final List<String> WORDS =
      List.of("lamp", "Lamp", "LAMPS", "am", "a", "la", "é", "É", "ок", "ОК", "@", "`", "😀", "k");
  private static final List<String> GAPS = List.of("", "", " ", " ", "\n", "_", "-", "ß", "\u212a");
  private static final List<String> CLASSES = List.of(".", "\\w", "\\s", "[a-m]", "[^a]");
  private static final List<String> COUNTS =
      List.of("", "", "", "", "", "", "*", "+", "?", "{0}", "{2}", "{0,2}", "{1,2}");
  private static final List<String> EDGES =
      List.of(
          "", "", "", "", "", "", "\\y", "\\y", "\\m", "\\M", "\\Y", "^", "$", "(?!s)", "(?=a)",
          "(?<=a)", "(?<!la)");

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1, 1);
  @AutoClose private static final Postgres POSTGRES = Postgres.start();

  private final Random random = new Random(Integer.getInteger("seeds.first", 64));

  @BeforeAll
  static void createDatabase() throws Exception {
    try (Sql reference = new Sql(POSTGRES.connect())) {
      reference.run("CREATE DATABASE unicode TEMPLATE template0 LC_CTYPE 'C.UTF-8'");
    }
  }

  @Test
  void aRegularExpressionMatchesTheTextsThatItDoesInPostgresql() throws Exception {
    assertAgree(
        "body ~ %1$s, body ~* %1$s, regexp_instr(body, %1$s, 1, 1, 0, 'in')",
        PATTERNS, () -> choice(0));
  }

  @Test
  void soDoesLike() throws Exception {
    assertAgree(
        "body LIKE %1$s, body ILIKE %1$s",
        PATTERNS / 3,
        () ->
            "%"
                + repeat(
                    1 + random.nextInt(2),
                    () -> pick(WORDS) + pick(GAPS) + pick(List.of("", "", "%")))
                + "%");
  }

  private void assertAgree(String tests, int count, Supplier<String> patterns) throws Exception {
    try (SideBySide both = SideBySide.connect(CLUSTER, POSTGRES, "public")) {
      both.setUp("DROP TABLE IF EXISTS texts");
      both.setUp(
          IntStream.range(0, 300)
              .mapToObj(id -> "(%d, %s)".formatted(id, Sql.literal(text())))
              .collect(joining(", ", "CREATE TABLE texts (id, body) AS VALUES ", "")));
      int refused = 0;
      for (int round = 0; round < count; round++) {
        String query = "SELECT id, " + tests.formatted(Sql.literal(patterns.get())) + " FROM texts";
        Outcome ours = both.ours(query);
        if (ours.message().contains("not supported")) {
          refused++;
          continue;
        }
        Outcome expected = both.reference(query);
        assertThat(ours.isSameAs(expected))
            .withFailMessage(() -> query + ": " + ours.describeAgainst(expected))
            .isTrue();
      }
      assertThat(refused).isLessThan(count / 10);
    }
  }

  /** Some are longer than a step of the vector search. */
  private String text() {
    return repeat(random.nextInt(random.nextInt(4) == 0 ? 40 : 5), () -> pick(WORDS) + pick(GAPS));
  }

  private String choice(int depth) {
    return Stream.generate(() -> sequence(depth))
        .limit(random.nextInt(3) == 0 ? 2 + random.nextInt(3) : 1)
        .collect(joining("|"));
  }

  private String sequence(int depth) {
    return repeat(1 + random.nextInt(3 - depth), () -> pick(EDGES) + atom(depth) + pick(COUNTS))
        + pick(EDGES);
  }

  private String atom(int depth) {
    return switch (random.nextInt(depth < 2 ? 8 : 6)) {
      case 0 -> pick(CLASSES);
      case 6, 7 -> "(" + choice(depth + 1) + ")";
      default -> pick(WORDS);
    };
  }

  private static String repeat(int times, Supplier<String> piece) {
    return Stream.generate(piece).limit(times).collect(joining());
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
