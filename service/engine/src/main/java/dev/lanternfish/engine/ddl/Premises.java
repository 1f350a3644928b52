package dev.lanternfish.engine.ddl;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.tables.ConflictException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A command decides on its snapshot, and may commit much later. What it decided by is read again on
 * each newer catalog, and a difference is a conflict.
 */
final class Premises {
  private Premises() {}

  /**
   * @param what completes "another transaction changed"
   */
  @CanIgnoreReturnValue
  static <T> T rely(Work work, String what, Function<Draft, T> reading) {
    T seen = reading.apply(work.catalog());
    work.require(
        newer -> {
          if (!reading.apply(newer).equals(seen)) {
            throw new ConflictException("another transaction changed " + what);
          }
        });
    return seen;
  }

  /** Chooses relations, and relies on only which ones they are. */
  static List<RelationEntry> choose(
      Work work, String what, Function<Draft, List<RelationEntry>> choice) {
    rely(
        work,
        what,
        choice.andThen(
            chosen -> chosen.stream().map(RelationEntry::oid).collect(Collectors.toSet())));
    return choice.apply(work.catalog());
  }
}
