package dev.lanternfish.planner.rewrite;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes down the order that PostgreSQL's users rely on though SQL leaves it open: that of a sorted
 * subquery, an array, a VALUES list or a recursion. It then survives model calls, joins and
 * exchanges on its way to {@code string_agg} and its kind, ARRAY, a window or a subquery's LIMIT.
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

    /** Such that what is made of one row can be kept together. */
    Ordered withoutTies() {
      Variable id = new Variable("row", SqlType.BYTEA);
      return total ? this : then(new Rel.Numbered(rel, id), List.of(Ordering.ascending(id)), true);
    }

    Ordered then(Rel above, List<Ordering> more, boolean nowTotal) {
      return new Ordered(above, Stream.concat(keys.stream(), more.stream()).toList(), nowTotal);
    }

    Rel sorted() {
      return keys.isEmpty() || keys.equals(Rels.order(rel)) ? rel : new Rel.Sort(rel, keys);
    }
  }

  private SpellOutOrder() {}

  public static Rel apply(Rel rel) {
    return ofResult(
        Rels.rewrite(rel, node -> ofNode(Rels.mapTerms(node, SpellOutOrder::inArrays))));
  }

  /** A report that is a UNION ALL of single rows keeps them as written. */
  private static Rel ofResult(Rel rel) {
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

  private static Term inArrays(Term term) {
    if (term instanceof Term.Subquery(var kind, Rel query, Term value)) {
      return new Term.Subquery(
          kind,
          kind == Term.Subquery.Kind.ARRAY ? ordered(query).sorted() : query,
          inArrays(value));
    }
    return Terms.hasSubquery(term) ? term.mapArguments(SpellOutOrder::inArrays) : term;
  }

  private static Rel ofNode(Rel node) {
    return switch (node) {
      case Rel.Aggregate aggregate
          when aggregate.calls().stream().anyMatch(SpellOutOrder::takesInputOrder) -> {
        Ordered input = ordered(aggregate.input());
        yield new Rel.Aggregate(
            input.rel,
            aggregate.keys(),
            aggregate.calls().stream()
                .map(
                    call ->
                        takesInputOrder(call)
                            ? new Rel.AggregateValue(
                                call.variable(),
                                call.function(),
                                call.arguments(),
                                false,
                                call.filter(),
                                input.keys)
                            : call)
                .toList());
      }
      case Rel.Window window when window.orderBy().isEmpty() -> ofWindow(window);
      // Any other LIMIT takes its rows as they stream, which an endless series needs.
      case Rel.Limit limit when !Rels.free(limit).isEmpty() ->
          Rels.withInput(limit, ordered(limit.input()).sorted());
      default -> node;
    };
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
  private static Rel ofWindow(Rel.Window window) {
    List<Rel.WindowValue> blind = window.calls().stream().filter(call -> !seesOrder(call)).toList();
    List<Ordering> sorted = Rels.order(window.input());
    if (blind.size() == window.calls().size()) {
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
    return new Rel.Window(
        blind.isEmpty()
            ? input.rel
            : new Rel.Window(input.rel, window.partitionBy(), List.of(), blind),
        window.partitionBy(),
        input.keys,
        window.calls().stream()
            .filter(SpellOutOrder::seesOrder)
            .map(SpellOutOrder::withRowsAsPeers)
            .toList());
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

  private static boolean seesOrder(Rel.WindowValue call) {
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
  private static Ordered ordered(Rel rel) {
    Ordered none = new Ordered(rel, List.of(), Rels.hasAtMostOneRow(rel));
    if (none.total) {
      return none;
    }
    return switch (rel) {
      case Rel.Sort sort -> new Ordered(rel, sort.orderBy(), false);
      case Rel.Rows rows -> {
        Variable position = new Variable("position", SqlType.BIGINT);
        List<List<Term>> numbered =
            IntStream.range(0, rows.rows().size())
                .mapToObj(i -> append(rows.rows().get(i), Terms.bigint(i)))
                .toList();
        yield none.then(
            new Rel.Rows(append(rows.variables(), position), numbered),
            List.of(Ordering.ascending(position)),
            true);
      }
      case Rel.Generate generate -> {
        Ordered input = ordered(generate.input()).withoutTies();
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
      case Rel.Recursive _ -> none.withoutTies();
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
   * does.
   */
  private static Optional<Ordered> ofJoin(Rel.Join join) {
    if (!join.condition().equals(Logic.TRUE) && !Rels.isLateral(join)) {
      return Optional.empty();
    }
    Ordered left = ordered(join.left());
    Ordered right = ordered(join.right());
    if (right.keys.isEmpty()) {
      return right.total
          ? Optional.of(left.then(Rels.rejoin(join, left.rel, right.rel), List.of(), left.total))
          : Optional.empty();
    }
    left = left.withoutTies();
    return Optional.of(left.then(Rels.rejoin(join, left.rel, right.rel), right.keys, right.total));
  }

  /** Each branch's keys become columns, which are NULL in the others. */
  private static Optional<Ordered> ofUnion(Rel.SetOperation union) {
    List<Ordered> inputs = union.branches().stream().map(branch -> ordered(branch.rel())).toList();
    if (inputs.stream().anyMatch(input -> input.keys.isEmpty() && !input.total)) {
      return Optional.empty();
    }
    List<Variable> columns =
        new ArrayList<>(append(union.variables(), new Variable("branch", SqlType.BIGINT)));
    List<Ordering> keys = new ArrayList<>(List.of(Ordering.ascending(columns.getLast())));
    List<List<Term>> outputs = new ArrayList<>();
    for (Query branch : union.branches()) {
      outputs.add(new ArrayList<>(append(branch.outputs(), Terms.bigint(outputs.size()))));
    }
    for (int owner = 0; owner < inputs.size(); owner++) {
      for (Ordering key : inputs.get(owner).keys) {
        columns.add(new Variable("position", key.value().type()));
        keys.add(key.withValue(columns.getLast()));
        for (int i = 0; i < inputs.size(); i++) {
          outputs.get(i).add(i == owner ? key.value() : Terms.nullOf(key.value().type()));
        }
      }
    }
    List<Query> branches =
        Streams.zip(inputs.stream().map(Ordered::rel), outputs.stream(), Query::new).toList();
    return Optional.of(
        new Ordered(new Rel.SetOperation(union.kind(), branches, columns), keys, false));
  }

  private static <T> List<T> append(List<T> items, T last) {
    return ImmutableList.<T>builder().addAll(items).add(last).build();
  }
}
