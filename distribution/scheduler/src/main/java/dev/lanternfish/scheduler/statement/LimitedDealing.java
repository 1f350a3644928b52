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
import dev.lanternfish.plan.RowIds;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.scheduler.piece.Coverage;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Shares a LIMIT among pieces, so that they ask about no more rows than one task would.
 *
 * <p>Each piece reads a run of neighbouring units, and gets as its own limit the rows that would
 * still be lacking if all undecided rows before it passed. One that reaches its limit is <em>cut
 * </em>: it has left rows unread, so it counts only if it ends the stage. Otherwise it is done
 * again, from stored answers, once the pieces before it have finished.
 */
final class LimitedDealing {
  /** A piece with this limit is not cut, and so may ask beside those before it. */
  private static final long AMPLE_ROWS = 2 * SplitRequest.PIECE_ROWS;

  private static final Set<JoinKind> NEED_ALL_LEFT_ROWS =
      EnumSet.of(JoinKind.RIGHT, JoinKind.FULL, JoinKind.RIGHT_SEMI, JoinKind.RIGHT_ANTI);

  private final Fragment fragment;
  private final Limit limit;
  private final Coverage coverage;
  private final boolean multipliesRows;
  private boolean lastWasCut;

  LimitedDealing(Fragment fragment, Coverage coverage) {
    this.fragment = fragment;
    this.limit = (Limit) fragment.root();
    this.coverage = coverage;
    multipliesRows =
        limit
            .descendants()
            .anyMatch(node -> node.isPaced() && (node instanceof Join || node instanceof Generate));
  }

  static boolean fits(Fragment fragment) {
    return fragment.placement() == Fragment.Placement.SINGLE
        && fragment.root() instanceof Limit limit
        && limit.offset() == 0
        && limit.input().isPaced()
        && goesRowByRow(limit.input());
  }

  private static boolean goesRowByRow(PlanNode node) {
    return switch (node) {
      case Scan _ -> true;
      case RemoteSource source -> source.mergeKeys().isEmpty();
      case Filter _, Project _, Generate _, RowIds _, ModelCall _ ->
          goesRowByRow(node.inputs().getFirst());
      case Sort sort -> sort.presorted() == sort.keys().size() && goesRowByRow(sort.input());
      case Join join ->
          join.right() instanceof RemoteSource
              && !NEED_ALL_LEFT_ROWS.contains(join.kind())
              && goesRowByRow(join.left());
      default -> false;
    };
  }

  /** The limit of a piece that starts at a unit now. None may start unless it is above zero. */
  long allowance(int position, List<OpenPiece> open) {
    List<OpenPiece> before = open.stream().filter(piece -> piece.position() < position).toList();
    if (before.stream().anyMatch(piece -> piece.fed) || (lastWasCut && !before.isEmpty())) {
      return 0;
    }
    long lacking =
        limit.count()
            - coverage.finishedBefore(position).stream().mapToLong(Piece::stagedRows).sum()
            - before.stream().mapToLong(LimitedDealing::mostRows).sum();
    return before.stream().allMatch(OpenPiece::isExhausted)
            || (lacking >= AMPLE_ROWS && !multipliesRows)
        ? lacking
        : 0;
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

  /** What a piece that starts with an allowance runs. */
  Fragment fragment(long allowance) {
    lastWasCut = false;
    return new Fragment(
        fragment.id(),
        new Limit(limit.input(), 0, allowance),
        fragment.placement(),
        fragment.output());
  }

  /** Whether a piece that has ended, and starts at a unit, counts. */
  boolean accepts(Piece piece, int position) {
    boolean counts =
        !piece.cut()
            || (coverage.firstUncovered() == position
                && firstRows() + piece.stagedRows() >= limit.count());
    lastWasCut |= !counts;
    return counts;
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
