package dev.lanternfish.scheduler.statement;

import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Generate;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.scheduler.piece.Coverage;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.Unit;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods.Allowance;
import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Shares a LIMIT among pieces, so that they ask about no more rows than one task would.
 *
 * <p>Each piece reads a run of neighbouring units, and is allowed the rows that would still be
 * lacking if all undecided rows before it passed. That rises as they are rejected, and is exact
 * once the pieces before it have finished. One that then reaches it is <em>cut</em>, and ends the
 * stage.
 */
final class LimitedDealing {
  /** A piece cannot give so many, so it may ask beside those before it. */
  private static final long AMPLE_ROWS = 2 * SplitRequest.PIECE_ROWS;

  private static final Set<JoinKind> NEED_ALL_LEFT_ROWS =
      EnumSet.of(JoinKind.RIGHT, JoinKind.FULL, JoinKind.RIGHT_SEMI, JoinKind.RIGHT_ANTI);

  private final Limit limit;
  private final Coverage coverage;
  private final boolean multipliesRows;

  LimitedDealing(Fragment fragment, Coverage coverage) {

    this.limit = (Limit) fragment.root();
    this.coverage = coverage;
    multipliesRows =
        limit
            .descendants()
            .anyMatch(node -> node.isPaced() && (node instanceof Join || node instanceof Generate));
  }

  static boolean fits(Fragment fragment) {
    return fragment.limitRepeated()
        && fragment.placement() == Fragment.Placement.SINGLE
        && fragment.root() instanceof Limit limit
        && limit.offset() == 0
        && limit.input().isPaced()
        && goesRowByRow(limit.input());
  }

  private static boolean goesRowByRow(PlanNode node) {
    return switch (node) {
      case Scan _ -> true;
      case RemoteSource source -> source.mergeKeys().isEmpty();
      case Filter _, Project _, Generate _, ModelCall _ -> goesRowByRow(node.inputs().getFirst());
      case Sort sort -> sort.presorted() == sort.keys().size() && goesRowByRow(sort.input());
      case Join join ->
          join.right() instanceof RemoteSource
              && !NEED_ALL_LEFT_ROWS.contains(join.kind())
              && goesRowByRow(join.left());
      default -> false;
    };
  }

  /** Whether a piece may start at a unit now. */
  boolean mayStart(int position, List<OpenPiece> open) {
    long lacking = lacking(position, open);
    return lacking > 0
        && before(position, open).noneMatch(piece -> piece.fed)
        && (before(position, open).allMatch(OpenPiece::isExhausted)
            || (lacking >= AMPLE_ROWS && !multipliesRows));
  }

  /** Tells each piece its allowance. One that comes after lost units keeps what it has. */
  void allow(List<OpenPiece> open) {
    int lost = coverage.peek(Coverage.Line.LOST).map(Unit::position).orElse(Integer.MAX_VALUE);
    for (OpenPiece piece : open) {
      int position = piece.position();
      var now = new Allowance(lacking(position, open), position == coverage.firstUncovered());
      if (now.last()
          || (position < lost
              && before(position, open).noneMatch(earlier -> earlier.fed)
              && now.exceeds(piece.allowance))) {
        // Rows that a join has multiplied can make the exact figure less than an earlier one.
        piece.allowance = new Allowance(Math.max(now.rows(), piece.allowance.rows()), now.last());
      }
      piece.placement.raise(piece.allowance);
    }
  }

  private long lacking(int position, List<OpenPiece> open) {
    return limit.count()
        - coverage.finishedBefore(position).stream().mapToLong(Piece::stagedRows).sum()
        - before(position, open).mapToLong(LimitedDealing::mostRows).sum();
  }

  private static Stream<OpenPiece> before(int position, List<OpenPiece> open) {
    return open.stream().filter(piece -> piece.position() < position);
  }

  private static long mostRows(OpenPiece piece) {
    return piece
        .report()
        .map(task -> Math.max(piece.readRows - task.droppedRows(), givenRows(task)))
        .orElse(piece.readRows);
  }

  private static long givenRows(Report.Task task) {
    return task.rowsByNode().isEmpty() ? 0 : task.rowsByNode().getFirst();
  }

  boolean isComplete() {
    return firstRows() >= limit.count();
  }

  /** From 0 to 1, by the rows found. */
  double progress(List<OpenPiece> open) {
    long rows =
        coverage.finished().stream().mapToLong(Piece::stagedRows).sum()
            + open.stream()
                .flatMap(piece -> piece.report().stream())
                .mapToLong(LimitedDealing::givenRows)
                .sum();
    return Math.min(1, (double) rows / limit.count());
  }

  /** The rows that have been found with no unread row before them. */
  private long firstRows() {
    long rows = 0;
    for (Piece piece : coverage.finishedBefore(coverage.firstUncovered())) {
      rows += piece.stagedRows();
      if (piece.cut()) {
        break;
      }
    }
    return rows;
  }
}
