package dev.lanternfish.scheduler.statement;

import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One fragment in one attempt: its first tasks, their exchanges, and the splits yet to be read. */
final class Stage {
  /** One task's node and exchanges. */
  record Slot(Peer node, List<TaskSpec.Input> inputs, List<TaskSpec.Target> targets) {}

  enum Kind {
    /** Other tasks count on its tasks, so it keeps those that it starts with. */
    FIXED,
    /** A scan that feeds the coordinator. Tasks are added as workers come and have room. */
    ELASTIC,
    /** An elastic scan whose reader may soon have enough. It grows only while the reader waits. */
    SPARING
  }

  final Fragment fragment;
  final Kind kind;
  final TaskSpec.Size size;
  final List<Slot> slots;
  final SplitQueue splits;
  private final boolean readsAhead;

  Stage(Fragment fragment, Kind kind, TaskSpec.Size size, List<Peer> nodes, SplitQueue splits) {
    this.fragment = fragment;
    this.kind = kind;
    this.size = size;
    this.slots =
        nodes.stream().map(node -> new Slot(node, new ArrayList<>(), new ArrayList<>())).toList();
    this.splits = splits;
    readsAhead =
        kind != Kind.SPARING && !fragment.has(ModelCall.class) && !fragment.has(Limit.class);
  }

  Stream<TaskSpec> firstTasksOn(Peer node) {
    return slots.stream()
        .filter(slot -> slot.node().equals(node))
        .map(slot -> task(slot, kind == Kind.SPARING));
  }

  /**
   * Half of each task's share of the splits that are left, so that all end together. None where the
   * reader may soon have enough, or rows go on to wait for calls.
   */
  int spareSplits() {
    return readsAhead ? splits.size() / (2 * size.tasks()) : 0;
  }

  /** A further task of a stage that is not fixed. */
  TaskSpec anotherTask(boolean oneDriver) {
    return task(slots.getFirst(), oneDriver);
  }

  private TaskSpec task(Slot slot, boolean oneDriver) {
    TaskSpec.Size sized =
        oneDriver ? new TaskSpec.Size(size.tasks(), 1, 1, size.readerBytes()) : size;
    return new TaskSpec(fragment, sized, slot.inputs(), slot.targets(), null);
  }
}
