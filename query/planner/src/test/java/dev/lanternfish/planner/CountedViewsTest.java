package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountedViewsTest {
  private final List<Long> limits = new ArrayList<>();

  /** Z3384. Without ranges, the narrow condition looks wider than the wide one. */
  @ParameterizedTest
  @ValueSource(strings = {"a.customer = b.customer", "starts_with(b.status, a.status)"})
  void aJoinHoldsTheSideThatIsCountedSmall(String condition) {
    PlannedQuery blind =
        plan(
            """
            SELECT a.body, a.team, b.id FROM tickets a JOIN tickets b ON %s
            WHERE a.id > 1999999997 AND b.id BETWEEN 1 AND 1999999997"""
                .formatted(condition),
            CountedViewsTest::behindBarriers);
    PlannedQuery counted = counted(blind);

    assertThat(heldTypes(blind)).hasSize(2);
    assertThat(heldTypes(counted)).hasSize(3);
    assertThat(limits).containsExactly(100_001L, 100_001L);
    assertThat(counted.explain(_ -> OptionalDouble.empty()))
        .isEqualTo(blind.explain(_ -> OptionalDouble.empty()));
  }

  /** Whether a table is counted depends on its size with the hidden rows, so that must not show. */
  @Test
  void aCountAmongManyHiddenRowsDoesNotShow() {
    PlannedQuery blind =
        plan(
            "SELECT a.body FROM tickets a JOIN tickets b USING (customer) WHERE a.id > 5 AND b.id > 7",
            CountedViewsTest::behindBarriers);
    for (long visible : List.of(0L, 12L, 100_000L)) {
      PlannedQuery counted = CountedViews.replan(blind, _ -> Optional.of(visible));
      assertThat(counted).isNotSameAs(blind);
      assertThat(counted.explain(_ -> OptionalDouble.empty()))
          .isEqualTo(blind.explain(_ -> OptionalDouble.empty()));
    }
  }

  @Test
  void twoLargeSidesAreCountedOnlySoFar() {
    var _ =
        counted(
            plan(
                "SELECT FROM tickets a JOIN tickets b USING (customer)",
                CountedViewsTest::behindBarriers));
    assertThat(limits).containsExactly(100_001L, 100_001L, 5_000_001L, 5_000_001L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM tickets WHERE id > 5",
        "SELECT id FROM tickets JOIN teams ON team = team_id",
        "SELECT id FROM tickets WHERE id > (SELECT avg(customer_id) FROM customers)"
      })
  void nothingIsCountedIfNoJoinIsInDoubt(String query) {
    PlannedQuery blind = plan(query, CountedViewsTest::behindBarriers);
    assertThat(counted(blind)).isSameAs(blind);
    assertThat(limits).isEmpty();
  }

  @Test
  void aJoinBehindABarrierIsNotCounted() {
    PlannedQuery blind =
        plan(
            "SELECT id FROM tickets JOIN customers ON customer = customer_id",
            rel -> new Rel.Barrier(behindBarriers(rel), true));
    assertThat(counted(blind)).isSameAs(blind);
  }

  /** The subquery may read a view that only the outer one's owner may read. */
  @Test
  void nothingIsCountedBesideASubqueryInAViewsSelectList() {
    PlannedQuery blind =
        plan(
            """
            SELECT * FROM (
              SELECT id, (SELECT max(name) FROM customers WHERE customer_id = customer) FROM tickets
            ) v""",
            CountedViewsTest::behindBarriers);
    assertThat(counted(blind)).isSameAs(blind);
  }

  private static Rel behindBarriers(Rel plan) {
    return Rels.rewrite(plan, rel -> rel instanceof Rel.Scan ? new Rel.Barrier(rel, true) : rel);
  }

  private static PlannedQuery plan(String sql, UnaryOperator<Rel> hide) {
    Query bound = Quillfield.bind(sql, Quillfield.CONTEXT).query();
    return new Planner(new Quillfield())
        .plan(
            new Query(hide.apply(bound.rel()), bound.outputs()),
            Quillfield.CONTEXT,
            null,
            Long.MAX_VALUE);
  }

  /** Three rows pass a condition of one comparison, and billions any other. */
  private PlannedQuery counted(PlannedQuery blind) {
    return CountedViews.replan(
        blind,
        count -> {
          List<Rel> nodes = Rels.nodes(count.after(Phase.DECORRELATE).rel());
          long limit = only(nodes, Rel.Limit.class).getFirst().count();
          limits.add(limit);
          boolean newest =
              only(nodes, Rel.Filter.class).stream()
                  .anyMatch(filter -> Logic.conjuncts(filter.condition()).size() == 1);
          return Optional.of(newest ? 3 : limit);
        });
  }

  private static List<SqlType> heldTypes(PlannedQuery plan) {
    var nodes = plan.plan().fragments().stream().flatMap(each -> each.root().descendants());
    return only(nodes.toList(), Join.class).getFirst().right().types();
  }

  private static <T> List<T> only(List<?> nodes, Class<T> kind) {
    return nodes.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
