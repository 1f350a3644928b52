package dev.lanternfish.engine.ddl;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.tables.ConflictException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A command decides on its snapshot, and may commit much later. What it decided by is read again on
 * each newer catalog, and a difference is a conflict.
 */
public final class Premises {
  private Premises() {}

  /**
   * @param what completes "another transaction changed"
   */
  @CanIgnoreReturnValue
  public static <T> T rely(SqlTransaction work, String what, Function<CatalogView, T> reading) {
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
  public static List<RelationEntry> choose(
      SqlTransaction work, String what, Function<CatalogView, List<RelationEntry>> choice) {
    rely(
        work,
        what,
        choice.andThen(
            chosen -> chosen.stream().map(RelationEntry::oid).collect(Collectors.toSet())));
    return choice.apply(work.catalog());
  }
}
