package dev.lanternfish.planner.algebra;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The columns by which a bound query looks up the rows that it may insert, as in {@code ON t.k =
 * s.k}, {@code NOT EXISTS (... WHERE t.k = s.k)} or {@code s.k NOT IN (SELECT k FROM t)}. A column
 * counts only if a row of the table has no effect unless it equals the new row there. A column too
 * few only adds conflicts, but one too many lets two writers insert the same key.
 */
public final class LookUpKeys {
  private static final Set<Kind> INTEGERS = Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);
  private static final Set<Kind> TEXTS = Set.of(Kind.VARCHAR, Kind.TEXT);

  private static final Set<Rel.SetKind> UNIONS = Set.of(Rel.SetKind.UNION, Rel.SetKind.UNION_ALL);

  /** A scan, and the conditions that each of its rows must meet to have any effect. */
  private record LookUp(Rel.Scan scan, List<Term> conjuncts) {}

  private final List<LookUp> lookUps = new ArrayList<>();
  private final Map<Variable, Term> definitions = new HashMap<>();
  private final Multimap<SharedQuery, Rel.Shared> readers = ArrayListMultimap.create();
  private final Multimap<Term, Term> alternatives = ArrayListMultimap.create();
  private final List<List<Term>> inserted;

  private LookUpKeys(List<List<Term>> inserted) {
    this.inserted = inserted;
  }

  /**
   * For each scan of the table, the positions of its key: none if it is read in another way.
   *
   * @param inserted each form of new row, with all the table's columns
   */
  public static List<Set<Integer>> of(
      Query query, List<List<Term>> inserted, Predicate<ScanSource> isTable) {
    var keys = new LookUpKeys(inserted);
    Rel outputs = new Rel.Rows(List.of(), List.of(query.outputs()));
    Stream.of(query.rel(), outputs)
        .flatMap(root -> SharedQueries.relations(root).stream())
        .forEach(root -> keys.add(root, List.of()));
    keys.readers.asMap().values().forEach(keys::defineIfSingle);
    return keys.lookUps.stream()
        .filter(lookUp -> isTable.test(lookUp.scan().source()))
        .map(keys::key)
        .toList();
  }

  /** Takes the conditions above a node that a row must meet to have any effect. */
  private void add(Rel node, List<Term> above) {
    define(node);
    switch (node) {
      case Rel.Scan scan -> lookUps.add(new LookUp(scan, above));
      case Rel.Filter filter -> add(filter.input(), with(above, filter.condition()));
      case Rel.Compute _, Rel.Barrier _, Rel.Sort _ -> add(((Rel.Unary) node).input(), above);
      case Rel.Window window -> add(window.input(), onWholePartitions(above, window));
      case Rel.Join join -> add(join, above);
      default -> Rels.inputs(node).forEach(input -> add(input, List.of()));
    }
    for (Term.Subquery subquery : Rels.subqueries(node)) {
      boolean filters = subquery.kind() == Term.Subquery.Kind.ANY;
      add(subquery.query(), filters ? Logic.conjuncts(subquery.value()) : List.of());
    }
  }

  /** An optional side's row has its effect by matching, whatever becomes of the pair. */
  private void add(Rel.Join join, List<Term> above) {
    List<Term> matching = Logic.conjuncts(join.condition());
    List<Term> both = with(above, join.condition());
    add(
        join.left(),
        switch (join.kind()) {
          case INNER -> both;
          case LEFT -> above;
          case RIGHT -> matching;
          default -> List.of();
        });
    add(
        join.right(),
        switch (join.kind()) {
          case INNER -> both;
          case LEFT -> matching;
          case RIGHT -> above;
          default -> List.of();
        });
  }

  private static List<Term> onWholePartitions(List<Term> conjuncts, Rel.Window window) {
    Set<Variable> below = Rels.variables(window);
    return conjuncts.stream()
        .filter(
            each ->
                window.partitionBy().containsAll(Sets.intersection(Terms.variables(each), below)))
        .toList();
  }

  private static List<Term> with(List<Term> conjuncts, Term condition) {
    return Stream.concat(conjuncts.stream(), Logic.conjuncts(condition).stream()).toList();
  }

  private void define(Rel node) {
    switch (node) {
      case Rel.Compute compute -> definitions.putAll(Terms.definitions(compute.assignments()));
      case Rel.Aggregate aggregate -> definitions.putAll(Terms.definitions(aggregate.keys()));
      case Rel.SetOperation union when UNIONS.contains(union.kind()) ->
          union.branches().forEach(branch -> union.columnsOf(branch).forEach(alternatives::put));
      case Rel.Shared shared -> readers.put(shared.query(), shared);
      default -> {}
    }
  }

  /** Two readings of a shared query may be at different rows. */
  private void defineIfSingle(Collection<Rel.Shared> readings) {
    if (readings.size() == 1) {
      Rel.Shared only = readings.iterator().next();
      Streams.forEachPair(only.variables().stream(), only.columns().stream(), definitions::put);
    }
  }

  private Set<Integer> key(LookUp lookUp) {
    Set<Integer> key = new TreeSet<>();
    for (Term conjunct : lookUp.conjuncts()) {
      if (conjunct instanceof Term.Call(String function, List<Term> sides, _)
          && function.equals("=")) {
        column(lookUp.scan(), sides.getFirst(), sides.getLast()).ifPresent(key::add);
        column(lookUp.scan(), sides.getLast(), sides.getFirst()).ifPresent(key::add);
      }
    }
    return key;
  }

  /** The scan's column that one side is, if the other is what every new row has there. */
  private Optional<Integer> column(Rel.Scan scan, Term own, Term other) {
    Term value = origin(other);
    return Optional.of(scan.variables().indexOf(origin(own)))
        .filter(index -> index >= 0 && !scan.variables().contains(value))
        .map(scan.positions()::get)
        .filter(position -> position >= 0)
        .filter(position -> inserted.stream().allMatch(row -> mayBe(row.get(position), value)));
  }

  /** A union's other branches only add rows, which this look-up does not decide. */
  private boolean mayBe(Term written, Term value) {
    Term origin = origin(written);
    return origin.equals(value)
        || alternatives.get(origin).stream().anyMatch(branch -> mayBe(branch, value));
  }

  /** Looks through aliases, checks of NOT NULL, and the casts that keep a value as it is. */
  private Term origin(Term term) {
    if (term instanceof Variable variable
        && definitions.get(variable) instanceof Term value
        && !value.equals(term)) {
      return origin(value);
    }
    if (Logic.is(term, Expr.Form.COALESCE)
        && term.arguments().size() == 2
        && term.arguments().getLast() instanceof Term.Call call
        && call.function().equals(Terms.RAISE_ERROR)) {
      return origin(term.arguments().getFirst());
    }
    boolean assigns = Logic.is(term, Expr.Form.ASSIGN);
    if (assigns || Logic.is(term, Expr.Form.CAST)) {
      Term cast = term.arguments().getFirst();
      List<Kind> kinds = List.of(cast.type().kind(), term.type().kind());
      if (INTEGERS.containsAll(kinds)
          || (TEXTS.containsAll(kinds) && (assigns || kinds.getLast() == Kind.TEXT))) {
        return origin(cast);
      }
    }
    return term;
  }
}
