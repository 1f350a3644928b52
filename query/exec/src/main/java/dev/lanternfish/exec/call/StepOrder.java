package dev.lanternfish.exec.call;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.ModelCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a row's next step. Of the model predicates that a row has yet to meet, it takes the one
 * that has cost least for each row it rejected. Until there is evidence, the plan's order stands.
 */
final class StepOrder {
  private static final int ENOUGH_ROWS = 32;

  /** A later predicate must be this much cheaper to go first, so that noise changes nothing. */
  private static final double MARGIN = 0.8;

  private static final class Step {
    /** The columns of the wide row that its expressions read. */
    final BitSet reads = new BitSet();

    /** Those of them that it reads once the answers are in. */
    final BitSet readsToJudge = new BitSet();

    /** Itself, and the steps that must come before it. */
    final BitSet needs = new BitSet();

    boolean filters;
    long askedRows;
    double cost;
    long judgedRows;
    long rejectedRows;
  }

  private final List<Step> steps = new ArrayList<>();

  private final boolean fixed;

  /**
   * @param fixed whether the plan's order always stands
   */
  StepOrder(ModelCall node, boolean fixed) {
    this.fixed = fixed;
    int firstAnswer = node.input().types().size();
    List<Integer> stepOfColumn = new ArrayList<>();
    for (ModelCall.Step planned : node.steps()) {
      Step step = new Step();
      step.filters = planned.keep() != null;
      step.needs.set(steps.size());
      addColumns(planned.keep(), step.readsToJudge);
      step.reads.or(step.readsToJudge);
      for (Ask ask : planned.asks()) {
        addColumns(ask.guard(), step.reads);
        ask.arguments().forEach(argument -> addColumns(argument, step.reads));
        stepOfColumn.addAll(List.of(steps.size(), steps.size()));
      }
      steps.add(step);
      step.reads.stream()
          .filter(column -> column >= firstAnswer)
          .forEach(
              column -> step.needs.or(steps.get(stepOfColumn.get(column - firstAnswer)).needs));
    }
  }

  private static void addColumns(@Nullable Expr expression, BitSet columns) {
    if (expression instanceof Expr.ColumnRef reference) {
      columns.set(reference.index());
    } else if (expression != null) {
      expression.arguments().forEach(argument -> addColumns(argument, columns));
    }
  }

  boolean hasChoice() {
    return !fixed && steps.stream().filter(step -> step.filters).count() > 1;
  }

  /** The columns that the steps not yet done will read. */
  BitSet readAfter(BitSet done) {
    BitSet columns = new BitSet();
    for (int step = done.nextClearBit(0); step < steps.size(); step = done.nextClearBit(step + 1)) {
      columns.or(steps.get(step).reads);
    }
    return columns;
  }

  BitSet readToJudge(int step) {
    return steps.get(step).readsToJudge;
  }

  /** The step to take after these, of which at least one is missing. */
  int next(BitSet done) {
    BitSet best = null;
    double bestRank = Double.NaN;
    for (int index = done.nextClearBit(0);
        index < steps.size();
        index = done.nextClearBit(index + 1)) {
      Step step = steps.get(index);
      if (step.filters && !fixed) {
        BitSet missing = (BitSet) step.needs.clone();
        missing.andNot(done);
        double rank = costPerRejection(step, missing);
        if (best == null || rank < bestRank * MARGIN) {
          best = missing;
          bestRank = rank;
        }
      }
    }
    return best == null ? done.nextClearBit(0) : best.nextSetBit(0);
  }

  /** NaN, which wins and loses no comparison, while too little has been seen. */
  private double costPerRejection(Step predicate, BitSet missing) {
    if (predicate.judgedRows < ENOUGH_ROWS) {
      return Double.NaN;
    }
    double costPerRow =
        missing.stream().mapToObj(steps::get).mapToDouble(step -> step.cost / step.askedRows).sum();
    return costPerRow * (predicate.judgedRows + 1) / (predicate.rejectedRows + 0.5);
  }

  void asked(int step, int rows, double cost) {
    steps.get(step).askedRows += rows;
    steps.get(step).cost += cost;
  }

  void judged(int step, int rows, int rejected) {
    steps.get(step).judgedRows += rows;
    steps.get(step).rejectedRows += rejected;
  }
}
