package dev.lanternfish.tables;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/**
 * A {@link CommitTurn} that is taken before the work, for a rewrite that updates keep overtaking.
 * Commits that remove rows of its tables wait for it, and appends go on. Always close it.
 */
public final class Reservation implements AutoCloseable {
  /** It is renewed while it is open, so a lost coordinator holds up writers for only so long. */
  private static final Duration TERM = Duration.ofSeconds(10);

  final String holder = UUID.randomUUID().toString();

  private final Catalog catalog;
  private final List<TableName> tables;
  private final CountDownLatch closed = new CountDownLatch(1);

  private Reservation(Catalog catalog, Set<TableName> tables) {
    this.catalog = catalog;
    this.tables = List.copyOf(tables);
  }

  /**
   * Takes all the tables at once. Blocks while another has a turn on any.
   *
   * @param longest after which it lapses, so that two which wait for each other go on
   * @param pause waits, and may throw
   */
  public static Reservation take(
      Catalog catalog, Set<TableName> tables, Duration longest, Consumer<Duration> pause) {
    var reservation = new Reservation(catalog, tables);
    try {
      var _ = CommitTurn.await(() -> catalog.commit(reservation::takeOn), pause);
    } catch (SqlException e) {
      // That doubt is about the turn, and not about any write of the client's.
      if (e.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        throw e;
      }
    }
    Instant end = Instant.now().plus(longest);
    Thread.ofVirtual().name("reservation").start(() -> reservation.keepUntil(end));
    return reservation;
  }

  private Change takeOn(CatalogSnapshot newest) {
    tables.forEach(table -> CommitTurn.requireFree(newest, table, holder, true));
    return until(Instant.now().plus(TERM));
  }

  private Change until(Instant end) {
    return new CommitTurn(holder, Instant.now(), end, true).on(tables);
  }

  private void keepUntil(Instant end) {
    try {
      while (!Uninterruptibles.awaitUninterruptibly(closed, TERM.dividedBy(3))
          && Instant.now().isBefore(end)) {
        catalog.commit(
            newest ->
                tables.stream().allMatch(table -> CommitTurn.isHeld(newest, table, holder))
                    ? until(Comparators.min(end, Instant.now().plus(TERM)))
                    : Change.NONE);
      }
      if (tables.stream().anyMatch(table -> CommitTurn.isHeld(catalog.cached(), table, holder))) {
        catalog.commit(newest -> CommitTurn.release(newest, holder));
      }
    } catch (SqlException _) {
      // It lapses by itself.
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
