package dev.lanternfish.scheduler.statement;

import com.google.common.primitives.Ints;
import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.exchange.RemoteOutlet;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import dev.lanternfish.tables.spi.Split;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task reading on each worker for as long as a stage has splits, as workers join, drain and
 * die. The attempt's lock guards it.
 */
final class ElasticStage {
  private static final Duration AFTER_REFUSAL = Duration.ofMillis(250);

  /** So many of a statement's scans get all their tasks at once. */
  private static final int EARLY_SCANS = 4;

  private static final class Reader {
    int splits;

    /** Whether it may be given more splits. One that may not still waits for its stragglers. */
    boolean fed = true;

    /** One of a sparing stage's first tasks, which has one driver. A full one may join it later. */
    boolean scout;
  }

  final Stage stage;

  private final ScheduledStatement statement;
  private final RemoteOutlet outlet;
  private final WorkerCount breadth;
  private final boolean yieldsToCalls;
  private final Map<Placement, Reader> readers = new HashMap<>();
  private final Map<Peer, Long> refusedNanos = new HashMap<>();

  private int allowedTasks;
  private int splitsReadInVain;
  private long lastServedNanos = System.nanoTime();
  private boolean sealed;

  /** Whether its first task has yet to ask for a split, and may be waiting for earlier scans. */
  private boolean awaitsTurn;

  /**
   * @param outlet where its rows go
   */
  ElasticStage(ScheduledStatement statement, Stage stage, Placement first, RemoteOutlet outlet) {
    this.statement = statement;
    this.stage = stage;
    this.outlet = outlet;
    breadth = WorkerCount.ofStreamed(stage.fragment);
    yieldsToCalls = stage.kind == Stage.Kind.ELASTIC && statement.isLargeScan();
    awaitsTurn =
        statement.scanOrder.stream()
            .skip(EARLY_SCANS)
            .anyMatch(turn -> turn.fragment() == stage.fragment.id());
    Reader reader = new Reader();
    reader.scout = stage.kind == Stage.Kind.SPARING;
    readers.put(first, reader);
    allowedTasks =
        reader.scout ? 1 : statement.submitter.mostScanningWorkers(statement.splitRows());
  }

  @Nullable Split nextSplit(Placement placement) {
    Reader reader = readers.get(placement);
    if (reader == null) {
      throw new IllegalStateException("a task that has ended asked for a split");
    }
    awaitsTurn = false;
    reader.fed &=
        !stage.splits.isEmpty()
            && statement.workers.takesSplits(placement.node)
            && !(yieldsToCalls
                && statement.scheduler.crowded.isToLeave(
                    placement.node, statement.workers::usable));
    if (!reader.fed) {
      return null;
    }
    if (reader.scout && reader.splits > 0) {
      onSplitRead();
    }
    reader.splits++;
    return stage.splits.poll(placement.node);
  }

  /**
   * A sparing stage grows when a whole split was read and its reader still waits. Slowness alone is
   * no reason: where the store is slow because it is busy, more readers make it slower.
   */
  private void onSplitRead() {
    if (stage.kind == Stage.Kind.SPARING && outlet.isAwaited()) {
      allowedTasks = Math.min(allowedTasks + splitsReadInVain++, Short.MAX_VALUE);
    }
  }

  private Set<Peer> toLeave() {
    return yieldsToCalls
        ? statement.scheduler.crowded.toLeave(statement.workers::usable)
        : Set.of();
  }

  boolean awaitsTurn() {
    return awaitsTurn;
  }

  /** Whether new tasks should read one split at a time. */
  private boolean isScouting() {
    return stage.kind == Stage.Kind.SPARING && allowedTasks <= stage.size.tasks();
  }

  /** The workers that should each get one more task now. */
  List<Peer> vacancies() {
    if (outlet.isClosed()) {
      stage.splits.clear();
    }
    if (awaitsTurn) {
      return List.of();
    }
    Set<Peer> busy = new HashSet<>();
    int fed = 0;
    int starting = 0;
    for (Map.Entry<Placement, Reader> entry : readers.entrySet()) {
      Reader reader = entry.getValue();
      if (reader.fed) {
        fed++;
        starting += reader.splits == 0 ? 1 : 0;
        if (!reader.scout || isScouting()) {
          busy.add(entry.getKey().node);
        }
      }
    }
    breadth.observe(
        readers.keySet().stream()
            .flatMap(placement -> placement.report().tasks().stream())
            .filter(task -> task.fragment() == stage.fragment.id())
            .toList());
    int most = Ints.min(allowedTasks, breadth.tasks(), statement.scanWidth.getAsInt());
    int wanted = Math.min(most - fed, stage.splits.size() - starting);
    if (wanted <= 0) {
      return List.of();
    }
    refusedNanos.values().removeIf(nanos -> System.nanoTime() - nanos > AFTER_REFUSAL.toNanos());
    busy.addAll(refusedNanos.keySet());
    busy.addAll(toLeave());
    return statement.workers.usable().stream()
        .filter(peer -> !busy.contains(peer))
        .limit(wanted)
        .toList();
  }

  TaskSpec anotherTask() {
    return stage.anotherTask(isScouting());
  }

  void adding(Placement placement) {
    Reader reader = new Reader();
    reader.scout = isScouting();
    readers.put(placement, reader);
    outlet.addSender();
  }

  /** For an added task that never started. */
  void refused(Placement placement) {
    readers.remove(placement);
    refusedNanos.put(placement.node, System.nanoTime());
    outlet.removeSender();
  }

  void finished(Placement placement) {
    Reader reader = readers.remove(placement);
    // It stopped before its splits ran out, so it met its LIMIT or its reader has gone.
    if (reader != null && reader.fed) {
      stage.splits.clear();
    }
  }

  /** Whether it has had splits left and no worker for as long as a statement waits for one. */
  boolean hasGivenUp() {
    if (!readers.isEmpty() || stage.splits.isEmpty() || statement.workers.active() > 0) {
      lastServedNanos = System.nanoTime();
    }
    return !statement.waitsForWorkers(lastServedNanos);
  }

  /** Whether it will never add another task. The first time, its reader is told so. */
  boolean seal() {
    if (!sealed && stage.splits.isEmpty()) {
      sealed = true;
      outlet.removeSender();
    }
    return sealed;
  }
}
