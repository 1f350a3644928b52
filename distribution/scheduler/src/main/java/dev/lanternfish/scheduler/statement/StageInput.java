package dev.lanternfish.scheduler.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.StageKey;
import dev.lanternfish.scheduler.piece.Unit;
import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a stage reads, once those before it have finished, and the units that it falls into. */
final class StageInput {
  private static final int RANGES_PER_FILE = 32;
  private static final int LEAST_RANGE_ROWS = 256;
  private static final int MOST_RANGE_ROWS = 16_384;

  final Fragment fragment;
  final StageShape shape;
  final String key;
  final List<Unit> units = new ArrayList<>();
  final int buckets;

  /** The splits of its scan. */
  final List<Split> scanned;

  /** By identity, since a fragment may read a shared one twice. */
  private final Set<RemoteSource> divided = Sets.newIdentityHashSet();

  private @Nullable SortedRanges ranges;

  /** The files of each RemoteSource, or none for the one that is dealt out. */
  private final List<List<Split>> shared = new ArrayList<>();

  /** By the position of their units. */
  private final List<Split> dealt = new ArrayList<>();

  /**
   * @param outputs gives the pieces of an earlier fragment
   */
  StageInput(
      ScheduledStatement statement,
      Fragment fragment,
      IntFunction<Collection<Piece>> outputs,
      int buckets) {
    this.fragment = fragment;
    this.buckets = buckets;
    shape = StageShape.of(statement.plan, fragment);
    divided.addAll(StageShape.dividedInputs(statement.plan, fragment));
    scanned = statement.splits(fragment);
    long dividedRows = scanned.stream().mapToLong(Split::rows).sum();
    for (RemoteSource source : fragment.remoteSources()) {
      List<Piece> pieces =
          source.fragments().stream().flatMap(id -> outputs.apply(id).stream()).toList();
      List<Split> files = pieces.stream().flatMap(piece -> piece.files().stream()).toList();
      ranges = shape == StageShape.KEY_RANGES ? new SortedRanges(source, pieces) : null;
      dividedRows += divided.contains(source) ? files.stream().mapToLong(Split::rows).sum() : 0;
      shared.add(isDealt(source) ? List.of() : files);
      if (isDealt(source)) {
        files.forEach(this::addRanges);
      }
    }
    if (shape.dealsSplits()) {
      dealt.addAll(scanned);
      addUnitsOfSplits();
    } else {
      int count = ranges != null ? ranges.count() : shape == StageShape.BUCKETS ? buckets : 1;
      for (int position = 0; position < count; position++) {
        units.add(new Unit(position, position, Math.max(1, dividedRows / count)));
      }
    }
    List<List<Split>> readByAll = new ArrayList<>(shared);
    readByAll.add(shape.dealsSplits() ? List.of() : scanned);
    key = StageKey.of(fragment, readByAll, buckets, statement.context.now());
  }

  private boolean isDealt(RemoteSource source) {
    return shape.dealsSplits() && divided.contains(source);
  }

  /** The ranges depend on the file alone, so they are the same in every run. */
  private void addRanges(Split file) {
    long most = shape == StageShape.RANGES ? SplitRequest.PIECE_ROWS : MOST_RANGE_ROWS;
    long wanted = Math.clamp(file.rows() / RANGES_PER_FILE, LEAST_RANGE_ROWS, most);
    long step = Math.ceilDiv(file.rows(), Math.ceilDiv(file.rows(), wanted));
    for (long start = 0; start < file.rows(); start += step) {
      long rows = Math.min(step, file.rows() - start);
      dealt.add(new Split(file.file(), start, rows, rows, List.of()));
    }
  }

  /** A file may be read twice, as when a UNION ALL has one shared input in two branches. */
  private void addUnitsOfSplits() {
    Multiset<Long> seen = HashMultiset.create();
    for (Split split : dealt) {
      long id = StageKey.unitId(split);
      units.add(new Unit(id + seen.add(id, 1), units.size(), Math.max(1, split.rows())));
    }
  }

  /** The splits that a piece is to ask for in order to read a unit. */
  List<Split> splits(Unit unit) {
    return shape.dealsSplits() ? List.of(dealt.get(unit.position())) : scanned;
  }

  /** For a piece that starts with these units. */
  List<PieceSpec.Input> inputs(List<Unit> first) {
    if (ranges != null) {
      return List.of(ranges.input(first.getFirst().position()));
    }
    List<PieceSpec.Input> inputs = new ArrayList<>();
    for (RemoteSource source : fragment.remoteSources()) {
      List<Split> files = shared.get(inputs.size());
      inputs.add(
          shape == StageShape.BUCKETS && divided.contains(source)
              ? new PieceSpec.Input(files, first.getFirst().position(), first.getLast().position())
              : PieceSpec.Input.allBucketsOf(isDealt(source) ? null : files));
    }
    return inputs;
  }
}
