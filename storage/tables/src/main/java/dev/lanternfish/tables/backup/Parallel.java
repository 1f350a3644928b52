package dev.lanternfish.tables.backup;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Works on enough files at once to hide a store's round trips, with some 200 MB of buffers. */
final class Parallel {
  private static final int FILES_AT_ONCE = 16;

  private Parallel() {}

  static <T, R> List<R> map(Collection<T> items, Function<T, R> work) {
    return items.stream().gather(Gatherers.mapConcurrent(FILES_AT_ONCE, work)).toList();
  }
}
