package dev.lanternfish.engine.session;

import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.RowStream;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.RowShape;
import dev.lanternfish.sql.statement.DataStatement;
import io.trino.spi.Page;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Sends a portal's rows to its client. */
record RowSender(Client client, TransactionBlock transaction) {
  private static final long MAX_HELD_BYTES = 1 << 20;

  /** Returns the tag, or nothing if the row limit was reached. */
  Optional<String> send(
      Portal portal, TrackedStatement tracked, long maxRows, BooleanSupplier isLast) {
    Cursor cursor = portal.cursor();
    RowShape shape = portal.shape().orElseThrow();
    ZoneId timeZone = transaction.settings().timeZone();
    RowStream rows = cursor.take(maxRows);
    boolean returning = portal.statement() instanceof DataStatement.Changing;
    if (returning) {
      rows = afterCommit(rows, shape, isLast);
    }
    long sent = 0;
    for (Page page = rows.next(); page != null; page = rows.next()) {
      client.rows(shape, page, timeZone);
      // The next page may be waiting for a model.
      client.flush();
      sent += page.getPositionCount();
      tracked.countRows(returning ? 0 : page.getPositionCount());
    }
    return cursor.ended() ? Optional.of(cursor.rows().tag().formatted(sent)) : Optional.empty();
  }

  /**
   * Holds back the rows of RETURNING, if they are few, so that a conflict can still be run again.
   * The write is whole before its first row, so rows beyond the client's limit do not matter.
   */
  private RowStream afterCommit(RowStream rows, RowShape shape, BooleanSupplier isLast) {
    Deque<Page> held = new ArrayDeque<>();
    long bytes = 0;
    while (bytes < MAX_HELD_BYTES && rows.next() instanceof Page page) {
      held.add(page);
      bytes += page.getSizeInBytes();
    }
    if (bytes < MAX_HELD_BYTES && isLast.getAsBoolean()) {
      // A client takes an error to mean that nothing changed, so none may follow the commit.
      client.checkRows(shape, held, transaction.settings().timeZone());
      transaction.commitIfImplicit();
    } else {
      transaction.rerun().giveUp();
    }
    return () -> held.isEmpty() ? rows.next() : held.remove();
  }
}
