package dev.lanternfish.planner.algebra;

import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Defers the calls of the branches of a UNION ALL. Each row gets its branch's number and the
 * columns that the branch's calls need.
 *
 * <pre>
 * Union (s)                  Compute s := CASE WHEN branch = 0 THEN ai(body) ELSE name END
 *   Compute s := ai(body)      Union (branch, name, body)
 *   Compute s := name            0, NULL, body
 *                                1, name, NULL
 * </pre>
 */
public final class DeferThroughUnion {
  private final List<List<Term>> outputs = new ArrayList<>();
  private final List<Variable> columns = new ArrayList<>();
  private final Map<Variable, Variable> carried = new HashMap<>();

  private DeferThroughUnion(int branches) {
    IntStream.range(0, branches).forEach(_ -> outputs.add(new ArrayList<>()));
  }

  public static Deferred apply(Rel.SetOperation union, List<Deferred> inputs) {
    List<Deferred> branches =
        IntStream.range(0, inputs.size())
            .mapToObj(i -> inputs.get(i).readyFor(union.branches().get(i).outputs()))
            .toList();
    return new DeferThroughUnion(branches.size()).defer(union, branches);
  }

  /** A recursion is the union of its start and its rounds, but needs some columns to go on. */
  public static Deferred apply(Rel.Recursive recursive, Deferred start, Deferred step) {
    List<Variable> variables = recursive.variables();
    Set<Integer> fedBack = Rels.fedBack(recursive, step.rel());
    List<Query> branches = List.of(recursive.start(), recursive.step());
    if (recursive.distinct() || fedBack.size() == variables.size()) {
      Iterator<Deferred> inputs = List.of(start, step).iterator();
      return Deferred.of(Rels.mapInputs(recursive, _ -> inputs.next().completed()));
    }
    BiFunction<Query, Deferred, Deferred> ready =
        (branch, rows) -> {
          Set<Variable> needed =
              Terms.variables(fedBack.stream().map(branch.outputs()::get).toList());
          return rows.filtered().defining(value -> needed.contains(value.variable()));
        };
    Deferred deferred =
        apply(
            new Rel.SetOperation(Rel.SetKind.UNION_ALL, branches, variables),
            Streams.zip(branches.stream(), Stream.of(start, step), ready).toList());
    Rel.SetOperation union = (Rel.SetOperation) deferred.rel();
    Query next = union.branches().getLast();
    Rel repositioned =
        Rels.rewrite(
            next.rel(),
            node ->
                node instanceof Rel.LastRound last && last.round().equals(recursive.round())
                    ? new Rel.LastRound(
                        last.round(),
                        last.variables(),
                        last.positions().stream()
                            .map(variables::get)
                            .map(union.variables()::indexOf)
                            .toList())
                    : node);
    return deferred.over(
        new Rel.Recursive(
            union.branches().getFirst(),
            new Query(repositioned, next.outputs()),
            union.variables(),
            recursive.round(),
            recursive.repeat()));
  }

  private Deferred defer(Rel.SetOperation union, List<Deferred> branches) {
    Variable number = new Variable("branch", SqlType.BIGINT);
    addColumn(number, Terms::bigint);
    Map<Variable, Term> values = new LinkedHashMap<>();
    for (int i = 0; i < union.variables().size(); i++) {
      int column = i;
      Variable variable = union.variables().get(column);
      List<Term> terms =
          IntStream.range(0, branches.size())
              .mapToObj(
                  branch ->
                      branches
                          .get(branch)
                          .inline(union.branches().get(branch).outputs().get(column)))
              .toList();
      List<Term> cases = new ArrayList<>();
      for (int branch = 0; branch < terms.size(); branch++) {
        if (branches.get(branch).mustWait(terms.get(branch))) {
          cases.addAll(
              List.of(
                  Logic.compare(number, "=", Terms.bigint(branch)),
                  carry(terms.get(branch), branch)));
        }
      }
      Variable cheap = cases.isEmpty() ? variable : variable.fresh();
      addColumn(
          cheap,
          branch ->
              branches.get(branch).mustWait(terms.get(branch))
                  ? Terms.nullOf(variable.type())
                  : terms.get(branch));
      if (!cases.isEmpty()) {
        cases.add(cheap);
        values.put(variable, new Term.Special(Expr.Form.CASE, cases, variable.type()));
      }
    }
    List<Term> predicates = new ArrayList<>();
    for (int branch = 0; branch < branches.size(); branch++) {
      for (Term predicate : branches.get(branch).predicates()) {
        predicates.add(
            Logic.or(
                List.of(
                    Logic.compare(number, "<>", Terms.bigint(branch)), carry(predicate, branch))));
      }
    }
    List<Query> queries =
        IntStream.range(0, branches.size())
            .mapToObj(branch -> new Query(branches.get(branch).rel(), outputs.get(branch)))
            .toList();
    return new Deferred(new Rel.SetOperation(union.kind(), queries, columns), values, predicates);
  }

  /** One branch's term over columns of the union. */
  private Term carry(Term term, int owner) {
    for (Variable variable : Terms.variables(term)) {
      if (!carried.containsKey(variable)) {
        Variable column = variable.fresh();
        carried.put(variable, column);
        addColumn(column, branch -> branch == owner ? variable : Terms.nullOf(variable.type()));
      }
    }
    return Terms.substitute(term, carried);
  }

  private void addColumn(Variable column, IntFunction<Term> valueInBranch) {
    columns.add(column);
    for (int branch = 0; branch < outputs.size(); branch++) {
      outputs.get(branch).add(valueInBranch.apply(branch));
    }
  }
}
