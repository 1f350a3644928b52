package dev.lanternfish.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.lanternfish.plan.KeepCandidates;
import dev.lanternfish.plan.SumUpPartners;
import dev.lanternfish.plan.TryCandidates;
import dev.lanternfish.plan.TryPartners;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.algebra.Trials;
import dev.lanternfish.planner.calls.CallSites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** Plans the nodes that open and close trials. Each is given its input's flow by {@code inputs}. */
final class TrialPlanner {
  private final FlowBuilder flows;
  private final BiFunction<Rel, Set<Variable>, Flow> inputs;

  /**
   * By trial, what is needed of its owner's row once it is closed. Its own rows go without that.
   */
  private final Map<Term, Set<Variable>> neededAfter = new HashMap<>();

  private final Map<Term, List<Variable>> ownerColumns = new HashMap<>();
  private final Map<Term, Integer> copies = new HashMap<>();

  TrialPlanner(FlowBuilder flows, BiFunction<Rel, Set<Variable>, Flow> inputs) {
    this.flows = flows;
    this.inputs = inputs;
  }

  Flow plan(Rel.OfTrials node, Set<Variable> needed) {
    return switch (node) {
      case Rel.TryCandidates tried -> {
        Operands keyed = input(tried, needed);
        Flow rows = flows.gather(keyed.flow());
        var opener =
            new TryCandidates(
                rows.node(),
                keyed.columns(tried.ties()),
                requireNonNull(copies.get(tried.trial())));
        yield flows.extend(rows, opener, List.of(tried.trial())).withOrder(false);
      }
      case Rel.KeepCandidates kept -> {
        copies.put(kept.trial(), mostCopies(kept));
        Operands rows = input(kept, needed);
        var closer =
            new KeepCandidates(
                rows.flow().node(),
                rows.column(kept.trial()),
                rows.column(kept.test()),
                kept.pace());
        yield flows.then(rows.flow(), closer, rows.flow().columns()).withOrder(true);
      }
      case Rel.TryPartners tried -> {
        Operands rows =
            input(tried, Sets.union(needed, requireNonNull(neededAfter.get(tried.trial()))));
        ownerColumns.put(tried.trial(), rows.flow().columns());
        var opener =
            new TryPartners(
                rows.flow().node(),
                rows.column(tried.owner()),
                rows.column(tried.size()),
                rows.column(tried.wanted()),
                tried.sharedBy() == null ? null : rows.columns(tried.sharedBy()));
        yield flows.extend(rows.flow(), opener, Rels.defined(tried));
      }
      case Rel.SumUpPartners sums -> {
        neededAfter.put(sums.trial(), needed);
        Operands rows = input(sums, Set.of());
        var closer =
            new SumUpPartners(
                rows.flow().node(),
                rows.column(sums.trial()),
                rows.column(sums.test()),
                AggregatePlanner.calls(sums.calls(), rows));
        List<Variable> columns = new ArrayList<>(requireNonNull(ownerColumns.get(sums.trial())));
        columns.addAll(Rels.defined(sums));
        yield flows.then(rows.flow(), closer, columns);
      }
    };
  }

  /** The same rows with their trial's id in the last column, as calls take them. */
  Flow forCalls(Flow rows, Variable trial) {
    List<Variable> columns = new ArrayList<>(rows.columns());
    columns.remove(trial);
    columns.add(trial);
    return flows.project(rows, Assignment.zip(columns, columns));
  }

  private Operands input(Rel.OfTrials node, Set<Variable> needed) {
    List<Term> terms = Rels.terms(node);
    Set<Variable> below = new HashSet<>(Sets.union(needed, Terms.variables(terms)));
    return flows.operands(inputs.apply(node.input(), below), needed, terms);
  }

  private static int mostCopies(Rel.KeepCandidates kept) {
    Multiset<Integer> written = HashMultiset.create();
    Trials.chain(kept).stream()
        .flatMap(CallSites::callsOf)
        .forEach(call -> written.add(call.written()));
    return written.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(1);
  }
}
