package dev.lanternfish.planner.algebra;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes a relation safe to read more than once. Scans, filters and joins give the same rows on each
 * run, so each reader keeps its own copy, which it can filter and stop. Anything else is computed
 * once and shared. Model calls move above the shared rows, so that each reader pays only for the
 * rows that it needs.
 *
 * <pre>
 * Filter id > 5                    Filter id > 5
 *   Limit 100                        Compute s := ai_summarize(body)
 *     Compute s := ai_summarize(body)  Shared (id, body): Limit 100
 *       Scan                                                Scan
 * </pre>
 */
public final class Sharing {
  /** Copies of copies double, so a larger relation is shared whole. */
  private static final int MAX_COPIED_NODES = 200;

  private static final int FEW_SCANS = 3;

  private final Set<Variable> outer;

  private Sharing(Set<Variable> outer) {
    this.outer = outer;
  }

  /** The same rows in the same variables, such that all copies of the result agree. */
  public static Rel rereadable(Rel rel) {
    Rel result = new Sharing(Rels.free(rel)).share(rel);
    return isSmall(result) ? result : hold(rel);
  }

  /** Whether a second run is cheap to plan and sure to give the same rows. */
  public static boolean canCopy(Rel rel) {
    return isSmall(rel) && isAllDetermined(rel) && !sharesOnlyWithinARun(rel, Rels.free(rel));
  }

  private static boolean isAllDetermined(Rel rel) {
    return Rels.allNodes(rel).stream().allMatch(Sharing::isDetermined);
  }

  /**
   * Whether it reads shared rows that may differ in a copy. Rows that take other values than the
   * outer ones are computed again with the rows that give those values.
   */
  private static boolean sharesOnlyWithinARun(Rel rel, Set<Variable> outer) {
    return Rels.allNodes(rel).stream()
        .filter(
            node ->
                node instanceof Rel.Shared reader
                    && !outer.containsAll(Terms.variables(reader.arguments())))
        .flatMap(reader -> SharedQueries.of(reader).stream())
        .anyMatch(query -> !query.parameters().isEmpty() && !isAllDetermined(query.rel()));
  }

  /**
   * The same rows, shared if they take several scans. A rule that copies what it has copied before
   * would double those each time.
   */
  public static Rel forCopies(Rel rel) {
    return scans(rel) > FEW_SCANS && Rels.free(rel).isEmpty() ? read(rel) : rel;
  }

  private static long scans(Rel rel) {
    return Rels.allNodes(rel).stream().filter(Rel.Scan.class::isInstance).count();
  }

  public static boolean isSmall(Rel rel) {
    return Rels.allNodes(rel).size() <= MAX_COPIED_NODES;
  }

  /** Whether a node's rows follow from those of its inputs, in whatever order they come. */
  public static boolean isDetermined(Rel node) {
    return Rels.terms(node).stream().noneMatch(Terms::isVolatile)
        && Rels.subqueries(node).stream()
            .noneMatch(
                subquery ->
                    subquery.kind() == Term.Subquery.Kind.ARRAY
                        || Terms.isVolatile(subquery.value()))
        && switch (node) {
          case Rel.Scan _,
              Rel.Rows _,
              Rel.Shared _,
              Rel.LastRound _,
              Rel.Filter _,
              Rel.Compute _,
              Rel.Join _,
              Rel.Sort _,
              Rel.Expand _,
              Rel.Barrier _,
              Rel.Generate _,
              Rel.Cutoff _,
              Rel.Calls _ ->
              true;
          case Rel.Limit limit -> limit.keepsAll();
          case Rel.FirstPassing _, Rel.Numbered _, Rel.OfTrials _ -> false;
          case Rel.SetOperation set ->
              set.kind() == Rel.SetKind.UNION_ALL || haveOneSpelling(set.variables());
          case Rel.Recursive recursive ->
              !recursive.distinct() || haveOneSpelling(recursive.variables());
          case Rel.Aggregate aggregate ->
              haveOneSpelling(aggregate.keyValues())
                  && aggregate.calls().stream()
                      .allMatch(call -> ignoresOrder(call.function(), call.arguments()));
          case Rel.Window window -> window.calls().stream().allMatch(Sharing::isSameForTies);
        };
  }

  static boolean haveOneSpelling(List<? extends Term> keys) {
    return keys.stream().noneMatch(key -> key.type().hasSpellings());
  }

  public static boolean ignoresOrder(String aggregate, List<Term> arguments) {
    return Functions.aggregate(aggregate, Terms.types(arguments)).order()
        == AggregateFunction.RowOrder.IGNORED;
  }

  static boolean isSameForTies(Rel.WindowValue call) {
    return RowNumbers.RANKS.contains(call.function())
        || (Functions.kindOf(call.function()).equals(Optional.of(FunctionKind.AGGREGATE))
            && call.frame().unit() != Window.Unit.ROWS
            && ignoresOrder(call.function(), call.arguments()));
  }

  private Rel share(Rel rel) {
    boolean laborious =
        rel instanceof Rel.Aggregate || rel instanceof Rel.Window || rel instanceof Rel.Recursive;
    // What runs once for each of this node's rows can only be shared along with them.
    Stream<Rel> parts =
        Stream.concat(
            Rels.inputs(rel).stream(), Rels.subqueries(rel).stream().map(Term.Subquery::query));
    if (!isDetermined(rel)
        || (laborious && !Rels.hasCalls(rel))
        || parts.anyMatch(
            part ->
                !outer.containsAll(Rels.free(part))
                    && (!canCopy(part) || sharesOnlyWithinARun(part, outer)))) {
      return hold(rel);
    }
    return Rels.mapTerms(Rels.mapInputs(rel, this::shareIfClosed), this::inSubqueries);
  }

  private Rel shareIfClosed(Rel part) {
    return outer.containsAll(Rels.free(part)) ? share(part) : part;
  }

  private Term inSubqueries(Term term) {
    return term instanceof Term.Subquery(var kind, Rel query, Term value)
        ? new Term.Subquery(kind, shareIfClosed(query), inSubqueries(value))
        : term.mapArguments(this::inSubqueries);
  }

  /** The same rows, shared with the answers that decide them and those in these variables. */
  public static Rel withAnswers(Rel rel, Collection<Variable> variables) {
    return hold(
        rel, withoutCalls(rel).filtered().defining(one -> variables.contains(one.variable())));
  }

  private static Rel hold(Rel rel) {
    return hold(rel, withoutCalls(rel));
  }

  private static Rel hold(Rel rel, Deferred parts) {
    Deferred rows = parts.readyToRepeat();
    Rel read = rows.over(read(rows.rel())).completed();
    return Rels.order(rel).isEmpty() ? read : new Rel.Sort(read, Rels.order(rel));
  }

  /** A first reader of all of a relation's variables. */
  public static Rel.Shared read(Rel rel) {
    List<Variable> columns = List.copyOf(Rels.variables(rel));
    List<Variable> parameters = List.copyOf(Rels.free(rel));
    return new Rel.Shared(
        new SharedQuery(rel, columns, parameters), columns, columns, List.copyOf(parameters));
  }

  /** The shared rows in terms of this reader's outer variables. */
  public static Rel rowsOf(Rel.Shared shared) {
    Map<Variable, Term> arguments = new HashMap<>();
    Streams.forEachPair(
        shared.query().parameters().stream(), shared.arguments().stream(), arguments::put);
    return Rels.rewrite(shared.query().rel(), node -> Rels.substitute(node, arguments));
  }

  /** Defers all the calls that can be made above the relation. */
  public static Deferred withoutCalls(Rel rel) {
    if (!Rels.hasCalls(rel)) {
      return Deferred.of(rel);
    }
    Set<Variable> inSubqueries = Terms.variables(Rels.subqueries(rel));
    if (rel instanceof Rel.Join join
        && join.kind() != JoinKind.FULL
        && join.kind() != JoinKind.RIGHT) {
      Set<Variable> used = Sets.union(Terms.variables(join.condition()), Rels.free(join.right()));
      Deferred left = inputWithoutCalls(join.left(), used).readyToRepeat();
      Deferred right =
          inputWithoutCalls(join.right(), used).readyToRepeat().filtered().readyToPad();
      return left.over(Rels.rejoin(join, left.rel(), right.rel()))
          .plus(join.kind().putsOutPairs() ? right.values() : Map.of(), List.of());
    }
    if (rel instanceof Rel.SetOperation union
        && union.kind() == Rel.SetKind.UNION_ALL
        && union.branches().stream()
            .allMatch(branch -> branch.outputs().stream().allMatch(Variable.class::isInstance))) {
      return DeferThroughUnion.apply(
          union,
          union.branches().stream()
              .map(branch -> withoutCalls(branch.rel()).readyToRepeat())
              .toList());
    }
    if (!(rel instanceof Rel.Unary unary)) {
      return Deferred.of(rel);
    }
    Deferred input = inputWithoutCalls(unary.input(), inSubqueries).readyFor(Rels.terms(unary));
    return switch (Rels.mapTerms(unary, input::inline)) {
      case Rel.Compute compute ->
          input.with(compute.assignments()).defining(one -> Terms.hasSubquery(one.value()));
      case Rel.Filter filter when !Terms.hasSubquery(filter.condition()) ->
          input.where(filter.condition());
      case Rel.Numbered numbered -> input.under(numbered);
      case Rel.Aggregate aggregate -> Deferred.of(input.filtered().under(aggregate).rel());
      case Rel.Generate generate -> input.filtered().readyToRepeat().under(generate);
      case Rel.Expand expand -> input.filtered().readyToRepeat().under(expand);
      case Rel other -> input.filtered().under(other);
    };
  }

  private static Deferred inputWithoutCalls(Rel input, Set<Variable> neededAsTheyAre) {
    return withoutCalls(input).defining(one -> neededAsTheyAre.contains(one.variable()));
  }
}
