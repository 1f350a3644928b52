package dev.lanternfish.scheduler.piece;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which of a stage's units are finished, which are being read, and which wait. Every unit is in at
 * most one finished piece. For one thread at a time.
 */
public final class Coverage {
  /** The units that wait form two lines, which no piece mixes. */
  public enum Line {
    /** Never dealt. Their calls are what fills the quota. */
    FRESH,
    /** Dealt before and lost. Most of their answers are stored, so they end soon if kept apart. */
    LOST
  }

  private final List<Unit> units;
  private final Map<Long, Unit> byId;
  private final BitSet covered = new BitSet();
  private final BitSet fresh = new BitSet();
  private final BitSet lost = new BitSet();
  private final int[] losses;

  /** By the position of their first units. */
  private final TreeMap<Integer, Piece> finished = new TreeMap<>();

  private final long rows;
  private long coveredRows;
  private long carriedRows;
  private long answers;
  private long waitingRows;

  /**
   * @param recorded by earlier runs, newest first. One is kept if all that it read is still to be
   *     read, and no newer piece has read any of it.
   * @param dealt how many units earlier runs had dealt
   */
  public Coverage(List<Unit> units, List<Piece> recorded, int dealt) {
    this.units = units;
    byId = Maps.uniqueIndex(units, Unit::id);
    losses = new int[units.size()];
    rows = units.stream().mapToLong(Unit::rows).sum();
    recorded.stream().filter(this::fits).forEachOrdered(this::finish);
    for (Unit unit : units) {
      if (!covered.get(unit.position())) {
        enqueue(unit, unit.position() < dealt ? lost : fresh);
      }
    }
  }

  private boolean fits(Piece piece) {
    return piece.units().stream()
        .allMatch(id -> byId.get(id) instanceof Unit unit && !covered.get(unit.position()));
  }

  private void enqueue(Unit unit, BitSet line) {
    line.set(unit.position());
    waitingRows += unit.rows();
  }

  private BitSet line(Line line) {
    return line == Line.FRESH ? fresh : lost;
  }

  /** The unit that {@link #take} would give. */
  public Optional<Unit> peek(Line line) {
    int first = line(line).nextSetBit(0);
    return first < 0 ? Optional.empty() : Optional.of(units.get(first));
  }

  public Unit take(Line line) {
    Unit unit = peek(line).orElseThrow();
    line(line).clear(unit.position());
    waitingRows -= unit.rows();
    return unit;
  }

  /** Takes back the units of a piece that will never finish. */
  public void giveBack(List<Unit> taken, Line line) {
    taken.forEach(unit -> enqueue(unit, line(line)));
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

  /** How many units have been dealt, in this run or before. */
  public int dealt() {
    return fresh.isEmpty() ? units.size() : fresh.nextSetBit(0);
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
    return waitingRows;
  }
}
