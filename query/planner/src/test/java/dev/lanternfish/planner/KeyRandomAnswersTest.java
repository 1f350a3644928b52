package dev.lanternfish.planner;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.FoldConstants;
import io.airlift.slice.Slice;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pins the keys of random answers. If one of these fails, materialized views would lose their
 * answers, so the change needs an upgrade step that moves them.
 */
class KeyRandomAnswersTest {
  /**
   * A table's name stands for the hash of its row's file and its position, and {@code @} for a
   * random call.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT @, random(), @ FROM teams; (1 teams) (3 teams)
          SELECT @ FROM teams WHERE ai_error(@) IS NULL; (1 teams)
          SELECT a FROM (SELECT *, @ a FROM teams) t JOIN tickets ON team = team_id; (1 teams)
          SELECT @ FROM teams JOIN tickets ON team = team_id; (1 teams tickets)
          SELECT @ FROM tickets JOIN teams ON team = team_id ORDER BY id LIMIT 5; (1 tickets teams)
          SELECT @ FROM tickets FULL JOIN teams ON team = team_id; (1 tickets present teams)
          SELECT @ FROM tickets WHERE team IN (SELECT team_id FROM teams); (1 tickets)
          SELECT id FROM tickets, teams WHERE topic = @ || body; (1 tickets)
          SELECT id FROM tickets, teams WHERE team = team_id AND topic = @ || body; (1 tickets teams)
          SELECT @ FROM tickets GROUP BY team, status; (1 team status)
          SELECT @ FROM teams, unnest(ARRAY[1, 2]); (1 teams position)
          SELECT (SELECT @) FROM teams; (1)
          SELECT (SELECT @ FROM teams WHERE team_id = team) FROM tickets; (1 tickets teams)
          SELECT id FROM tickets WHERE EXISTS (SELECT FROM teams WHERE team_id = team AND @ > ''); (1 teams)
          SELECT (SELECT count(*) FROM teams WHERE team_id = team AND @ > '') FROM tickets; (1 tickets teams)
          SELECT @ FROM (SELECT id FROM tickets UNION ALL SELECT team_id FROM teams) u; (1 [0|1] [#tickets.file|#teams.file] [tickets.position|teams.position])
          WITH RECURSIVE r (n) AS (SELECT team_id FROM teams UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT @ FROM r; (1 origin) (origin 1) (teams 0)
          """)
  void aKeyHasItsCallsNumberAndItsRowsOrigin(String sql, String digests) {
    List<Rel> nodes =
        SharedQueries.nodes(keyed(sql.replace("@", "ai_complete('Pick', model => 'warm')")));
    Set<String> found = new TreeSet<>();
    nodes.forEach(node -> Rels.terms(node).forEach(term -> collect(term, nodes, found)));

    assertThat(String.join(" ", found)).isEqualTo(digests);
  }

  @Test
  void aDigestIsOfLengthsAndTexts() {
    Term digest =
        RowOrigins.digestOf(
            List.of(
                Terms.bigint(1),
                new Term.Literal(SqlType.TEXT, "a.parquet"),
                Terms.nullOf(SqlType.BIGINT)));
    var folded = (Term.Literal) new FoldConstants(Quillfield.CONTEXT).fold(digest);

    assertThat(HexFormat.of().formatHex(((Slice) folded.value()).getBytes()))
        .isEqualTo("c4338b1e2c58804a57775cead8af7a34630e3582be120f14d2385b7aafad72c1");
  }

  private static Rel keyed(String sql) {
    Pipeline pipeline = Quillfield.pipeline();
    Query bound = Quillfield.bind(sql, Quillfield.CONTEXT).query();
    Query plan = pipeline.run(Phase.NORMALIZE, Planner.withNamedOutputs(bound, null));
    for (Pass pass : pipeline.passes(Phase.DECORRELATE)) {
      plan = pass.rewrite().apply(plan);
      if (pass.name().equals("KeyRandomAnswers")) {
        break;
      }
    }
    return plan.rel();
  }

  private static void collect(Term term, List<Rel> nodes, Set<String> found) {
    if (term instanceof Term.Call call && call.function().equals("row_digest")) {
      found.add(
          call.arguments().stream()
              .map(argument -> describe(argument, nodes))
              .collect(joining(" ", "(", ")"))
              .replaceAll("#(\\w+)\\.file \\1\\.position", "$1"));
    }
    term.arguments().forEach(argument -> collect(argument, nodes, found));
  }

  private static String describe(Term argument, List<Rel> nodes) {
    if (argument instanceof Term.Call call && call.function().equals("text_hash")) {
      return "#" + describe(call.arguments().getFirst(), nodes);
    }
    if (!(argument instanceof Variable variable)) {
      return String.valueOf(((Term.Literal) argument).value());
    }
    for (Rel node : nodes) {
      if (node instanceof Rel.Scan scan && scan.variables().contains(variable)) {
        return scan.source().name() + "." + variable.name();
      }
      if (node instanceof Rel.SetOperation union && union.variables().contains(variable)) {
        return union.branches().stream()
            .map(branch -> describe(union.columnsOf(branch).get(variable), nodes))
            .collect(joining("|", "[", "]"));
      }
      if (node instanceof Rel.Compute compute
          && variable.name().equals("origin")
          && variable.type().equals(SqlType.BIGINT)
          && Terms.definitions(compute.assignments()).get(variable) instanceof Term value) {
        return describe(value, nodes);
      }
    }
    return variable.name();
  }
}
