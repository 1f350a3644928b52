package dev.lanternfish.planner.rewrite;

import com.google.common.graph.Traverser;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Orders another database's enums as it does, though their values are texts here.
 *
 * <pre>
 * p >= 'high'   becomes   array_position('{low,normal,high}', p) >= 3
 * </pre>
 *
 * A value that is cast, or is mixed with other text than its labels, is ordered as text.
 */
public final class RankEnums {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");
  private static final Set<String> CHOICES =
      Set.of("greatest", "least", "min", "max", "mode", "percentile_disc");
  private static final Set<String> PASSING = Set.of("greatest", "least", "nullif");

  private final ColumnLineage lineage;

  /** Those that are made from other values, and yet are none of them. */
  private final Set<Variable> derived = new HashSet<>();

  private RankEnums(Query query, List<Rel> nodes) {
    lineage = new ColumnLineage(query);
    for (Rel node : nodes) {
      switch (node) {
        case Rel.Aggregate groups ->
            groups.calls().forEach(call -> note(call.function(), call.variable()));
        case Rel.Window window ->
            window.calls().forEach(call -> note(call.function(), call.variable()));
        case Rel.Generate _ -> derived.addAll(Rels.defined(node));
        default -> {}
      }
    }
  }

  private void note(String function, Variable result) {
    if (function.equals("string_agg")) {
      derived.add(result);
    }
  }

  /** Takes a query whose outputs are variables. */
  public static Query apply(Query query) {
    List<Rel> nodes =
        SharedQueries.relations(query.rel()).stream()
            .flatMap(each -> Rels.allNodes(each).stream())
            .toList();
    if (nodes.stream()
        .noneMatch(
            node ->
                node instanceof Rel.Scan scan
                    && scan.source() instanceof ScanSource.Remote remote
                    && !remote.enums().isEmpty())) {
      return query;
    }
    var enums = new RankEnums(query, nodes);
    return new Query(
        SharedQueries.everywhere(query.rel(), rel -> Rels.rewrite(rel, enums::rewriteNode)),
        query.outputs());
  }

  private Rel rewriteNode(Rel node) {
    List<Assignment> chosen = new ArrayList<>();
    Rel ordered =
        switch (node) {
          case Rel.Sort sort ->
              new Rel.Sort(sort.input(), ranked(sort.orderBy()), sort.presorted());
          case Rel.Window window ->
              new Rel.Window(
                  window.input(),
                  window.partitionBy(),
                  ranked(window.orderBy()),
                  window.calls().stream().map(call -> ranked(call, chosen)).toList());
          case Rel.Aggregate groups ->
              new Rel.Aggregate(
                  groups.input(),
                  groups.keys(),
                  groups.calls().stream().map(call -> ranked(call, chosen)).toList());
          default -> node;
        };
    return Rels.compute(Rels.mapTerms(ordered, this::rewriteTerm), chosen);
  }

  /** Outermost first, while the arguments still show that they are enums. */
  private Term rewriteTerm(Term term) {
    if (term instanceof Term.Call(String function, List<Term> arguments, SqlType type)
        && (COMPARISONS.contains(function) || CHOICES.contains(function))
        && labelsOf(arguments) instanceof Labels labels) {
      List<Term> ranks = labels.ranks(arguments.stream().map(this::rewriteTerm).toList());
      return COMPARISONS.contains(function)
          ? new Term.Call(function, ranks, type)
          : labels.at(new Term.Call(function, ranks, SqlType.INTEGER));
    }
    return term instanceof Term.Subquery subquery
        ? new Term.Subquery(subquery.kind(), subquery.query(), rewriteTerm(subquery.value()))
        : term.mapArguments(this::rewriteTerm);
  }

  private List<Ordering> ranked(List<Ordering> keys) {
    return keys.stream()
        .map(
            key ->
                labelsOf(List.of(key.value())) instanceof Labels labels
                    ? key.withValue(labels.rank(key.value()))
                    : key)
        .toList();
  }

  private Rel.AggregateValue ranked(Rel.AggregateValue call, List<Assignment> chosen) {
    if (!CHOICES.contains(call.function())
        || !(labelsOf(call.arguments()) instanceof Labels labels)) {
      return call.withOrder(ranked(call.orderBy()));
    }
    return new Rel.AggregateValue(
        labels.rankFor(call.variable(), chosen),
        call.function(),
        labels.ranks(call.arguments()),
        call.distinct(),
        call.filter(),
        ranked(call.orderBy()));
  }

  private Rel.WindowValue ranked(Rel.WindowValue call, List<Assignment> chosen) {
    if (!CHOICES.contains(call.function())
        || !(labelsOf(call.arguments()) instanceof Labels labels)) {
      return call;
    }
    return new Rel.WindowValue(
        labels.rankFor(call.variable(), chosen),
        call.function(),
        labels.ranks(call.arguments()),
        call.filter(),
        call.frame());
  }

  /** Null unless the texts among these are all values of one enum. */
  private @Nullable Labels labelsOf(List<Term> values) {
    Set<List<String>> found = new HashSet<>();
    List<String> constants = new ArrayList<>();
    for (Term term : Traverser.forGraph(this::sources).breadthFirst(values)) {
      if (term instanceof Term.Literal(_, String text)) {
        constants.add(text);
      } else if (term.type().equals(SqlType.TEXT)
          && !(term instanceof Term.Literal)
          && sources(term).isEmpty()) {
        found.add(storedLabels(term));
      }
    }
    List<String> all = found.size() == 1 ? found.iterator().next() : List.of();
    return !all.isEmpty() && all.containsAll(constants) ? new Labels(all) : null;
  }

  /** The texts of which a text is always one. */
  private List<Term> sources(Term term) {
    List<Term> all =
        switch (term) {
          case Term _ when !term.type().equals(SqlType.TEXT) -> List.of();
          case Variable variable when !derived.contains(variable) -> lineage.madeFrom(variable);
          case Term.Call call when PASSING.contains(call.function()) -> call.arguments();
          case Term.Special special
              when special.form() == Expr.Form.CASE || special.form() == Expr.Form.COALESCE ->
              special.arguments();
          case Term.Subquery subquery -> List.of(subquery.value());
          case Term.Let let -> List.of(let.body());
          default -> List.of();
        };
    return all.stream().filter(each -> each.type().equals(SqlType.TEXT)).toList();
  }

  private List<String> storedLabels(Term term) {
    return term instanceof Variable variable
            && lineage.storedAs(variable).orElse(null)
                instanceof ColumnLineage.StoredColumn(ScanSource.Remote table, int position)
        ? table.enums().getOrDefault(table.columns().get(position).name(), List.of())
        : List.of();
  }

  private record Labels(List<String> all) {
    List<Term> ranks(List<Term> arguments) {
      return arguments.stream()
          .map(each -> each.type().equals(SqlType.TEXT) ? rank(each) : each)
          .toList();
    }

    Term rank(Term label) {
      return new Term.Call("array_position", List.of(array(), label), SqlType.INTEGER);
    }

    Term at(Term rank) {
      return new Term.Call("array_get", List.of(array(), rank), SqlType.TEXT);
    }

    /** A variable for the rank of a result. Notes how the result follows from it. */
    Variable rankFor(Variable result, List<Assignment> chosen) {
      if (!result.type().equals(SqlType.TEXT)) {
        throw SqlException.unsupported("an array of an enum's percentiles");
      }
      var rank = new Variable("rank", SqlType.INTEGER);
      chosen.add(new Assignment(result, at(rank)));
      return rank;
    }

    private Term array() {
      return new Term.Literal(SqlType.arrayOf(SqlType.TEXT), all);
    }
  }
}
