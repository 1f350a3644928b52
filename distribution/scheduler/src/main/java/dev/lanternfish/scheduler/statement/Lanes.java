package dev.lanternfish.scheduler.statement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.piece.Coverage;
import dev.lanternfish.scheduler.piece.Coverage.Line;
import dev.lanternfish.scheduler.piece.Unit;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides on which workers a stage's next pieces start. A worker has one lane for new calls and one
 * for {@link Line#LOST lost} units, so that neither waits behind the other. In a stage that calls
 * models, a lane holds one piece that asks and the next, which reads ahead. See
 * journal/durable-pieces.md.
 */
final class Lanes<P extends Lanes.Occupant> {
  /** An open piece that has rows left to start. One that only waits for stragglers has no lane. */
  interface Occupant {
    Peer node();

    Line line();

    /** That of its first unit. */
    int position();

    long rows();

    /** Whether it may be given more units. */
    boolean isFed();
  }

  interface Opener<P> {
    /** Whether the first unit of a line may be dealt now. */
    boolean mayDeal(Line line);

    /** Opens a piece with that unit, behind those that are in its lane. */
    P open(Peer node, Line line, List<P> lane);
  }

  enum Kind {
    WITHOUT_CALLS,
    /** Its pieces wait for their stragglers in their lanes. */
    CALLS,
    /** Its pieces read ahead, in any order. */
    CALLS_AHEAD,
    /** The same under a LIMIT, so a later piece may be waiting for an earlier one. */
    CALLS_IN_ORDER
  }

  /** The backlog of a replay that has no new calls to make room for. */
  private static final double ALONE = Double.POSITIVE_INFINITY;

  private final Kind kind;
  private final Coverage coverage;
  private final WorkerCount breadth;
  private final ReplayPace pace;

  Lanes(Kind kind, Coverage coverage, WorkerCount breadth, long now) {
    this.kind = kind;
    this.coverage = coverage;
    this.breadth = breadth;
    pace = new ReplayPace(breadth.rowsPerSecond(), now);
  }

  /**
   * Opens the pieces that have both a unit and a lane.
   *
   * @param nodes in the order in which they get new calls
   */
  void fill(List<P> occupants, List<Peer> nodes, Opener<P> opener, long now) {
    ListMultimap<Peer, P> asking = lanes(occupants, false);
    for (Peer node : withRoom(nodes, asking, Set.of(), askingWidth(asking))) {
      Line line = nextToAsk(asking, asking.get(node).size());
      if (opener.mayDeal(line)) {
        asking.put(node, opener.open(node, line, asking.get(node)));
      }
    }
    ListMultimap<Peer, P> replaying = lanes(occupants, true);
    double backlog = replayBacklog(asking, nodes.size());
    for (Peer node : withRoom(nodes, replaying, asking.keySet(), replayWidth(backlog))) {
      if (!opener.mayDeal(Line.LOST) || (backlog != ALONE && !pace.tryStart(now, backlog))) {
        return;
      }
      replaying.put(node, opener.open(node, Line.LOST, replaying.get(node)));
    }
  }

  private ListMultimap<Peer, P> lanes(List<P> occupants, boolean lost) {
    int end =
        kind == Kind.CALLS_IN_ORDER
            ? coverage.peek(lost ? Line.LOST : Line.FRESH).map(Unit::position).orElse(0)
            : Integer.MAX_VALUE;
    return occupants.stream()
        .filter(piece -> (piece.line() == Line.LOST) == lost && piece.position() < end)
        .collect(Multimaps.toMultimap(Occupant::node, piece -> piece, ArrayListMultimap::create));
  }

  /** A half-asked unit gives its lane fewer new calls, so more lanes are needed. */
  private int askingWidth(ListMultimap<Peer, P> asking) {
    boolean recovers =
        coverage.waitingRows(Line.HALF_ASKED) > 0
            || asking.values().stream().anyMatch(piece -> piece.line() == Line.HALF_ASKED);
    return recovers ? Math.max(breadth.tasks(), 2 * breadth.first()) : breadth.tasks();
  }

  /**
   * The workers whose lanes can take a piece. Empty lanes come first, and among them those of the
   * workers that are not busy. Lanes beyond the width get no more pieces.
   */
  private List<Peer> withRoom(
      List<Peer> nodes, ListMultimap<Peer, P> lanes, Set<Peer> busy, int width) {
    Stream<Peer> empty =
        nodes.stream()
            .filter(node -> !lanes.containsKey(node))
            .sorted(Comparator.comparing(busy::contains))
            .limit(Math.max(0, width - lanes.keySet().size()));
    Stream<Peer> behindOne =
        nodes.stream()
            .filter(lanes::containsKey)
            .limit(kind == Kind.WITHOUT_CALLS ? 0 : width)
            .filter(node -> lanes.get(node).size() == 1 && !lanes.get(node).getFirst().isFed());
    return Stream.concat(empty, behindOne).toList();
  }

  /**
   * Half-asked units come first, or each fault would leave more of them and fewer fresh ones. But
   * most of their answers may be stored, so some pieces beside them are fresh and fill the quota.
   *
   * @param place that of the new piece in its lane
   */
  private Line nextToAsk(ListMultimap<Peer, P> asking, int place) {
    if (coverage.waitingRows(Line.HALF_ASKED) == 0) {
      return Line.FRESH;
    }
    List<P> beside =
        Multimaps.asMap(asking).values().stream()
            .filter(lane -> lane.size() > place)
            .map(lane -> lane.get(place))
            .toList();
    long fresh = beside.stream().filter(piece -> piece.line() == Line.FRESH).count();
    boolean tooFew = 2 * fresh < beside.size() && fresh < breadth.first();
    return tooFew && coverage.waitingRows(Line.FRESH) > 0 ? Line.FRESH : Line.HALF_ASKED;
  }

  /** The rows to replay for each that can still fill the quota. */
  private double replayBacklog(ListMultimap<Peer, P> asking, int workers) {
    long lostRows = coverage.waitingRows(Line.LOST);
    long undealtRows = coverage.waitingRows() - lostRows;
    if (kind != Kind.CALLS_AHEAD
        || (undealtRows == 0 && 2 * asking.keySet().size() < Math.min(breadth.first(), workers))) {
      return ALONE;
    }
    long askingRows = asking.values().stream().mapToLong(Occupant::rows).sum();
    return lostRows / (undealtRows + askingRows / 2.0);
  }

  /**
   * Owners look calls up in turn, so if they cannot keep the pace, each replay that piles up delays
   * the new calls. Without those, any number of workers may replay.
   */
  private int replayWidth(double backlog) {
    if (backlog == ALONE) {
      return kind == Kind.CALLS_AHEAD ? Integer.MAX_VALUE : breadth.tasks();
    }
    return backlog > 1 ? breadth.first() : breadth.first() / 2;
  }
}
