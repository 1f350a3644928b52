package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Holds up a table's other commits for a moment, so that one which they keep overtaking can catch
 * up. No result rests on it, so a clock may end it. See journal/commit-turns.md.
 *
 * @param holder tells one commit from all others
 * @param sparesAppends whether only the commits that remove rows must wait
 */
record CommitTurn(String holder, Instant from, Instant until, boolean sparesAppends) {
  private static final Duration PAUSE = Duration.ofMillis(100);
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

  /** Repeats a commit until it no longer has to wait. A pause may throw. */
  static CatalogSnapshot await(Supplier<CatalogSnapshot> commit, Consumer<Duration> pause) {
    while (true) {
      try {
        return commit.get();
      } catch (NotYet _) {
        pause.accept(PAUSE);
      }
    }
  }

  static boolean isHeld(CatalogSnapshot catalog, TableName table, String holder) {
    return catalog
        .get(key(table), CommitTurn.class)
        .filter(it -> it.holder.equals(holder))
        .isPresent();
  }

  static void requireFree(
      CatalogSnapshot catalog, TableName table, String holder, boolean removesRows) {
    Instant now = Instant.now();
    if (catalog.get(key(table), CommitTurn.class).orElse(null) instanceof CommitTurn turn
        && !turn.holder.equals(holder)
        && (removesRows || !turn.sparesAppends)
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
