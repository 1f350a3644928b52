package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Writes down the order that PostgreSQL's users rely on though SQL leaves it open: that of a sorted
 * subquery, an array, a VALUES list or a recursion. It then survives model calls, joins and
 * exchanges on its way to {@code string_agg} and its kind, ARRAY, a window or a LIMIT.
 *
 * <pre>
 * Aggregate string_agg(ai_translate(w))     Aggregate string_agg(ai_translate(w) ORDER BY n)
 *   Generate w := unnest(words)               Generate w := unnest(words) WITH ORDINALITY n
 * </pre>
 */
public final class SpellOutOrder {

  /**
   * A relation with the variables that give its order.
   *
   * @param total whether no two rows tie
   */
  private record Ordered(Rel rel, List<Ordering> keys, boolean total) {
    Ordered under(Rel node) {
      return new Ordered(Rels.withInput(node, rel), keys, total);
    }

    Ordered then(Rel above, List<Ordering> more, boolean nowTotal) {
      return new Ordered(above, Stream.concat(keys.stream(), more.stream()).toList(), nowTotal);
    }

    /** The same order, where other variables hold its keys. */
    Ordered as(Rel other, List<Variable> values) {
      return new Ordered(
          other, Streams.zip(keys.stream(), values.stream(), Ordering::withValue).toList(), total);
    }

    Rel sorted() {
      return keys.isEmpty() || keys.equals(Rels.order(rel)) ? rel : new Rel.Sort(rel, keys);
    }
  }

  /** Gives the origins of rows, where their order must be the same in every run. */
  private final Function<Rel, Optional<RowOrigins.Traced>> origins;

  /** The columns of the shared queries whose order some reader has asked for. */
  private final Set<Variable> readInOrder = new HashSet<>();

  /** The shared queries that put out the keys of their order. */
  private final Map<SharedQuery, Ordered> sharedOrders = new HashMap<>();

  private final Set<Rel> belowLimit = Sets.newIdentityHashSet();

  private SpellOutOrder(Function<Rel, Optional<RowOrigins.Traced>> origins) {

    this.origins = origins;
  }

  /**
   * Rewrites the shared queries too.
   *
   * @param repeatable whether rows that have no order are kept apart by their origins, and not as
   *     they come
   */
  public static Rel apply(Rel rel, boolean repeatable) {
    RowOrigins origins = RowOrigins.acrossReaders();
    var order = new SpellOutOrder(repeatable ? origins::of : _ -> Optional.empty());
    UnaryOperator<Rel> rule = order::rewrite;
    return order.withSharedOrders(repeatable ? origins.throughSharedQueries(rel) : rel, rule, rule);
  }

  /** The same rows under a sort that gives their whole order, if they stem from an ORDER BY. */
  public static Optional<Rel.Sort> ofSorted(Rel rel) {
    if (!ListedRows.areSorted(rel)) {
      return Optional.empty();
    }
    var order = new SpellOutOrder(RowOrigins.acrossRuns()::of);
    Ordered rows = order.withSharedOrders(rel, shared -> shared, order::ordered);
    return rows.keys.isEmpty() ? Optional.empty() : Optional.of(new Rel.Sort(rows.rel, rows.keys));
  }

  /**
   * Applies the rules twice. The first time only shows which shared queries must tell their order.
   */
  private <T> T withSharedOrders(Rel rel, UnaryOperator<Rel> ofShared, Function<Rel, T> ofWhole) {
    List<SharedQuery> queries = SharedQueries.of(rel);
    UnaryOperator<SharedQuery> rule =
        query -> tellingOrder(query.with(ofShared.apply(query.rel())));
    if (!queries.isEmpty()) {
      var _ = ofWhole.apply(rel);
    }
    for (SharedQuery query : queries) {
      var _ = rule.apply(query);
    }
    return ofWhole.apply(SharedQueries.replace(rel, rule));
  }

  private SharedQuery tellingOrder(SharedQuery query) {
    if (Collections.disjoint(readInOrder, query.columns())) {
      return query;
    }
    Ordered rows = ordered(query.rel());
    if (rows.keys.isEmpty()) {
      return query;
    }
    List<Assignment> values =
        rows.keys.stream().map(key -> Assignment.of("position", key.value())).toList();
    List<Variable> columns = values.stream().map(Assignment::variable).toList();
    var telling =
        new SharedQuery(
            new Rel.Compute(rows.rel, values),
            Stream.concat(query.columns().stream(), columns.stream()).toList(),
            query.parameters());
    sharedOrders.put(telling, rows.as(telling.rel(), columns));
    return telling;
  }

  private Optional<Ordered> ofReader(Rel.Shared reader) {
    readInOrder.addAll(reader.query().columns());
    return Optional.ofNullable(sharedOrders.get(reader.query()))
        .map(
            rows -> {
              List<Variable> columns =
                  rows.keys.stream().map(key -> (Variable) key.value()).toList();
              List<Variable> keys = columns.stream().map(Variable::fresh).toList();
              return rows.as(SharedQueries.alsoReading(reader, keys, columns), keys);
            });
  }

  private Rel rewrite(Rel rel) {
    return ofResult(Rels.rewrite(rel, node -> ofNode(Rels.mapTerms(node, this::inArrays))));
  }

  /** Such that what is made of one row can be kept together. */
  private Ordered withoutTies(Ordered rows) {
    if (rows.total) {
      return rows;
    }
    Variable id = new Variable("row", SqlType.BYTEA);
    RowOrigins.Traced apart =
        origins
            .apply(rows.rel)
            .orElseGet(() -> new RowOrigins.Traced(new Rel.Numbered(rows.rel, id), List.of(id)));
    return rows.then(apart.rel(), apart.order(), true);
  }

  /** A report that is a UNION ALL of single rows keeps them as written. */
  private Rel ofResult(Rel rel) {
    return switch (rel) {
      case Rel.Compute compute -> Rels.withInput(compute, ofResult(compute.input()));
      case Rel.SetOperation union when isOfSingleRows(union) -> ordered(union).sorted();
      default -> rel;
    };
  }

  private static boolean isOfSingleRows(Rel rel) {
    return rel instanceof Rel.SetOperation
        ? Rels.inputs(rel).stream().allMatch(SpellOutOrder::isOfSingleRows)
        : Rels.hasAtMostOneRow(rel);
  }

  private Term inArrays(Term term) {
    if (term instanceof Term.Subquery(var kind, Rel query, Term value)) {
      return new Term.Subquery(
          kind,
          kind == Term.Subquery.Kind.ARRAY ? ordered(query).sorted() : query,
          inArrays(value));
    }
    return Terms.hasSubquery(term) ? term.mapArguments(this::inArrays) : term;
  }

  private Rel ofNode(Rel node) {
    return switch (node) {
      case Rel.Aggregate aggregate
          when aggregate.calls().stream().anyMatch(SpellOutOrder::takesInputOrder) -> {
        Ordered input = ordered(aggregate.input());
        yield new Rel.Aggregate(
            input.rel,
            aggregate.keys(),
            aggregate.calls().stream()
                .map(call -> takesInputOrder(call) ? call.withOrder(input.keys) : call)
                .toList());
      }
      case Rel.Window window when window.orderBy().isEmpty() -> ofWindow(window);
      case Rel.Limit limit when !Rels.free(limit).isEmpty() -> ofLimit(limit);
      case Rel.Limit limit
          when ListedRows.hasLongListInSecondPlace(limit.input())
              && ListedRows.mayKeepASortWaiting(limit.input()) ->
          node;
      case Rel.Limit _
          when ListedRows.withLongListsFirst(node) instanceof Rel.Limit limit
              && ListedRows.needSorting(limit) ->
          ofLimit(limit);
      default -> node;
    };
  }

  private Rel ofLimit(Rel.Limit limit) {
    belowLimit.addAll(Rels.nodes(limit));
    return Rels.withInput(limit, ordered(limit.input()).sorted());
  }

  private static boolean takesInputOrder(Rel.AggregateValue call) {
    return call.orderBy().isEmpty()
        && !call.distinct()
        && listsRows(call.function(), call.arguments());
  }

  /** Whether an aggregate's result shows the order of its rows. */
  public static boolean listsRows(String aggregate, List<Term> arguments) {
    return Functions.aggregate(aggregate, Terms.types(arguments)).order()
        == AggregateFunction.RowOrder.KEPT;
  }

  /** The functions that see the order of rows get a window of their own, sorted as the input is. */
  private Rel ofWindow(Rel.Window window) {
    List<Ordering> sorted = Rels.order(window.input());
    if (window.calls().stream().noneMatch(SpellOutOrder::seesOrder)) {
      return sorted.isEmpty() || !window.partitionBy().isEmpty()
          ? window
          : new Rel.Sort(window, sorted);
    }
    Ordered input = ordered(window.input());
    if (input.keys.isEmpty()
        || (window.partitionBy().isEmpty()
            && Rels.free(window).isEmpty()
            && streamsInOrder(window))) {
      return window;
    }
    return sortedApart(window, input.rel, input.keys, SpellOutOrder::seesOrder);
  }

  /**
   * Moves some of a window's functions to one that has another order.
   *
   * @param moves passes only functions whose frames count rows, or hold the whole partition
   */
  public static Rel sortedApart(
      Rel.Window window, Rel input, List<Ordering> order, Predicate<Rel.WindowValue> moves) {
    List<Rel.WindowValue> staying = window.calls().stream().filter(moves.negate()).toList();
    return new Rel.Window(
        staying.isEmpty()
            ? input
            : new Rel.Window(input, window.partitionBy(), window.orderBy(), staying),
        window.partitionBy(),
        order,
        window.calls().stream().filter(moves).map(SpellOutOrder::withRowsAsPeers).toList());
  }

  /**
   * Whether a node's rows come straight from a recursion, whose one task gives them in order. A
   * sort would wait for an endless one.
   */
  private static boolean streamsInOrder(Rel.Unary node) {
    return Rels.terms(node).stream()
            .noneMatch(term -> Terms.hasCalls(term) || Terms.hasSubquery(term))
        && switch (node.input()) {
          case Rel.Recursive recursive -> !Rels.hasCalls(recursive);
          case Rel.Compute _, Rel.Filter _ -> streamsInOrder((Rel.Unary) node.input());
          default -> false;
        };
  }

  /** Whether the order of a row's peers can change its value. */
  public static boolean seesOrder(Rel.WindowValue call) {
    Window.Exclusion exclusion = call.frame().exclusion();
    if (RowNumbers.RANKS.contains(call.function())
        || exclusion == Window.Exclusion.GROUP
        || exclusion == Window.Exclusion.TIES) {
      return false;
    }
    return call.frame().unit() == Window.Unit.ROWS
        || !Functions.kindOf(call.function()).equals(Optional.of(FunctionKind.AGGREGATE))
        || listsRows(call.function(), call.arguments());
  }

  /** Without ORDER BY all rows are peers, so any frame but ROWS holds the whole partition. */
  private static Rel.WindowValue withRowsAsPeers(Rel.WindowValue call) {
    Rel.Frame frame = call.frame();
    return frame.unit() == Window.Unit.ROWS
        ? call
        : new Rel.WindowValue(
            call.variable(),
            call.function(),
            call.arguments(),
            call.filter(),
            new Rel.Frame(
                Window.Unit.ROWS,
                new Rel.Bound(Window.BoundKind.UNBOUNDED_PRECEDING, null),
                new Rel.Bound(Window.BoundKind.UNBOUNDED_FOLLOWING, null),
                frame.exclusion()));
  }

  /** It has no keys if the rows have no order, and is then the relation itself. */
  private Ordered ordered(Rel rel) {
    Ordered none = new Ordered(rel, List.of(), Rels.hasAtMostOneRow(rel));
    if (none.total) {
      return none;
    }
    return switch (rel) {
      case Rel.Sort sort
          when isGenerated(sort.input())
              && origins.apply(sort).orElse(null) instanceof RowOrigins.Traced(Rel apart, _) ->
          new Ordered(apart, Rels.order(apart), true);
      case Rel.Sort sort -> new Ordered(rel, sort.orderBy(), false);
      case Rel.Rows rows -> {
        RowOrigins.Traced numbered = RowOrigins.numbered(rows);
        yield none.then(numbered.rel(), numbered.order(), true);
      }
      case Rel.Generate generate -> {
        Ordered input = withoutTies(ordered(generate.input()));
        Variable ordinal =
            Objects.requireNonNullElseGet(
                generate.ordinal(), () -> new Variable("position", SqlType.BIGINT));
        yield input.then(
            new Rel.Generate(input.rel, generate.functions(), ordinal, generate.outer()),
            List.of(Ordering.ascending(ordinal)),
            true);
      }
      case Rel.Expand expand -> {
        Ordered input = ordered(expand.input());
        yield input.then(Rels.withInput(expand, input.rel), List.of(), false);
      }
      case Rel.Recursive _ -> withoutTies(none);
      case Rel.Shared reader -> ofReader(reader).orElse(none);
      case Rel.Join join when join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT ->
          ofJoin(join).orElse(none);
      case Rel.SetOperation union when union.kind() == Rel.SetKind.UNION_ALL ->
          ofUnion(union).orElse(none);
      case Rel.Window window when window.orderBy().isEmpty() ->
          ordered(window.input()).under(window);
      case Rel.Window window
          when Rels.terms(window).stream()
              .noneMatch(term -> Terms.isVolatile(term) || Terms.hasSubquery(term)) ->
          new Ordered(
              rel,
              Stream.concat(
                      window.partitionBy().stream().map(Ordering::ascending),
                      window.orderBy().stream())
                  .toList(),
              false);
      case Rel.Unary unary when Rels.keepsOrder(unary) -> ordered(unary.input()).under(unary);
      default -> none;
    };
  }

  /**
   * A join that lists something for each left row, as one with a function or a lateral subquery
   * does. Below a LIMIT, so does one that looks up the rows of a list.
   */
  private Optional<Ordered> ofJoin(Rel.Join join) {
    boolean looksUp = belowLimit.contains(join) && ListedRows.followsLeftSide(join);
    if (!looksUp && !join.condition().equals(Logic.TRUE) && !Rels.isLateral(join)) {
      return Optional.empty();
    }
    Ordered left = ordered(join.left());
    Ordered right = ordered(join.right());
    if (right.keys.isEmpty()) {
      return right.total || looksUp
          ? Optional.of(
              left.then(
                  Rels.rejoin(join, left.rel, right.rel), List.of(), left.total && right.total))
          : Optional.empty();
    }
    left = withoutTies(left);
    return Optional.of(left.then(Rels.rejoin(join, left.rel, right.rel), right.keys, right.total));
  }

  private static boolean isGenerated(Rel rel) {
    return rel instanceof Rel.Compute compute
        ? isGenerated(compute.input())
        : rel instanceof Rel.Generate;
  }

  private Optional<Ordered> ofUnion(Rel.SetOperation union) {
    List<Ordered> inputs = union.branches().stream().map(branch -> ordered(branch.rel())).toList();
    if (inputs.stream().anyMatch(input -> input.keys.isEmpty() && !input.total)) {
      return Optional.empty();
    }
    RowOrigins.Traced all =
        RowOrigins.byBranch(
            union,
            inputs.stream().map(Ordered::rel).toList(),
            inputs.stream()
                .map(input -> input.keys.stream().map(Ordering::value).toList())
                .toList());
    Stream<Ordering> directions =
        Stream.concat(
            Stream.of(all.order().getFirst()),
            inputs.stream().flatMap(input -> input.keys.stream()));
    return Optional.of(
        new Ordered(
            all.rel(),
            Streams.zip(directions, all.keys().stream(), Ordering::withValue).toList(),
            false));
  }
}
