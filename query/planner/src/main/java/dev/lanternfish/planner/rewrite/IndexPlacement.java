package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.MissedRows;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Allows a search or a join to use an index only where a missed neighbour makes no false row. */
final class IndexPlacement {
  /** What a miss does to the rows of the search or join itself. */
  private enum Miss {
    DROPS_A_ROW,
    /** The next best takes the missed row's place. */
    REPLACES_A_ROW,
    /** The same, among the partners of each row. */
    REPLACES_A_PARTNER
  }

  private final Rel source;
  private final Miss miss;
  private final ColumnLineage lineage;
  private final MissedRows missed = new MissedRows();
  private final Map<SharedQuery, Boolean> shared = new HashMap<>();

  /** The columns that tell which partner was found. */
  private final Set<Variable> found;

  private boolean makesFalseRows;

  private IndexPlacement(Rel plan, Rel source, Miss miss, Set<Variable> found) {
    this.source = source;
    this.miss = miss;
    this.found = found;
    lineage = new ColumnLineage(new Query(plan, List.of()));
  }

  static boolean allowsSearch(Rel plan, Rel search) {
    return new IndexPlacement(plan, search, Miss.REPLACES_A_ROW, Set.of()).allows(plan);
  }

  static boolean allowsPairs(Rel plan, Rel.Join join) {
    return (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
        && new IndexPlacement(plan, join, Miss.DROPS_A_ROW, Set.of()).allows(plan);
  }

  static boolean allowsBestPartners(Rel plan, Rel.Join join, Rel searched) {
    return new IndexPlacement(plan, join, Miss.REPLACES_A_PARTNER, Rels.variables(searched))
        .allows(plan);
  }

  private boolean allows(Rel plan) {
    return reaches(plan) && !makesFalseRows;
  }

  /** Whether the node's rows depend on the source's. It judges each node on the way. */
  private boolean reaches(Rel node) {
    if (node.equals(source)) {
      return true;
    }
    boolean reached = false;
    if (node instanceof Rel.Shared reader && reaches(reader.query())) {
      reached = missed.passesOn(reader, reader.query().rel());
    }
    for (Rel input : Rels.inputs(node)) {
      if (reaches(input)) {
        reached = true;
        makesFalseRows |= !passesOn(node, input);
      }
    }
    for (Term.Subquery subquery : Rels.subqueries(node)) {
      if (reaches(subquery.query())) {
        reached = true;
        makesFalseRows |= !passesOn(node, subquery);
      }
    }
    return reached;
  }

  private boolean reaches(SharedQuery query) {
    Boolean reached = shared.get(query);
    if (reached == null) {
      reached = reaches(query.rel());
      shared.put(query, reached);
    }
    return reached;
  }

  private boolean passesOn(Rel node, Rel input) {
    if (miss == Miss.DROPS_A_ROW) {
      return missed.passesOn(node, input);
    }
    if ((node instanceof Rel.Filter || node instanceof Rel.Join)
        && asksForFarRows(Rels.terms(node).getFirst())) {
      return false;
    }
    if (node instanceof Rel.Window ranking
        && !ranking.orderBy().isEmpty()
        && isMadeFrom(ranking.orderBy().getFirst().value(), IndexMarks::isMeasure)
        && ranking.calls().stream().allMatch(call -> call.function().matches("rank|row_number"))) {
      return true;
    }
    // Each row still finds partners, if it looks them up by its own columns.
    return missed.passesOn(node, input)
        || (miss == Miss.REPLACES_A_PARTNER
            && node instanceof Rel.Join join
            && (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.SINGLE)
            && !missed.usesTotals(join.condition())
            && Rels.nodes(join).stream().noneMatch(this::testsPartners));
  }

  private boolean passesOn(Rel node, Term.Subquery subquery) {
    if (subquery.kind() == Term.Subquery.Kind.ANY) {
      return node instanceof Rel.Filter filter
          && Logic.conjuncts(filter.condition()).contains(subquery)
          && !missed.usesTotals(subquery.value())
          && !asksForFarRows(subquery.value());
    }
    missed.noteTotals(Rels.defined(node));
    return node instanceof Rel.Compute;
  }

  /** Of a node above the source. The test of a rank reads no column of the partner. */
  private boolean testsPartners(Rel node) {
    return (node instanceof Rel.Filter || node instanceof Rel.Join)
        && !node.equals(source)
        && SharedQueries.nodes(node).contains(source)
        && isMadeFrom(Rels.terms(node).getFirst(), found::contains);
  }

  /** A row that replaces a missed one is further off, and could pass where that one does not. */
  private boolean asksForFarRows(Term condition) {
    return Logic.conjuncts(condition).stream()
        .filter(test -> isMadeFrom(test, IndexMarks::isMeasure))
        .anyMatch(
            test ->
                MatchNearest.Bound.of(spelledOut(test))
                    .filter(bound -> IndexMarks.seeksNearest(bound.call(), bound.largest()))
                    .isEmpty());
  }

  private Term spelledOut(Term term) {
    return term instanceof Variable variable
        ? lineage.definition(variable).map(this::spelledOut).orElse(term)
        : term.mapArguments(this::spelledOut);
  }

  private boolean isMadeFrom(Term term, Predicate<Term> test) {
    Traverser<Term> sources =
        Traverser.forGraph(
            part ->
                part instanceof Variable variable ? lineage.madeFrom(variable) : part.arguments());
    return Streams.stream(sources.breadthFirst(term)).anyMatch(test);
  }
}
