package dev.lanternfish.planner.keys;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.keys.KeyedRelation.Part;
import dev.lanternfish.planner.subquery.Decorrelate.Form;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whose answers one node's random calls are. A call belongs to the row that the node reads,
 * and in a correlated subquery also to the outer row. The exception is a call that two relations
 * are joined on, as in {@code ON t.name = ai(n.body)}. It belongs to the row of its own side, so
 * that the join can hash the answers.
 */
final class CallKeys {
  /**
   * The left side of a lateral join that the node is in.
   *
   * @param uses the variables from further out that decide which rows it has
   */
  record OuterRow(Part row, Form form, Set<Variable> uses) {}

  private final Rel node;
  private final List<Part> parts;
  private final List<OuterRow> outerRows;
  private final Map<Term, Term> below;
  private final Map<Term, Term> calls;

  /**
   * @param parts those of the rows that the node's terms are about
   * @param outerRows outermost first
   * @param known the calls below the node, which keep the keys that they have there
   */
  CallKeys(Rel node, List<Part> parts, List<OuterRow> outerRows, Map<Term, Term> known) {
    this.node = node;
    this.parts = parts;
    this.outerRows = outerRows;
    below = known;
    calls = new HashMap<>(known);
  }

  /** Those below the node, and those that it has keyed. */
  Map<Term, Term> calls() {
    return calls;
  }

  /**
   * @param links more conditions that will join the node's parts
   */
  Rel keyed(List<Term> links) {
    return Rels.mapTerms(
        node,
        term ->
            node instanceof Rel.Filter || node instanceof Rel.Join
                ? inCondition(term, links)
                : key(term, originFor(term)));
  }

  private Term inCondition(Term condition, List<Term> links) {
    if (!Terms.takesRandomAnswer(condition)) {
      return condition;
    }
    if (Logic.is(condition, Expr.Form.AND)) {
      return condition.mapArguments(conjunct -> inCondition(conjunct, links));
    }
    if (node instanceof Rel.Join join && join.kind() == JoinKind.FULL) {
      return onSides(condition);
    }
    return Equality.of(condition)
        .flatMap(equality -> asJoinKey(equality, links))
        .orElseGet(() -> key(condition, originFor(condition)));
  }

  /** A FULL JOIN can only ask about the rows of one side. */
  private Term onSides(Term term) {
    List<Part> read = partsReadBy(term, parts);
    return read.size() > 1 && !(term instanceof Term.ModelAnswer)
        ? term.mapArguments(this::onSides)
        : key(term, withOuterRows(read.isEmpty() ? parts.subList(0, 1) : read, Set.of()));
  }

  /** Empty unless its operands read different parts, which no equality without calls links. */
  private Optional<Term> asJoinKey(Equality equality, List<Term> moreLinks) {
    List<Part> all = new ArrayList<>(parts);
    List<Term> links = new ArrayList<>(moreLinks);
    collectLinks(node, links);
    for (OuterRow outer : outerRows) {
      if (outer.form instanceof Form.Joined(List<Term> conditions)) {
        all.add(outer.row);
        links.addAll(conditions);
      }
    }
    List<Part> left = partsReadBy(equality.left(), all);
    List<Part> right = partsReadBy(equality.right(), all);
    if (left.isEmpty()
        || right.isEmpty()
        || !Collections.disjoint(left, right)
        || links.stream()
            .filter(link -> !Terms.hasCalls(link))
            .anyMatch(
                link -> Equality.between(link, variables(left), variables(right)).isPresent())) {
      return Optional.empty();
    }
    return Optional.of(
        new Equality(
                key(equality.left(), withOuterRows(left, Set.of())),
                key(equality.right(), withOuterRows(right, Set.of())),
                equality.nullsEqual())
            .toTerm());
  }

  private void collectLinks(Rel rel, List<Term> links) {
    boolean combines =
        rel instanceof Rel.Filter
            || (rel instanceof Rel.Join join && join.kind() == JoinKind.INNER);
    if (combines || rel == node) {
      Rels.terms(rel).forEach(condition -> links.addAll(Logic.conjuncts(condition)));
    }
    if (combines) {
      Rels.inputs(rel).forEach(input -> collectLinks(input, links));
    }
  }

  private static List<Part> partsReadBy(Term term, List<Part> parts) {
    return parts.stream().filter(part -> Terms.uses(term, part.variables())).toList();
  }

  private static Set<Variable> variables(List<Part> parts) {
    return parts.stream().flatMap(part -> part.variables().stream()).collect(toSet());
  }

  private List<Term> originFor(Term term) {
    return withOuterRows(parts, Terms.variables(term));
  }

  /**
   * The origin of these parts, after those of the outer rows for which the node runs anew.
   *
   * @param read the variables of the term that holds the call
   */
  private List<Term> withOuterRows(List<Part> own, Set<Variable> read) {
    List<Part> all = new ArrayList<>(own);
    Set<Variable> ofNode = new HashSet<>(Rels.free(node));
    Set<Variable> ofTerm = new HashSet<>(read);
    for (OuterRow outer : outerRows.reversed()) {
      boolean runsAnew =
          switch (outer.form) {
            case Form.OnLeftRows _ -> true;
            case Form.Joined _ -> !Collections.disjoint(ofTerm, outer.row.variables());
            case Form.ForEachValue _ -> !Collections.disjoint(ofNode, outer.row.variables());
          };
      if (runsAnew) {
        all.addFirst(outer.row);
        ofNode.addAll(outer.uses);
      }
    }
    return KeyedRelation.originOf(all);
  }

  private Term key(Term term, List<Term> origin) {
    return Terms.rewrite(
        term,
        part ->
            part instanceof Term.ModelAnswer call && call.isRandom() ? keyed(call, origin) : part);
  }

  /** A call with a subquery differs from its copy in a lower node, whose answer it must have. */
  private Term keyed(Term.ModelAnswer call, List<Term> origin) {
    List<Term> keys =
        below.values().stream()
            .map(Term.ModelAnswer.class::cast)
            .filter(lower -> lower.occurrence() == call.occurrence() && call.occurrence() > 0)
            .map(lower -> lower.rowKey().getFirst())
            .distinct()
            .toList();
    Term key = keys.size() == 1 ? keys.getFirst() : keyOf(call, origin);
    return calls.computeIfAbsent(call, _ -> call.withRowKey(key));
  }

  private static Term keyOf(Term.ModelAnswer call, List<Term> origin) {
    return RowOrigins.digestOf(
        ImmutableList.copyOf(Iterables.concat(List.of(Terms.bigint(call.occurrence())), origin)));
  }
}
