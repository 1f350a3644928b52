package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.piece.Begun;
import dev.lanternfish.scheduler.piece.Coverage;
import dev.lanternfish.scheduler.piece.Coverage.Line;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.Unit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link Lanes} and {@link Coverage} deal a job of 40 million rows to 80 modelled workers,
 * at 60,000 requests a second. Time goes in ticks of 100 ms.
 */
final class DealingSimulation {
  static final int TICKS_PER_SECOND = 10;
  static final int UNITS = 300;
  static final int UNIT_ROWS = 133_000;
  private static final int REQUESTS_PER_SECOND = 60_000;

  // Rows in a tick. Three in ten repeat another, and need no request.
  static final double QUOTA = REQUESTS_PER_SECOND / 0.7 / TICKS_PER_SECOND;
  private static final double TASK_ASKS = 800;
  private static final double TASK_REPLAYS = 2_500;

  private static final int READING_TICKS = 10;
  private static final int SLOWEST_ANSWER_TICKS = 600;
  private static final int SAVE_EVERY = 100;
  private static final int NOTE_EVERY = 50;

  private final class Open implements Lanes.Occupant {
    final Peer node;
    final Line line;
    final Unit unit;
    final @Nullable Open before;
    final int readAt = now + READING_TICKS + random.nextInt(READING_TICKS);
    boolean started;

    /** The rows that an earlier piece asked about, and that this one has yet to look up. */
    double storedLeft;

    Open(Peer node, Line line, @Nullable Open before) {
      this.node = node;
      this.line = line;
      this.before = before;
      unit = coverage.take(line);
      storedLeft = asked[unit.position()];
    }

    @Override
    public Peer node() {
      return node;
    }

    @Override
    public Line line() {
      return line;
    }

    @Override
    public int position() {
      return unit.position();
    }

    @Override
    public long rows() {
      return unit.rows();
    }

    @Override
    public boolean isFed() {
      return now < readAt;
    }

    boolean isExhausted() {
      return started && storedLeft + UNIT_ROWS - asked[position()] < 1;
    }

    /** Of its next rows. Only a half-asked piece takes its pages in random order. */
    double storedShare() {
      if (storedLeft == 0 || line != Line.HALF_ASKED) {
        return Math.signum(storedLeft);
      }
      return storedLeft / (storedLeft + UNIT_ROWS - asked[position()]);
    }

    /** The rows that its task can start in a tick. */
    double pace() {
      return 1 / (storedShare() / TASK_REPLAYS + (1 - storedShare()) / TASK_ASKS);
    }

    boolean hasTurn() {
      return !isFed() && !isExhausted() && (before == null || before.isExhausted());
    }

    Line lineIfLost() {
      if (isExhausted() || !tellsLinesApart) {
        return Line.LOST;
      }
      return started && line == Line.FRESH ? Line.HALF_ASKED : line;
    }
  }

  private final Random random;
  private final boolean tellsLinesApart;
  private final List<Peer> workers =
      IntStream.range(0, 80).mapToObj(i -> new Peer("worker-" + i, 0, "", 0)).toList();
  private final List<Unit> units =
      IntStream.range(0, UNITS).mapToObj(i -> new Unit(i, i, UNIT_ROWS)).toList();

  // By unit: how many of its rows have been asked about, and when the last answer will have come.
  private final double[] asked = new double[UNITS];
  private final int[] answeredAt = new int[UNITS];

  private final List<Open> open = new ArrayList<>();
  private Coverage coverage = new Coverage(units, List.of(), Begun.NONE);
  private Lanes<Open> lanes;
  private Begun noted = Begun.NONE;
  private double askedRows;
  int now;

  /** The stored answers that all owners can look up in a tick. */
  double ownersReplay = 50_000;

  /**
   * @param doublings how often the first run has widened its lanes, as one does on slow workers
   * @param tellsLinesApart false sends the units of every lost piece to one line
   */
  DealingSimulation(int seed, int doublings, boolean tellsLinesApart) {
    random = new Random(seed);
    this.tellsLinesApart = tellsLinesApart;
    lanes = newLanes(doublings);
  }

  private Lanes<Open> newLanes(int doublings) {
    var breadth = new WorkerCount(REQUESTS_PER_SECOND, true, 0);
    for (int i = 1; i <= doublings; i++) {
      breadth.observe(true, false, SECONDS.toNanos(3L * i));
    }
    return new Lanes<>(Lanes.Kind.CALLS_AHEAD, coverage, breadth, nanos());
  }

  private long nanos() {
    return MILLISECONDS.toNanos(now * 1000L / TICKS_PER_SECOND);
  }

  /** It was a home of outcomes, so every open piece ends with it. */
  void loseWorker() {
    open.forEach(piece -> coverage.giveBack(List.of(piece.unit), piece.lineIfLost()));
    open.clear();
  }

  void takeOver() {
    open.clear();
    coverage = new Coverage(units, List.copyOf(coverage.finished()), noted);
    lanes = newLanes(0);
  }

  /** Returns the seconds of quota that went unused while rows were left to ask about. */
  double run(int seconds) {
    double unused = 0;
    for (int end = now + seconds * TICKS_PER_SECOND; now < end && !isDone(); now++) {
      double wanted = Math.min(QUOTA, (double) UNITS * UNIT_ROWS - askedRows);
      deal();
      unused += (wanted - work()) / QUOTA;
      if (now % SAVE_EVERY == 0) {
        save();
      }
      if (now % NOTE_EVERY == 0) {
        Multimap<Line, Unit> lines = ArrayListMultimap.create();
        open.forEach(piece -> lines.put(piece.lineIfLost(), piece.unit));
        noted = coverage.begun(lines);
      }
    }
    return unused / TICKS_PER_SECOND;
  }

  private void deal() {
    Lanes.Opener<Open> opener =
        new Lanes.Opener<>() {
          @Override
          public boolean mayDeal(Line line) {
            return coverage.peek(line).isPresent();
          }

          @Override
          public Open open(Peer node, Line line, List<Open> lane) {
            open.add(new Open(node, line, lane.isEmpty() ? null : lane.getLast()));
            return open.getLast();
          }
        };
    List<Open> occupants = open.stream().filter(piece -> !piece.isExhausted()).toList();
    lanes.fill(occupants, workers, opener, nanos());
  }

  /** Returns how many rows were asked about for the first time. */
  private double work() {
    List<Open> running = new ArrayList<>(open.stream().filter(Open::hasTurn).toList());
    double lookUps =
        running.stream().mapToDouble(piece -> piece.pace() * piece.storedShare()).sum();
    double owners = Math.min(1, ownersReplay / Math.max(1, lookUps));
    ToDoubleFunction<Open> pace = piece -> piece.pace() * (piece.storedShare() > 0 ? owners : 1);
    ToDoubleFunction<Open> wanted = piece -> pace.applyAsDouble(piece) * (1 - piece.storedShare());
    // The quota is shared evenly among those that want more than their share.
    running.sort(Comparator.comparingDouble(wanted));
    double left = QUOTA;
    for (int i = 0; i < running.size(); i++) {
      Open piece = running.get(i);
      double stored = piece.storedShare();
      double share = Math.min(wanted.applyAsDouble(piece), left / (running.size() - i));
      double rows = stored == 1 ? pace.applyAsDouble(piece) : share / (1 - stored);
      double bought = Math.min(share, UNIT_ROWS - asked[piece.position()]);
      piece.storedLeft = Math.max(0, piece.storedLeft - rows * stored);
      piece.started = true;
      asked[piece.position()] += bought;
      left -= bought;
      if (bought > 0) {
        // Owners hedge the stragglers once they have little else to send.
        boolean hedged = (double) UNITS * UNIT_ROWS - askedRows < 3 * UNIT_ROWS;
        answeredAt[piece.position()] = now + (hedged ? TICKS_PER_SECOND : SLOWEST_ANSWER_TICKS);
      }
    }
    askedRows += QUOTA - left;
    return QUOTA - left;
  }

  private void save() {
    for (Open piece : List.copyOf(open)) {
      if (piece.isExhausted() && now >= answeredAt[piece.position()]) {
        open.remove(piece);
        List<Long> read = List.of(piece.unit.id());
        coverage.finish(
            new Piece("", read, 0, List.of(), List.of(), List.of(), 0, 0, Map.of(), false));
      }
    }
  }

  long replaysUnderWay() {
    return open.stream().filter(piece -> piece.line == Line.LOST && piece.hasTurn()).count();
  }

  boolean isDone() {
    return coverage.isComplete();
  }

  double askedRows() {
    return askedRows;
  }

  long durableRows() {
    return coverage.coveredRows();
  }

  /** The rows that have been asked about, and whose answers a piece has yet to look up. */
  double rowsToReplay() {
    return coverage.waitingRows() + open.stream().mapToDouble(piece -> piece.storedLeft).sum();
  }

  int pieces() {
    return coverage.finished().size();
  }
}
