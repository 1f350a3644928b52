package dev.lanternfish.exec.call;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.plan.PlanNode;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells the calls above a gate, or in a trial, where their rows' failures go. A group or a trial
 * that is opened ahead of need raises its failure only once it is wanted.
 */
public final class GateFailures {
  public interface Listener {
    void failed(long group, SqlException failure);
  }

  private final Map<PlanNode, Listener> listeners = new IdentityHashMap<>();

  /** Before the calls are planned. The listener runs in their driver. */
  public void defer(PlanNode gate, Listener listener) {
    listeners.put(gate, listener);
  }

  @Nullable Listener of(PlanNode gate) {
    return listeners.get(gate);
  }
}
