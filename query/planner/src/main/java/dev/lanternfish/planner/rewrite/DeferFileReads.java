package dev.lanternfish.planner.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.FileFunctions;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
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

  /** For an array_agg, the value that it collects. */
  private final Map<Variable, Term> definitions = new HashMap<>();

  private final Set<Variable> holders = new HashSet<>();
  private final Map<Variable, Assignment> twins = new HashMap<>();

  private DeferFileReads(List<Rel> nodes) {
    for (Rel node : nodes) {
      if (node instanceof Rel.Compute compute) {
        definitions.putAll(Terms.definitions(compute.assignments()));
      }
    }
    // A twin would not pass a node that defines the variable anew.
    nodes.stream()
        .filter(node -> !(node instanceof Rel.Compute))
        .forEach(node -> Rels.defined(node).forEach(definitions::remove));
    for (Rel node : nodes) {
      if (node instanceof Rel.Aggregate aggregate) {
        aggregate.calls().stream()
            .filter(DeferFileReads::collectsValues)
            .forEach(call -> definitions.put(call.variable(), call.arguments().getFirst()));
      }
    }
    for (boolean grew = true; grew; ) {
      grew =
          holders.addAll(
              List.copyOf(
                  Maps.filterValues(
                          definitions,
                          value -> anyPart(value, part -> isRead(part) || holders.contains(part)))
                      .keySet()));
    }
  }

  public static Rel apply(Rel rel) {
    List<Rel> nodes = Rels.allNodes(rel);
    if (nodes.stream()
        .flatMap(node -> Rels.terms(node).stream())
        .noneMatch(term -> anyPart(term, DeferFileReads::isRead))) {
      return rel;
    }
    var rule = new DeferFileReads(nodes);
    Rel deferred = Rels.rewrite(rel, node -> Rels.mapTerms(node, rule::defer));
    return Rels.rewrite(deferred, rule::addTwins);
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
    Assignment twin = twins.get(variable);
    if (twin == null) {
      twin = new Assignment(variable.fresh(), source(requireNonNull(definitions.get(variable))));
      twins.put(variable, twin);
    }
    return twin.variable();
  }

  private Rel addTwins(Rel node) {
    if (node instanceof Rel.Aggregate aggregate) {
      List<Rel.AggregateValue> calls = new ArrayList<>(aggregate.calls());
      for (Rel.AggregateValue call : aggregate.calls()) {
        if (twins.get(call.variable()) instanceof Assignment twin) {
          calls.add(
              new Rel.AggregateValue(
                  twin.variable(),
                  call.function(),
                  List.of(twin.value()),
                  false,
                  call.filter(),
                  call.orderBy()));
        }
      }
      return new Rel.Aggregate(aggregate.input(), aggregate.keys(), calls);
    }
    if (!(node instanceof Rel.Compute compute)) {
      return node;
    }
    return new Rel.Compute(
        compute.input(),
        compute.assignments().stream()
            .flatMap(
                one -> Stream.concat(Stream.of(one), Stream.ofNullable(twins.get(one.variable()))))
            .toList());
  }
}
