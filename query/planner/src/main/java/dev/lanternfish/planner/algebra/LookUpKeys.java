package dev.lanternfish.planner.algebra;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The columns by which a bound query looks up a table's rows, as in {@code ON t.k = s.k}, {@code
 * NOT EXISTS (... WHERE t.k = s.k)} or {@code s.k NOT IN (SELECT k FROM t)}.
 */
public final class LookUpKeys {
  private final List<Rel.Scan> scans = new ArrayList<>();
  private final List<Term> conjuncts = new ArrayList<>();
  private final Map<Variable, Term> definitions = new HashMap<>();

  private LookUpKeys() {}

  /** For each scan of the table, the positions of its key: none if it is read in another way. */
  public static List<Set<Integer>> of(Query query, Predicate<ScanSource> isTable) {
    var keys = new LookUpKeys();
    Rel whole = new Rel.Rows(List.of(), List.of(query.outputs()));
    Stream.of(query.rel(), whole)
        .flatMap(root -> SharedQueries.relations(root).stream())
        .flatMap(rel -> Rels.allNodes(rel).stream())
        .forEach(keys::add);
    List<Set<Integer>> found =
        keys.scans.stream().filter(scan -> isTable.test(scan.source())).map(keys::key).toList();
    return found.isEmpty() ? List.of(Set.of()) : found;
  }

  private void add(Rel node) {
    switch (node) {
      case Rel.Scan scan -> scans.add(scan);
      case Rel.Filter filter -> conjuncts.addAll(Logic.conjuncts(filter.condition()));
      case Rel.Join join -> conjuncts.addAll(Logic.conjuncts(join.condition()));
      case Rel.Compute compute ->
          compute.assignments().forEach(each -> definitions.put(each.variable(), each.value()));
      default -> {}
    }
    Rels.subqueries(node).stream()
        .filter(subquery -> subquery.kind() == Term.Subquery.Kind.ANY)
        .forEach(subquery -> conjuncts.addAll(Logic.conjuncts(subquery.value())));
  }

  private Set<Integer> key(Rel.Scan scan) {
    Set<Integer> key = new TreeSet<>();
    for (Term conjunct : conjuncts) {
      if (conjunct instanceof Term.Call(String function, List<Term> sides, _)
          && function.equals("=")) {
        List<Integer> own =
            sides.stream()
                .map(side -> scan.variables().indexOf(origin(side)))
                .filter(index -> index >= 0)
                .toList();
        if (own.size() == 1 && sides.stream().noneMatch(Term.Literal.class::isInstance)) {
          key.add(scan.positions().get(own.getFirst()));
        }
      }
    }
    return key;
  }

  /** Looks through aliases, and the casts that keep different values different. */
  private Term origin(Term term) {
    if (term instanceof Variable variable && definitions.get(variable) instanceof Term value) {
      return origin(value);
    }
    if (Logic.is(term, Expr.Form.CAST)) {
      Term cast = term.arguments().getFirst();
      Kind from = cast.type().kind();
      Kind to = term.type().kind();
      if ((to == Kind.BIGINT && (from == Kind.INTEGER || from == Kind.SMALLINT))
          || (to == Kind.TEXT && from == Kind.VARCHAR)) {
        return origin(cast);
      }
    }
    return term;
  }
}
