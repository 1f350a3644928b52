package dev.lanternfish.planner.algebra;

import com.google.common.collect.Sets;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the nodes that pick among tied rows, or list them, do so alike in every reading. Ties go by
 * the rows' origin or, if they have none, their values.
 *
 * <pre>
 * Window row_number order day     Window row_number order day, file, position
 *   Scan                            Scan
 * </pre>
 */
public final class SettleTies {
  /** These ignore their frame. */
  private static final Set<String> BY_POSITION = Set.of("row_number", "ntile", "lag", "lead");

  private static final Rel.Frame WHOLE_PARTITION =
      new Rel.Frame(
          Window.Unit.ROWS,
          Rel.Frame.DEFAULT.start(),
          new Rel.Bound(Window.BoundKind.UNBOUNDED_FOLLOWING, null),
          Window.Exclusion.NO_OTHERS);

  private SettleTies() {}

  public static Rel apply(Rel plan, Predicate<Rel> isReadAgain) {
    return SharedQueries.everywhere(
        plan,
        rel ->
            Rels.rewrite(
                rel,
                node ->
                    !Sharing.isDetermined(node) && canSettle(node) && isReadAgain.test(node)
                        ? settle(node)
                        : node));
  }

  /** Whether, after {@link #apply}, a node's rows follow from those of its inputs. */
  public static boolean canSettle(Rel node) {
    return Sharing.isDetermined(node)
        || (Rels.terms(node).stream().noneMatch(Terms::isVolatile)
            && switch (node) {
              case Rel.Limit limit -> !Rels.order(limit).isEmpty();
              case Rel.Aggregate groups -> Sharing.haveOneSpelling(groups.keyValues());
              case Rel.Window _ -> true;
              // Its numbers only tell the rows apart.
              case Rel.Numbered _ -> true;
              default -> false;
            });
  }

  /** Whether more sort keys leave it one of the values that it could have had. */
  private static boolean ignoresPeers(Rel.WindowValue call) {
    Rel.Frame frame = call.frame();
    boolean fromTheStart =
        frame.start().kind() == Window.BoundKind.UNBOUNDED_PRECEDING
            && frame.end().offset() == null;
    return BY_POSITION.contains(call.function())
        || (frame.exclusion() == Window.Exclusion.NO_OTHERS
            && (frame.unit() == Window.Unit.ROWS
                || (fromTheStart
                    && (call.function().equals("first_value")
                        || frame.end().kind() == Window.BoundKind.UNBOUNDED_FOLLOWING))));
  }

  private static boolean endsAtLastPeer(Rel.WindowValue call) {
    return call.frame().equals(Rel.Frame.DEFAULT) && !ignoresPeers(call);
  }

  /** Tied rows share a value that ends at their last peer, so they take it from that one. */
  private static Rel settleWindow(Rel.Window window) {
    RowOrigins.Traced rows = toldApart(window.input());
    List<Rel.WindowValue> same = new ArrayList<>();
    List<Rel.WindowValue> apart = new ArrayList<>();
    List<Rel.WindowValue> fromLastPeer = new ArrayList<>();
    for (Rel.WindowValue call : window.calls()) {
      if (Sharing.isSameForTies(call)) {
        same.add(call);
      } else if (endsAtLastPeer(call)) {
        Variable own = new Variable(call.variable().name(), call.variable().type());
        apart.add(
            new Rel.WindowValue(
                own, call.function(), call.arguments(), call.filter(), call.frame()));
        fromLastPeer.add(
            new Rel.WindowValue(
                call.variable(), "last_value", List.of(own), null, WHOLE_PARTITION));
      } else if (ignoresPeers(call)) {
        apart.add(call);
      } else {
        same.add(call.withPeerOrder(rows.order()));
      }
    }
    Rel rel = over(rows.rel(), window.partitionBy(), window.orderBy(), same);
    rel = over(rel, window.partitionBy(), then(window.orderBy(), rows), apart);
    List<Term> peers =
        Stream.concat(window.partitionBy().stream(), window.orderBy().stream().map(Ordering::value))
            .distinct()
            .toList();
    return over(rel, peers, rows.order(), fromLastPeer);
  }

  private static Rel over(
      Rel rows, List<Term> partitionBy, List<Ordering> order, List<Rel.WindowValue> calls) {
    return calls.isEmpty() ? rows : new Rel.Window(rows, partitionBy, order, List.copyOf(calls));
  }

  private static Rel settle(Rel node) {
    return switch (node) {
      case Rel.Limit limit -> settleSort(limit);
      case Rel.Window window -> settleWindow(window);
      case Rel.Aggregate groups -> {
        RowOrigins.Traced rows = toldApart(groups.input());
        yield new Rel.Aggregate(
            rows.rel(),
            groups.keys(),
            groups.calls().stream().map(call -> ordered(call, rows)).toList());
      }
      default -> node;
    };
  }

  private static Rel settleSort(Rel ordered) {
    if (ordered instanceof Rel.Sort sort) {
      RowOrigins.Traced rows = toldApart(sort.input());
      return new Rel.Sort(rows.rel(), then(sort.orderBy(), rows), sort.presorted());
    }
    return Rels.mapInputs(ordered, SettleTies::settleSort);
  }

  private static Rel.AggregateValue ordered(Rel.AggregateValue call, RowOrigins.Traced rows) {
    if (Sharing.ignoresOrder(call.function(), call.arguments())
        || Functions.kindOf(call.function()).orElseThrow() == FunctionKind.ORDERED_SET) {
      return call;
    }
    if (call.distinct()) {
      return call.orderBy().isEmpty()
          ? call.withOrder(List.of(Ordering.ascending(call.arguments().getFirst())))
          : call;
    }
    return call.withOrder(then(call.orderBy(), rows));
  }

  private static List<Ordering> then(List<Ordering> first, RowOrigins.Traced rows) {
    return Stream.concat(first.stream(), rows.order().stream()).distinct().toList();
  }

  private static RowOrigins.Traced toldApart(Rel rows) {
    // These differ from run to run.
    Set<Variable> numbers =
        SharedQueries.nodes(rows).stream()
            .filter(Rel.Numbered.class::isInstance)
            .map(node -> ((Rel.Numbered) node).id().origin())
            .collect(Collectors.toSet());
    Predicate<Variable> lasts = variable -> !numbers.contains(variable.origin());
    return RowOrigins.acrossRuns()
        .of(rows)
        .filter(traced -> traced.keys().stream().allMatch(lasts))
        .orElseGet(
            () -> {
              List<Term> values =
                  List.copyOf(
                      Sets.difference(Rels.variables(rows), Rels.answers(rows)).stream()
                          .filter(lasts)
                          .toList());
              Assignment digest =
                  Assignment.of("digest", new Term.Call("row_digest", values, SqlType.BYTEA));
              return new RowOrigins.Traced(
                  new Rel.Compute(rows, List.of(digest)), List.of(digest.variable()));
            });
  }
}
