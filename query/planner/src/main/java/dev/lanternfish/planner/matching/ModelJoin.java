package dev.lanternfish.planner.matching;

import com.google.common.collect.Sets;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Recall;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Likeness;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.CostlyConditions;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SettleTies;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An inner or semi join on {@code ai_filter}, in which each left row can rank its partners by
 * {@link Likeness}.
 */
public final class ModelJoin {
  /** The depth at which no pair is left out. */
  public static final long ALL = Long.MAX_VALUE;

  private final Rel.Join join;
  private final Term.ModelAnswer call;
  private final PairTexts texts;

  private ModelJoin(Rel.Join join, Term.ModelAnswer call, PairTexts texts) {
    this.join = join;
    this.call = call;
    this.texts = texts;
  }

  /** Empty unless the node is such a join on this call, and the call's text splits by side. */
  public static Optional<ModelJoin> of(Rel node, Term.ModelAnswer call) {
    return node instanceof Rel.Join join
            && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
            && filters(join).contains(call)
            && !call.hasAttachments()
            && !Terms.isAnchored(join.condition())
        ? PairTexts.of(call, join).map(texts -> new ModelJoin(join, call, texts))
        : Optional.empty();
  }

  /** The calls of {@code ai_filter} that each row of a filter or a join must pass. */
  public static List<Term.ModelAnswer> filters(Rel node) {
    return node instanceof Rel.Filter || node instanceof Rel.Join
        ? Logic.conjuncts(Rels.terms(node).getFirst()).stream()
            .map(Logic::withoutIsTrue)
            .flatMap(
                term ->
                    term instanceof Term.ModelAnswer call && call.function() == ModelFunction.FILTER
                        ? Stream.of(call)
                        : Stream.empty())
            .toList()
        : List.of();
  }

  /**
   * A join that names a {@code recall} reads its sides several times, and must get the same rows.
   */
  public static Rel settleSides(Rel plan) {
    return namesRecall(plan) ? SettleTies.apply(plan, node -> !namesRecall(node)) : plan;
  }

  private static boolean namesRecall(Rel rel) {
    return SharedQueries.nodes(rel).stream()
        .flatMap(node -> filters(node).stream())
        .anyMatch(call -> call.recall() != null);
  }

  public Rel.Join join() {
    return join;
  }

  public Term.ModelAnswer call() {
    return call;
  }

  /** Whether one match settles a left row. */
  public boolean isExists() {
    return join.kind() == JoinKind.SEMI;
  }

  public Term leftText() {
    return texts.left();
  }

  public Term rightText() {
    return texts.right();
  }

  public Optional<Model> embedding() {
    return Optional.ofNullable(call.recall()).map(Recall::embedding);
  }

  /** The same inner join, in which the right rows do the ranking. */
  public ModelJoin swapped() {
    return new ModelJoin(
        Rels.rejoin(join, join.right(), join.left()),
        call,
        new PairTexts(texts.right(), texts.left()));
  }

  /** The new sides have all the variables of the old. */
  ModelJoin between(Rel left, Rel right) {
    return new ModelJoin(Rels.rejoin(join, left, right), call, texts);
  }

  /**
   * The join's rows, of the pairs down to this rank. Under EXISTS they are asked about in that
   * order.
   */
  public Rel downTo(long depth) {
    SketchedPairs pairs = sketched();
    Rel matches = matching(depth == ALL ? pairs.all() : pairs.downTo(depth));
    return isExists() ? firstOfEach(List.of(pairs.leftRow()), matches, pairs) : matches;
  }

  /**
   * All the rows of an EXISTS. As in the plain order, left rows that its condition cannot tell
   * apart share one search, so their pairs are made and sorted once.
   */
  Rel inOrderOfLikeness() {
    List<Variable> read =
        List.copyOf(
            Sets.intersection(Terms.variables(join.condition()), Rels.variables(join.left())));
    if (!Sharing.canCopy(join.left())
        || Rels.hasCalls(join.left())
        || !read.stream().map(Term::type).allMatch(ModelJoin::isPlainKey)) {
      return downTo(ALL);
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel rows = Rels.copy(join.left(), renamed);
    List<Assignment> keys =
        read.stream().map(key -> new Assignment(key, Terms.substitute(key, renamed))).toList();
    SketchedPairs pairs =
        between(new Rel.Aggregate(rows, keys, List.of()), join.right()).sketched();
    Rel found = Rels.copy(firstOfEach(List.copyOf(read), matching(pairs.all()), pairs), renamed);
    return Rels.rejoin(
        join,
        join.left(),
        found,
        read.stream().map(key -> Logic.notDistinct(key, Terms.substitute(key, renamed))).toList());
  }

  private static boolean isPlainKey(SqlType type) {
    return !type.hasSpellings() && type.kind() != Kind.JSON && type.kind() != Kind.ARRAY;
  }

  /** FirstOfEachGroup stops a group's calls at its first match. */
  private static Rel firstOfEach(List<Term> group, Rel matches, SketchedPairs pairs) {
    Variable number = new Variable("match", SqlType.BIGINT);
    return new Rel.Filter(
        RowNumbers.add(matches, group, pairs.order(), number),
        Logic.compare(number, "=", Terms.bigint(1)));
  }

  /** Those that pass the plain conditions. */
  public Rel pairs() {
    return new Rel.Join(JoinKind.INNER, join.left(), join.right(), plain());
  }

  /** Those of the pairs that pass the conditions with calls. */
  Rel matching(Rel pairs) {
    return Rels.filter(pairs, CostlyConditions.of(join.condition()).costly());
  }

  SketchedPairs sketched() {
    Variable row = new Variable("row", SqlType.BYTEA);
    Assignment left = sketch(texts.left());
    Assignment right = sketch(texts.right());
    return new SketchedPairs(
        new Rel.Numbered(new Rel.Compute(partnered(join.left(), join.right()), List.of(left)), row),
        new Rel.Compute(partnered(join.right(), join.left()), List.of(right)),
        plain(),
        row,
        Assignment.of(
            "likeness",
            new Term.Call(
                Likeness.BETWEEN, List.of(left.variable(), right.variable()), SqlType.DOUBLE)));
  }

  private Term plain() {
    return Logic.and(CostlyConditions.of(join.condition()).cheap());
  }

  /** A row that the plain conditions leave no partner is not sent to be embedded. */
  private Rel partnered(Rel side, Rel other) {
    if (embedding().isEmpty() || plain().equals(Logic.TRUE)) {
      return side;
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(other, renamed);
    return new Rel.Join(JoinKind.SEMI, side, copy, Terms.substitute(plain(), renamed));
  }

  /** Equal texts may share a vector, since it only ranks the pairs. */
  private static Term embed(Model model, Term text) {
    var call = new Term.ModelAnswer(ModelFunction.EMBED, model, List.of(text), 0, null);
    return call.isRandom() ? call.withRowKey(RowOrigins.digestOf(List.of())) : call;
  }

  private Assignment sketch(Term text) {
    // Providers refuse to embed an empty text.
    Term trimmed = new Term.Call("btrim", List.of(text), SqlType.TEXT);
    Term sent = Logic.when(Logic.compare(trimmed, "<>", new Term.Literal(SqlType.TEXT, "")), text);
    Term vector =
        embedding()
            .<Term>map(model -> embed(model, sent))
            .orElse(Terms.nullOf(ModelFunction.EMBED.resultType()));
    return Assignment.of(
        "sketch", new Term.Call(Likeness.SKETCH, List.of(text, vector), SqlType.BYTEA));
  }

  /**
   * Whether every reading of the sides gives the same pairs, and the model's own answers decide
   * them.
   */
  public boolean isRepeatable() {
    return Rels.free(join).isEmpty()
        && SharedQueries.nodes(join).stream().noneMatch(ModelJoin::mayDiffer);
  }

  private static boolean mayDiffer(Rel node) {
    return !SettleTies.canSettle(node)
        || (node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Coordinator)
        || Rels.terms(node).stream()
            .anyMatch(
                term ->
                    Terms.isVolatile(term)
                        || Terms.anyPart(
                            term,
                            part ->
                                part instanceof Term.ModelAnswer call && call.agreement() != null));
  }
}
