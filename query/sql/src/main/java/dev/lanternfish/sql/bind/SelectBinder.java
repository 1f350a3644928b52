package dev.lanternfish.sql.bind;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** One SELECT, from its FROM up to its select list. */
final class SelectBinder {
  private SelectBinder() {}

  static Output bind(QueryBody.Select select, QueryExpression query, Scope outer) {
    Source source = new FromBinder(outer).bind(select.from());
    Level level = new Level(select.windows());
    Scope scope = outer.inner(source, level, Clause.SELECT);
    SelectList list = SelectList.of(select.items(), scope);
    Grouping grouping = level.grouping();

    // The keys come first, since subqueries in the other clauses read them.
    Map<Expression, Term> keys = new HashMap<>();
    boolean severalSets = select.groupBy().sets().size() > 1;
    if (severalSets) {
      scope.findings().countGroupingWithSets();
      level.noteSeveralSets();
    }
    for (List<Expression> set : select.groupBy().sets()) {
      grouping.addSet(
          set.stream()
              .map(key -> keys.computeIfAbsent(key, _ -> list.groupKey(key, severalSets)))
              .toList(),
          select.groupBy().distinct());
    }
    list.bindRest();
    Rel rel = source.rel();
    if (select.where() != null) {
      rel = new Rel.Filter(rel, scope.in(Clause.WHERE).condition(select.where(), "WHERE"));
    }
    Term having =
        select.having() == null
            ? null
            : scope.in(Clause.HAVING).condition(select.having(), "HAVING");
    if (having != null && select.groupBy().sets().isEmpty()) {
      grouping.addSet(List.of(), false);
    }
    ResultBinder result = new ResultBinder(list, query, scope);

    UnaryOperator<Term> overGroups =
        grouping.overGroups(source, scope.environment().catalog()::noteCopy);
    List<Term> values = new ArrayList<>();
    for (Term value : list.values()) {
      Optional<Term> key = list.mayBeKey(values.size()) ? grouping.key(value) : Optional.empty();
      values.add(key.orElseGet(() -> overGroups.apply(value)));
    }
    rel = grouping.apply(level.generators(Clause.GROUP_BY).apply(rel, UnaryOperator.identity()));
    if (having != null) {
      rel = new Rel.Filter(rel, overGroups.apply(having));
    }
    return result.finish(
        level.windows().apply(rel, overGroups),
        values,
        level.generators(Clause.SELECT),
        overGroups);
  }
}
