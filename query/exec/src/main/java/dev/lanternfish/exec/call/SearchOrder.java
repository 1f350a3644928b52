package dev.lanternfish.exec.call;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import java.util.Optional;

/** Whether a statement's searches may use a {@link LearnedOrder}, and whether one has. */
public final class SearchOrder {
  /** A search learns its order if fewer than {@link #TRIAL_PASSES} of so many first rows pass. */
  public static final int TRIAL_ROWS = 100;

  public static final int TRIAL_PASSES = 5;

  private volatile boolean allowed;
  private volatile boolean learned;

  /** Call it before the statement's tasks are planned. */
  public void allowLearning() {
    allowed = true;
  }

  boolean mayLearn() {
    return allowed;
  }

  void noteLearned() {
    learned = true;
  }

  public boolean wasLearned() {
    return learned;
  }

  /**
   * The question, if the node is a search: one {@code ai_filter} with a constant question decides
   * which rows pass, and a LIMIT takes any of those.
   */
  public static Optional<String> questionOf(ModelCall call) {
    ModelCall.Step first = call.steps().getFirst();
    if (call.limit() == Limit.ALL
        || call.pace() != Pace.NONE
        || call.keepOrder()
        || first.asks().size() != 1
        || !(first.keep() instanceof Expr.ColumnRef(int column, var _))
        || column != call.input().types().size()
        || call.steps().stream().skip(1).anyMatch(step -> step.keep() != null)
        || !call.asks().stream().allMatch(ask -> ask.site().model().reuseAnswers())
        || call.hasProxy()) {
      return Optional.empty();
    }
    Ask ask = first.asks().getFirst();
    return ask.site().function() == ModelFunction.FILTER
            && !ask.site().attachments()
            && ask.arguments().size() == 2
            && !Functions.draws(ask.arguments().getFirst())
            && ask.arguments().getLast() instanceof Expr.Constant(var _, String question)
        ? Optional.of(question)
        : Optional.empty();
  }
}
