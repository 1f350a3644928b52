package dev.lanternfish.planner.refresh;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.QueryTerms;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.explain.CallText;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The model calls of a view's bound query, and which of its columns show them. The view's rows note
 * a digest of each such call's text, by which KEEP ANSWERS finds what a text was given. See
 * journal/changing-a-view.md.
 */
public final class CallColumns {
  private final Query query;
  private final ColumnLineage lineage;
  private final Map<Variable, Term> definitions = new HashMap<>();

  /** The variables that a group's rows decide. */
  private final Set<Variable> grouped = new HashSet<>();

  private final List<Term> texts;
  private final boolean mayPadRows;

  public CallColumns(Query query) {
    this.query = query;
    lineage = new ColumnLineage(query);
    for (Rel node : Rels.nodes(query.rel()).reversed()) {
      if (node instanceof Rel.Aggregate) {
        grouped.addAll(Rels.defined(node));
      } else if (Rels.terms(node).stream().anyMatch(term -> Terms.uses(term, grouped))) {
        grouped.addAll(Rels.defined(node));
      }
      if (node instanceof Rel.Compute compute) {
        definitions.putAll(Terms.definitions(compute.assignments()));
      }
    }
    mayPadRows =
        Rels.nodes(query.rel()).stream()
            .anyMatch(node -> node instanceof Rel.Join join && join.kind() != JoinKind.INNER);
    texts =
        query.outputs().stream()
            .flatMap(output -> shownBy(output).stream())
            .filter(this::canKeep)
            .map(this::textOf)
            .distinct()
            .toList();
  }

  /**
   * Writes out the WITH queries and views that make calls and are read once, as the planner will,
   * if that shows calls whose answers can be kept. It leaves alone a query that draws.
   */
  public static CallColumns seeingThroughWith(Query query) {
    var asBound = new CallColumns(query);
    Rel whole = QueryTerms.withOutputs(query);
    List<Rel> relations = SharedQueries.relations(whole);
    if (relations.size() == 1
        || relations.stream().anyMatch(Rels::draws)
        || asBound.calls().stream().anyMatch(Term.ModelAnswer::isRandom)) {
      return asBound;
    }
    Multiset<SharedQuery> readings = HashMultiset.create();
    relations.forEach(
        each -> SharedQueries.readers(each).forEach(reader -> readings.add(reader.query())));
    var opened = new CallColumns(new Query(open(query.rel(), readings), query.outputs()));
    return opened.showsMoreThan(asBound) ? opened : asBound;
  }

  private boolean showsMoreThan(CallColumns other) {
    return calls().stream()
        .anyMatch(
            call ->
                placeOf(call).isPresent() && other.columnsOf(call).size() < columnsOf(call).size());
  }

  private static Rel open(Rel rel, Multiset<SharedQuery> readings) {
    return rel instanceof Rel.Shared reader
            && readings.count(reader.query()) == 1
            && SharedQueries.relations(reader).stream().anyMatch(Rels::hasCalls)
        ? Rels.compute(
            open(reader.query().rel(), readings),
            Assignment.zip(reader.variables(), reader.columns()))
        : Rels.mapInputs(rel, input -> open(input, readings));
  }

  public Query query() {
    return query;
  }

  /** Each call once. One in {@code ai_error} that stands for a random answer is left out. */
  public List<Term.ModelAnswer> calls() {
    return lineage.calls().stream()
        .filter(call -> call.occurrence() != Term.ModelAnswer.FIRST_ALIKE)
        .distinct()
        .toList();
  }

  /** The positions of the columns whose value is this call's answer, wherever it is not NULL. */
  public List<Integer> columnsOf(Term.ModelAnswer call) {
    return IntStream.range(0, query.outputs().size())
        .filter(column -> shownBy(query.outputs().get(column)).equals(Optional.of(call)))
        .boxed()
        .toList();
  }

  private Optional<Term.ModelAnswer> shownBy(Term value) {
    List<Term> parts = value.arguments();
    return switch (value) {
      case Term.ModelAnswer call -> Optional.of(call);
      case Variable variable ->
          Optional.ofNullable(definitions.get(variable)).flatMap(this::shownBy);
      // A strict function's body.
      case Term.Special choice
          when choice.form() == Expr.Form.CASE
              && parts.size() == 3
              && parts.getLast().equals(Terms.nullOf(value.type())) ->
          shownBy(parts.get(1));
      default -> Optional.empty();
    };
  }

  /** Whether a text has one answer, which means as much beside another question's answers. */
  private boolean canKeep(Term.ModelAnswer call) {
    Term text = call.arguments().getFirst();
    return !call.isRandom()
        && call.agreement() == null
        && call.recall() == null
        && call.function().modelKind() == Model.Kind.CHAT
        && call.function() != ModelFunction.AGGREGATE
        && !call.hasAttachments()
        && !Terms.isVolatile(text)
        && !Terms.anyPart(text, Terms::opensScope)
        && !Terms.uses(text, grouped)
        && Rels.variables(query.rel()).containsAll(Terms.variables(text));
  }

  /** A call's text, without the other names that subqueries gave its columns. */
  public Term textOf(Term.ModelAnswer call) {
    return Terms.rewrite(call.arguments().getFirst(), this::withoutAlias);
  }

  private Term withoutAlias(Term term) {
    return term instanceof Variable variable && definitions.get(variable) instanceof Variable same
        ? withoutAlias(same)
        : term;
  }

  /** Which of a row's digests is that of a call's text. Empty if its answers cannot be kept. */
  public Optional<Integer> placeOf(Term.ModelAnswer call) {
    return Optional.of(texts.indexOf(textOf(call))).filter(place -> place >= 0 && canKeep(call));
  }

  /** The query with one more output, the digests of those texts, unless it has none. */
  public Query withDigests(long salt) {
    if (texts.isEmpty()) {
      return query;
    }
    // A node of its own computes it, so that no text is held for it while a call waits.
    Assignment digests =
        Assignment.of("texts", digestsOf(texts.stream().map(this::whereAsked).toList(), salt));
    return new Query(
        new Rel.Compute(query.rel(), List.of(digests)),
        Stream.concat(query.outputs().stream(), Stream.of(digests.variable())).toList());
  }

  /**
   * A text, or NULL in the rows that did not need it. A CASE or an outer join may spare a row the
   * calls and casts that make its text, and then none of its columns shows an answer to that.
   */
  private Term whereAsked(Term text) {
    List<Term> shown =
        query.outputs().stream()
            .filter(
                output ->
                    shownBy(output)
                        .filter(this::canKeep)
                        .map(this::textOf)
                        .equals(Optional.of(text)))
            .toList();
    if (shown.stream().anyMatch(this::isAskedOfEveryRow) || isFreeToCompute(text)) {
      return Terms.orNull(text);
    }
    Term isAnswered = Logic.or(shown.stream().map(Logic::isNull).map(Logic::not).toList());
    return Logic.when(isAnswered, Terms.orNull(text));
  }

  private boolean isAskedOfEveryRow(Term output) {
    return output instanceof Variable variable && definitions.get(variable) instanceof Term value
        ? !mayPadRows && isAskedOfEveryRow(value)
        : output instanceof Term.ModelAnswer;
  }

  /** Whether a text takes no call, and {@link Terms#orNull} catches all its errors. */
  private boolean isFreeToCompute(Term text) {
    return !Terms.hasCalls(text)
        && !Terms.raisesPastTry(text)
        && Collections.disjoint(Terms.variables(text), definitions.keySet());
  }

  static Term digestsOf(List<Term> texts, long salt) {
    return new Term.Call(
        "text_digests",
        Stream.concat(Stream.of(Terms.bigint(salt)), texts.stream()).toList(),
        SqlType.BYTEA);
  }

  /** The call as it is written, once views and functions are written out. */
  public String describe(Term.ModelAnswer call) {
    return CallText.of(call, lineage, ZoneOffset.UTC);
  }

  /** What a call's question reads, apart from the tables that give its text. */
  public Set<ScanSource> otherSourcesOf(Term.ModelAnswer call) {
    Set<ScanSource> own = sourcesOf(call.arguments().getFirst());
    return call.arguments().stream()
        .skip(1)
        .flatMap(argument -> sourcesOf(argument).stream())
        .filter(source -> !own.contains(source))
        .collect(Collectors.toSet());
  }

  private Set<ScanSource> sourcesOf(Term value) {
    return lineage.of(value).stream()
        .map(ColumnLineage.StoredColumn::source)
        .collect(Collectors.toSet());
  }

  /**
   * Rows that have all the texts which a call may be asked about. No answer decides which rows
   * those are, since a text keeps its answer even if that kept its row out of the view.
   *
   * @param changed the calls whose answers are not known yet, by their written numbers
   * @return empty if the text itself needs one of those
   */
  public Optional<Rel> rowsFor(Term.ModelAnswer call, Set<Integer> changed) {
    Term text = textOf(call);
    Rel rows = new Unjudged(Rels.answers(query.rel()), changed, text).rowsOf(query.rel());
    return Optional.of(rows).filter(_ -> isKnown(text, rows, changed));
  }

  private static boolean isKnown(Term value, Rel rows, Set<Integer> changed) {
    return Rels.variables(rows).containsAll(Terms.variables(value))
        && (!Terms.hasCalls(value)
            || (!Terms.hasSubquery(value)
                && !Terms.anyPart(
                    value,
                    part ->
                        part instanceof Term.ModelAnswer call
                            && changed.contains(call.written()))));
  }

  /** Takes out of a relation all that lets an answer decide about its rows. */
  private record Unjudged(Set<Variable> answers, Set<Integer> changed, Term text) {
    Rel rowsOf(Rel node) {
      if (!Rels.hasCalls(node) && Rels.free(node).isEmpty()) {
        return node;
      }
      if (node instanceof Rel.Join join) {
        Rel left = rowsOf(join.left());
        Rel right = Rels.hasCalls(join.right()) ? rowsOf(join.right()) : join.right();
        var joined = new Rel.Join(join.kind(), left, right, join.condition(), join.mark());
        return Rels.free(joined).isEmpty() && !judges(join.condition())
            ? joined
            : isKnown(text, left, changed) || !Rels.free(right).isEmpty() ? left : right;
      }
      if (!(node instanceof Rel.Unary unary)) {
        return node;
      }
      Rel input = rowsOf(unary.input());
      return switch (unary) {
        case Rel.Filter filter ->
            Rels.filter(
                input,
                Logic.conjuncts(filter.condition()).stream()
                    .filter(test -> !judges(test) && isKnown(test, input, changed))
                    .toList());
        case Rel.Compute compute ->
            Rels.compute(
                input,
                compute.assignments().stream()
                    .filter(one -> isKnown(one.value(), input, changed))
                    .toList());
        case Rel.Sort _, Rel.Limit _, Rel.Cutoff _ -> input;
        default ->
            Rels.terms(node).stream().allMatch(term -> isKnown(term, input, changed))
                ? Rels.withInput(node, input)
                : input;
      };
    }

    private boolean judges(Term test) {
      return Terms.hasCalls(test) || Terms.uses(test, answers);
    }
  }
}
