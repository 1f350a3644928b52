package dev.lanternfish.scheduler.statement;

import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableWrite;
import java.util.List;

/** How a fragment's work can be divided into pieces that need nothing from each other. */
enum StageShape {
  /** Any rows of its scan, or of its one spread input, may go together. */
  ANY_ROWS,
  /** It asks about each row of an ordered input. Each range is a piece, so the order is kept. */
  RANGES,
  /** A LIMIT stops its calls. Each piece reads a run of rows, and together they give the first. */
  LIMITED,

  /** It merges sorted rows, and a piece takes a range of their keys. */
  KEY_RANGES,

  /** Its inputs are hashed alike, and a piece reads the same buckets of each. */
  BUCKETS,
  /** It needs all its input at once. */
  WHOLE;

  static StageShape of(DistributedPlan plan, Fragment fragment) {
    if (LimitedDealing.fits(fragment)) {
      return LIMITED;
    }
    List<RemoteSource> divided = dividedInputs(plan, fragment);
    if (fragment.placement() != Fragment.Placement.WORKERS) {
      if (SortedRanges.fit(plan, fragment)) {
        return KEY_RANGES;
      }
      return asksInOrder(fragment) ? RANGES : WHOLE;
    }
    if (fragment.scan().isPresent() || divided.isEmpty()) {
      return fragment.scan().isPresent() && divided.isEmpty() ? ANY_ROWS : WHOLE;
    }
    if (divided.stream().allMatch(source -> isSent(plan, source, Partitioning.Kind.HASH))) {
      return BUCKETS;
    }
    return divided.size() == 1 && isSent(plan, divided.getFirst(), Partitioning.Kind.SPREAD)
        ? ANY_ROWS
        : WHOLE;
  }

  /** Those of which not every task gets all. */
  static List<RemoteSource> dividedInputs(DistributedPlan plan, Fragment fragment) {
    if (LimitedDealing.fits(fragment)) {
      return fragment.scan().isPresent() ? List.of() : fragment.remoteSources().subList(0, 1);
    }
    return fragment.remoteSources().stream()
        .filter(source -> !isSent(plan, source, Partitioning.Kind.BROADCAST))
        .toList();
  }

  /** Whether its units are ranges of rows, which pieces ask for one by one. */
  boolean dealsSplits() {
    return this == ANY_ROWS || this == RANGES || this == LIMITED;
  }

  /** Whether a piece's rows may reach its calls in any order. */
  boolean ignoresOrder(Fragment fragment) {
    return this == ANY_ROWS
        && fragment
            .root()
            .descendants()
            .allMatch(
                node ->
                    switch (node) {
                      case ModelCall call -> !call.keepOrder() && call.pace() == Pace.NONE;
                      case Scan _, RemoteSource _, Filter _, Project _, Join _, TableWrite _ ->
                          true;
                      default -> false;
                    });
  }

  private static boolean isSent(DistributedPlan plan, RemoteSource source, Partitioning.Kind kind) {
    return source.fragments().stream()
        .allMatch(id -> plan.fragments().get(id).output().kind() == kind);
  }

  private static boolean asksInOrder(Fragment fragment) {
    return fragment.placement() == Fragment.Placement.SINGLE
        && fragment.has(ModelCall.class)
        && fragment
            .root()
            .descendants()
            .allMatch(
                node ->
                    node instanceof RemoteSource source
                        ? source.mergeKeys().isEmpty()
                        : node instanceof ModelCall
                            || node instanceof Project
                            || node instanceof Filter);
  }
}
