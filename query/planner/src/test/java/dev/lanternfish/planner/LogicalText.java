package dev.lanternfish.planner;

import static java.util.stream.Collectors.joining;

import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.List;
import java.util.function.Function;

/**
 * Prints a logical plan for tests: a line for each node, parents first, and then the shared
 * queries.
 */
final class LogicalText {
  private LogicalText() {}

  static String of(Query plan) {
    return SharedQueries.relations(plan.rel()).stream()
        .map(LogicalText::tree)
        .collect(joining("shared:\n"));
  }

  private static String tree(Rel node) {
    return (node.getClass().getSimpleName() + " " + details(node)).strip()
        + "\n"
        + Rels.inputs(node).stream().map(LogicalText::tree).collect(joining()).indent(2);
  }

  private static String details(Rel node) {
    return switch (node) {
      case Rel.Scan scan -> scan.source().name() + " " + scan.variables();
      case Rel.Join join -> join.kind() + " on " + term(join.condition());
      case Rel.SetOperation set -> set.kind().name();
      case Rel.Limit limit ->
          limit.count() + (limit.offset() > 0 ? " offset " + limit.offset() : "");
      case Rel.Sort sort -> order(sort.orderBy()).strip();
      case Rel.Compute compute ->
          list(compute.assignments(), each -> each.variable() + " := " + term(each.value()));
      case Rel.Aggregate groups ->
          "[%s] %s"
              .formatted(
                  terms(groups.keyValues()),
                  list(
                      groups.calls(),
                      call ->
                          call.function()
                              + "("
                              + terms(call.arguments())
                              + order(call.orderBy())
                              + ")"));
      case Rel.Window window ->
          list(window.calls(), call -> call(call.function(), call.arguments()))
              + " over ["
              + terms(window.partitionBy())
              + "]"
              + order(window.orderBy());
      case Rel.Calls calls ->
          list(
                  calls.steps(),
                  step ->
                      list(
                          step.calls(),
                          call ->
                              call(call.site().function().sqlName(), call.arguments())
                                  + (call.guard().equals(Logic.TRUE)
                                      ? ""
                                      : " when " + term(call.guard()))))
              + (calls.isStopped() ? " stopped" : "");
      default -> terms(Rels.terms(node));
    };
  }

  private static String term(Term term) {
    return switch (term) {
      case Variable variable -> variable.name();
      case Term.Literal literal -> String.valueOf(literal.value());
      case Term.Call call -> call(call.function(), call.arguments());
      case Term.Special special -> call(special.form().name(), special.arguments());
      case Term.ModelAnswer call -> call(call.function().sqlName(), call.arguments());
      case Term.ModelError _, Term.Let _ -> call(term.getClass().getSimpleName(), term.arguments());
      case Term.Subquery(var kind, Rel query, Term value) ->
          kind
              + "("
              + term(value)
              + " from "
              + tree(query).lines().map(String::strip).collect(joining("; "))
              + ")";
    };
  }

  private static String call(String name, List<Term> arguments) {
    return name + "(" + terms(arguments) + ")";
  }

  private static String terms(List<Term> terms) {
    return list(terms, LogicalText::term);
  }

  private static String order(List<Ordering> keys) {
    return keys.isEmpty()
        ? ""
        : " by " + list(keys, key -> term(key.value()) + (key.descending() ? " DESC" : ""));
  }

  private static <T> String list(List<T> items, Function<T, String> print) {
    return items.stream().map(print).collect(joining(", "));
  }
}
