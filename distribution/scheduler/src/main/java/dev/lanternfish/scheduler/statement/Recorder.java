package dev.lanternfish.scheduler.statement;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.calls.outcomes.OutcomeSeries;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.scheduler.piece.Begun;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Records pieces as they finish, and every few seconds which others have begun, on a thread of its
 * own, so dealing never waits for the store. While the store fails, the pieces wait here.
 */
final class Recorder {
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  private final PieceLog log;
  private final ScheduledStatement statement;
  private final Runnable onRecorded;
  private final Semaphore urgent = new Semaphore(0);
  private final List<Piece> waiting = new ArrayList<>();
  private final Map<String, Begun> begun = new HashMap<>();

  /** As they were saved when the last piece finished. The next run forgets any later ones. */
  private List<OutcomeSeries> outcomes = List.of();

  private boolean begunMore;
  private volatile @Nullable String trouble;

  Recorder(PieceLog log, ScheduledStatement statement, Runnable onRecorded) {
    this.log = log;
    this.statement = statement;
    this.onRecorded = onRecorded;
    statement.cancelled.thenRun(urgent::release);
    Thread.ofVirtual().name("record-pieces").start(this::run);
  }

  synchronized void add(Piece piece) {
    waiting.add(piece);
    statement.outcomes().ifPresent(table -> outcomes = table.saved());
    urgent.release();
  }

  synchronized void begun(String stage, Begun units) {
    begunMore |= !units.equals(begun.put(stage, units));
  }

  /** Whether all that a stage has finished would be found by the next run. */
  synchronized boolean hasRecorded(String stage) {
    return waiting.stream().noneMatch(piece -> piece.stage().equals(stage));
  }

  /** Why the last try failed, if it did. */
  Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  private void run() {
    while (!statement.cancelled.isDone()) {
      var _ =
          Uninterruptibles.tryAcquireUninterruptibly(
              urgent, trouble == null ? INTERVAL : AFTER_FAILURE);
      urgent.drainPermits();
      try {
        record();
        trouble = null;
      } catch (RuntimeException e) {
        SqlException error = SqlException.from(e);
        if (AssignmentFailure.passes(error)) {
          trouble = error.getMessage();
        } else {
          statement.cancelled.complete(error);
        }
      }
      onRecorded.run();
    }
  }

  private void record() {
    List<Piece> pieces;
    Map<String, Begun> units;
    List<OutcomeSeries> saved;
    synchronized (this) {
      if (waiting.isEmpty() && (!begunMore || statement.cancelled.isDone())) {
        return;
      }
      pieces = List.copyOf(waiting);
      units = Map.copyOf(begun);
      saved = pieces.isEmpty() ? List.of() : outcomes;
      begunMore = false;
    }
    log.record(pieces, units, saved);
    synchronized (this) {
      waiting.subList(0, pieces.size()).clear();
    }
  }
}
