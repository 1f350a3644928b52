package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.lanternfish.tables.commit.Absence;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a transaction has done to one table, and what that relied on.
 *
 * @param before the table in the transaction's snapshot, or null if the transaction made it
 * @param after the table as the transaction has it, or null if it dropped it
 * @param removed the data files that it replaced, or deleted rows from
 * @param overtaken whether another has changed the table since the transaction first used it
 * @param forgets whether its manifests must not list the files that were removed
 */
record TableChange(
    @Nullable TableEntry before,
    @Nullable TableEntry after,
    Reliance reliance,
    Absence absence,
    Set<String> removed,
    boolean overtaken,
    boolean forgets) {
  /** What must not change before the commit. Each includes those above it. */
  enum Reliance {
    /** The table was only read. */
    NOTHING,
    /** Its name, its columns, and the files that were replaced. */
    SHAPE,
    /** Its rows: what removes or reshapes data must have seen all of it. */
    ROWS
  }

  static TableChange of(@Nullable TableEntry before, TableEntry after) {
    return new TableChange(
        before, after, Reliance.NOTHING, Absence.UNCHECKED, Set.of(), false, false);
  }

  /** A further step, which leaves the table as {@code next}. */
  TableChange then(@Nullable TableEntry next, Reliance needed, Set<String> replaced) {
    if (absence.outdated() || (overtaken && needed == Reliance.ROWS)) {
      throw ConflictException.on(requireNonNull(after).name());
    }
    return new TableChange(
        before,
        next,
        Comparators.max(reliance, needed),
        absence,
        replaced.isEmpty() ? removed : Sets.union(removed, replaced).immutableCopy(),
        overtaken,
        forgets);
  }

  TableChange with(Absence changed) {
    return new TableChange(before, after, reliance, changed, removed, overtaken, forgets);
  }

  TableChange forgetting() {
    return new TableChange(before, after, reliance, absence, removed, overtaken, true);
  }

  /** The same change on a newer version of the table, which it turns into {@code merged}. */
  TableChange movedTo(TableEntry newer, TableEntry merged) {
    return new TableChange(newer, merged, reliance, absence.overtaken(), removed, true, forgets);
  }

  /** The same, for a version that has the same rows in other files. */
  TableChange movedOverMerges(TableEntry newer, @Nullable TableEntry merged) {
    return new TableChange(newer, merged, reliance, absence, removed, overtaken, forgets);
  }

  TableChange removing(Set<String> more) {
    Set<String> all = Sets.union(removed, more).immutableCopy();
    return new TableChange(before, after, reliance, absence, all, overtaken, forgets);
  }
}
