package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.cost.Estimator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a subquery tries every pair of two large tables, judged by its plan. */
class AllPairsTest {
  private static final String LATER =
      "EXISTS (SELECT FROM customers WHERE customer_id > customer - 7 AND ai_filter(name, 'Is it?'))";

  private final Estimator estimator = new Estimator(new Quillfield());

  @Test
  void aComputedComparisonWithAFilteredListMakesNoPairs() {
    assertMakesNoPairs("SELECT id FROM tickets WHERE " + LATER);
  }

  @Test
  @KnownBug(value = "M13", failure = "Expecting no elements of")
  void norDoesItUnderAnOr() {
    assertMakesNoPairs("SELECT id FROM tickets WHERE team = 1 OR " + LATER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"customers WHERE", "customers JOIN teams ON team_id = country WHERE"})
  void aSubqueryWithNoEqualityStopsAtItsLimit(String rows) {
    assertThat(
            Quillfield.explain(
                "SELECT id, name FROM tickets, LATERAL (SELECT name FROM "
                    + rows
                    + " customer_id <> customer LIMIT 2) c"))
        .contains("until each row has enough");
  }

  @Test
  @KnownBug(value = "Z3568", failure = "to contain: \"until each row has enough\"")
  void soItDoesAboveAModelPredicate() {
    aSubqueryWithNoEqualityStopsAtItsLimit("customers WHERE ai_filter(name, 'Is it?') AND");
  }

  @Test
  void aDifferenceFromAnyOfAFilteredListMakesNoPairs() {
    assertMakesNoPairs(
        "SELECT id FROM tickets WHERE customer <> ANY (SELECT customer_id FROM customers WHERE ai_filter(name, 'Is it?'))");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LIMIT id % 3",
        "UNION ALL SELECT name FROM customers WHERE customer_id <> id LIMIT 3"
      })
  void eachJoinStopsAtAComputedCountOrBelowAUnion(String rest) {
    assertThat(
            Quillfield.explain(
                    "SELECT id, name FROM tickets, LATERAL (SELECT name FROM customers WHERE customer_id <> customer "
                        + rest
                        + ") c")
                .lines())
        .filteredOn(line -> line.contains("NestedLoopJoin"))
        .isNotEmpty()
        .allMatch(line -> line.contains("until each row has enough"));
  }

  @Test
  void aRecursionThatEndsInACycleRunsOnceForAllOuterRows() {
    assertThat(
            Quillfield.explain(
                "WITH RECURSIVE c (i) AS (SELECT 1 UNION SELECT (i + 1) % 7 FROM c) SELECT id FROM tickets WHERE EXISTS (SELECT FROM customers JOIN c ON i = country WHERE customer_id = id + 1)"))
        .doesNotContain("For each row");
  }

  @Test
  @KnownBug(value = "K17", failure = "Expecting no elements of")
  void anOuterLimitSparesASortedSubqueryTheOtherRows() {
    assertMakesNoPairs(
        "SELECT id FROM tickets, LATERAL (SELECT FROM customers WHERE customer_id < customer ORDER BY customer_id DESC LIMIT 1) c LIMIT 10");
  }

  @Test
  @KnownBug(value = "Z6030", failure = "Expecting no elements of")
  void aComparisonWithAllOfAComputedListMakesNoPairs() {
    assertMakesNoPairs(
        "SELECT id FROM tickets WHERE id > ALL (SELECT customer_id - 500 FROM customers)");
  }

  private void assertMakesNoPairs(String sql) {
    assertThat(
            SharedQueries.nodes(
                Quillfield.plan(sql, false, Long.MAX_VALUE).after(Phase.PACE).rel()))
        .noneMatch(node -> node instanceof Rel.Join join && triesEveryPair(join));
  }

  private boolean triesEveryPair(Rel.Join join) {
    return Rels.inputs(join).stream()
            .allMatch(side -> estimator.of(side).rows() > Planner.SMALL_TABLE_ROWS)
        && Logic.conjuncts(join.condition()).stream()
            .allMatch(
                one ->
                    Equality.between(one, Rels.variables(join.left()), Rels.variables(join.right()))
                        .isEmpty());
  }
}
