package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Holds up a table's other commits for a moment, so that one which they keep overtaking can catch
 * up. No result rests on it, so a clock may end it. See journal/commit-turns.md.
 *
 * @param holder tells one commit from all others
 */
record CommitTurn(String holder, Instant from, Instant until) {
  private static final String PREFIX = "commit-turn/";

  /** Beyond this, a turn that has not begun is from a clock that was ahead. */
  private static final Duration CLOCK_SKEW = Duration.ofMinutes(1);

  /** A commit must wait for another writer. Nothing of it is lost. */
  static final class NotYet extends SqlException {
    NotYet() {
      super(SqlState.SERIALIZATION_FAILURE, "another writer is about to commit");
    }
  }

  Change on(List<TableName> tables) {
    return tables.stream()
        .map(table -> Change.NONE.put(key(table), this))
        .reduce(Change.NONE, Change::and);
  }

  static void requireFree(CatalogSnapshot catalog, TableName table, String holder) {
    Instant now = Instant.now();
    if (catalog.get(key(table), CommitTurn.class).orElse(null) instanceof CommitTurn turn
        && !turn.holder.equals(holder)
        && now.isAfter(turn.from.minus(CLOCK_SKEW))
        && now.isBefore(turn.until)) {
      throw new NotYet();
    }
  }

  /** Also removes those that lost coordinators have left. */
  static Change release(CatalogSnapshot catalog, String holder) {
    return catalog.list(PREFIX, CommitTurn.class).entrySet().stream()
        .filter(
            turn ->
                turn.getValue().holder.equals(holder)
                    || turn.getValue().until.isBefore(Instant.now()))
        .map(turn -> Change.NONE.delete(PREFIX + turn.getKey()))
        .reduce(Change.NONE, Change::and);
  }

  private static String key(TableName table) {
    return PREFIX + TableEntry.key(table);
  }
}
