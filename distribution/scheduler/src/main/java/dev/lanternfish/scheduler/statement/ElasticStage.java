package dev.lanternfish.scheduler.statement;

import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.exchange.RemoteOutlet;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import dev.lanternfish.tables.Split;
import java.time.Duration;
import java.util.ArrayList;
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
  /**
   * A piece ends once it is this old and this large, which bounds what a lost worker takes with it.
   */
  private static final Duration PIECE_AGE = Duration.ofSeconds(60);

  private static final long PIECE_ROWS = 500_000;
  private static final Duration AFTER_REFUSAL = Duration.ofMillis(250);

  private static final class Reader {
    final long startNanos = System.nanoTime();
    final List<Split> splits = new ArrayList<>();

    /** Whether it may be given more splits. One that may not still waits for its stragglers. */
    boolean fed = true;

    /** One of a sparing stage's first tasks, which has one driver. A full one may join it later. */
    boolean scout;
  }

  final Stage stage;

  private final Statement statement;
  private final @Nullable RemoteOutlet outlet;
  private final Map<Placement, Reader> readers = new HashMap<>();
  private final Map<Peer, Long> refusedNanos = new HashMap<>();
  private final Map<Split, Integer> losses = new HashMap<>();
  private int allowedTasks;
  private int splitsReadInVain;
  private long lastServedNanos = System.nanoTime();
  private boolean sealed;

  /**
   * @param outlet where its rows go, or null if it writes in pieces
   */
  ElasticStage(Statement statement, Stage stage, Placement first, @Nullable RemoteOutlet outlet) {
    this.statement = statement;
    this.stage = stage;
    this.outlet = outlet;
    Reader reader = new Reader();
    reader.scout = stage.kind == Stage.Kind.SPARING;
    readers.put(first, reader);
    allowedTasks = reader.scout ? 1 : Integer.MAX_VALUE;
  }

  @Nullable Split nextSplit(Placement placement) {
    Reader reader = readers.get(placement);
    if (reader == null) {
      throw new IllegalStateException("a task that has ended asked for a split");
    }
    reader.fed &=
        !stage.splits.isEmpty()
            && !statement.workers.isDraining(placement.node)
            && !isRipe(placement, reader);
    if (!reader.fed) {
      return null;
    }
    if (reader.scout && !reader.splits.isEmpty()) {
      onSplitRead();
    }
    reader.splits.add(stage.splits.remove());
    return reader.splits.getLast();
  }

  private boolean isRipe(Placement placement, Reader reader) {
    return stage.kind == Stage.Kind.PIECES
        && System.nanoTime() - reader.startNanos > PIECE_AGE.toNanos()
        && placement.report().tasks().stream().mapToLong(Report.Task::writtenRows).sum()
            >= PIECE_ROWS;
  }

  /**
   * A sparing stage grows when a whole split was read and its reader still waits. Slowness alone is
   * no reason: where the store is slow because it is busy, more readers make it slower.
   */
  private void onSplitRead() {
    if (stage.kind == Stage.Kind.SPARING && outlet != null && outlet.isAwaited()) {
      allowedTasks = Math.min(allowedTasks + splitsReadInVain++, Short.MAX_VALUE);
    }
  }

  /** Whether new tasks should read one split at a time. */
  private boolean isScouting() {
    return stage.kind == Stage.Kind.SPARING && allowedTasks <= stage.size.tasks();
  }

  /** The workers that should each get one more task now. */
  List<Peer> vacancies() {
    if (outlet != null && outlet.isClosed()) {
      stage.splits.clear();
    }
    Set<Peer> busy = new HashSet<>();
    int fed = 0;
    int starting = 0;
    for (Map.Entry<Placement, Reader> entry : readers.entrySet()) {
      Reader reader = entry.getValue();
      if (reader.fed) {
        fed++;
        starting += reader.splits.isEmpty() ? 1 : 0;
        if (!reader.scout || isScouting()) {
          busy.add(entry.getKey().node);
        }
      }
    }
    int wanted = Math.min(allowedTasks - fed, stage.splits.size() - starting);
    if (wanted <= 0) {
      return List.of();
    }
    refusedNanos.values().removeIf(nanos -> System.nanoTime() - nanos > AFTER_REFUSAL.toNanos());
    busy.addAll(refusedNanos.keySet());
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
    if (outlet != null) {
      outlet.addSender();
    }
  }

  /** For an added task that never started. */
  void refused(Placement placement) {
    readers.remove(placement);
    refusedNanos.put(placement.node, System.nanoTime());
    if (outlet != null) {
      outlet.removeSender();
    }
  }

  void finished(Placement placement) {
    Reader reader = readers.remove(placement);
    // It stopped before its splits ran out, so it met its LIMIT or its reader has gone.
    if (reader != null && reader.fed && outlet != null) {
      stage.splits.clear();
    }
  }

  /** Puts a lost piece's splits first in line, unless one has been lost too often. */
  boolean retry(Placement placement) {
    Reader reader = readers.remove(placement);
    boolean allowed = true;
    for (Split split : reader == null ? List.<Split>of() : reader.splits) {
      stage.splits.addFirst(split);
      allowed &= losses.merge(split, 1, Integer::sum) <= statement.maxLosses();
    }
    return allowed;
  }

  /** Whether it has had splits left and no worker for as long as a statement waits for one. */
  boolean hasGivenUp() {
    if (!readers.isEmpty() || stage.splits.isEmpty() || statement.workers.anyActive()) {
      lastServedNanos = System.nanoTime();
    }
    return !statement.waitsForWorkers(lastServedNanos);
  }

  /** Whether it will never add another task. The first time, its reader is told so. */
  boolean seal() {
    if (!sealed && stage.splits.isEmpty() && (outlet != null || readers.isEmpty())) {
      sealed = true;
      if (outlet != null) {
        outlet.removeSender();
      }
    }
    return sealed;
  }
}
