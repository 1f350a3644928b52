package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EnumValues;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders another database's enums as it does, though their values are texts here.
 *
 * <pre>
 * p >= 'high'   becomes   enum_key('{low,high}', p) >= enum_key('{low,high}', 'high')
 * </pre>
 *
 * A value that is cast is ordered as text.
 */
public final class RankEnums {
  private static final Pattern COMPARISON = Pattern.compile("[<>]=?( any| all)?|width_bucket");
  private static final Set<String> CHOICES =
      Set.of("greatest", "least", "min", "max", "mode", "percentile_disc");

  private final ColumnLineage lineage;

  /** The sources of the results of aggregates, windows and set-returning functions. */
  private final Map<Variable, List<Term>> results = new HashMap<>();

  private RankEnums(Query query, List<Rel> nodes) {
    lineage = new ColumnLineage(query);
    for (Rel node : nodes) {
      switch (node) {
        case Rel.Aggregate groups ->
            groups
                .calls()
                .forEach(call -> note(call.variable(), call.function(), call.arguments()));
        case Rel.Window window ->
            window
                .calls()
                .forEach(call -> note(call.variable(), call.function(), call.arguments()));
        case Rel.Generate generate ->
            generate
                .functions()
                .forEach(
                    call ->
                        call.variables()
                            .forEach(result -> note(result, call.function(), call.arguments())));
        default -> {}
      }
    }
  }

  private void note(Variable result, String function, List<Term> arguments) {
    results.put(result, EnumValues.sources(result, function, arguments));
  }

  /** Leaves the outputs as they are. It may be applied again, once those have become variables. */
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

  /** The labels of the enums on whose order the query's rows depend. */
  public static Set<String> orderedLabels(Query query) {
    var named =
        new Query(
            Rels.compute(
                query.rel(),
                query.outputs().stream().map(value -> Assignment.of("output", value)).toList()),
            List.of());
    return SharedQueries.relations(apply(named).rel()).stream()
        .flatMap(each -> Rels.allNodes(each).stream())
        .flatMap(node -> Rels.terms(node).stream())
        .flatMap(
            term ->
                Streams.stream(Traverser.<Term>forTree(Term::arguments).depthFirstPreOrder(term)))
        .flatMap(
            part ->
                part instanceof Term.Call call
                        && call.function().matches("enum_(checked_)?key")
                        && call.arguments().getFirst() instanceof Term.Literal(_, List<?> labels)
                    ? labels.stream().map(String::valueOf)
                    : Stream.empty())
        .collect(Collectors.toSet());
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
        && (CHOICES.contains(function) || COMPARISON.matcher(function).matches())
        && orderOf(arguments) instanceof EnumOrder order) {
      List<Term> values = arguments.stream().map(this::rewriteTerm).toList();
      return CHOICES.contains(function)
          ? order.valueOf(new Term.Call(function, order.keys(values), type))
          : new Term.Call(function, order.comparedKeys(values), type);
    }
    return term instanceof Term.Subquery subquery
        ? new Term.Subquery(subquery.kind(), subquery.query(), rewriteTerm(subquery.value()))
        : term.mapArguments(this::rewriteTerm);
  }

  private List<Ordering> ranked(List<Ordering> keys) {
    return keys.stream()
        .map(
            key ->
                orderOf(List.of(key.value())) instanceof EnumOrder order
                    ? key.withValue(order.key(key.value()))
                    : key)
        .toList();
  }

  private Rel.AggregateValue ranked(Rel.AggregateValue call, List<Assignment> chosen) {
    if (!CHOICES.contains(call.function())
        || !(orderOf(call.arguments()) instanceof EnumOrder order)) {
      return call.withOrder(ranked(sortKeys(call)));
    }
    return new Rel.AggregateValue(
        order.keyFor(call.variable(), chosen),
        call.function(),
        order.keys(call.arguments()),
        call.distinct(),
        call.filter(),
        ranked(call.orderBy()));
  }

  /** The server collects distinct values in their order. */
  private List<Ordering> sortKeys(Rel.AggregateValue call) {
    return call.distinct()
            && call.orderBy().isEmpty()
            && call.function().endsWith("_agg")
            && orderOf(call.arguments()) != null
        ? List.of(Ordering.ascending(call.arguments().getFirst()))
        : call.orderBy();
  }

  private Rel.WindowValue ranked(Rel.WindowValue call, List<Assignment> chosen) {
    if (!CHOICES.contains(call.function())
        || !(orderOf(call.arguments()) instanceof EnumOrder order)) {
      return call;
    }
    return new Rel.WindowValue(
        order.keyFor(call.variable(), chosen),
        call.function(),
        order.keys(call.arguments()),
        call.filter(),
        call.frame());
  }

  /** Null unless an enum's values may be among these. */
  private @Nullable EnumOrder orderOf(List<Term> values) {
    Set<List<String>> enums = new LinkedHashSet<>();
    List<@Nullable Object> constants = new ArrayList<>();
    for (Term term : Traverser.forGraph(this::sources).breadthFirst(values)) {
      if (term instanceof Term.Literal(_, List<?> texts)) {
        constants.addAll(texts);
      } else if (term instanceof Term.Literal literal) {
        constants.add(literal.value());
      } else if (sources(term).isEmpty()) {
        enums.add(storedLabels(term));
      }
    }
    boolean mixed = enums.remove(List.<String>of());
    if (enums.isEmpty()) {
      return null;
    }
    List<String> labels = EnumOrder.merge(enums);
    return new EnumOrder(
        labels,
        mixed
            || constants.stream()
                .anyMatch(each -> each instanceof String text && !labels.contains(text)));
  }

  private List<Term> sources(Term term) {
    return term instanceof Variable variable && EnumValues.canHoldLabels(term)
        ? results.getOrDefault(variable, lineage.madeFrom(variable))
        : EnumValues.sources(term);
  }

  private List<String> storedLabels(Term term) {
    if (term instanceof Term.Call call
        && call.function().equals("enum_of_key")
        && call.arguments().getFirst() instanceof Term.Literal(_, List<?> labels)) {
      return labels.stream().map(String::valueOf).toList();
    }
    return term instanceof Variable variable
            && lineage.storedAs(variable).orElse(null)
                instanceof ColumnLineage.StoredColumn(ScanSource.Remote table, int position)
        ? table.enums().getOrDefault(table.columns().get(position).name(), List.of())
        : List.of();
  }
}
