package dev.lanternfish.scheduler.statement;

import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.piece.Coverage;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.Unit;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods.Allowance;
import dev.lanternfish.tables.spi.Split;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A piece that has been dealt and does not count yet. Its statement's lock guards it. */
final class OpenPiece implements Lanes.Occupant {
  record Unsaved(Report lastReport, CompletableFuture<Long> savedIn) {}

  private static final int WORK_PER_PATIENCE = 10;
  private static final double NEARLY_ALL = 0.9;
  private static final Duration LONGEST_REPLAY = Duration.ofSeconds(8);

  final Placement placement;
  final Coverage.Line line;
  final List<Unit> units = new ArrayList<>();
  final long startNanos = System.nanoTime();

  /** Of its units, those that its task has not asked for yet. */
  final ArrayDeque<Split> unsent = new ArrayDeque<>();

  /** Whether it may be given more units. */
  boolean fed;

  /** The rows that it had read for its calls when it last asked for a split. */
  long readRows;

  /** Its part of a LIMIT. */
  Allowance allowance = Allowance.NONE;

  /** Set once its task has ended, while it waits for its outcomes to be saved. */
  @Nullable Unsaved unsaved;

  /** When its worker was last seen not to be slow. */
  long healthyAtNanos = startNanos;

  /** The line that its units would go back to, by the rows that it has been seen to start. */
  private Coverage.Line reached;

  OpenPiece(Placement placement, Coverage.Line line, boolean fed) {
    this.placement = placement;
    this.line = line;
    reached = line;
    this.fed = fed;
  }

  @Override
  public Peer node() {
    return placement.node;
  }

  @Override
  public Coverage.Line line() {
    return line;
  }

  @Override
  public boolean isFed() {
    return fed;
  }

  @Override
  public int position() {
    return units.getFirst().position();
  }

  /** The more work a move would lose, the longer its slow worker is given to recover. */
  boolean isWorthMoving(long now) {
    return unsaved == null
        && WORK_PER_PATIENCE * (now - healthyAtNanos) > healthyAtNanos - startNanos;
  }

  @Override
  public long rows() {
    return units.stream().mapToLong(Unit::rows).sum();
  }

  Optional<Report.Task> report() {
    return placement.report().tasks().stream().findFirst();
  }

  /** Whether it has started all its rows, and only waits for answers or for the store. */
  boolean isExhausted() {
    return report().filter(Report.Task::exhausted).isPresent();
  }

  /** Whether its rows are likely to need new calls by now. */
  boolean isPastItsReplay(long now) {
    return line == Coverage.Line.FRESH
        || (line == Coverage.Line.HALF_ASKED && now - startNanos > LONGEST_REPLAY.toNanos());
  }

  /** Of a piece that reads ahead. It remembers, since a dead worker's last report is empty. */
  Coverage.Line reached() {
    report()
        .map(
            task ->
                lineAfter(
                    task.funnel().reached(), task.funnel().started().rows(), task.exhausted()))
        .filter(reached::precedes)
        .ifPresent(now -> reached = now);
    return reached;
  }

  /** A piece that was stopped or cut short is exhausted too. */
  static Coverage.Line lineAfter(long read, long started, boolean exhausted) {
    if (started == 0) {
      return Coverage.Line.FRESH;
    }
    return exhausted && started >= NEARLY_ALL * read
        ? Coverage.Line.LOST
        : Coverage.Line.HALF_ASKED;
  }

  /** Its lasting record, from its last report. */
  Piece finished(String stage, int resumes, Report report) {
    Report.Task task = report.tasks().getFirst();
    return new Piece(
        stage,
        units.stream().map(Unit::id).toList(),
        resumes,
        task.files(),
        task.pages(),
        task.rowsByNode(),
        task.writtenRows(),
        task.answers(),
        task.failedRows(),
        allowance.last() && task.files().stream().mapToLong(Split::rows).sum() == allowance.rows(),
        task.sites(),
        report.metTimeWord());
  }
}
