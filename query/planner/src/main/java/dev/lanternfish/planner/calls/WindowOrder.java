package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * An order in which a window can read its rows, as close to a wanted one as may be.
 *
 * @param keptKeys how many of the wanted order's keys its results then follow
 */
record WindowOrder(List<Ordering> keys, int keptKeys) {
  private static final Set<String> RISING = Set.of("row_number", "rank", "dense_rank");

  static WindowOrder of(Rel.Window window, List<Ordering> wanted) {
    List<Ordering> keys =
        new ArrayList<>(
            wanted.stream().takeWhile(key -> window.partitionBy().contains(key.value())).toList());
    int kept = keys.size();
    List<Term> placed = keys.stream().map(Ordering::value).toList();
    window.partitionBy().stream()
        .filter(key -> !placed.contains(key))
        .forEach(key -> keys.add(Ordering.ascending(key)));
    boolean partitionsPlaced = keys.size() == kept;
    keys.addAll(window.orderBy());
    if (partitionsPlaced && kept < wanted.size() && rises(wanted.get(kept), window)) {
      return new WindowOrder(keys, kept + 1);
    }
    while (kept < Math.min(keys.size(), wanted.size()) && keys.get(kept).equals(wanted.get(kept))) {
      kept++;
    }
    return new WindowOrder(keys, kept);
  }

  private static boolean rises(Ordering key, Rel.Window window) {
    return !key.descending()
        && window.calls().stream()
            .anyMatch(
                call -> call.variable().equals(key.value()) && RISING.contains(call.function()));
  }

  /** Whether a row's value is known long before its partition ends. */
  static boolean needsOnlyNearRows(Rel.Window window, Rel.WindowValue call) {
    return switch (call.function()) {
      case "row_number", "rank", "dense_rank", "lag", "lead" -> true;
      case "ntile", "percent_rank", "cume_dist" -> false;
      default ->
          call.frame().unit() == Window.Unit.ROWS
              ? call.frame().end().kind() != Window.BoundKind.UNBOUNDED_FOLLOWING
              : call.frame().end().kind() == Window.BoundKind.CURRENT_ROW
                  && !window.orderBy().isEmpty();
    };
  }
}
