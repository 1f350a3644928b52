package dev.lanternfish.planner.candidates;

import dev.lanternfish.plan.Limit;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.calls.Demand;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A window keeps its candidates, and gives each its place among them. A function that depends on
 * answers is a lookup in the places around it. A LIMIT is a test of such a function.
 */
final class CandidateWindows {
  private final Rel.Window window;
  private final Candidates rows;
  private final Estimator estimator;
  private final Variable place = new Variable("place", SqlType.BIGINT);
  private final Variable firstPeer = new Variable("first_peer", SqlType.BIGINT);
  private final Variable size = new Variable("rows", SqlType.BIGINT);
  private final Map<Rel.Frame, Variable> frameSizes = new LinkedHashMap<>();
  private final Partners neighbours;
  private final double partitionRows;

  private CandidateWindows(Rel.Window written, Candidates.Keyed keyed, Estimator estimator) {
    this.estimator = estimator;
    Candidates input = keyed.rows();
    window = (Rel.Window) Rels.mapTerms(written, input::inline);
    Rel.Frame whole =
        new Rel.Frame(
            Window.Unit.ROWS,
            Rel.Frame.DEFAULT.start(),
            new Rel.Bound(Window.BoundKind.UNBOUNDED_FOLLOWING, null),
            Window.Exclusion.NO_OTHERS);
    List<Rel.WindowValue> plain = new ArrayList<>();
    plain.add(function(place, "row_number", Rel.Frame.DEFAULT));
    plain.add(function(firstPeer, "rank", Rel.Frame.DEFAULT));
    plain.add(function(size, "count", whole));
    for (Rel.WindowValue call : window.calls()) {
      if (isPlain(call, input)) {
        plain.add(call);
      } else if (startsWithPartition(call.frame())) {
        frameSizes.putIfAbsent(call.frame(), size.fresh());
      }
    }
    frameSizes.forEach((frame, rowsOfFrame) -> plain.add(function(rowsOfFrame, "count", frame)));
    List<Term> partition = written.partitionBy().stream().map(keyed::of).toList();
    List<Ordering> order =
        written.orderBy().stream().map(key -> key.withValue(keyed.of(key.value()))).toList();
    rows = input.over(new Rel.Window(input.rel(), partition, order, plain)).rereadable();
    neighbours =
        new Partners(
            rows, partition.stream().map(key -> new Equality(key, key, true)).toList(), place);
    Estimate all = estimator.of(input.rel());
    partitionRows = all.rows() / Math.max(1, all.distinct(partition));
  }

  /**
   * Empty if answers make the partitions or their order, or if a function has no lookup that is
   * worth its trials.
   *
   * @param kept a condition on the window's rows
   */
  static Optional<Candidates> of(
      Rel.Window window, Candidates input, Term kept, Estimator estimator) {
    if (input.areCertain()
        && input.knowing(Rels.terms(window)).orElse(null) instanceof Candidates.Keyed plain) {
      return Optional.of(plain.under(window).where(input.inline(kept)));
    }
    List<Term> keys = new ArrayList<>(window.partitionBy());
    window.orderBy().forEach(key -> keys.add(key.value()));
    return input
        .keyedBy(keys)
        .flatMap(keyed -> new CandidateWindows(window, keyed, estimator).where(kept));
  }

  /** The rows that a LIMIT or an OFFSET keeps. Their order must be in plain terms. */
  static Candidates within(Rel.Limit limit, Candidates input, Estimator estimator) {
    List<Ordering> order = Rels.order(input.rel());
    Map<Term, Term> keys = new HashMap<>();
    order.forEach(key -> keys.put(key.value(), key.value()));
    var all =
        new CandidateWindows(
            new Rel.Window(input.rel(), List.of(), order, List.of()),
            new Candidates.Keyed(input, keys),
            estimator);
    boolean ends = limit.count() != Limit.ALL;
    Term skipped = Terms.bigint(limit.offset());
    Term counted = ends ? Terms.bigint(limit.rowsRead()) : skipped;
    Term before = all.passesBefore(all.place, counted);
    return all.inOrder(
        (ends ? all.rows.testingFirst(Logic.compare(before, "<", counted)) : all.rows)
            .where(limit.offset() > 0 ? Logic.compare(all.place, ">", skipped) : Logic.TRUE)
            .where(Logic.compare(before, ">=", skipped)));
  }

  private Optional<Candidates> where(Term kept) {
    Optional<Term> bound =
        RowNumbers.bounds(window, rows.inline(kept))
            .flatMap(term -> rows.unknowns().asPlain(term).stream())
            .filter(term -> !Terms.uses(term, Rels.defined(window)))
            .findFirst();
    Map<Variable, Term> values = new LinkedHashMap<>();
    for (Rel.WindowValue call : window.calls()) {
      if (!isPlain(call, rows)) {
        if (!(valueOf(call, bound.filter(_ -> window.calls().size() == 1)).orElse(null)
            instanceof Term value)) {
          return Optional.empty();
        }
        values.put(call.variable(), value);
      }
    }
    Candidates valued = rows.with(values);
    if (bound.isPresent() && window.calls().size() == 1 && !rows.areCertain()) {
      // A row that comes after enough others have passed is not asked about.
      Term late =
          Logic.compare(valued.inline(window.calls().getFirst().variable()), ">", bound.get());
      valued =
          valued.testingFirst(Logic.not(Logic.isTrue(late)));
    }
    return Optional.of(inOrder(valued.where(valued.inline(kept))));
  }

  /** As a window puts them out. Each row's lookups then mostly repeat those before it. */
  private Candidates inOrder(Candidates kept) {
    List<Ordering> order =
        Stream.concat(neighbours.keys().stream().map(Equality::left), Stream.of(place))
            .map(Ordering::ascending)
            .toList();
    return kept.over(new Rel.Sort(kept.rel(), order));
  }

  /**
   * @param bound no row with a higher number or rank is kept, so the count may stop there
   */
  private Optional<Term> valueOf(Rel.WindowValue call, Optional<Term> bound) {
    return switch (call.function()) {
      case "row_number" -> Optional.of(number(place, bound));
      case "rank" -> Optional.of(number(firstPeer, bound));
      case "lag" -> shifted(call, "-", arithmetic(place, "-", Partners.ONE));
      case "lead" -> shifted(call, "+", arithmetic(size, "-", place));
      default -> total(call);
    };
  }

  private Term number(Variable ownPlace, Optional<Term> bound) {
    Term wanted = bound.map(CandidateWindows::asBigint).orElse(ownPlace);
    return arithmetic(passesBefore(ownPlace, wanted), "+", Partners.ONE);
  }

  private Term passesBefore(Variable ownPlace, Term wanted) {
    return neighbours
        .sharedSearch(arithmetic(ownPlace, "-", Partners.ONE), wanted, rows.test())
        .passes();
  }

  /**
   * @param room how many places there are in that direction
   */
  private Optional<Term> shifted(Rel.WindowValue call, String direction, Term room) {
    List<Term> arguments = call.arguments();
    Term value = arguments.getFirst();
    if (!((arguments.size() > 1 ? arguments.get(1) : Partners.ONE)
            instanceof Term.Literal(_, Long steps))
        || steps < 1
        || !(rows.areCertain() || isWorth(steps))) {
      return Optional.empty();
    }
    Term distance = Terms.bigint(steps);
    Term found = Logic.compare(room, ">=", distance);
    if (!rows.areCertain()) {
      Lookup search =
          neighbours.search(number -> arithmetic(place, direction, number), room, distance, rows.test());
      found = Logic.compare(search.passes(), "=", distance);
      distance = search.last();
    }
    return Optional.of(
        Logic.choose(
            found,
            neighbours.valueAt(arithmetic(place, direction, distance), value),
            arguments.size() > 2 ? arguments.get(2) : Terms.nullOf(value.type())));
  }

  private Optional<Term> total(Rel.WindowValue call) {
    if (!Functions.kindOf(call.function()).equals(Optional.of(FunctionKind.AGGREGATE))
        || !(frameSizes.get(call.frame()) instanceof Variable rowsOfFrame)
        || !isWorth(partitionRows)) {
      return Optional.empty();
    }
    Term test = rows.testing(Stream.ofNullable(call.filter()).toList()).test();
    var total =
        new Rel.AggregateValue(
            call.variable(), call.function(), call.arguments(), false, null, List.of());
    return Optional.of(
        neighbours.first(rowsOfFrame, rowsOfFrame, test, List.of(total)).results().getLast());
  }

  /** Takes the trials of each row. They repeat each other's, and so cost time but no calls. */
  private boolean isWorth(double trials) {
    double all = estimator.of(rows.rel()).rows();
    return Demand.isWorthSorting(all * Math.min(trials, partitionRows), all);
  }

  private static boolean isPlain(Rel.WindowValue call, Candidates input) {
    return input.areCertain()
        && Rels.terms(new Rel.Window(Rel.ONE_ROW, List.of(), List.of(), List.of(call))).stream()
            .allMatch(input.unknowns()::isPlain);
  }

  private static boolean startsWithPartition(Rel.Frame frame) {
    return frame.start().equals(Rel.Frame.DEFAULT.start())
        && frame.exclusion() == Window.Exclusion.NO_OTHERS
        && frame.end().offset() == null;
  }

  private static Rel.WindowValue function(Variable result, String name, Rel.Frame frame) {
    return new Rel.WindowValue(result, name, List.of(), null, frame);
  }

  private static Term arithmetic(Term left, String operator, Term right) {
    return new Term.Call(operator, List.of(left, right), SqlType.BIGINT);
  }

  private static Term asBigint(Term count) {
    return count.type().equals(SqlType.BIGINT)
        ? count
        : new Term.Special(Expr.Form.CAST, List.of(count), SqlType.BIGINT);
  }
}
