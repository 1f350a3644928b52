package dev.lanternfish.scheduler.task;

import dev.lanternfish.exec.call.FirstInput;
import dev.lanternfish.exec.call.KeptRows;
import dev.lanternfish.exec.call.SearchOrder;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * What a statement keeps from one attempt to the next, so that its LIMITs are paid for once.
 *
 * @param slackWaitNanos how long only the slack has held its calls back
 */
public record LimitHistory(
    Map<ModelCall, FirstInput> firstInputs,
    Map<Limit, KeptRows> chosenRows,
    LongAdder slackWaitNanos,
    SearchOrder searchOrder) {
  public static LimitHistory none() {
    return new LimitHistory(Map.of(), Map.of(), new LongAdder(), new SearchOrder());
  }

  public void clear() {
    firstInputs.values().forEach(FirstInput::clear);
    chosenRows.values().forEach(KeptRows::clear);
  }
}
