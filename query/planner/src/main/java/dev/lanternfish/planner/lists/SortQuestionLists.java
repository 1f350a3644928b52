package dev.lanternfish.planner.lists;

import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives a call its own copy of a collected list, sorted by value after any ORDER BY. The order of
 * labels is part of each answer's key, and this one outlasts a rewrite of their table.
 *
 * <pre>
 * labels, ai_classify(body, labels)        labels, ai_classify(body, sorted)
 *   labels := array_agg(topic)        =>     labels := array_agg(topic),
 *                                            sorted := array_agg(topic ORDER BY topic)
 * </pre>
 *
 * It declines where a position in the copy could be taken for one in another list: if the question
 * has descriptions or a second list outside its labels, or if the query reads some list itself and
 * the model could answer with a position.
 */
public final class SortQuestionLists {
  private static final Set<String> COLLECTORS = Set.of("array_agg", "string_agg");
  private static final Set<Kind> TEXTS = Set.of(Kind.TEXT, Kind.VARCHAR);

  /** The elements of their results do not depend on the order of their arguments' elements. */
  private static final Set<String> ORDER_BLIND =
      Set.of("||", "array_cat", "array_append", "array_prepend", "array_remove", "array_replace");

  private final CollectedLists lists;
  private final Map<Variable, Rel> definers = new HashMap<>();
  private final boolean queryReadsAList;

  /** The outer variables of shared queries, which a copy would not reach. */
  private final Set<Variable> parameters = new HashSet<>();

  /** For each variable between a list and a call, the one that carries the sorted copy. */
  private final Map<Variable, Variable> copies = new HashMap<>();

  private SortQuestionLists(Rel rel, List<Variable> outputs, CollectedLists lists) {
    this.lists = lists;
    SharedQueries.of(rel).forEach(query -> parameters.addAll(query.parameters()));
    List<Term> read = new ArrayList<>(outputs);
    // A first reader has the shared query's own variables, whose definitions come later and win.
    for (Rel node : SharedQueries.nodes(rel)) {
      Rels.defined(node).forEach(variable -> definers.put(variable, node));
      List<Term> terms = new ArrayList<>(Rels.terms(node));
      assignments(node).forEach(assignment -> terms.remove(assignment.value()));
      read.addAll(terms);
    }
    for (Term.ModelAnswer call : lists.calls()) {
      read.addAll(hasOneList(call) ? call.arguments().subList(0, 1) : call.arguments());
    }
    queryReadsAList =
        lists.in(read).stream()
            .anyMatch(
                list -> lists.aggregateOf(list).filter(CollectedLists::isSortedByValue).isEmpty());
  }

  /** Runs once subqueries are joins, when every list is a variable. */
  public static Rel apply(Rel rel, List<Variable> outputs) {
    CollectedLists lists = new CollectedLists(rel);
    if (!lists.reachAQuestion()) {
      return rel;
    }
    var rule = new SortQuestionLists(rel, outputs, lists);
    Rel asking =
        SharedQueries.everywhere(
            rel,
            each ->
                Rels.rewrite(
                    each,
                    node -> Rels.mapTerms(node, term -> Terms.rewrite(term, rule::askSorted))));
    return rule.copies.isEmpty()
        ? rel
        : Rels.rewrite(SharedQueries.replace(asking, rule::shareCopies), rule::defineCopies);
  }

  private boolean hasOneList(Term.ModelAnswer call) {
    return lists.in(CollectedLists.question(call)).size() == 1
        && CollectedLists.labelsAndDescriptions(call).isEmpty();
  }

  private Term askSorted(Term term) {
    if (!(term instanceof Term.ModelAnswer call)
        || !CollectedLists.labelsAndDescriptions(call).isEmpty()) {
      return term;
    }
    List<Term> question = CollectedLists.question(call);
    // The model answers with a label or a field's name, and never with its position.
    boolean onlyNames =
        Set.of(ModelFunction.CLASSIFY, ModelFunction.LABELS, ModelFunction.EXTRACT)
                .contains(call.function())
            && lists.in(question.subList(1, question.size())).isEmpty();
    if (((queryReadsAList || !hasOneList(call)) && !onlyNames)
        || !question.stream().allMatch(part -> canCopy(part, new HashSet<>()))) {
      return term;
    }
    return new Term.ModelAnswer(
        call.function(),
        call.model(),
        Stream.concat(Stream.of(call.arguments().getFirst()), question.stream().map(this::copy))
            .toList(),
        call.occurrence(),
        call.agreement(),
        call.recall(),
        call.written(),
        call.required());
  }

  private boolean canCopy(Term term, Set<Variable> checked) {
    Set<Term> sources = lists.in(List.of(term));
    if (sources.isEmpty()) {
      return !Terms.isVolatile(term);
    }
    if (term instanceof Variable variable && parameters.contains(variable)) {
      return false;
    }
    if (sources.contains(term)) {
      return canSort(term);
    }
    if (term instanceof Variable variable) {
      return !checked.add(variable)
          || definition(variable).filter(value -> canCopy(value, checked)).isPresent();
    }
    return !Terms.isVolatile(term)
        && (!queryReadsAList || isOrderBlind(term))
        && term.arguments().stream().allMatch(part -> canCopy(part, checked));
  }

  private static boolean isOrderBlind(Term term) {
    return term.type().kind() == Kind.ARRAY
        && (Logic.is(term, Expr.Form.COALESCE)
            || Logic.is(term, Expr.Form.CASE)
            || Logic.is(term, Expr.Form.CAST)
            || (term instanceof Term.Call call && ORDER_BLIND.contains(call.function())));
  }

  private boolean canSort(Term list) {
    if (lists.aggregateOf(list).orElse(null) instanceof Rel.AggregateValue call) {
      // A second aggregate would draw again, and so collect other values.
      return COLLECTORS.contains(call.function())
          && TEXTS.contains(call.arguments().getFirst().type().kind())
          && Streams.concat(
                  call.arguments().stream(),
                  Stream.ofNullable(call.filter()),
                  call.orderBy().stream().map(Ordering::value))
              .noneMatch(Terms::isVolatile);
    }
    return list.type().kind() == Kind.ARRAY && TEXTS.contains(list.type().elementType().kind());
  }

  /** The term over the sorted list. It notes the variables that this takes. */
  private Term copy(Term term) {
    if (term instanceof Term.ModelAnswer || lists.in(List.of(term)).isEmpty()) {
      return term;
    }
    if (!(term instanceof Variable variable)) {
      return term.mapArguments(this::copy);
    }
    if (!copies.containsKey(variable)) {
      definition(variable).ifPresent(this::copy);
    }
    return copies.computeIfAbsent(variable, _ -> new Variable(variable.name(), variable.type()));
  }

  private Optional<Term> definition(Variable variable) {
    return Stream.ofNullable(definers.get(variable))
        .flatMap(node -> assignments(node).stream())
        .filter(assignment -> assignment.variable().equals(variable))
        .map(Assignment::value)
        .findFirst();
  }

  /** The values that a node passes on under names of its own. */
  private static List<Assignment> assignments(Rel node) {
    return switch (node) {
      case Rel.Compute compute -> compute.assignments();
      case Rel.Aggregate aggregate -> aggregate.keys();
      case Rel.Shared reader -> Assignment.zip(reader.variables(), reader.columns());
      default -> List.of();
    };
  }

  private SharedQuery shareCopies(SharedQuery query) {
    return new SharedQuery(
        Rels.rewrite(query.rel(), this::defineCopies),
        Stream.concat(
                query.columns().stream(),
                query.columns().stream().map(copies::get).filter(Objects::nonNull))
            .toList(),
        query.parameters());
  }

  private Rel defineCopies(Rel node) {
    if (Collections.disjoint(Rels.defined(node), copies.keySet())) {
      return node;
    }
    List<Assignment> carried = new ArrayList<>();
    for (Assignment assignment : assignments(node)) {
      if (copies.get(assignment.variable()) instanceof Variable copy) {
        carried.add(new Assignment(copy, copy(assignment.value())));
      }
    }
    List<Assignment> all = Stream.concat(assignments(node).stream(), carried.stream()).toList();
    return switch (node) {
      case Rel.Compute compute -> new Rel.Compute(compute.input(), all);
      case Rel.Shared reader ->
          new Rel.Shared(
              reader.query(),
              all.stream().map(Assignment::variable).toList(),
              all.stream().map(each -> (Variable) each.value()).toList(),
              reader.arguments());
      case Rel.Aggregate aggregate -> withCopies(aggregate, carried);
      default -> SortWindowTexts.withSortedCopies((Rel.Window) node, copies);
    };
  }

  private Rel withCopies(Rel.Aggregate aggregate, List<Assignment> ofKeys) {
    List<Rel.AggregateValue> calls = new ArrayList<>();
    for (Rel.AggregateValue call : aggregate.calls()) {
      calls.add(call);
      if (copies.get(call.variable()) instanceof Variable copy) {
        List<Ordering> orderBy = new ArrayList<>(BreakListTies.orderOf(call, aggregate.input()));
        orderBy.removeIf(key -> isPositionInUnorderedList(key.value()));
        orderBy.add(Ordering.ascending(call.arguments().getFirst()));
        calls.add(
            new Rel.AggregateValue(
                copy, call.function(), call.arguments(), call.distinct(), call.filter(), orderBy));
      }
    }
    // As a further key, a copy could split a group.
    for (Assignment key : ofKeys) {
      calls.add(
          new Rel.AggregateValue(
              key.variable(), "min", List.of(key.value()), false, null, List.of()));
    }
    return new Rel.Aggregate(aggregate.input(), aggregate.keys(), calls);
  }

  /** Such as the order that {@code ARRAY(SELECT unnest(list))} takes from the list. */
  private boolean isPositionInUnorderedList(Term key) {
    Set<Term> sources = lists.in(List.of(key));
    return key instanceof Variable position
        && definers.get(position) instanceof Rel.Generate generate
        && position.equals(generate.ordinal())
        && !sources.isEmpty()
        && sources.stream()
            .allMatch(
                list ->
                    lists.aggregateOf(list).filter(call -> call.orderBy().isEmpty()).isPresent());
  }
}
