package dev.lanternfish.scheduler.statement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.Multimap;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.scheduler.piece.Begun;
import dev.lanternfish.scheduler.piece.Coverage;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.Unit;
import dev.lanternfish.scheduler.protocol.Funnel;
import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import dev.lanternfish.tables.spi.Split;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deals one fragment's units to pieces. Its statement's lock guards it. */
final class PieceStage {
  private static final Logger LOG = LoggerFactory.getLogger(PieceStage.class);

  /** Without calls, rows go fast, and a piece's size is bounded by time so that files are large. */
  private static final Duration PLAIN_PIECE_AGE = Duration.ofSeconds(20);

  /** With calls, this ends a piece whose filter passes few rows. */
  private static final Duration LONGEST_READING = Duration.ofSeconds(30);

  /** Pieces shrink towards a stage's end, down to this much of their lane's share of the quota. */
  private static final double LEAST_PIECE_SECONDS = 2;

  private static final long LEAST_BUCKET_PIECE_ROWS = 20_000;
  private static final long MOST_BUCKET_PIECE_ROWS = 2_000_000;

  final StageInput input;
  final Coverage coverage;
  final List<OpenPiece> open = new ArrayList<>();

  private final ScheduledStatement statement;
  private final Reserve reserve;
  private final WorkerCount breadth;
  private final Lanes<OpenPiece> lanes;
  final boolean calls;
  private final CallProgress callProgress;
  private final boolean readsAhead;
  private final @Nullable String folder;
  private final long wantedRows;
  private final @Nullable LimitedDealing limited;

  /**
   * @param folder where its pieces stage their rows, or null if they are the result
   */
  PieceStage(
      ScheduledStatement statement,
      Reserve reserve,
      StageInput input,
      Coverage coverage,
      @Nullable String folder) {
    this.statement = statement;
    this.reserve = reserve;
    this.input = input;
    this.coverage = coverage;
    this.folder = folder;
    breadth = new WorkerCount(input.fragment);
    calls = input.fragment.has(ModelCall.class);
    callProgress = CallProgress.of(input.fragment);
    readsAhead = calls && input.shape.dealsSplits();
    wantedRows = folder == null ? Limit.ALL : limitOf(input.fragment.root());
    limited =
        input.shape == StageShape.LIMITED ? new LimitedDealing(input.fragment, coverage) : null;
    lanes = new Lanes<>(kind(), coverage, breadth, System.nanoTime());
  }

  private Lanes.Kind kind() {
    if (limited != null) {
      return Lanes.Kind.CALLS_IN_ORDER;
    }
    return readsAhead
        ? Lanes.Kind.CALLS_AHEAD
        : calls ? Lanes.Kind.CALLS : Lanes.Kind.WITHOUT_CALLS;
  }

  private static long limitOf(PlanNode node) {
    return switch (node) {
      case Project project -> limitOf(project.input());
      case Limit limit when limit.offset() == 0 -> limit.count();
      default -> Limit.ALL;
    };
  }

  /** Whether all units are read, or enough for a LIMIT that takes any rows. */
  boolean isComplete() {
    if (limited != null) {
      return limited.isComplete()
          || (coverage.isComplete() && coverage.finished().stream().noneMatch(Piece::cut));
    }
    return coverage.isComplete()
        || (wantedRows != Limit.ALL
            && coverage.finished().stream().mapToLong(Piece::stagedRows).sum() >= wantedRows);
  }

  /** Whether it cannot go on, or end, until the pieces that have ended count. */
  boolean waitsForSave() {
    return open.stream().anyMatch(piece -> piece.unsaved != null)
        && (limited != null || wantedRows != Limit.ALL || haveAllEnded());
  }

  boolean haveAllEnded() {
    return open.stream().allMatch(piece -> piece.unsaved != null);
  }

  /** Opens the pieces that have both a unit and a lane. The caller starts them. */
  List<OpenPiece> openPieces(List<Peer> nodes, Placement.Splits splits) {
    long now = System.nanoTime();
    takeBackFromSlowWorkers();
    open.forEach(OpenPiece::reached);
    List<OpenPiece> occupants = open.stream().filter(this::isInLane).toList();
    widenIfShort(occupants, now);
    int alreadyOpen = open.size();
    Lanes.Opener<OpenPiece> opener =
        new Lanes.Opener<>() {
          @Override
          public boolean mayDeal(Coverage.Line line) {
            return PieceStage.this.mayDeal(line);
          }

          @Override
          public OpenPiece open(Peer node, Coverage.Line line, List<OpenPiece> lane) {
            open.add(openPiece(node, line, lane, splits));
            return open.getLast();
          }
        };
    lanes.fill(occupants, nodes, opener, now);
    if (limited != null) {
      limited.allow(open);
    }
    return List.copyOf(open.subList(alreadyOpen, open.size()));
  }

  /**
   * Only lanes that are at work on new calls show that there are too few. Each needless one makes
   * all pieces take longer, and so leaves more rows open.
   */
  private void widenIfShort(List<OpenPiece> occupants, long now) {
    boolean anyOrder = kind() == Lanes.Kind.CALLS_AHEAD;
    long working =
        occupants.stream()
            .filter(piece -> !anyOrder || piece.isPastItsReplay(now))
            .filter(piece -> piece.report().filter(task -> task.funnel().hasAdvanced()).isPresent())
            .map(OpenPiece::node)
            .distinct()
            .count();
    boolean bound =
        open.stream()
            .flatMap(piece -> piece.report().stream())
            .anyMatch(Report.Task::waitsForQuota);
    int before = breadth.tasks();
    breadth.observe(2 * working > before, bound, now);
    if (before < Math.min(breadth.tasks(), statement.workers.active())) {
      LOG.info("query {}: asking from {} workers", statement.context.id(), lanes());
    }
  }

  /** Units that were lost before stay: they may be what makes each of their workers slow. */
  private void takeBackFromSlowWorkers() {
    long now = System.nanoTime();
    for (OpenPiece piece : List.copyOf(open)) {
      if (!statement.workers.isSlow(piece.placement.node)) {
        piece.healthyAtNanos = now;
      } else if (piece.line == Coverage.Line.FRESH && piece.isWorthMoving(now)) {
        LOG.info(
            "query {}: moving a piece from {}, which is slow",
            statement.context.id(),
            piece.placement.node);
        piece.placement.stop();
        open.remove(piece);
        coverage.giveBack(
            piece.units, Comparators.max(lineIfLost(piece), Coverage.Line.HALF_ASKED));
      }
    }
  }

  /** Takes back a piece that will never finish. */
  void redo(OpenPiece piece) {
    open.remove(piece);
    coverage.giveBack(piece.units, lineIfLost(piece));
  }

  private Coverage.Line lineIfLost(OpenPiece piece) {
    return kind() == Lanes.Kind.CALLS_AHEAD ? piece.reached() : Coverage.Line.LOST;
  }

  /** What the next run would find, if this one ended now. */
  Begun begun() {
    Multimap<Coverage.Line, Unit> units = ArrayListMultimap.create();
    open.forEach(piece -> units.putAll(lineIfLost(piece), piece.units));
    return coverage.begun(units);
  }

  /** Under a LIMIT the units go in order, and every lost one comes before the fresh ones. */
  private boolean mayDeal(Coverage.Line line) {
    if (coverage.peek(line).orElse(null) instanceof Unit next) {
      return limited == null
          || ((line == Coverage.Line.LOST || coverage.peek(Coverage.Line.LOST).isEmpty())
              && limited.mayStart(next.position(), open));
    }
    return false;
  }

  private boolean isInLane(OpenPiece piece) {
    return piece.unsaved == null && (!readsAhead || !piece.isExhausted());
  }

  private OpenPiece openPiece(
      Peer node, Coverage.Line line, List<OpenPiece> lane, Placement.Splits splits) {
    List<Unit> first = firstUnits(line);
    PieceSpec spec =
        new PieceSpec(
            input.inputs(first),
            folder,
            input.buckets,
            readsAhead,
            line == Coverage.Line.HALF_ASKED && input.shape.ignoresOrder(input.fragment),
            line == Coverage.Line.LOST && kind() == Lanes.Kind.CALLS_AHEAD,
            lane.isEmpty() ? null : lane.getLast().placement.id,
            limited != null);
    boolean alone =
        input.shape == StageShape.RANGES || input.shape == StageShape.WHOLE || limited != null;
    int tasks =
        input.shape == StageShape.WHOLE || limited != null
            ? 1
            : Math.min(lanes(), input.units.size());
    // A second reader would at once take a second unit, which is too much if one makes a piece.
    boolean oneReader = alone || (readsAhead && first.getFirst().rows() >= SplitRequest.PIECE_ROWS);
    TaskSpec.Size size =
        TaskLayout.size(
            input.fragment,
            tasks,
            coverage.rows(),
            oneReader ? 1 : input.units.size(),
            input.scanned);
    OpenPiece piece =
        new OpenPiece(
            new Placement(
                statement,
                reserve,
                splits,
                node,
                List.of(new TaskSpec(input.fragment, size, List.of(), List.of(), spec))),
            line,
            input.shape == StageShape.ANY_ROWS || limited != null);
    piece.units.addAll(first);
    piece.unsent.addAll(input.splits(first.getFirst()));
    return piece;
  }

  /** One unit, or a run of neighbouring buckets. */
  private List<Unit> firstUnits(Coverage.Line line) {
    List<Unit> units = new ArrayList<>(List.of(coverage.take(line)));
    if (input.shape == StageShape.BUCKETS) {
      long rows =
          Math.clamp(coverage.rows() / lanes(), LEAST_BUCKET_PIECE_ROWS, MOST_BUCKET_PIECE_ROWS);
      while (units.size() * units.getFirst().rows() < rows && nextFollows(line, units)) {
        units.add(coverage.take(line));
      }
    }
    return units;
  }

  private boolean nextFollows(Coverage.Line line, List<Unit> units) {
    return coverage
        .peek(line)
        .filter(next -> next.position() == units.getLast().position() + 1)
        .isPresent();
  }

  private int lanes() {
    return Math.clamp(statement.workers.active(), 1, breadth.tasks());
  }

  @Nullable Split nextSplit(OpenPiece piece, SplitRequest request) {
    piece.readRows = request.readRows();
    if (piece.unsent.isEmpty()) {
      piece.fed &=
          (limited == null
                  ? coverage.peek(piece.line).isPresent()
                  : nextFollows(piece.line, piece.units))
              && statement.workers.takesSplits(piece.placement.node)
              && !isRipe(piece, request);
      if (piece.fed) {
        piece.units.add(coverage.take(piece.line));
        piece.unsent.addAll(input.splits(piece.units.getLast()));
      }
    }
    return piece.unsent.poll();
  }

  private boolean isRipe(OpenPiece piece, SplitRequest request) {
    Duration age = Duration.ofNanos(System.nanoTime() - piece.startNanos);
    if (!readsAhead) {
      return age.compareTo(PLAIN_PIECE_AGE) > 0 && piece.rows() >= SplitRequest.PIECE_ROWS;
    }
    // It would take more than half of a lane's share of what is left.
    boolean nearEnd =
        2L * lanes() * piece.rows() >= coverage.waitingRows()
            && request.readRows() >= LEAST_PIECE_SECONDS * breadth.rowsPerSecond() / lanes();
    // Another driver is still reading the last unit.
    long expectedRows =
        request.readRows() + request.readRows() / Math.max(1, piece.units.size() - 1);
    return nearEnd
        || expectedRows >= SplitRequest.PIECE_ROWS
        || request.readBytes() >= SplitRequest.PIECE_BYTES
        || age.compareTo(LONGEST_READING) > 0;
  }

  /**
   * From 0 to {@code 1 + callWeight}: the share of its rows that it has read, and that of its
   * answers that it has, which weighs this much more.
   */
  double progress(double callWeight) {
    if (isComplete()) {
      return 1 + callWeight;
    }
    Funnel tasks =
        open.stream()
            .flatMap(piece -> piece.report().stream())
            .map(Report.Task::funnel)
            .reduce(Funnel.NONE, Funnel::plus);
    long rows = coverage.rows() - coverage.carriedRows();
    long finishedRows = coverage.coveredRows() - coverage.carriedRows();
    double read = Math.min(1, (double) (finishedRows + tasks.scanned().rows()) / rows);
    double answered = callProgress.measure(rows, finishedRows, coverage.answers(), tasks);
    return Math.max(
        read + callWeight * answered,
        limited == null ? 0 : (1 + callWeight) * limited.progress(open));
  }
}
