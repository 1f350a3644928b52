package dev.lanternfish.engine.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import com.google.common.collect.Lists;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.activity.Origin;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.activity.StatementTracker;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.audit.AuditRecord;
import dev.lanternfish.engine.query.ResolvedNameLog;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.RowStream;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.pgwire.RowShape;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.pgwire.StaleStatementException;
import dev.lanternfish.pgwire.WireTypes;
import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.SessionStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TransactionStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import io.trino.spi.Page;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
