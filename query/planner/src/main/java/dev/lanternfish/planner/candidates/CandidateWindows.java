package dev.lanternfish.planner.candidates;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Limit;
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
import java.util.function.UnaryOperator;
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
  private final Variable lastPeer = new Variable("last_peer", SqlType.BIGINT);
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
    plain.add(function(lastPeer, "count", Rel.Frame.DEFAULT));
    plain.add(function(size, "count", whole));
    for (Rel.WindowValue call : window.calls()) {
      if (isPlain(call, input)) {
        plain.add(call);
      }
    }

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
    // A list comes in its own order. Other rows must have the same places in a replay.
    List<Ordering> order =
        Rels.streamsFromList(input.rel())
            ? List.of()
            : input.withoutTies(Rels.order(input.rel()), input.conditions());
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
      valued = valued.testingFirst(Logic.not(Logic.isTrue(late)));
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
      case "lag" -> shifted(call, "-");
      case "lead" -> shifted(call, "+");
      default -> overFrame(call);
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

  /** How many places there are before or after a row's own. */
  private Term room(String direction) {
    return direction.equals("-")
        ? arithmetic(place, "-", Partners.ONE)
        : arithmetic(size, "-", place);
  }

  private Lookup nearest(String direction, Term count) {
    return neighbours.search(
        number -> arithmetic(place, direction, number),
        room(direction),
        count,
        rows.test(),
        List.of());
  }

  private Optional<Term> shifted(Rel.WindowValue call, String direction) {
    List<Term> arguments = call.arguments();
    Term value = arguments.getFirst();
    if (!((arguments.size() > 1 ? arguments.get(1) : Partners.ONE)
            instanceof Term.Literal(_, Long steps))
        || steps < 1
        || !(rows.areCertain() || isWorth(steps))) {
      return Optional.empty();
    }
    Term distance = Terms.bigint(steps);
    Term found = Logic.compare(room(direction), ">=", distance);
    if (!rows.areCertain()) {
      Lookup search = nearest(direction, distance);
      found = Logic.compare(search.passes(), "=", distance);
      distance = search.last();
    }
    return Optional.of(
        Logic.choose(
            found,
            neighbours.valueAt(arithmetic(place, direction, distance), value),
            arguments.size() > 2 ? arguments.get(2) : Terms.nullOf(value.type())));
  }

  private Optional<Term> overFrame(Rel.WindowValue call) {
    Rel.Frame frame = call.frame();
    if (frame.exclusion() != Window.Exclusion.NO_OTHERS
        || !(edge(frame, frame.start(), "-").orElse(null) instanceof Term from)
        || !(edge(frame, frame.end(), "+").orElse(null) instanceof Term to)) {
      return Optional.empty();
    }
    Term before = arithmetic(from, "-", Partners.ONE);
    Term places = arithmetic(to, "-", before);
    boolean last = call.function().equals("last_value");
    boolean picks = last || call.function().equals("first_value");
    if (!picks && !Functions.kindOf(call.function()).equals(Optional.of(FunctionKind.AGGREGATE))) {
      return Optional.empty();
    }
    Term test = rows.testing(Stream.ofNullable(call.filter()).toList()).test();
    var total =
        new Rel.AggregateValue(
            call.variable(),
            picks ? "any_value" : call.function(),
            call.arguments(),
            false,
            null,
            List.of());
    if (!picks
        && from.equals(Partners.ONE)
        && (to.equals(size) || (to.equals(lastPeer) && window.orderBy().isEmpty()))) {
      return Optional.of(neighbours.sharedTotal(size, test, total))
          .filter(_ -> isWorth(partitionRows));
    }
    UnaryOperator<Term> placeOf =
        number ->
            last
                ? arithmetic(arithmetic(to, "+", Partners.ONE), "-", number)
                : arithmetic(before, "+", number);
    return Optional.<Term>of(
            neighbours
                .search(placeOf, places, picks ? Partners.ONE : places, test, List.of(total))
                .results()
                .getLast())
        .filter(_ -> picks || isWorth(reach(frame, frame.start()) + reach(frame, frame.end())));
  }

  /** The place where a frame ends in one direction, if the row itself is in it. */
  private Optional<Term> edge(Rel.Frame frame, Rel.Bound bound, String direction) {
    boolean back = direction.equals("-");
    boolean byRows = frame.unit() == Window.Unit.ROWS;
    if (bound.kind() == Window.BoundKind.CURRENT_ROW) {
      return Optional.of(byRows ? place : back ? firstPeer : lastPeer);
    }
    if (bound.offset() == null) {
      return Optional.of(back ? Partners.ONE : size);
    }
    if (!byRows
        || back != (bound.kind() == Window.BoundKind.PRECEDING)
        || !(bound.offset() instanceof Term.Literal(_, Long steps))
        || steps < 0
        || !isWorth(steps)) {
      return Optional.empty();
    }
    return Optional.of(
        arithmetic(place, direction, nearest(direction, Terms.bigint(steps)).last()));
  }

  /** How many rows may lie between a row and that edge. One partition may have most of them. */
  private double reach(Rel.Frame frame, Rel.Bound bound) {
    if (bound.offset() instanceof Term.Literal(_, Long steps)) {
      return steps.doubleValue();
    }
    return frame.unit() == Window.Unit.ROWS && bound.kind() == Window.BoundKind.CURRENT_ROW
        ? 1
        : estimator.of(rows.rel()).rows();
  }

  /** Takes the trials of each row. They repeat each other's, and so cost time but no calls. */
  private boolean isWorth(double trials) {
    double all = estimator.of(rows.rel()).rows();
    return Demand.isWorthSorting(all * Math.min(trials, all), all);
  }

  private static boolean isPlain(Rel.WindowValue call, Candidates input) {
    return input.areCertain()
        && Rels.terms(new Rel.Window(Rel.ONE_ROW, List.of(), List.of(), List.of(call))).stream()
            .allMatch(input.unknowns()::isPlain);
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
