package dev.lanternfish.scheduler.piece;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which of a stage's units are finished, which are being read, and which wait. Every unit is in at
 * most one finished piece. For one thread at a time.
 */
public final class Coverage {
  /** The units that wait form three lines, which no piece mixes. A unit only ever moves down. */
  public enum Line {
    /** None of their rows has been asked about. Their calls are what fills the quota. */
    FRESH,
    /** Their piece was lost while it asked. Some of their rows need new calls. */
    HALF_ASKED,
    /** Any other whose piece was lost. Their answers are stored, so they end soon if kept apart. */
    LOST;

    public boolean precedes(Line other) {
      return compareTo(other) < 0;
    }
  }

  private final List<Unit> units;
  private final Map<Long, Unit> byId;
  private final BitSet covered = new BitSet();
  private final Map<Line, BitSet> waiting = Maps.toMap(List.of(Line.values()), _ -> new BitSet());
  private final Map<Line, Long> waitingRows = new EnumMap<>(Line.class);
  private final int[] losses;

  /** By the position of their first units. */
  private final TreeMap<Integer, Piece> finished = new TreeMap<>();

  private final long rows;
  private long coveredRows;
  private long carriedRows;
  private long answers;

  /**
   * @param recorded by earlier runs, newest first. One is kept if all that it read is still to be
   *     read, and no newer piece has read any of it.
   * @param begun as the last run saw it
   */
  public Coverage(List<Unit> units, List<Piece> recorded, Begun begun) {
    this.units = units;
    byId = Maps.uniqueIndex(units, Unit::id);
    losses = new int[units.size()];
    rows = units.stream().mapToLong(Unit::rows).sum();
    recorded.stream().filter(this::fits).forEachOrdered(this::finish);
    Line[] lines = begun.lines(units.size());
    for (Unit unit : units) {
      if (!covered.get(unit.position())) {
        enqueue(unit, lines[unit.position()]);
      }
    }
  }

  private boolean fits(Piece piece) {
    return piece.units().stream()
        .allMatch(id -> byId.get(id) instanceof Unit unit && !covered.get(unit.position()));
  }

  private void enqueue(Unit unit, Line line) {
    line(line).set(unit.position());
    waitingRows.merge(line, unit.rows(), Long::sum);
  }

  private BitSet line(Line line) {
    return requireNonNull(waiting.get(line));
  }

  /** The unit that {@link #take} would give. */
  public Optional<Unit> peek(Line line) {
    int first = line(line).nextSetBit(0);
    return first < 0 ? Optional.empty() : Optional.of(units.get(first));
  }

  public Unit take(Line line) {
    Unit unit = peek(line).orElseThrow();
    line(line).clear(unit.position());
    waitingRows.merge(line, -unit.rows(), Long::sum);
    return unit;
  }

  /** Takes back the units of a piece that will never finish. */
  public void giveBack(List<Unit> taken, Line line) {
    taken.forEach(unit -> enqueue(unit, line));
  }

  /** Counts a loss against each unit, and returns the most that any of them has had. */
  public int blame(List<Unit> taken) {
    return taken.stream().mapToInt(unit -> ++losses[unit.position()]).max().orElse(0);
  }

  public void finish(Piece piece) {
    Preconditions.checkState(fits(piece), "two pieces have read the same rows");
    int first = Integer.MAX_VALUE;
    for (long id : piece.units()) {
      Unit unit = requireNonNull(byId.get(id));
      covered.set(unit.position());
      coveredRows += unit.rows();
      carriedRows += piece.wasCarriedOver() ? unit.rows() : 0;
      first = Math.min(first, unit.position());
    }
    finished.put(first, piece);
    answers += piece.wasCarriedOver() ? 0 : piece.answers();
  }

  public boolean isComplete() {
    return covered.cardinality() == units.size();
  }

  /** In the order of their units. */
  public Collection<Piece> finished() {
    return finished.values();
  }

  /** Those whose first unit comes before a position, in that order. */
  public Collection<Piece> finishedBefore(int position) {
    return finished.headMap(position).values();
  }

  /** The position of the first unit that no finished piece has read. */
  public int firstUncovered() {
    return covered.nextClearBit(0);
  }

  /**
   * For the next run, in case this one ends now. It may not find the latest finished pieces.
   *
   * @param open the units of the open pieces, by the line that they would go back to
   */
  public Begun begun(Multimap<Line, Unit> open) {
    BitSet halfAsked = (BitSet) line(Line.HALF_ASKED).clone();
    open.get(Line.HALF_ASKED).forEach(unit -> halfAsked.set(unit.position()));
    BitSet lost = (BitSet) line(Line.LOST).clone();
    open.get(Line.LOST).forEach(unit -> lost.set(unit.position()));
    // Under a LIMIT, no lost unit may come after a fresh one.
    lost.or(covered.get(0, peek(Line.FRESH).map(Unit::position).orElse(units.size())));
    return Begun.of(halfAsked, lost);
  }

  public long rows() {
    return rows;
  }

  public long coveredRows() {
    return coveredRows;
  }

  /** The covered rows whose pieces an earlier statement made. */
  public long carriedRows() {
    return carriedRows;
  }

  /** Those of the finished pieces that this statement made. */
  public long answers() {
    return answers;
  }

  public long waitingRows() {
    return waitingRows.values().stream().mapToLong(Long::longValue).sum();
  }

  public long waitingRows(Line line) {
    return waitingRows.getOrDefault(line, 0L);
  }
}
