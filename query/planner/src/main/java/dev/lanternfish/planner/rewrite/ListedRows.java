package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells rows whose order stems from a sort or a list from those of a table, which have none. */
public final class ListedRows {
  /** A longer series may be meant as an endless one. */
  public static final double MOST_SORTED_ROWS = 10_000_000;

  private static final double UNREACHED_ROWS = 100_000_000;
  private static final double SHORT_LIST_ROWS = 10;
  private static final double TABLE_PARTNERS = 2;
  private static final double HELD_RECURSION_ROWS = 1000;

  private ListedRows() {}

  /** Whether they have the order of an ORDER BY, which may be that of a WITH query. */
  static boolean areSorted(Rel rel) {
    Rel source = Rels.orderSource(rel);
    return source instanceof Rel.Shared reader
        ? areSorted(reader.query().rel())
        : source instanceof Rel.Sort;
  }

  /** Whether a LIMIT reads a list whose rows would not reach it in their order. */
  static boolean needSorting(Rel.Limit limit) {
    Rel rows = limit.input();
    while (rows instanceof Rel.Compute compute) {
      rows = compute.input();
    }
    // Calls keep the order of a list only where a count stops them.
    boolean inOrder =
        Rels.streamsFromList(rows)
            && !Rels.anyTerm(rows, Terms::hasSubquery)
            && (limit.count() != Limit.ALL || !Rels.hasCalls(rows));
    return !inOrder
        && !limit.keepsAll()
        && Rels.order(rows).isEmpty()
        && (isShort(rows) || (canStream(rows) && ties(rows) <= MOST_SORTED_ROWS));
  }

  /** Whether a LIMIT above a join takes the rows in the order of its left side. */
  static boolean followsLeftSide(Rel.Join join) {
    return startsWithList(join.left()) && (join.kind() == JoinKind.LEFT || isList(join.right()));
  }

  /** Whether a list that may be long is in a union, or on the right of a join. */
  static boolean hasLongListInSecondPlace(Rel rel) {
    return !isShort(rel)
        && switch (rel) {
          case Rel.SetOperation _ -> true;
          case Rel.Join join ->
              hasLongListInSecondPlace(join.left())
                  || (startsWithList(join.right())
                      && !isShort(join.right())
                      && !Rels.isLateral(join));
          case Rel.Unary node -> hasLongListInSecondPlace(node.input());
          default -> false;
        };
  }

  /**
   * Whether a sort might never get its rows: past calls that stay below it, or from an endless list
   * whose partners run out.
   */
  static boolean mayKeepASortWaiting(Rel rel) {
    if (rel instanceof Rel.Compute selected) {
      return mayKeepASortWaiting(selected.input());
    }
    return Rels.nodes(rel).stream()
        .anyMatch(
            node ->
                switch (node) {
                  case Rel.Filter(Rel.Join join, Term test)
                      when hasNoEnd(join.right())
                          && Terms.uses(test, Rels.variables(join.right())) ->
                      true;
                  case Rel.Filter filter -> Terms.takesRandomAnswer(filter.condition());
                  case Rel.Join join when hasNoEnd(join.right()) ->
                      !join.condition().equals(Logic.TRUE);
                  default -> Rels.terms(node).stream().anyMatch(Terms::hasCalls);
                });
  }

  /** Of two joined lists one is held, so one that may have no end must lead. */
  static Rel withLongListsFirst(Rel rel) {
    Rel node =
        rel instanceof Rel.Recursive ? rel : Rels.mapInputs(rel, ListedRows::withLongListsFirst);
    return node instanceof Rel.Join join
            && join.kind() == JoinKind.INNER
            && !isShort(join.right())
            && isList(join.left())
            && isList(join.right())
            && !Rels.isLateral(join)
            && reach(join.right()) > reach(join.left())
        ? Rels.rejoin(join, join.right(), join.left())
        : node;
  }

  /** As {@link #length}, but a recursion with a condition is taken to end before a long series. */
  private static double reach(Rel list) {
    if (isShort(list)) {
      return 0;
    }
    return Rels.nodes(list).stream().anyMatch(ListedRows::neverEnds)
        ? Double.POSITIVE_INFINITY
        : Math.max(MOST_SORTED_ROWS, longestSeries(list));
  }

  /** Whether it is a recursion whose step gives a new row for each row. */
  private static boolean neverEnds(Rel node) {
    return node instanceof Rel.Recursive recursive
        && Rels.nodes(recursive.step().rel()).stream()
            .allMatch(part -> part instanceof Rel.Compute || part instanceof Rel.LastRound)
        && (!recursive.distinct() || counts(recursive.step().rel(), recursive.step().outputs()));
  }

  /** Whether a step adds a constant to a column, so that no row comes again. */
  private static boolean counts(Rel step, List<Term> outputs) {
    if (step instanceof Rel.Compute(Rel input, List<Assignment> values)) {
      return counts(
          input,
          outputs.stream()
              .map(output -> Terms.substitute(output, Terms.definitions(values)))
              .toList());
    }
    var last = (Rel.LastRound) step;
    return IntStream.range(0, last.variables().size())
        .anyMatch(
            i ->
                outputs.get(last.positions().get(i))
                        instanceof Term.Call(String operator, List<Term> operands, _)
                    && (operator.equals("+") || operator.equals("-"))
                    && operands.getFirst().equals(last.variables().get(i))
                    && operands.getLast() instanceof Term.Literal(_, Long amount)
                    && amount != 0);
  }

  private static boolean isList(Rel rel) {
    return isShort(rel) || canStream(rel);
  }

  /** Whether its rows come from a list that only a LIMIT above can end. */
  public static boolean hasNoEnd(Rel rel) {
    return switch (rel) {
      case Rel.Recursive _ -> neverEnds(rel);
      case Rel.Generate generate
          when generate.functions().stream().anyMatch(ListedRows::isOutOfReach) ->
          true;
      case Rel.Limit limit when limit.count() != Limit.ALL -> false;
      case Rel.Cutoff _, Rel.Aggregate _ -> false;
      default -> Rels.inputs(rel).stream().anyMatch(ListedRows::hasNoEnd);
    };
  }

  private static boolean isOutOfReach(Rel.Generator series) {
    return length(series) > UNREACHED_ROWS && series.arguments().getLast() instanceof Term.Literal;
  }

  /** Whether it is a recursion, or makes a series whose end may be out of reach. */
  public static boolean mayBeEndless(Rel node) {
    if (!(node instanceof Rel.Generate generate)) {
      return node instanceof Rel.Recursive;
    }
    return generate.functions().stream()
        .filter(ListedRows::isSeries)
        .anyMatch(
            series ->
                length(series) > MOST_SORTED_ROWS
                    || !series.arguments().stream().allMatch(Term.Literal.class::isInstance));
  }

  /** Of those whose length is known, for any type and step. */
  public static double longestSeries(Rel rel) {
    return Rels.nodes(rel).stream()
        .flatMap(
            node ->
                node instanceof Rel.Generate generate
                    ? generate.functions().stream()
                    : Stream.empty())
        .mapToDouble(ListedRows::length)
        .max()
        .orElse(0);
  }

  private static boolean isShort(Rel rel) {
    return length(rel) <= MOST_SORTED_ROWS;
  }

  /** Whether its sort need not wait for the end of the leading list, or of a union's lists. */
  private static boolean canStream(Rel rel) {
    return switch (rel) {
      case Rel.Rows _, Rel.Recursive _ -> true;
      case Rel _ when Rels.hasAtMostOneRow(rel) -> true;
      case Rel.Join join
          when join.kind() == JoinKind.LEFT
              && !(startsWithList(join.right()) && Rels.isLateral(join)) ->
          isList(join.left());
      case Rel.SetOperation union ->
          union.kind() == Rel.SetKind.UNION_ALL
              && Rels.inputs(union).stream().allMatch(ListedRows::isList);
      case Rel.Join join ->
          canStream(join.left())
              && (isShort(join.right())
                  || (Rels.isLateral(join)
                      ? join.right() instanceof Rel.Generate
                      : canStream(join.right())));
      case Rel.Unary unary when Rels.keepsOrder(unary) || unary instanceof Rel.Window ->
          canStream(unary.input());
      default -> false;
    };
  }

  /** How many rows are sorted together once a join has repeated a row of the leading list. */
  private static double ties(Rel rel) {
    double before =
        Rels.inputs(rel).stream().limit(1).mapToDouble(ListedRows::ties).max().orElse(1);
    return switch (rel) {
      case Rel.Join join
          when before == 1 && (Rels.hasAtMostOneRow(join.left()) || Rels.isLateral(join)) ->
          1;
      case Rel.Join join -> before * partners(join);
      case Rel.SetOperation _ ->
          Rels.inputs(rel).stream().skip(1).mapToDouble(ListedRows::ties).reduce(before, Math::max);
      case Rel.Generate generate when before > 1 ->
          before * length(Rels.withInput(generate, Rel.ONE_ROW));
      default -> before;
    };
  }

  private static double partners(Rel.Join join) {
    Rel held = join.right();
    if (!startsWithList(held) || !(isShort(held) || join.condition().equals(Logic.TRUE))) {
      return Math.min(length(held), TABLE_PARTNERS);
    }
    return isShort(held)
        ? length(held)
        : ties(held) * Math.clamp(longestSeries(held), HELD_RECURSION_ROWS, MOST_SORTED_ROWS);
  }

  private static boolean isSeries(Rel.Generator generator) {
    return generator.function().equals("generate_series");
  }

  /** About how many rows a sort would wait for. It is infinite unless they are a list's. */
  private static double length(Rel rel) {
    return switch (rel) {
      case Rel.Rows rows -> rows.rows().size();
      // Shared rows are all computed in any case.
      case Rel.Shared reader when startsWithList(reader) -> 1;
      case Rel.Generate generate ->
          length(generate.input())
              * generate.functions().stream().mapToDouble(ListedRows::length).max().orElse(1);
      case Rel.Limit limit when startsWithList(limit) ->
          Math.min((double) limit.count(), length(limit.input()));
      case Rel _ when Rels.hasAtMostOneRow(rel) -> 1;
      case Rel.Join join -> length(join.left()) * length(join.right());
      case Rel.SetOperation _ -> Rels.inputs(rel).stream().mapToDouble(ListedRows::length).sum();
      case Rel.Unary unary when Rels.keepsOrder(unary) || unary instanceof Rel.Window ->
          length(unary.input());
      default -> Double.POSITIVE_INFINITY;
    };
  }

  /**
   * A series that is meant to be endless has a far constant for its end. One that ends at a
   * computed value counts as short, as an array does.
   */
  private static double length(Rel.Generator generator) {
    List<Term> arguments = generator.arguments();
    if (!isSeries(generator) || !(arguments.get(1) instanceof Term.Literal last)) {
      return SHORT_LIST_ROWS;
    }
    double span = numberOr(last, 0) - numberOr(arguments.getFirst(), 0);
    double step = arguments.size() > 2 ? numberOr(arguments.get(2), 1) : 1;
    return Math.abs(span / step) + 1;
  }

  /** Timestamps and intervals count in microseconds. */
  private static double numberOr(Term term, double unknown) {
    return switch (term) {
      case Term.Literal(_, Number number) -> number.doubleValue();
      case Term.Literal(_, Interval(int months, int days, long micros)) ->
          ((double) months * Intervals.DAYS_PER_MONTH + days) * TimeUnit.DAYS.toMicros(1) + micros;
      default -> unknown;
    };
  }

  private static boolean startsWithList(Rel rel) {
    return switch (rel) {
      case Rel.Rows _, Rel.Recursive _ -> true;
      case Rel.Generate generate when Rels.hasAtMostOneRow(generate.input()) -> true;
      case Rel.Join join when Rels.hasAtMostOneRow(join.left()) && startsWithList(join.right()) ->
          true;
      case Rel.Shared reader -> startsWithList(reader.query().rel());
      default -> Rels.inputs(rel).stream().limit(1).anyMatch(ListedRows::startsWithList);
    };
  }
}
