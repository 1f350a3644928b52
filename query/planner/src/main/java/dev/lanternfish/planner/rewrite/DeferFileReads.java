package dev.lanternfish.planner.rewrite;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a model call the place of each file that it attaches, instead of the bytes. The call path
 * then reads only the files of rows that reach the call, and a bad file fails only its row.
 *
 * <pre>
 * attached_bytes(ARRAY[read_file(path), logo])    ARRAY[attached_file(path), attached_bytes(logo)]
 * </pre>
 *
 * A variable that holds a file, as a view's column may, gets a twin that holds its place.
 */
public final class DeferFileReads {
  private static final Set<String> JOINS_ARRAYS =
      Set.of("||", "array_cat", "array_append", "array_prepend");

  /** Its values are the sources of the original's definitions. */
  private record Twin(Variable variable, List<Term> values) {}

  /**
   * For an array_agg, the value that it collects. For a UNION ALL, a value for each branch. For a
   * reader of shared rows, their column.
   */
  private final Map<Variable, List<Term>> definitions = new HashMap<>();

  private final Set<Variable> holders = new HashSet<>();
  private final Map<Variable, Twin> twins = new HashMap<>();

  private DeferFileReads(List<Rel> nodes) {
    Set<Variable> withoutTwins = new HashSet<>();
    for (Rel node : nodes) {
      Map<Variable, List<Term>> own = definitionsIn(node);
      definitions.putAll(own);
      // A twin would not pass a node that defines the variable anew, or enter a shared query.
      Rels.defined(node).stream().filter(not(own::containsKey)).forEach(withoutTwins::add);
      if (node instanceof Rel.Shared reader) {
        withoutTwins.addAll(reader.query().parameters());
      }
    }
    definitions.keySet().removeAll(withoutTwins);
    for (boolean grew = true; grew; ) {
      grew =
          holders.addAll(
              List.copyOf(
                  Maps.filterValues(definitions, values -> values.stream().anyMatch(this::usesFile))
                      .keySet()));
    }
  }

  private boolean usesFile(Term value) {
    return anyPart(value, part -> isRead(part) || holders.contains(part));
  }

  private static Map<Variable, List<Term>> definitionsIn(Rel node) {
    Map<Variable, List<Term>> own = new HashMap<>();
    switch (node) {
      case Rel.Compute compute ->
          compute.assignments().forEach(one -> own.put(one.variable(), List.of(one.value())));
      case Rel.Aggregate aggregate ->
          aggregate.calls().stream()
              .filter(DeferFileReads::collectsValues)
              .forEach(call -> own.put(call.variable(), call.arguments()));
      case Rel.SetOperation union when union.kind() == Rel.SetKind.UNION_ALL -> {
        for (Query branch : union.branches()) {
          union
              .columnsOf(branch)
              .forEach(
                  (variable, value) ->
                      own.computeIfAbsent(variable, _ -> new ArrayList<>()).add(value));
        }
      }
      case Rel.Shared reader ->
          Streams.forEachPair(
              reader.variables().stream(),
              reader.columns().stream(),
              (variable, column) -> own.put(variable, List.of(column)));
      default -> {}
    }
    return Maps.filterEntries(own, entry -> !entry.getValue().contains(entry.getKey()));
  }

  public static Rel apply(Rel rel) {
    List<Rel> nodes =
        SharedQueries.relations(rel).stream()
            .flatMap(each -> Rels.allNodes(each).stream())
            .toList();
    if (nodes.stream()
        .flatMap(node -> Rels.terms(node).stream())
        .noneMatch(term -> anyPart(term, DeferFileReads::isRead))) {
      return rel;
    }
    var rule = new DeferFileReads(nodes);
    Rel deferred =
        SharedQueries.everywhere(
            rel, each -> Rels.rewrite(each, node -> Rels.mapTerms(node, rule::defer)));
    return rule.useTwins(
        SharedQueries.replace(
            deferred,
            query ->
                new SharedQuery(
                    rule.useTwins(query.rel()),
                    rule.withTwins(query.columns()),
                    query.parameters())));
  }

  private static boolean collectsValues(Rel.AggregateValue call) {
    return call.function().equals("array_agg") && !call.distinct();
  }

  static boolean isRead(Term term) {
    return term instanceof Term.Call call && call.function().equals(FileFunctions.READ);
  }

  /** It looks at the values of subqueries too. */
  private static boolean anyPart(Term term, Predicate<Term> test) {
    return Terms.anyPart(
        term,
        part ->
            test.test(part)
                || (part instanceof Term.Subquery subquery && anyPart(subquery.value(), test)));
  }

  private Term defer(Term term) {
    return Terms.rewrite(
        term,
        part ->
            switch (part) {
              case Term.Call call when call.function().equals(FileFunctions.INLINE_SOURCE) ->
                  source(call.arguments().getFirst());
              case Term.Subquery subquery ->
                  new Term.Subquery(subquery.kind(), subquery.query(), defer(subquery.value()));
              default -> part;
            });
  }

  /** It has the type of the bytes, bytea or bytea[], and is NULL where they are. */
  private Term source(Term bytes) {
    return switch (bytes) {
      case Term.Call call when isRead(call) ->
          new Term.Call(FileFunctions.FILE_SOURCE, call.arguments(), call.type());
      case Term.Call call
          when call.type().kind() == Kind.ARRAY && JOINS_ARRAYS.contains(call.function()) ->
          call.mapArguments(this::source);
      case Term.Special(Expr.Form form, _, _)
          when form == Expr.Form.ARRAY || form == Expr.Form.COALESCE ->
          bytes.mapArguments(this::source);
      case Term.Special(Expr.Form form, List<Term> parts, SqlType type)
          when form == Expr.Form.CASE ->
          new Term.Special(
              form,
              IntStream.range(0, parts.size())
                  .mapToObj(
                      i ->
                          i % 2 == 1 || i == parts.size() - 1 ? source(parts.get(i)) : parts.get(i))
                  .toList(),
              type);
      case Term.Subquery subquery ->
          new Term.Subquery(subquery.kind(), subquery.query(), source(subquery.value()));
      case Variable variable when holders.contains(variable) -> twin(variable);
      default -> new Term.Call(FileFunctions.INLINE_SOURCE, List.of(bytes), bytes.type());
    };
  }

  private Variable twin(Variable variable) {
    Twin twin = twins.get(variable);
    if (twin == null) {
      twin =
          new Twin(
              variable.fresh(),
              requireNonNull(definitions.get(variable)).stream().map(this::source).toList());
      twins.put(variable, twin);
    }
    return twin.variable();
  }

  private Stream<Twin> twinsOf(List<Variable> variables) {
    return variables.stream().flatMap(variable -> Stream.ofNullable(twins.get(variable)));
  }

  private List<Variable> withTwins(List<Variable> variables) {
    return Stream.concat(variables.stream(), twinsOf(variables).map(Twin::variable)).toList();
  }

  private Rel useTwins(Rel rel) {
    return Rels.rewrite(
        rel, node -> Rels.mapTerms(addTwins(node), term -> Terms.rewrite(term, this::testTwin)));
  }

  /** A test for NULL needs no bytes. */
  private Term testTwin(Term term) {
    return term instanceof Term.Special(Expr.Form form, List<Term> parts, _)
            && form == Expr.Form.IS_NULL
            && twins.get(parts.getFirst()) instanceof Twin twin
        ? term.mapArguments(_ -> twin.variable())
        : term;
  }

  private Rel addTwins(Rel node) {
    return switch (node) {
      case Rel.Compute compute -> addTwins(compute);
      case Rel.Aggregate aggregate -> addTwins(aggregate);
      case Rel.SetOperation union -> addTwins(union);
      case Rel.Shared reader -> addTwins(reader);
      default -> node;
    };
  }

  private Rel addTwins(Rel.Compute compute) {
    List<Assignment> assignments = new ArrayList<>(compute.assignments());
    twinsOf(Rels.defined(compute))
        .forEach(
            twin -> assignments.add(new Assignment(twin.variable(), twin.values().getFirst())));
    return new Rel.Compute(compute.input(), assignments);
  }

  private Rel addTwins(Rel.Aggregate aggregate) {
    List<Rel.AggregateValue> calls = new ArrayList<>(aggregate.calls());
    for (Rel.AggregateValue call : aggregate.calls()) {
      if (twins.get(call.variable()) instanceof Twin twin) {
        calls.add(
            new Rel.AggregateValue(
                twin.variable(),
                call.function(),
                twin.values(),
                false,
                call.filter(),
                call.orderBy()));
      }
    }
    return new Rel.Aggregate(aggregate.input(), aggregate.keys(), calls);
  }

  private Rel addTwins(Rel.SetOperation union) {
    List<Twin> added = twinsOf(union.variables()).toList();
    List<Query> branches = new ArrayList<>();
    for (Query branch : union.branches()) {
      List<Term> outputs = new ArrayList<>(branch.outputs());
      added.forEach(twin -> outputs.add(twin.values().get(branches.size())));
      branches.add(new Query(branch.rel(), outputs));
    }
    return new Rel.SetOperation(union.kind(), branches, withTwins(union.variables()));
  }

  private Rel addTwins(Rel.Shared reader) {
    List<Variable> columns = new ArrayList<>(reader.columns());
    twinsOf(reader.variables()).forEach(twin -> columns.add((Variable) twin.values().getFirst()));
    return new Rel.Shared(
        reader.query(), withTwins(reader.variables()), columns, reader.arguments());
  }
}
