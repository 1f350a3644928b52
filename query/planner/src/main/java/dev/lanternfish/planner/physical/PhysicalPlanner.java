package dev.lanternfish.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.Cutoff;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Fragment.Placement;
import dev.lanternfish.plan.Generate;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.RoundSource;
import dev.lanternfish.plan.RowIds;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.algebra.Trials;
import dev.lanternfish.planner.cost.Estimator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans each relation where its rows already are, and adds an exchange only where a node needs one.
 */
public final class PhysicalPlanner {

  private static final double SHORT_LIST_ROWS = 100;

  private static final long MOST_KEPT_ROWS = 100_000;
  private static final long ROWS_OF_ONE_READER = 100_000;

  /** Up to this many rows, the coordinator is done before workers could be started. */
  private final long smallRows;

  private final Estimator estimator;
  private final Annotations annotations;
  private final FlowBuilder flows;
  private final JoinPlanner joins;
  private final AggregatePlanner aggregates;
  private final CallPlanner callPlanner;
  private final CallInputs callInputs;
  private final TrialPlanner trials;
  private final Map<List<Object>, Supplier<Flow>> shared = new HashMap<>();
  private final Set<Rel.Calls> dealtToPieces = Sets.newIdentityHashSet();
  private final IdentityHashMap<Rel, FirstPartners> searches = new IdentityHashMap<>();
  private boolean makesCalls;

  /** That of the recursion whose step is being planned. */
  private @Nullable Rounds rounds;

  /**
   * @param evensOutScans whether a scan whose splits are uneven may spread its rows before their
   *     calls
   */
  public PhysicalPlanner(
      Estimator estimator,
      int workers,
      boolean job,
      long smallRows,
      boolean evensOutScans,
      Annotations annotations) {
    this.smallRows = smallRows;
    this.estimator = estimator;
    this.annotations = annotations;
    this.flows = new FlowBuilder(annotations);
    this.joins = new JoinPlanner(flows, estimator, workers, smallRows * (double) Long.BYTES);
    this.aggregates = new AggregatePlanner(flows);
    this.callPlanner = new CallPlanner(flows);
    this.trials = new TrialPlanner(flows, (rel, needed) -> plan(rel, needed, false));
    this.callInputs = new CallInputs(flows, estimator, evensOutScans ? workers : 1, job);
  }

  /**
   * The fragments that give the outputs, or that write them to the target.
   *
   * @param readInPart whether the last calls must run on the coordinator, where the client's
   *     reading paces them
   */
  public List<Fragment> plan(
      Rel rel, List<Variable> outputs, @Nullable WriteTarget target, boolean readInPart) {
    makesCalls = SharedQueries.nodes(rel).stream().anyMatch(Rel.Calls.class::isInstance);
    Flow result =
        flows.project(
            plan(rel, Set.copyOf(outputs), readInPart),
            outputs.stream().map(output -> new Assignment(output, output)).toList());
    if (target != null) {
      Flow rows = spreadIfLarge(result, rel, smallRows * 100.0);
      result =
          flows.then(
              rows,
              new TableWrite(rows.node(), target),
              TableWrite.COLUMNS.stream()
                  .map(column -> new Variable(column.name(), column.type()))
                  .toList());
    }
    return flows.finish(result);
  }

  /** A flow with those of the needed variables that the relation has, and no others. */
  private Flow plan(Rel rel, Set<Variable> needed, boolean readInPart) {
    if (rounds instanceof Rounds step && !Rels.free(rel).contains(step.round)) {
      Flow invariant = within(step.outer, () -> plan(rel, needed, false));
      return step.read(List.of(step.addInvariant(invariant)), invariant.columns());
    }
    Set<Variable> below = new HashSet<>(Sets.union(needed, Terms.variables(Rels.terms(rel))));
    FirstPartners.below(rel, estimator).forEach(first -> searches.put(first.replaced(), first));
    Flow flow =
        switch (rel) {
          case Rel _
              when searches.remove(rel) instanceof FirstPartners(_, Rel.Join join, Term count) -> {
            below.addAll(Terms.variables(List.of(join.condition(), count)));
            yield joins.firstPartners(
                join, plan(join.left(), below, false), plan(join.right(), below, false), count);
          }
          case Rel.Scan scan -> scan(scan, Logic.TRUE);
          case Rel.Rows rows -> values(rows);
          case Rel.Filter filter when filter.input() instanceof Rel.Scan scan ->
              flows.filter(scan(scan, filter.condition()), filter.condition());
          case Rel.Limit limit when limit.keepsAll() -> {
            Flow view = plan(limit.input(), below, readInPart);
            yield flows.then(view, Filter.barrier(view.node()), view.columns());
          }
          case Rel.Limit limit
              when limit.input() instanceof Rel.Sort sort
                  && sort.presorted() == 0
                  && inPlaceOf(sort).isEmpty() ->
              limit(
                  sort(
                      sort,
                      plan(
                          sort.input(),
                          Sets.union(below, Terms.variables(Rels.terms(sort))),
                          false),
                      needed,
                      limit.rowsRead()),
                  limit);
          case Rel.Limit limit
              when callInputs.job()
                  && rounds == null
                  && !limit.passesDemand()
                  && StoppedCalls.of(limit).orElse(null) instanceof StoppedCalls calls ->
              limit(inPieces(calls, below, limit.rowsRead()), limit);
          case Rel.Join written
              when rounds != null
                  && rounds.eachRow
                  && StreamedLists.ledByEndlessSide(written).orElse(null)
                      instanceof Rel.Join join ->
              joins.inOrder(
                  join, plan(join.left(), below, false), plan(join.right(), below, false), needed);
          case Rel.Cutoff cutoff ->
              over(
                  plan(
                      StreamedLists.numberedAsTheyCome(cutoff.input(), this::inPlaceOf),
                      below,
                      false),
                  cutoff,
                  needed,
                  readInPart);
          case Rel.Join join ->
              joins.join(
                  join, plan(join.left(), below, false), plan(join.right(), below, false), needed);
          case Rel.Sort sort when inPlaceOf(sort).orElse(null) instanceof Rel rows ->
              plan(rows, needed, false).withOrder(true);
          case Rel.Sort sort when sort.presorted() > 0 && sort.input() instanceof Rel.Join join ->
              sortJoined(sort, join, below);
          case Rel.Sort sort
              when sort.presorted() > 0 && sort.input() instanceof Rel.SetOperation union ->
              flows.concatenate(branches(union), sort.orderBy());
          case Rel.Unary _ when GatedCalls.of(rel).orElse(null) instanceof GatedCalls gated ->
              gated(gated, needed);
          case Rel.OfTrials node -> trials.plan(node, needed);
          case Rel.SetOperation union -> union(union);
          case Rel.Shared reader -> shared(reader);
          case Rel.Recursive recursive -> recursion(recursive);
          case Rel.LastRound last -> lastRound(last);
          case Rel.Unary unary -> {
            boolean readInPartBelow =
                readInPart
                    && Rels.keepsOrder(unary)
                    && !(unary instanceof Rel.Limit limit && limit.offset() > 0);
            yield over(plan(unary.input(), below, readInPartBelow), unary, needed, readInPart);
          }
        };
    Flow narrowed = flows.compute(flow, needed, List.of());
    annotations.estimate(flow.node(), estimator.of(rel).rows());
    if (narrowed.node() instanceof ModelCall) {
      annotations.estimate(narrowed.node(), estimator.of(rel).rows());
    }
    return narrowed;
  }

  private Optional<Rel> inPlaceOf(Rel.Sort sort) {
    return rounds == null || rounds.eachRow
        ? StreamedLists.inPlaceOf(sort, estimator)
        : Optional.empty();
  }

  private Flow over(Flow input, Rel.Unary node, Set<Variable> needed, boolean readInPart) {
    return switch (node) {
      case Rel.Filter filter -> flows.filter(input, filter.condition());
      case Rel.FirstPassing answered -> flows.filter(input, answered.condition());
      case Rel.Compute compute -> flows.compute(input, needed, compute.assignments());
      case Rel.Aggregate aggregate -> aggregates.aggregate(aggregate, input);
      case Rel.Expand expand -> aggregates.expand(expand, input, needed);
      case Rel.Window window -> aggregates.window(window, input, needed);
      case Rel.Sort sort -> sort(sort, input, needed, Limit.ALL);
      case Rel.Limit limit ->
          limit(
              flows.gather(input.isDistributed() ? first(input, limit.rowsRead()) : input), limit);
      case Rel.Cutoff cutoff -> {
        Operands operands = flows.operands(input, needed, List.of(cutoff.lacking()));
        Flow rows = operands.flow();
        yield flows.then(
            rows,
            new Cutoff(rows.node(), operands.columns(List.of(cutoff.lacking())).getFirst()),
            rows.columns());
      }
      case Rel.Generate generate -> generate(generate, input);
      case Rel.Barrier _ -> input;
      case Rel.Numbered numbered ->
          flows.extend(input, new RowIds(input.node()), List.of(numbered.id()));
      case Rel.Calls calls -> calls(calls, input, readInPart);
      case Rel.OfTrials _ -> throw new IllegalArgumentException("trials plan their own input");
    };
  }

  /** Answers leave in the order of a list if it is short, or if a LIMIT keeps its first rows. */
  private Flow calls(Rel.Calls calls, Flow input, boolean readInPart) {
    if (Trials.around(calls).orElse(null) instanceof Variable trial) {
      // The node that opens the trials does all the pacing.
      return callPlanner.calls(
          new Rel.Calls(calls.input(), calls.steps(), Limit.ALL, Pace.NONE),
          trials.forCalls(input, trial));
    }
    boolean listed = Rels.streamsFromList(calls.input()) && !input.isDistributed();
    if (listed && isShortList(calls.input())) {
      return callPlanner.calls(calls, input.withOrder(true));
    }
    Flow rows = listed && calls.isStopped() ? input.withOrder(true) : input;
    if (dealtToPieces.contains(calls) && !rows.node().isPaced()) {
      return callPlanner.calls(calls, callInputs.forLimitedPieces(calls, rows));
    }
    if (callInputs.job() && rounds == null && calls.isStopped() && mayComeAnew(rows, calls)) {
      rows =
          sort(
              new Rel.Sort(
                  calls.input(), rows.columns().stream().map(Ordering::ascending).toList()),
              rows,
              Set.copyOf(rows.columns()),
              Limit.ALL);
    }
    return readInPart || calls.isStopped() || rounds != null
        ? callPlanner.calls(calls, flows.gather(rows))
        : callInputs.calls(calls, rows, callPlanner);
  }

  /** Whether a replay could meet other rows first, and they are few enough to sort and store. */
  private boolean mayComeAnew(Flow rows, Rel.Calls calls) {
    return rows.isDistributed()
        && !rows.columns().isEmpty()
        && estimator.of(calls.input()).rows() <= Estimator.FEW_PAIRS
        && SharedQueries.nodes(calls.input()).stream()
            .noneMatch(
                node ->
                    node instanceof Rel.Calls
                        || node instanceof Rel.Generate
                        || node instanceof Rel.Recursive)
        && (Rels.draws(calls) || estimator.largestScan(calls) > ROWS_OF_ONE_READER);
  }

  /** The calls and a LIMIT get a fragment of their own. Its pieces may give more rows together. */
  private Flow inPieces(StoppedCalls calls, Set<Variable> needed, long wanted) {
    dealtToPieces.add(calls.first());
    return flows.repeatingLimit(
        callInputs.staged(first(plan(calls.rows(), needed, false), wanted)));
  }

  private boolean isShortList(Rel rel) {
    return estimator.of(rel).rows() <= SHORT_LIST_ROWS && Rels.orderSource(rel) instanceof Rel.Rows;
  }

  private Flow scan(Rel.Scan scan, Term condition) {
    Term prunes =
        Logic.and(
            Logic.conjuncts(condition).stream()
                .filter(conjunct -> !Terms.isVolatile(conjunct))
                .toList());
    PlanNode node = Rels.toScan(scan, scan.variables(), prunes);
    double rows = estimator.ofScan(scan, condition).rows();
    annotations.estimate(node, rows);
    boolean local =
        switch (scan.source()) {
          case ScanSource.Coordinator _ -> true;
          // Rows wait a long time for calls, and it is the workers that have the memory for that.
          case ScanSource.Table _ -> rows <= smallRows && !makesCalls;
          case ScanSource.Files _, ScanSource.Remote _ -> false;
        };
    return flows.start(
        node, scan.variables(), local ? Placement.COORDINATOR : Placement.WORKERS, List.of());
  }

  private Flow values(Rel.Rows rows) {
    List<List<Expr>> expressions =
        rows.rows().stream()
            .map(row -> row.stream().map(term -> Terms.toExpr(term, List.of())).toList())
            .toList();
    return flows.start(
        new ValueRows(Terms.types(rows.variables()), expressions),
        rows.variables(),
        Placement.COORDINATOR,
        List.of());
  }

  private Flow first(Flow input, long rows) {
    return rows == Limit.ALL
        ? input
        : flows.then(input, new Limit(input.node(), 0, rows), input.columns());
  }

  /**
   * A statement that calls models chooses its rows on the coordinator, which keeps them for a
   * replay.
   */
  private Flow limit(Flow input, Rel.Limit limit) {
    boolean kept =
        makesCalls
            && !callInputs.job()
            && rounds == null
            && limit.count() <= MOST_KEPT_ROWS
            && input.placement() == Placement.SINGLE
            && input.node() instanceof RemoteSource;
    return flows.then(
        kept
            ? new Flow(
                input.node(),
                input.columns(),
                Placement.COORDINATOR,
                input.hashedOn(),
                input.ordered())
            : input,
        new Limit(input.node(), limit.offset(), limit.count(), limit.passesDemand()),
        input.columns());
  }

  private Flow sort(Rel.Sort sort, Flow input, Set<Variable> needed, long rowsWanted) {
    Operands operands = flows.operands(input, needed, Rels.terms(sort));
    Flow rows = operands.flow();
    List<SortKey> keys = operands.sortKeys(sort.orderBy());
    Flow sorted =
        rowsWanted <= TopK.MOST_ROWS
            ? flows.then(rows, new TopK(rows.node(), keys, (int) rowsWanted), rows.columns())
            : flows.then(rows, new Sort(rows.node(), keys, sort.presorted()), rows.columns());
    return flows.merge(sorted, keys).withOrder(true);
  }

  /** The sort must stand right on the join to hear of a spill, so its keys are computed before. */
  private Flow sortJoined(Rel.Sort sort, Rel.Join join, Set<Variable> needed) {
    Set<Variable> below = new HashSet<>(Sets.union(needed, Terms.variables(join.condition())));
    Operands left = flows.operands(plan(join.left(), below, false), below, Rels.terms(sort));
    Flow joined =
        joins.inOrder(
            join,
            left.flow(),
            plan(join.right(), below, false),
            Sets.union(needed, Set.copyOf(left.variables().values())));
    List<SortKey> keys = new Operands(joined, left.variables()).sortKeys(sort.orderBy());
    return flows
        .then(joined, new Sort(joined.node(), keys, keys.size()), joined.columns())
        .withOrder(true);
  }

  /** A sort below the calls gives the order in which a LIMIT wants the groups. */
  private Flow gated(GatedCalls gated, Set<Variable> needed) {
    Set<Variable> below = Terms.variables(Rels.terms(gated.node()));
    below.addAll(Terms.variables(Rels.terms(gated.calls())));
    Rel rows = gated.calls().input();
    boolean keepsRows = gated.node() instanceof Rel.FirstPassing;
    if (keepsRows) {
      below.addAll(needed);
    }
    List<Ordering> order = List.of();
    if (rows instanceof Rel.Sort sort
        && sort.presorted() == 0
        && (!keepsRows || gated.calls().isStopped())) {
      order = sort.orderBy();
      rows = sort.input();
    }
    Flow input = plan(rows, below, false);
    return keepsRows
        ? callPlanner.firstPassing(gated, order, input, needed)
        : callPlanner.firstMatch(gated, order, input);
  }

  private Flow generate(Rel.Generate generate, Flow input) {
    List<Generate.Function> functions =
        generate.functions().stream()
            .map(
                function ->
                    new Generate.Function(
                        function.function(),
                        input.exprs(function.arguments()),
                        Terms.types(function.variables())))
            .toList();
    return flows.extend(
        input,
        new Generate(input.node(), functions, generate.ordinal() != null, generate.outer()),
        Rels.defined(generate));
  }

  private Flow shared(Rel.Shared reader) {
    List<Object> key = List.of(reader.query(), reader.arguments());
    if (!shared.containsKey(key)) {
      Flow rows = plan(Sharing.rowsOf(reader), Set.copyOf(reader.query().columns()), false);
      if (rounds instanceof Rounds step) {
        List<Integer> part = List.of(step.addPart(rows));
        shared.put(key, () -> step.read(part, rows.columns()));
      } else {
        shared.put(key, flows.share(rows));
      }
    }
    return flows.project(
        requireNonNull(shared.get(key)).get(),
        Assignment.zip(reader.variables(), reader.columns()));
  }

  private Flow recursion(Rel.Recursive recursive) {
    Flow start = branch(recursive.start(), recursive.variables());
    Rounds step = new Rounds(recursive, rounds, flows);
    return step.finish(
        start,
        within(step, () -> branch(recursive.step(), recursive.variables())),
        recursive.distinct());
  }

  private Flow lastRound(Rel.LastRound last) {
    Rounds step = requireNonNull(rounds);
    return flows.project(
        step.read(List.of(RoundSource.LAST_ROUND), step.columns),
        Assignment.zip(
            last.variables(), last.positions().stream().map(step.columns::get).toList()));
  }

  private Flow within(@Nullable Rounds step, Supplier<Flow> plan) {
    Rounds before = rounds;
    rounds = step;
    Flow flow = plan.get();
    rounds = before;
    return flow;
  }

  private Flow branch(Query branch, List<Variable> columns) {
    return flows.project(
        plan(branch.rel(), Terms.variables(branch.outputs()), false),
        Assignment.zip(columns, branch.outputs()));
  }

  private List<Flow> branches(Rel.SetOperation union) {
    return union.branches().stream().map(branch -> branch(branch, union.variables())).toList();
  }

  private Flow union(Rel.SetOperation union) {
    List<Flow> branches = branches(union);
    if (rounds instanceof Rounds step) {
      return step.read(branches.stream().map(step::addPart).toList(), union.variables());
    }
    return branches.stream().anyMatch(Flow::isDistributed)
        ? flows.exchange(branches, Partitioning.SPREAD, List.of(), Placement.WORKERS)
        : flows.exchange(branches, Partitioning.GATHER, List.of(), Placement.COORDINATOR);
  }

  private Flow spreadIfLarge(Flow input, Rel rel, double rows) {
    return input.isDistributed()
            || input.ordered()
            || rounds != null
            || estimator.of(rel).rows() <= rows
        ? input
        : flows.send(input, Partitioning.SPREAD, Placement.WORKERS);
  }
}
