package dev.lanternfish.planner.subquery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.EmptyGroups;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.ListedRows;
import dev.lanternfish.planner.subquery.Domain.Bound;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Removes any lateral join. The right side is joined at its leaves with the distinct outer values,
 * every node in it keeps those values apart, and the result is joined back on them. This is the
 * method of Neumann and Kemper's "Unnesting Arbitrary Queries".
 */
public final class DomainJoin {
  private final Domain domain;

  /** Whether the outer values may be read more than once. */
  private final boolean rereadable;

  /** The rounds of the recursions that now carry the outer values, and at which position. */
  private final Map<Variable, Integer> rounds = new HashMap<>();

  private final Map<List<Object>, Bound> boundShared = new HashMap<>();

  private DomainJoin(Domain domain, boolean rereadable) {
    this.domain = domain;
    this.rereadable = rereadable;
  }

  public static Rel apply(Rel.Join lateral) {
    boolean byRow =
        Rels.draws(lateral.right())
            || Domain.outer(lateral).stream().anyMatch(value -> isSlowToCompare(value.type()));
    Rel left =
        byRow
            ? new Rel.Numbered(lateral.left(), new Variable("row", SqlType.BYTEA))
            : withSpellings(lateral);
    List<Variable> more = left == lateral.left() ? List.of() : Rels.defined(left);
    Rel.Join join = Rels.rejoin(lateral, left, lateral.right());
    join = Rels.rejoin(join, Domain.rereadableLeft(join, more), join.right());
    DomainJoin rule = new DomainJoin(new Domain(join, more, byRow), true);
    if (join.kind() == JoinKind.LEFT
        && join.condition().equals(Logic.TRUE)
        && join.right() instanceof Rel.Aggregate aggregate
        && aggregate.keys().isEmpty()) {
      // This join can supply the missing groups itself, which saves a second read of the values.
      EmptyGroups groups = EmptyGroups.of(aggregate);
      Bound input = rule.bind(aggregate.input());
      Rel bound = Rels.withInput(Rels.substitute(groups.aggregate(), input.values()), input.rel());
      return Rels.compute(
          rule.joinBack(join, rule.groupByValues((Rel.Aggregate) bound, input.values())),
          groups.counts());
    }
    return rule.joinBack(join, rule.bind(join.right()));
  }

  /**
   * Runs the right side of an inner join on the left rows themselves, so that nothing is joined
   * back and the rows can stream. Empty if that would read them more than once.
   */
  public static Optional<Rel> onLeftRows(Rel.Join join) {
    Rel base = join.right();
    while (base instanceof Rel.Unary node && !Rels.free(base).isEmpty()) {
      if (node instanceof Rel.Aggregate aggregate && aggregate.keys().isEmpty()) {
        return Optional.empty();
      }
      base = node.input();
    }
    if (join.kind() != JoinKind.INNER || !Rels.free(base).isEmpty()) {
      return Optional.empty();
    }
    Rel left = new Rel.Numbered(join.left(), new Variable("row", SqlType.BYTEA));
    List<Variable> columns = List.copyOf(Rels.variables(left));
    Bound rows =
        new DomainJoin(
                new Domain(Rels.rejoin(join, left, join.right()), columns, true),
                Sharing.canCopy(join.left()) && !Rels.hasCalls(join.left()))
            .bind(join.right());
    Rel named =
        Rels.compute(
            unsorted(rows.rel()),
            Assignment.zip(columns, columns.stream().map(rows.values()::get).toList()));
    return Optional.of(Rels.filter(named, List.of(join.condition())));
  }

  /** The subquery's own order means nothing once its rows are joined. */
  private static Rel unsorted(Rel rel) {
    return switch (rel) {
      case Rel.Sort sort -> unsorted(sort.input());
      case Rel.Compute _, Rel.Filter _ -> Rels.mapInputs(rel, DomainJoin::unsorted);
      default -> rel;
    };
  }

  private static boolean isSlowToCompare(SqlType type) {
    return type.kind() == Kind.ARRAY || type.kind() == Kind.JSON || type.kind() == Kind.JSONB;
  }

  /**
   * Outer rows with equal values share one run of the right side, but 1.0 and 1.00 must not. A cast
   * to text would drop the padding of a char.
   */
  private static Rel withSpellings(Rel.Join join) {
    List<Assignment> spellings =
        Domain.outer(join).stream()
            .filter(value -> value.type().hasSpellings())
            .map(
                value ->
                    Assignment.of(
                        "spelling", new Term.Call("concat", List.of(value), SqlType.TEXT)))
            .toList();
    return Rels.compute(join.left(), spellings);
  }

  private Rel joinBack(Rel.Join join, Bound right) {
    List<Term> conditions = same(Maps.toMap(domain.keys(), key -> key), right.values());
    conditions.add(join.condition());
    return Rels.rejoin(join, join.left(), right.rel(), conditions);
  }

  private boolean isCorrelated(Rel rel) {
    return Rels.free(rel).stream()
        .anyMatch(free -> domain.outer().contains(free) || rounds.containsKey(free));
  }

  private Bound bind(Rel rel) {
    if (!isCorrelated(rel)) {
      Bound values = domain.read();
      Rel rows =
          rel.equals(Rel.ONE_ROW)
              ? values.rel()
              : new Rel.Join(JoinKind.INNER, rel, values.rel(), Logic.TRUE);
      return new Bound(rows, values.values());
    }
    return switch (rel) {
      case Rel.Join join -> bindJoin(join);
      case Rel.SetOperation union -> bindUnion(union);
      case Rel.Shared shared -> bindShared(shared);
      case Rel.Recursive recursive -> bindRecursive(recursive);
      case Rel.LastRound last -> {
        Map<Variable, Variable> values = fresh();
        int first = requireNonNull(rounds.get(last.round()));
        yield new Bound(
            new Rel.LastRound(
                last.round(),
                concat(last.variables(), values.values()),
                concat(
                    last.positions(),
                    IntStream.range(first, first + values.size()).boxed().toList())),
            values);
      }
      case Rel.Limit _, Rel.Cutoff _ when domain.isOneValue() ->
          over((Rel.Unary) rel, bind(((Rel.Unary) rel).input()));
      case Rel.Unary node when rereadable && endsAList(node) -> forEachValue(node);
      case Rel.Cutoff cutoff -> bind(new Rel.Filter(cutoff.input(), cutoff.wanted()));
      case Rel.Filter filter
          when CountedWindow.of(filter).flatMap(this::counted).orElse(null) instanceof Rel rows ->
          over(filter, bind(rows));
      case Rel.Unary unary -> over(unary, bind(unary.input()));
      case Rel.Scan _, Rel.Rows _ ->
          throw new IllegalStateException("a leaf uses an outer variable");
    };
  }

  /** Whether a node is all that ends a list, which therefore cannot run for all values at once. */
  private boolean endsAList(Rel.Unary node) {
    return (node instanceof Rel.Cutoff
            || (node instanceof Rel.Limit limit && limit.count() != Limit.ALL))
        && canRunForEachValue(node.input())
        && Collections.disjoint(Rels.free(node), rounds.keySet());
  }

  /** Whether a subquery may run for ever for an outer value that did not need it. */
  static boolean mayNeverEnd(Rel subquery) {
    return Rels.nodes(subquery).stream().anyMatch(ListedRows::hasNoEnd);
  }

  static boolean canRunForEachValue(Rel rows) {
    return ListedRows.hasNoEnd(rows) && !Rels.hasCalls(rows);
  }

  private Bound forEachValue(Rel rel) {
    Variable round = new Variable("round", SqlType.BOOLEAN);
    List<Variable> columns = List.copyOf(Rels.variables(rel));
    Map<Variable, Variable> renamed = new HashMap<>();
    Bound all = domain.read();
    Bound one = new DomainJoin(domain.inRound(round, 0), true).bind(Rels.copy(rel, renamed));
    Map<Variable, Variable> values = fresh();
    Rel rows =
        new Rel.Recursive(
            new Query(
                all.rel(),
                concat(
                    List.copyOf(all.values().values()),
                    columns.stream().map(column -> Terms.nullOf(column.type())).toList())),
            new Query(
                one.rel(),
                concat(
                    List.copyOf(one.values().values()),
                    columns.stream().map(column -> Terms.substitute(column, renamed)).toList())),
            concat(List.copyOf(values.values()), columns),
            round,
            Rel.Repeat.EACH_ROW);
    List<Ordering> order = Rels.order(rel);
    return new Bound(
        order.isEmpty() ? rows : Rels.substitute(new Rel.Sort(rows, order), values), values);
  }

  /** A window that uses no outer value runs once, for the largest count that any of them has. */
  private Optional<Rel> counted(CountedWindow rows) {
    if (isCorrelated(rows.window())) {
      return Optional.of(rows.withCountFirst());
    }
    if (!rereadable || !Sharing.canCopy(rows.counts())) {
      return Optional.empty();
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel all = bind(Rels.copy(rows.counts(), renamed)).rel();
    return Rels.free(all).isEmpty()
        ? Optional.of(rows.upToLargest(all, requireNonNull(renamed.get(rows.count().variable()))))
        : Optional.empty();
  }

  private Bound over(Rel.Unary node, Bound input) {
    return keepApart(
        Rels.withInput(Rels.substitute(node, input.values()), input.rel()), input.values());
  }

  private Bound keepApart(Rel node, Map<Variable, Variable> values) {
    List<Term> partition = domain.keys().stream().<Term>map(values::get).toList();
    return switch (node) {
      case Rel.Aggregate aggregate ->
          aggregate.keys().isEmpty()
              ? oneRowForEach(aggregate, values)
              : groupByValues(aggregate, values);
      case Rel.Window window ->
          new Bound(
              new Rel.Window(
                  window.input(),
                  Stream.concat(partition.stream(), window.partitionBy().stream()).toList(),
                  window.orderBy(),
                  window.calls()),
              values);
      case Rel.Limit limit when !domain.isOneValue() ->
          new Bound(limitEach(limit, partition), values);
      default -> new Bound(node, values);
    };
  }

  private Bound groupByValues(Rel.Aggregate aggregate, Map<Variable, Variable> values) {
    List<Assignment> keys = new ArrayList<>(aggregate.keys());
    Map<Variable, Variable> grouped = fresh();
    List<Rel.AggregateValue> calls = new ArrayList<>(aggregate.calls());
    values.forEach(
        (outer, value) -> {
          Variable name = requireNonNull(grouped.get(outer));
          if (domain.keys().contains(outer)) {
            keys.add(new Assignment(name, value));
          } else {
            calls.add(
                new Rel.AggregateValue(name, "any_value", List.of(value), false, null, List.of()));
          }
        });
    return new Bound(new Rel.Aggregate(aggregate.input(), keys, calls), grouped);
  }

  /**
   * An aggregate without keys has a row for every outer value, even one that leaves it no input.
   */
  private Bound oneRowForEach(Rel.Aggregate aggregate, Map<Variable, Variable> values) {
    EmptyGroups groups = EmptyGroups.of(aggregate);
    Bound found = groupByValues(groups.aggregate(), values);
    Bound all = domain.read();
    Rel joined =
        new Rel.Join(
            JoinKind.LEFT, all.rel(), found.rel(), Logic.and(same(all.values(), found.values())));
    return new Bound(Rels.compute(joined, groups.counts()), all.values());
  }

  private static Rel limitEach(Rel.Limit limit, List<Term> partition) {
    Variable number = new Variable("row_number", SqlType.BIGINT);
    List<Ordering> order = Rels.order(limit.input());
    Rel numbered = RowNumbers.add(limit.input(), partition, order, number);
    Rel kept =
        Rels.filter(
            numbered,
            List.of(
                Logic.compare(number, ">", Terms.bigint(limit.offset())),
                Logic.compare(number, "<=", Terms.bigint(limit.rowsRead()))));
    return order.isEmpty() ? kept : new Rel.Sort(kept, order);
  }

  private Bound bindJoin(Rel.Join join) {
    boolean rightToo = isCorrelated(join.right()) || join.kind() == JoinKind.FULL;
    if (join.kind() == JoinKind.RIGHT
        || (join.kind() == JoinKind.INNER && rightToo && !isCorrelated(join.left()))) {
      return bindJoin(
          new Rel.Join(
              join.kind() == JoinKind.RIGHT ? JoinKind.LEFT : JoinKind.INNER,
              join.right(),
              join.left(),
              join.condition()));
    }
    Bound left = bind(join.left());
    Term condition = Terms.substitute(join.condition(), left.values());
    if (!rightToo) {
      return new Bound(
          Rels.rejoin(join, left.rel(), join.right(), List.of(condition)), left.values());
    }
    Bound right = bind(join.right());
    List<Term> conditions = same(left.values(), right.values());
    conditions.add(condition);
    Rel joined = Rels.rejoin(join, left.rel(), right.rel(), conditions);
    if (join.kind() != JoinKind.FULL) {
      return new Bound(joined, left.values());
    }
    Map<Variable, Variable> either = fresh();
    List<Assignment> merged = new ArrayList<>();
    either.forEach(
        (outer, value) ->
            merged.add(
                new Assignment(
                    value,
                    Logic.coalesce(
                        Terms.substitute(outer, left.values()),
                        Terms.substitute(outer, right.values())))));
    return new Bound(new Rel.Compute(joined, merged), either);
  }

  private Bound bindUnion(Rel.SetOperation union) {
    Map<Variable, Variable> values = fresh();
    return new Bound(
        new Rel.SetOperation(
            union.kind(),
            union.branches().stream().map(this::bindBranch).toList(),
            concat(union.variables(), values.values())),
        values);
  }

  private Bound bindRecursive(Rel.Recursive recursive) {
    rounds.put(recursive.round(), recursive.variables().size());
    DomainJoin ofStep = this;
    if (recursive.repeat() == Rel.Repeat.EACH_ROW) {
      ofStep =
          new DomainJoin(domain.inRound(recursive.round(), recursive.variables().size()), true);
      ofStep.rounds.putAll(rounds);
    }
    Map<Variable, Variable> values = fresh();
    return new Bound(
        new Rel.Recursive(
            bindBranch(recursive.start()),
            ofStep.bindBranch(recursive.step()),
            concat(recursive.variables(), values.values()),
            recursive.round(),
            recursive.repeat()),
        values);
  }

  private Query bindBranch(Query branch) {
    Bound bound = bind(branch.rel());
    return new Query(
        bound.rel(),
        concat(branch.outputs(), domain.outer()).stream()
            .map(output -> Terms.substitute(output, bound.values()))
            .toList());
  }

  /** The rows stay shared, and are computed for all the outer values at once. */
  private Bound bindShared(Rel.Shared reader) {
    List<Object> rows = List.of(reader.query(), reader.arguments());
    if (!boundShared.containsKey(rows)) {
      Bound bound = bind(Sharing.rowsOf(reader));
      boundShared.put(rows, new Bound(Sharing.read(bound.rel()), bound.values()));
    }
    Bound bound = requireNonNull(boundShared.get(rows));
    Rel.Shared first = (Rel.Shared) bound.rel();
    Map<Variable, Variable> values = fresh();
    return new Bound(
        new Rel.Shared(
            first.query(),
            concat(reader.variables(), values.values()),
            concat(reader.columns(), bound.values().values()),
            first.arguments()),
        values);
  }

  private static <T> List<T> concat(List<T> first, Collection<? extends T> second) {
    return ImmutableList.<T>builder().addAll(first).addAll(second).build();
  }

  private Map<Variable, Variable> fresh() {
    Map<Variable, Variable> values = new LinkedHashMap<>();
    domain.outer().forEach(outer -> values.put(outer, outer.fresh()));
    return values;
  }

  private List<Term> same(Map<Variable, Variable> left, Map<Variable, Variable> right) {
    List<Term> conditions = new ArrayList<>();
    domain
        .keys()
        .forEach(
            key ->
                conditions.add(
                    Logic.notDistinct(
                        requireNonNull(left.get(key)), requireNonNull(right.get(key)))));
    return conditions;
  }
}
