package dev.lanternfish.scheduler.task;

import dev.lanternfish.exec.call.FirstInput;
import dev.lanternfish.exec.call.KeptAnswers;
import dev.lanternfish.plan.ModelCall;
import java.util.Map;

/** What a statement keeps from one attempt to the next, so that its LIMITs are paid for once. */
public record LimitHistory(Map<ModelCall, FirstInput> firstInputs, KeptAnswers answers) {
  public static LimitHistory none() {
    return new LimitHistory(Map.of(), new KeptAnswers());
  }

  public void clear() {
    firstInputs.values().forEach(FirstInput::clear);
    answers.clear();
  }
}
