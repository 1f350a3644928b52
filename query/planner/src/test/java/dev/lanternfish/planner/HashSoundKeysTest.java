package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashSoundKeysTest {
  private static final String KEYED =
      "FROM customers WHERE customer_id = customer + (SELECT team_id FROM teams WHERE topic = status)";
  private static final String FILTERED =
      "SELECT id FROM tickets WHERE ai_filter(body, 'Is it?') AND EXISTS (SELECT " + KEYED + ")";

  @ParameterizedTest
  @ValueSource(
      strings = {
        FILTERED,
        "SELECT (SELECT max(country) " + KEYED + " HAVING team = 1) FROM tickets",
        "SELECT id FROM tickets WHERE EXISTS (SELECT " + KEYED + " AND ai_filter(name, 'Is it?'))"
      })
  void rowsWhoseKeyCannotFailGetASubqueryOfTheirOwn(String sql) {
    assertThat(
            SharedQueries.nodes(
                Quillfield.plan(sql, false, Long.MAX_VALUE).after(Phase.PACE).rel()))
        .anyMatch(node -> node instanceof Rel.Join join && hashesTheKey(join));
  }

  @Test
  @KnownBug(value = "Z202", failure = "but none did")
  void soTheyDoUnderALimit() {
    rowsWhoseKeyCannotFailGetASubqueryOfTheirOwn(FILTERED + " ORDER BY id LIMIT 3");
  }

  @Test
  void randomAnswersKeepTheirPlan() {
    RuleTester.pass("HashSoundKeys", FILTERED.replace("'Is it?'", "'Is it?', model => 'warm'"))
        .doesNotFire();
  }

  private static boolean hashesTheKey(Rel.Join join) {
    return Logic.conjuncts(join.condition()).stream()
        .flatMap(
            one ->
                Equality.between(one, Rels.variables(join.left()), Rels.variables(join.right()))
                    .stream())
        .flatMap(key -> Stream.of(key.left(), key.right()))
        .anyMatch(side -> side instanceof Variable value && value.name().equals("key"));
  }
}
