package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a transaction has done to one table, and what that relied on.
 *
 * @param before the table in the transaction's snapshot, or null if the transaction made it
 * @param after the table as the transaction has it, or null if it dropped it
 * @param removed the data files that it replaced
 * @param overtaken whether another has changed the table since the transaction first used it
 */
record TableChange(
    @Nullable TableEntry before,
    @Nullable TableEntry after,
    Reliance reliance,
    Absence absence,
    Set<String> removed,
    boolean overtaken) {
  /** What must not change before the commit. Each includes those above it. */
  enum Reliance {
    /** The table was only read. */
    NOTHING,
    /** Its name, its columns, and the files that were replaced. */
    SHAPE,
    /** Its rows: what removes or reshapes data must have seen all of it. */
    ROWS
  }

  /** Whether the rows to add were chosen by what the table lacks. */
  enum Absence {
    UNCHECKED,
    CHECKED,
    /** Checked, but the table changed before any row was added. */
    OUTDATED
  }

  static TableChange of(@Nullable TableEntry before, TableEntry after) {
    return new TableChange(before, after, Reliance.NOTHING, Absence.UNCHECKED, Set.of(), false);
  }

  /** A further step, which leaves the table as {@code next}. */
  TableChange then(@Nullable TableEntry next, Reliance needed, Set<String> replaced) {
    if (absence == Absence.OUTDATED || (overtaken && needed == Reliance.ROWS)) {
      throw ConflictException.on(requireNonNull(after).name());
    }
    return new TableChange(
        before,
        next,
        Comparators.max(reliance, needed),
        absence,
        replaced.isEmpty() ? removed : Sets.union(removed, replaced).immutableCopy(),
        overtaken);
  }

  TableChange withAbsenceChecked() {
    return new TableChange(before, after, reliance, Absence.CHECKED, removed, overtaken);
  }

  /** The same change on a newer version of the table, which it turns into {@code merged}. */
  TableChange movedTo(TableEntry newer, TableEntry merged) {
    boolean outdated = Objects.equals(before, after) && absence != Absence.UNCHECKED;
    return new TableChange(
        newer, merged, reliance, outdated ? Absence.OUTDATED : absence, removed, true);
  }
}
