package dev.lanternfish.planner.algebra;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Walks and questions about relations. */
public final class Rels {
  private Rels() {}

  public static Rel mapInputs(Rel rel, UnaryOperator<Rel> replace) {
    return new NodeMapper(replace, term -> term, variable -> variable).map(rel);
  }

  public static Rel withInput(Rel rel, Rel input) {
    return mapInputs(rel, _ -> input);
  }

  public static Rel mapTerms(Rel rel, UnaryOperator<Term> replace) {
    return new NodeMapper(input -> input, replace, variable -> variable).map(rel);
  }

  public static Rel substitute(Rel rel, Map<Variable, ? extends Term> values) {
    return mapTerms(rel, term -> Terms.substitute(term, values));
  }

  /** Rewrites every node, lowest first, in subqueries too. */
  public static Rel rewrite(Rel rel, UnaryOperator<Rel> rule) {
    UnaryOperator<Term> inSubqueries = term -> rewriteSubqueries(term, rule);
    return rule.apply(
        new NodeMapper(input -> rewrite(input, rule), inSubqueries, variable -> variable).map(rel));
  }

  private static Term rewriteSubqueries(Term term, UnaryOperator<Rel> rule) {
    if (!Terms.hasSubquery(term)) {
      return term;
    }
    return Terms.rewrite(
        term,
        part ->
            part instanceof Term.Subquery subquery
                ? new Term.Subquery(
                    subquery.kind(),
                    rewrite(subquery.query(), rule),
                    rewriteSubqueries(subquery.value(), rule))
                : part);
  }

  /**
   * A copy of a relation, which defines variables of its own.
   *
   * @param renamed receives each old variable and its copy
   */
  public static Rel copy(Rel rel, Map<Variable, Variable> renamed) {
    allNodes(rel).forEach(node -> defined(node).forEach(old -> renamed.put(old, old.fresh())));
    NodeMapper mapper =
        new NodeMapper(
            input -> input, term -> rename(term, renamed), old -> requireNonNull(renamed.get(old)));
    return rewrite(rel, mapper::map);
  }

  /** A body in which another variable stands for the one that it was given. */
  public static Term bodyOver(Term.Let let, Variable variable) {
    Map<Variable, Variable> renamed = Map.of(let.variable(), variable);
    return rename(
        rewriteSubqueries(let.body(), node -> mapTerms(node, term -> rename(term, renamed))),
        renamed);
  }

  private static Term rename(Term term, Map<Variable, Variable> renamed) {
    return switch (term) {
      case Variable variable -> renamed.getOrDefault(variable, variable);
      case Term.Subquery subquery ->
          new Term.Subquery(subquery.kind(), subquery.query(), rename(subquery.value(), renamed));
      default -> term.mapArguments(argument -> rename(argument, renamed));
    };
  }

  /** The nodes of a relation and of its subqueries. */
  public static List<Rel> allNodes(Rel rel) {
    List<Rel> all = nodes(rel);
    for (int i = 0; i < all.size(); i++) {
      subqueries(all.get(i)).forEach(subquery -> all.addAll(nodes(subquery.query())));
    }
    return all;
  }

  /** Those in this node's terms, and in their values. */
  public static List<Term.Subquery> subqueries(Rel node) {
    List<Term.Subquery> found = new ArrayList<>();
    terms(node).forEach(term -> collectSubqueries(term, found));
    return found;
  }

  private static void collectSubqueries(Term term, List<Term.Subquery> found) {
    if (term instanceof Term.Subquery subquery) {
      found.add(subquery);
      collectSubqueries(subquery.value(), found);
    }
    term.arguments().forEach(argument -> collectSubqueries(argument, found));
  }

  public static List<Rel> inputs(Rel rel) {
    return switch (rel) {
      case Rel.Scan _, Rel.Rows _, Rel.Shared _, Rel.LastRound _ -> List.of();
      case Rel.Recursive recursive -> List.of(recursive.start().rel(), recursive.step().rel());
      case Rel.Unary unary -> List.of(unary.input());
      case Rel.Join join -> List.of(join.left(), join.right());
      case Rel.SetOperation set -> set.branches().stream().map(Query::rel).toList();
    };
  }

  /** The terms of this node alone. */
  public static List<Term> terms(Rel rel) {
    List<Term> terms = new ArrayList<>();
    mapTerms(rel, recording(terms));
    return terms;
  }

  /** The variables that this node alone defines. */
  public static List<Variable> defined(Rel rel) {
    List<Variable> defined = new ArrayList<>();
    new NodeMapper(input -> input, term -> term, recording(defined)).map(rel);
    return defined;
  }

  private static <T> UnaryOperator<T> recording(List<T> seen) {
    return item -> {
      seen.add(item);
      return item;
    };
  }

  /** The variables that nodes above may use. */
  public static Set<Variable> variables(Rel rel) {
    Set<Variable> variables = new LinkedHashSet<>();
    switch (rel) {
      case Rel.Aggregate _, Rel.SetOperation _ -> {}
      case Rel.Recursive recursive -> {
        return new LinkedHashSet<>(recursive.variables());
      }
      case Rel.SumUpPartners sums -> variables.addAll(variables(Trials.owners(sums)));
      case Rel.Join join when !join.kind().putsOutPairs() ->
          variables.addAll(variables(join.left()));
      default -> inputs(rel).forEach(input -> variables.addAll(variables(input)));
    }
    variables.addAll(defined(rel));
    return variables;
  }

  /** The relation's nodes, parents first, without those of subqueries. */
  public static List<Rel> nodes(Rel rel) {
    List<Rel> nodes = new ArrayList<>(List.of(rel));
    for (int i = 0; i < nodes.size(); i++) {
      nodes.addAll(inputs(nodes.get(i)));
    }
    return nodes;
  }

  /** The variables that a relation takes from outside itself. */
  public static Set<Variable> free(Rel rel) {
    List<Rel> nodes = nodes(rel);
    Set<Variable> free = new LinkedHashSet<>();
    nodes.forEach(node -> free.addAll(Terms.variables(terms(node))));
    nodes.forEach(node -> defined(node).forEach(free::remove));
    return free;
  }

  public static boolean isLateral(Rel.Join join) {
    Set<Variable> free = free(join.right());
    return !free.isEmpty() && !Collections.disjoint(free, variables(join.left()));
  }

  public static boolean anyTerm(Rel rel, Predicate<Term> test) {
    return nodes(rel).stream().flatMap(node -> terms(node).stream()).anyMatch(test);
  }

  public static boolean hasCalls(Rel rel) {
    return anyTerm(rel, Terms::hasCalls);
  }

  /** Whether each run draws values anew. Shared rows do only if they take outer values. */
  public static boolean draws(Rel rel) {
    return anyTerm(rel, Terms::draws)
        || SharedQueries.of(rel).stream()
            .anyMatch(query -> !query.parameters().isEmpty() && anyTerm(query.rel(), Terms::draws));
  }

  /** Whether a join has calls in its condition or its right side. */
  public static boolean asksAboutPartners(Rel.Join join) {
    return Terms.hasCalls(join.condition()) || hasCalls(join.right());
  }

  /** Whether some values of the outer variables might raise an error in a node. */
  public static boolean mayFailFor(Rel rel, Set<Variable> outer) {
    Set<Variable> tainted = new HashSet<>(outer);
    for (Rel node : nodes(rel).reversed()) {
      List<Term> exposed = terms(node).stream().filter(term -> Terms.uses(term, tainted)).toList();
      if (!exposed.isEmpty()) {
        if (node instanceof Rel.Generate
            || node instanceof Rel.Shared
            || exposed.stream().anyMatch(term -> mayFailOn(term, tainted))) {
          return true;
        }
        tainted.addAll(defined(node));
      }
    }
    return false;
  }

  /** A model call fails only when it is made, which its own guard sees to. */
  private static boolean mayFailOn(Term term, Set<Variable> variables) {
    boolean safe =
        term instanceof Term.ModelAnswer
            || term instanceof Term.ModelError
            || Terms.isSafeOperation(term);
    return safe
        ? term.arguments().stream().anyMatch(argument -> mayFailOn(argument, variables))
        : Terms.uses(term, variables);
  }

  /** Whether it has a term that needs its guard, or a scalar subquery that may find two rows. */
  public static boolean needsItsGuard(Rel rel) {
    return anyTerm(rel, Terms::needsItsGuard)
        || mayFailFor(rel, free(rel))
        || nodes(rel).stream()
            .anyMatch(node -> node instanceof Rel.Join join && join.kind() == JoinKind.SINGLE);
  }

  /** The variables that hold an answer, or depend on one. */
  public static Set<Variable> answers(Rel rel) {
    Set<Variable> answers = new HashSet<>();
    for (Rel node : nodes(rel).reversed()) {
      if (node instanceof Rel.Compute compute) {
        compute.assignments().stream()
            .filter(one -> Terms.hasCalls(one.value()) || Terms.uses(one.value(), answers))
            .forEach(one -> answers.add(one.variable()));
      } else if (node instanceof Rel.Calls) {
        answers.addAll(defined(node));
      }
    }
    return answers;
  }

  /** The order that the relation's rows are sure to have. */
  public static List<Ordering> order(Rel rel) {
    return orderSource(rel) instanceof Rel.Sort sort ? sort.orderBy() : List.of();
  }

  /** The highest node that does not just keep the order of its input. */
  public static Rel orderSource(Rel rel) {
    if (rel instanceof Rel.KeepCandidates kept) {
      return orderSource(Trials.candidates(kept));
    }
    return rel instanceof Rel.Unary unary && keepsOrder(unary) ? orderSource(unary.input()) : rel;
  }

  /** Whether the rows come one by one from VALUES, an array, a series or a recursion. */
  public static boolean streamsFromList(Rel rel) {
    Rel source = orderSource(rel);
    return source instanceof Rel.Rows || source instanceof Rel.Recursive;
  }

  /** The positions of the columns that a step may read from the round before. */
  public static Set<Integer> fedBack(Rel.Recursive recursive, Rel step) {
    Set<Integer> positions = new TreeSet<>();
    for (Rel node : allNodes(step)) {
      if (node instanceof Rel.LastRound last && last.round().equals(recursive.round())) {
        positions.addAll(last.positions());
      } else if (node instanceof Rel.Shared shared
          && shared.arguments().contains(recursive.round())) {
        IntStream.range(0, recursive.variables().size()).forEach(positions::add);
      }
    }
    return positions;
  }

  public static boolean keepsOrder(Rel rel) {
    return switch (rel) {
      case Rel.Compute _,
          Rel.Filter _,
          Rel.Generate _,
          Rel.Limit _,
          Rel.Numbered _,
          Rel.Barrier _,
          Rel.Calls _ ->
          true;
      case Rel.Scan _,
          Rel.Rows _,
          Rel.Shared _,
          Rel.Recursive _,
          Rel.LastRound _,
          Rel.Join _,
          Rel.SetOperation _,
          Rel.Sort _,
          Rel.Aggregate _,
          Rel.Expand _,
          Rel.Window _,
          Rel.FirstPassing _,
          Rel.OfTrials _,
          Rel.Cutoff _ ->
          false;
    };
  }

  /** Whether a LIMIT at or below this node bounds its rows. */
  public static boolean isLimited(Rel rel) {
    return switch (rel) {
      case Rel.Limit limit when limit.count() != Long.MAX_VALUE -> true;
      case Rel.Calls calls when calls.isStopped() -> true;
      case Rel.Shared shared -> isLimited(shared.query().rel());
      case Rel.Unary unary -> !(unary instanceof Rel.Aggregate) && isLimited(unary.input());
      default -> false;
    };
  }

  public static boolean hasExactlyOneRow(Rel rel) {
    return switch (rel) {
      case Rel.Rows rows -> rows.rows().size() == 1;
      case Rel.Aggregate aggregate -> aggregate.keys().isEmpty();
      case Rel.Compute compute -> hasExactlyOneRow(compute.input());
      case Rel.Join join -> keepsEachLeftRowOnce(join) && hasExactlyOneRow(join.left());
      case Rel.Shared shared -> hasExactlyOneRow(shared.query().rel());
      default -> false;
    };
  }

  public static boolean hasAtMostOneRow(Rel rel) {
    return switch (rel) {
      case Rel.Limit limit -> limit.count() <= 1;
      case Rel.Join join ->
          (join.kind() == JoinKind.SEMI || keepsEachLeftRowOnce(join))
              && hasAtMostOneRow(join.left());
      case Rel.Filter filter -> hasAtMostOneRow(filter.input());
      case Rel.Compute compute -> hasAtMostOneRow(compute.input());
      case Rel.Sort _, Rel.Barrier _ -> hasAtMostOneRow(((Rel.Unary) rel).input());
      case Rel.Shared shared -> hasAtMostOneRow(shared.query().rel());
      default -> hasExactlyOneRow(rel);
    };
  }

  private static boolean keepsEachLeftRowOnce(Rel.Join join) {
    return join.kind() == JoinKind.SINGLE
        || join.kind() == JoinKind.MARK
        || (join.kind() == JoinKind.LEFT && hasAtMostOneRow(join.right()));
  }

  public static Rel filter(Rel input, List<Term> conjuncts) {
    Term condition = Logic.and(conjuncts);
    return condition.equals(Logic.TRUE) ? input : new Rel.Filter(input, condition);
  }

  /** The plan node that reads these columns, from the files that the filter leaves. */
  public static Scan toScan(Rel.Scan scan, List<Variable> columns, Term filter) {
    List<Integer> positions =
        columns.stream()
            .map(variable -> scan.positions().get(scan.variables().indexOf(variable)))
            .toList();
    return new Scan(
        scan.source(), positions, filter.equals(Logic.TRUE) ? null : Terms.toExpr(filter, columns));
  }

  public static Rel compute(Rel input, List<Assignment> assignments) {
    return assignments.isEmpty() ? input : new Rel.Compute(input, assignments);
  }

  /** A join like this one, of other sides. */
  public static Rel.Join rejoin(Rel.Join join, Rel left, Rel right) {
    return rejoin(join, left, right, List.of(join.condition()));
  }

  /** A join like this one, of other parts. */
  public static Rel.Join rejoin(Rel.Join join, Rel left, Rel right, List<Term> conjuncts) {
    return new Rel.Join(join.kind(), left, right, Logic.and(conjuncts), join.mark());
  }
}
