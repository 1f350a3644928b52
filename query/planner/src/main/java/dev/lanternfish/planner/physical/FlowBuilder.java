package dev.lanternfish.planner.physical;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.Concatenation;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Fragment.Placement;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Stacks nodes on flows, and cuts flows into fragments at exchanges. */
final class FlowBuilder {
  private final List<Fragment> fragments = new ArrayList<>();
  private final Annotations annotations;

  FlowBuilder(Annotations annotations) {
    this.annotations = annotations;
  }

  Flow start(
      PlanNode node, List<Variable> columns, Placement placement, List<Set<Variable>> hashedOn) {
    annotations.name(node, columns);
    return new Flow(node, columns, placement, hashedOn, false);
  }

  double estimatedRows(PlanNode node) {
    return annotations.estimatedRows(node).orElseThrow();
  }

  /** Adds a node that leaves each row in its task, and in its order if it has one. */
  Flow then(Flow input, PlanNode node, List<Variable> columns) {
    return start(node, columns, input.placement(), input.hashedOn()).withOrder(input.ordered());
  }

  /** Adds a node that puts these variables after its input's. */
  Flow extend(Flow input, PlanNode node, List<Variable> added) {
    return then(input, node, Stream.concat(input.columns().stream(), added.stream()).toList());
  }

  Flow filter(Flow input, Term condition) {
    return then(input, new Filter(input.node(), input.expr(condition)), input.columns());
  }

  Flow project(Flow input, List<Assignment> outputs) {
    List<Variable> columns = outputs.stream().map(Assignment::variable).toList();
    List<? extends Term> values = outputs.stream().map(Assignment::value).toList();
    if (values.equals(input.columns())) {
      return then(input, input.node(), columns).withAliases(outputs);
    }
    return then(input, merged(input.node(), input.exprs(values)), columns).withAliases(outputs);
  }

  /** A projection, folded into the node below where that computes nothing twice. */
  private static PlanNode merged(PlanNode input, List<Expr> expressions) {
    boolean onlyPicks = expressions.stream().allMatch(Expr.ColumnRef.class::isInstance);
    if (input instanceof ModelCall call && onlyPicks) {
      List<Integer> outputs =
          expressions.stream()
              .map(column -> call.outputs().get(((Expr.ColumnRef) column).index()))
              .toList();
      return new ModelCall(
          call.input(), call.steps(), outputs, call.keepOrder(), call.limit(), call.pace());
    }
    if (input instanceof Project below
        && ((onlyPicks && Set.copyOf(expressions).size() == expressions.size())
            || below.expressions().stream().allMatch(Expr.ColumnRef.class::isInstance))) {
      return new Project(
          below.input(),
          expressions.stream().map(expression -> inline(expression, below.expressions())).toList());
    }
    return new Project(input, expressions);
  }

  private static Expr inline(Expr expression, List<Expr> columns) {
    return expression instanceof Expr.ColumnRef column
        ? columns.get(column.index())
        : expression.mapArguments(argument -> inline(argument, columns));
  }

  /** Keeps the needed columns, and adds others. */
  Flow compute(Flow input, Set<Variable> needed, List<Assignment> added) {
    Stream<Assignment> kept =
        input.columns().stream()
            .filter(needed::contains)
            .map(column -> new Assignment(column, column));
    return project(input, Stream.concat(kept, added.stream()).toList());
  }

  /** Makes a column of each term, for nodes that take only columns. */
  Operands operands(Flow input, Set<Variable> needed, List<Term> terms) {
    Map<Term, Variable> variables = new HashMap<>();
    Set<Variable> kept = new HashSet<>(needed);
    List<Assignment> added = new ArrayList<>();
    for (Term term : terms) {
      if (term instanceof Variable variable) {
        kept.add(variable);
        variables.put(term, variable);
      } else if (!variables.containsKey(term)) {
        added.add(
            Assignment.of(
                term instanceof Term.Call call && Character.isLetter(call.function().charAt(0))
                    ? call.function()
                    : "value" + (added.size() + 1),
                term));
        variables.put(term, added.getLast().variable());
      }
    }
    return new Operands(compute(input, kept, added), variables);
  }

  /** Brings all rows into one task. */
  Flow gather(Flow input) {
    return merge(input, List.of());
  }

  Flow merge(Flow input, List<SortKey> order) {
    return input.isDistributed()
        ? exchange(List.of(input), Partitioning.GATHER, order, Placement.SINGLE)
        : input;
  }

  Flow hash(Flow input, List<Variable> keys) {
    Flow hashed =
        send(
            input, Partitioning.hash(keys.stream().map(input::column).toList()), Placement.WORKERS);
    return start(
        hashed.node(), hashed.columns(), Placement.WORKERS, keys.stream().map(Set::of).toList());
  }

  /** Brings rows that are equal in the keys into one task. */
  Flow groupBy(Flow input, List<Variable> keys) {
    if (input.keepsTogether(keys)) {
      return input;
    }
    return keys.isEmpty() ? gather(input) : hash(input, keys);
  }

  Flow send(Flow input, Partitioning partitioning, Placement to) {
    return exchange(List.of(input), partitioning, List.of(), to);
  }

  /**
   * Ends the inputs' fragments and starts one that reads them all. It takes the first input's
   * variables.
   */
  Flow exchange(List<Flow> inputs, Partitioning partitioning, List<SortKey> order, Placement to) {
    List<Integer> ids = inputs.stream().map(input -> end(input, partitioning)).toList();
    return start(
        new RemoteSource(ids, inputs.getFirst().node().types(), order),
        inputs.getFirst().columns(),
        to,
        List.of());
  }

  /** One input's rows after another's. Each input is in the order, or has at most one row. */
  Flow concatenate(List<Flow> inputs, List<Ordering> order) {
    Placement placement =
        inputs.stream().anyMatch(input -> input.placement() == Placement.COORDINATOR)
            ? Placement.COORDINATOR
            : Placement.SINGLE;
    List<Flow> local = new ArrayList<>();
    for (Flow input : inputs) {
      // A fragment has at most one scan.
      if (input.isDistributed() || (input.hasScan() && local.stream().anyMatch(Flow::hasScan))) {
        List<Term> keys = order.stream().map(Ordering::value).toList();
        List<SortKey> merged = operands(input, Set.copyOf(input.columns()), keys).sortKeys(order);
        local.add(exchange(List.of(input), Partitioning.GATHER, merged, placement));
      } else {
        local.add(input);
      }
    }
    PlanNode node = new Concatenation(local.stream().map(Flow::node).toList());
    return start(node, inputs.getFirst().columns(), placement, List.of()).withOrder(true);
  }

  private int end(Flow input, Partitioning partitioning) {
    fragments.add(new Fragment(fragments.size(), input.node(), input.placement(), partitioning));
    return fragments.size() - 1;
  }

  /** Marks the fragment that a flow has just begun to read. See {@link Fragment#limitRepeated}. */
  Flow repeatingLimit(Flow reader) {
    for (int id : ((RemoteSource) reader.node()).fragments()) {
      Fragment read = fragments.get(id);
      fragments.set(id, new Fragment(id, read.root(), read.placement(), read.output(), true));
    }
    return reader;
  }

  /** Ends a fragment, and returns what starts one more reader of it. */
  Supplier<Flow> share(Flow rows) {
    int id = end(rows, rows.isDistributed() ? Partitioning.SPREAD : Partitioning.GATHER);
    return () ->
        start(
            new RemoteSource(List.of(id), rows.node().types(), List.of()),
            rows.columns(),
            rows.placement(),
            List.of());
  }

  List<Fragment> finish(Flow result) {
    PlanNode root = gather(result).node();
    fragments.add(new Fragment(fragments.size(), root, Placement.COORDINATOR, Partitioning.GATHER));
    return List.copyOf(fragments);
  }
}
