package dev.lanternfish.engine.session;

import static java.util.Objects.requireNonNull;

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
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.pgwire.StaleStatementException;
import dev.lanternfish.pgwire.WireTypes;
import dev.lanternfish.scheduler.TimeAccount.Step;
import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.SessionStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TransactionStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import io.trino.spi.Page;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs a session's portals, one at a time, and keeps each one's record. */
final class PortalRunner {
  private final EngineSession session;
  private final TransactionBlock transaction;
  private final StatementTracker tracker;
  private final Client client;
  private final Dispatcher dispatcher;
  private final Cancels cancels;
  private final EarlyStart early;
  private volatile boolean listing = true;

  PortalRunner(
      EngineSession session,
      TransactionBlock transaction,
      StatementTracker tracker,
      Client client,
      Dispatcher dispatcher,
      Cancels cancels) {
    this.cancels = cancels;
    this.transaction = transaction;
    this.session = session;
    this.tracker = tracker;
    this.client = client;
    this.dispatcher = dispatcher;
    early = new EarlyStart(tracker);
  }

  /**
   * @param maxRows {@code Long.MAX_VALUE} for all
   * @param isLast whether a transaction outside BEGIN commits before the client hears of the end
   */
  void run(Portal portal, long maxRows, BooleanSupplier isLast) {
    Statement statement = portal.statement();
    boolean resumed = portal.tracked() != null;
    if (statement == null && resumed) {
      client.complete(portal.cursor().rows().tag().formatted(0));
      return;
    }
    if (statement == null) {
      client.emptyQuery();
      return;
    }
    TrackedStatement tracked =
        resumed ? requireNonNull(portal.tracked()) : begin(portal, statement);
    cancels.setCurrent(tracked);
    Optional<String> tag;
    try (var _ = new Watch(tracked, session.settings(), this::sendAtOnce)) {
      cancels.checkNotStopped();
      if (resumed) {
        session.checkMayResume(tracked);
      } else if (listing && !(statement instanceof TransactionStatement)) {
        session.checkNotCutOff();
      }
      if (!(statement instanceof TransactionStatement)) {
        openBoundQueries();
      }
      transaction.beginToRun(statement);
      var names = new ResolvedNameLog();
      tag = persist(tracked, () -> attempt(portal, names, resumed, maxRows, isLast));
      if (tag.isPresent()) {
        end(portal);
      }
      // The steps of a view's work would say something of rows that the user may not read.
      if (tracked.hidesRows()) {
        session.restartTime();
      } else if (tag.isPresent()) {
        session.reportTime();
      }
    } catch (RuntimeException | Error e) {
      fail(portal, e);
      throw e;
    } finally {
      cancels.setCurrent(null);
    }
    tag.ifPresentOrElse(client::complete, client::suspend);
  }

  /** Commits the transaction, unless it is inside BEGIN. */
  void commitIfImplicit() {
    if (transaction.isOpen() && transaction.status() == Session.Status.IDLE) {
      var tracked = new TrackedStatement(session.loginName(), "");
      cancels.setCurrent(tracked);
      try {
        persist(
            tracked,
            () -> {
              transaction.commitIfImplicit();
              return true;
            });
      } finally {
        cancels.setCurrent(null);
        tracker.end(tracked, null);
      }
    }
  }

  private Optional<String> attempt(
      Portal portal, ResolvedNameLog names, boolean resumed, long maxRows, BooleanSupplier isLast) {
    Statement statement = requireNonNull(portal.statement());
    TrackedStatement tracked = requireNonNull(portal.tracked());
    boolean described = portal.shape().isPresent();
    Result result = resumed ? portal.cursor().rows() : open(portal, statement, names, maxRows);
    if (!described) {
      portal.shape().ifPresent(client::describe);
    }
    Optional<String> tag =
        switch (result) {
          case Result.Command command -> Optional.of(command.tag());
          case Result.Rows _ ->
              new RowSender(client, transaction).send(portal, tracked, maxRows, isLast);
        };
    transaction.snapshot().chargeHeldRows();
    if (tag.isPresent() && isLast.getAsBoolean()) {
      transaction.commitIfImplicit();
    } else if (tag.isPresent()) {
      transaction
          .rerun()
          .add(
              new Rerun.Told(
                  statement,
                  portal.parameters(),
                  names,
                  transaction.allSettings(),
                  tag.get(),
                  tracked.id(),
                  portal.text(),
                  new AtomicReference<>(tracked.progress().calls())),
              portal.bytes());
    }
    return tag;
  }

  private <T> T persist(TrackedStatement tracked, Supplier<T> step) {
    return transaction
        .rerun()
        .persist(
            tracked,
            step,
            transaction::restart,
            told -> transaction.withSettings(told.settings(), () -> repeat(tracked, told)));
  }

  /** Runs an earlier statement again, under its own id, budget, timeout and record. */
  private String repeat(TrackedStatement waiting, Rerun.Told told) {
    var tracked =
        new TrackedStatement(
            told.id(),
            session.loginName(),
            null,
            told.text(),
            Progress.NONE.withSpending(requireNonNull(told.spent().get())));
    follow(tracked, told.statement(), Dispatcher.isListed(told.statement()));
    waiting.standFor(tracked);
    Future<?> timeout = tracked.cancelAfter(session.settings().duration(Setting.STATEMENT_TIMEOUT));
    cancels.setCurrent(tracked);
    try {
      StatementScope scope = session.startStatement(tracked, told.parameters(), told.names());
      return ((Result.Command) dispatcher.run(scope, told.statement(), Long.MAX_VALUE)).tag();
    } catch (RuntimeException | Error e) {
      tracker.end(tracked, SqlException.from(e));
      throw e;
    } finally {
      timeout.cancel(false);
      cancels.setCurrent(waiting);
      waiting.reportProgressOf(waiting::progress);
      tracker.end(tracked, null);
      told.spent().set(tracked.progress().calls());
    }
  }

  /**
   * This can wait for the store, so a cancel or a timeout meanwhile fails it.
   *
   * @param runsNext whether an Execute has already arrived
   */
  Session.Signature describe(
      ParsedStatement parsed, List<SqlType> declaredTypes, boolean runsNext) {
    Statement statement = parsed.statement();
    var tracked = new TrackedStatement(session.loginName(), parsed.text());
    Future<?> timeout = tracked.cancelAfter(session.settings().duration(Setting.STATEMENT_TIMEOUT));
    cancels.setCurrent(tracked);
    try {
      Session.Signature signature =
          persist(
              tracked,
              () -> {
                StatementScope scope = start(tracked, statement, List.of(), new ResolvedNameLog());
                transaction
                    .snapshot()
                    .preview(
                        scope,
                        statement,
                        (binder, query) -> binder.describe(query, declaredTypes),
                        needs -> {
                          if (runsNext) {
                            TrackedStatement run = begin(statement, parsed.text());
                            early.keep(statement, run);
                            run.expectNeeds(needs);
                          }
                        });
                return dispatcher.describe(scope, statement, declaredTypes);
              });
      cancels.checkNotStopped();
      return signature;
    } catch (SqlException e) {
      // It will never run, so this is its record.
      early
          .take(statement)
          .ifPresentOrElse(run -> tracker.end(run, e), () -> follow(tracked, statement, false));
      tracker.end(tracked, e);
      throw e;
    } finally {
      timeout.cancel(false);
      cancels.setCurrent(null);
      tracker.end(tracked, null);
    }
  }

  /** Binds and plans a cursor's query, which runs as its rows are fetched. */
  void declare(Portal portal, DataStatement.Query query) {
    begin(portal, query);
    try {
      open(portal, query, new ResolvedNameLog(), 1);
    } catch (RuntimeException | Error e) {
      fail(portal, e);
      throw e;
    }
  }

  /**
   * A portal reads what there was at its Bind. It is planned only once another statement is about
   * to run, since the plan is better for knowing the first Execute's limit.
   */
  private void openBoundQueries() {
    for (Portal bound : session.portals().values().toList()) {
      if (bound.tracked() == null && bound.statement() instanceof DataStatement.Query query) {
        transaction.rerun().giveUp();
        declare(bound, query);
      }
    }
  }

  /** The next rows of a declared cursor, on behalf of the running FETCH. */
  RowStream fetch(Portal portal, long count) {
    Cursor cursor = portal.cursor();
    TrackedStatement tracked = requireNonNull(portal.tracked());
    cancels.current().standFor(tracked);
    session.checkMayResume(tracked);
    RowStream rows = cursor.take(count);
    return () -> {
      try {
        Page page = rows.next();
        if (page != null) {
          tracked.countRows(page.getPositionCount());
        } else if (cursor.ended()) {
          end(portal);
        }
        return page;
      } catch (RuntimeException e) {
        fail(portal, e);
        throw e;
      }
    };
  }

  /** Stops whatever the portal still runs. */
  void end(Portal portal) {
    TrackedStatement tracked = portal.tracked();
    if (tracked != null
        && tracker.end(tracked, cancels.abandoned())
        && cancels.abandoned() == null) {
      tracked.progress().remarks().forEach(session::notice);
      try (var _ = session.spend(Step.AUDIT)) {
        awaitRecord(tracked);
      }
    }
  }

  /** Comes before the client hears of the end. */
  private void awaitRecord(TrackedStatement tracked) {
    if (!tracker.awaitRecord(tracked)) {
      session.notice(
          Notice.warning(
              SqlState.WARNING, "the store has not yet taken this statement's audit record"));
    }
  }

  /** See {@link Cancels#giveUpIfCutOffLonger}. */
  void giveUpIfCutOffLonger(long cutAtNanos, SqlException reason) {
    if (listing) {
      cancels.giveUpIfCutOffLonger(cutAtNanos, reason);
    }
  }

  private StatementScope start(
      TrackedStatement tracked,
      Statement statement,
      List<Expr.Constant> parameters,
      ResolvedNameLog names) {
    StatementScope scope = session.startStatement(tracked, parameters, names);
    if ((statement instanceof DataStatement.Query
            || statement instanceof UtilityStatement.CancelQuery)
        && Monitoring.isStoreSilent(scope, statement)) {
      transaction.snapshot().skipStoreIf(() -> Monitoring.needsNoStore(scope, statement));
    }
    return scope;
  }

  void stopListing() {
    listing = false;
  }

  private TrackedStatement begin(Portal portal, Statement statement) {
    TrackedStatement tracked = begin(statement, portal.text());
    portal.start(tracked);
    return tracked;
  }

  private TrackedStatement begin(Statement statement, String text) {
    if (early.take(statement).orElse(null) instanceof TrackedStatement begun) {
      return begun;
    }
    var tracked = new TrackedStatement(session.loginName(), text);
    if (isRecorded(statement)) {
      follow(tracked, statement, Dispatcher.isListed(statement));
    }
    return tracked;
  }

  /** The Execute that had arrived has run, or will be skipped. */
  void endEarlyStart() {
    early.abandon();
  }

  /** For a statement that was not let begin. */
  void recordRefusal(Statement statement, String text, SqlException reason) {
    if (isRecorded(statement)) {
      var tracked = new TrackedStatement(session.loginName(), text);
      follow(tracked, statement, false);
      tracker.end(tracked, reason);
    }
  }

  private static boolean isRecorded(Statement statement) {
    return !(statement instanceof SessionStatement || statement instanceof TransactionStatement);
  }

  private void follow(TrackedStatement tracked, Statement statement, boolean listed) {
    if (listing) {
      var origin =
          new Origin(
              statement instanceof AccessStatement
                  ? AuditRecord.Event.GRANT
                  : AuditRecord.Event.STATEMENT,
              client.address(),
              session.settings().get(Setting.QUERY_TAG),
              listed,
              tracked.progress().calls());
      if (Dispatcher.needsCommit(statement)) {
        transaction.writes().begin(tracked, origin);
      } else {
        tracker.begin(tracked, origin);
      }
    }
  }

  private Result open(Portal portal, Statement statement, ResolvedNameLog names, long maxRows) {
    StatementScope scope =
        start(requireNonNull(portal.tracked()), statement, portal.parameters(), names);
    if (!session.hasNewestCatalog()) {
      transaction
          .snapshot()
          .preview(
              scope,
              statement,
              (binder, query) -> binder.bind(query, portal.parameters()),
              scope.tracked()::expectNeeds);
    }
    Result result = dispatcher.run(scope, statement, maxRows);
    if (result instanceof Result.Rows rows) {
      if (portal.shape().filter(told -> !sameColumns(told.columns(), rows.columns())).isPresent()) {
        throw new StaleStatementException();
      }
      portal.open(rows);
    }
    return result;
  }

  private static boolean sameColumns(List<Column> told, List<Column> actual) {
    return Lists.transform(told, PortalRunner::asDescribed)
        .equals(Lists.transform(actual, PortalRunner::asDescribed));
  }

  /** Drivers keep all of this, and round values to the scale that they were told. */
  private static List<Object> asDescribed(Column column) {
    return List.of(column.name(), column.type().oid(), WireTypes.modifier(column.type()));
  }

  private void fail(Portal portal, Throwable failure) {
    portal.discardRows();
    TrackedStatement tracked = requireNonNull(portal.tracked());
    if (tracker.end(tracked, SqlException.from(failure)) && cancels.abandoned() == null) {
      awaitRecord(tracked);
    }
  }

  private void sendAtOnce(Notice notice) {
    session.notice(notice);
    client.flush();
  }
}
