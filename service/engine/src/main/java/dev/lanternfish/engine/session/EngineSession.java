package dev.lanternfish.engine.session;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.engine.query.Caller;
import dev.lanternfish.engine.query.OutsideSnapshots;
import dev.lanternfish.engine.query.ResolvedNameLog;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.results.ResultCache;
import dev.lanternfish.expr.function.Signature;
import dev.lanternfish.pgwire.CancelKey;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Format;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.pgwire.RowShape;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.pgwire.Session.Status;
import dev.lanternfish.pgwire.SessionMemory;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.scheduler.TimeAccount;
import dev.lanternfish.scheduler.TimeAccount.Step;
import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TransactionStatement;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One client's session: its prepared statements, its portals and its transaction. */
final class EngineSession implements Session, Caller, TransactionBlock.Host {
  private final Services services;
  private final Login login;
  private final UserTurns.Line turns;
  private final Cancels cancels;
  private final Instant connected = Instant.now();
  private final Idleness idleness = new Idleness(this::terminate);
  private final TemporaryTables temporaries;
  private final CancelKey key;
  private final Client client;
  private final Runnable onClose;
  private final TransactionBlock transaction;
  private final Dispatcher dispatcher;
  private final PortalRunner runner;
  private final Registry<Prepared> statements;
  private final Registry<Portal> portals;
  private final SessionMemory.Charge runningScript;
  private final Map<String, ScanSource> files = new HashMap<>();
  private final PipelinedRead pipelined = new PipelinedRead();
  private Optional<TimeAccount> time = Optional.empty();
  private ResolvedNameLog meanings = new ResolvedNameLog();

  EngineSession(
      Services services,
      Jobs jobs,
      ResultCache results,
      Login login,
      UserTurns.Line turns,
      SessionSettings settings,
      CancelKey key,
      Client client,
      Runnable onClose) {
    this.services = services;
    this.login = login;
    this.turns = turns;
    cancels = new Cancels(client);
    temporaries = new TemporaryTables(key.processId());
    this.key = key;
    this.client = client;
    this.onClose = onClose;
    transaction = new TransactionBlock(services, this, login.user(), settings);
    runningScript = SessionMemory.OF_THIS_NODE.charge(login.user());
    dispatcher =
        new Dispatcher(new SessionCommands(this, transaction), transaction, jobs, results, client);
    runner = new PortalRunner(this, transaction, services.tracker(), client, dispatcher, cancels);
    statements =
        new Registry<>(
            "prepared statement",
            SqlState.INVALID_SQL_STATEMENT_NAME,
            SqlState.DUPLICATE_PREPARED_STATEMENT,
            SessionMemory.OF_THIS_NODE.charge(login.user()),
            _ -> {});
    portals =
        new Registry<>(
            "cursor",
            SqlState.INVALID_CURSOR_NAME,
            SqlState.DUPLICATE_CURSOR,
            SessionMemory.OF_THIS_NODE.charge(login.user()),
            runner::end);
  }

  @Override
  public void query(String sql) {
    query(sql, Long.MAX_VALUE, _ -> {}, _ -> {});
  }

  /** Runs a script, and stops each of its queries after so many rows. */
  void query(
      String sql,
      long maxRows,
      Consumer<TrackedStatement> afterEach,
      Consumer<TrackedStatement> onFailure) {
    requestBegun();
    statements.remove("");
    portals.remove("");
    List<ParsedStatement> script = SqlParser.parseScript(sql);
    long bytes = SessionMemory.OF_THIS_NODE.weigh(script.stream().mapToLong(Footprints::of).sum());
    try {
      runningScript.require(bytes);
      run(script, maxRows, afterEach, onFailure);
    } finally {
      runningScript.shrinkTo(0);
    }
  }

  private void run(
      List<ParsedStatement> script,
      long maxRows,
      Consumer<TrackedStatement> afterEach,
      Consumer<TrackedStatement> onFailure) {
    if (script.isEmpty()) {
      client.emptyQuery();
    }
    for (Iterator<ParsedStatement> rest = script.iterator(); rest.hasNext(); ) {
      var portal = new Portal(rest.next(), List.of(), null);
      try {
        attempt(
            portal.statement(),
            portal.text(),
            () -> runner.run(portal, maxRows, () -> !rest.hasNext()));
      } catch (RuntimeException e) {
        Optional.ofNullable(portal.tracked()).ifPresent(onFailure);
        throw e;
      }
      if (portal.statement() instanceof DataStatement.Changing write
          && write.returnsRows()
          && !portal.cursor().ended()) {
        // The write is whole, however few of its rows were taken.
        client.complete(portal.cursor().rows().tag());
      }
      runner.end(portal);
      afterEach.accept(requireNonNull(portal.tracked()));
    }
    runner.commitIfImplicit();
  }

  @Override
  public void prepare(String name, String sql, List<SqlType> declaredTypes) {
    requestBegun();
    List<ParsedStatement> script = SqlParser.parseScript(sql);
    if (script.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    if (script.isEmpty()) {
      var signature = new Signature(Dispatcher.textWhereUnknown(declaredTypes), Optional.empty());
      keep(name, new Prepared(sql, null, signature), null);
      return;
    }
    ParsedStatement statement = script.getFirst();
    boolean runsNext = client.executeFollows();
    Runnable describe =
        () ->
            keep(
                name,
                new Prepared(sql, statement, runner.describe(statement, declaredTypes, runsNext)),
                statement.statement());
    pipelined.parse(runsNext, () -> attempt(statement.statement(), statement.text(), describe));
  }

  private void keep(String name, Prepared prepared, @Nullable Statement statement) {
    statements.add(name, prepared, prepared.bytes(), endsTransaction(statement));
  }

  private static boolean endsTransaction(@Nullable Statement statement) {
    return statement instanceof TransactionStatement.Commit
        || statement instanceof TransactionStatement.Rollback;
  }

  @Override
  public Signature describeStatement(String name) {
    return statements.get(name).signature();
  }

  @Override
  public void bind(
      String portal, String statement, List<Expr.Constant> parameters, List<Format> formats) {
    requestBegun();
    Prepared prepared = statements.get(statement);
    RowShape shape =
        prepared.signature().columns().map(columns -> new RowShape(columns, formats)).orElse(null);
    var bound = new Portal(prepared.parsed(), parameters, shape);
    attempt(
        bound.statement(),
        bound.text(),
        () -> portals.add(portal, bound, bound.bytes(), endsTransaction(bound.statement())));
  }

  @Override
  public Optional<RowShape> describePortal(String name) {
    return portals.get(name).shape();
  }

  @Override
  public void execute(String name, long maxRows) {
    requestBegun();
    Portal portal = portals.get(name);
    BooleanSupplier isLast =
        () ->
            (portal.shape().isEmpty() || portal.statement() instanceof DataStatement.Changing)
                && client.syncFollows();
    Runnable run = () -> runner.run(portal, maxRows == 0 ? Long.MAX_VALUE : maxRows, isLast);
    pipelined.execute(() -> attempt(portal.statement(), portal.text(), run));
    runner.endEarlyStart();
    portal.forgetIfEnded();
    portals.shrink(name, portal.bytes());
  }

  @Override
  public void closeStatement(String name) {
    statements.remove(name);
  }

  @Override
  public void closePortal(String name) {
    portals.remove(name);
  }

  @Override
  public void sync() {
    pipelined.forget();
    idleness.end();
    runner.commitIfImplicit();
  }

  @Override
  public void requestAnswered() {
    cancels.requestAnswered();
    // Some drivers prepare with a Flush and no Sync, and then idle.
    if (transaction.hasOnlyDescribed() && portals.values().allMatch(Portal::isHeld)) {
      transaction.rollBack();
    }
    // A cursor WITH HOLD goes on running, so it holds what an open transaction would.
    if (transaction.isOpen() || portals.values().anyMatch(Portal::isHeldAndUnread)) {
      idleness.inTransaction(
          status() == Status.FAILED,
          settings().duration(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT));
    } else {
      idleness.outsideTransaction();
    }
  }

  private void requestBegun() {
    idleness.end();
    boolean isNew = !cancels.hasRequest();
    cancels.requestBegun();
    if (isNew) {
      restartTime();
      awaitTurn();
    }
  }

  private void awaitTurn() {
    try (var _ = spend(Step.TURN)) {
      turns.awaitTurn();
    }
  }

  void restartTime() {
    boolean wanted = settings().get(Setting.REPORT_TIME).equals("on");
    time = wanted ? Optional.of(new TimeAccount()) : Optional.empty();
  }

  /** For a statement that has ended. The next one's time begins here. */
  void reportTime() {
    time.ifPresent(account -> notice(Notice.of(account.toString())));
    restartTime();
  }

  @Override
  public Optional<TimeAccount> time() {
    return time;
  }

  @Override
  public void fail() {
    pipelined.forget();
    runner.endEarlyStart();
    transaction.fail();
  }

  @Override
  public void abandon() {
    cancels.abandon(
        new SqlException(
            SqlState.QUERY_CANCELED, "canceling statement because its connection closed"));
  }

  /** Stops what runs, tells the client why, and drops it. Any thread may call this. */
  void terminate(SqlException reason) {
    cancels.abandon(reason);
    client.disconnect(reason);
  }

  /** Drops the client once its request and its transaction have ended. Any thread may call this. */
  void endWhenIdle(SqlException reason) {
    idleness.whenIdle(() -> client.disconnectWhenAnswered(reason));
  }

  @Override
  public void close() {
    try {
      idleness.end();
      abandon();
      runner.endEarlyStart();
      statements.close(null);
      transaction.close();
      portals.close(null);
    } finally {
      onClose.run();
    }
  }

  @Override
  public CancelKey cancelKey() {
    return key;
  }

  @Override
  public Status status() {
    return transaction.status();
  }

  @Override
  public ZoneId timeZone() {
    return settings().timeZone();
  }

  @Override
  public Map<String, String> reportedSettings() {
    return Setting.REPORTED.stream().collect(Collectors.toMap(Setting::sqlName, settings()::get));
  }

  @Override
  public String loginName() {
    return login.user();
  }

  @Override
  public String role() {
    String role = settings().get(Setting.ROLE);
    return role.equals(Setting.NO_ROLE) ? loginName() : role;
  }

  @Override
  public int processId() {
    return key.processId();
  }

  @Override
  public Settings settings() {
    return transaction.settings();
  }

  @Override
  public Settings chosenSettings() {
    return transaction.allSettings().chosen();
  }

  @Override
  public void set(Setting setting, @Nullable String value, boolean local) {
    transaction.set(setting, value, local);
  }

  @Override
  public Instant now() {
    return transaction.started();
  }

  @Override
  public SqlTransaction work() {
    return transaction.snapshot().work();
  }

  @Override
  public CatalogView definitions() {
    return transaction.snapshot().definitions();
  }

  @Override
  public ResolvedNameLog meanings() {
    return meanings;
  }

  @Override
  public boolean hasFixedClock() {
    return transaction.hasFixedClock();
  }

  @Override
  public boolean renewSnapshot() {
    return transaction.renewSnapshot();
  }

  @Override
  public boolean hasFixedSnapshot() {
    return transaction.snapshot().isFixed();
  }

  @Override
  public Map<String, ScanSource> pinnedFiles() {
    return files;
  }

  @Override
  public Optional<OutsideSnapshots> keptSnapshots() {
    return transaction.snapshot().outside();
  }

  @Override
  public boolean isFresh() {
    return true;
  }

  @Override
  public void requireCommitted(String action) {
    transaction.requireCommitted(action);
  }

  @Override
  public void notice(Notice notice) {
    String least = settings().get(Setting.CLIENT_MIN_MESSAGES);
    if (!least.equals("error")
        && (!least.equals("warning") || notice.severity() == Notice.Severity.WARNING)) {
      client.notice(notice);
    }
  }

  @Override
  public void checkNotStopped() {
    cancels.checkNotStopped();
  }

  @Override
  public CatalogSnapshot newestCatalog() {
    if (pipelined.take()) {
      return services.catalog().cached();
    }
    CatalogSnapshot newest;
    try (var _ = spend(Step.CATALOG)) {
      newest = unlessCancelled(services.lostCommits()::settledSnapshot);
    }
    pipelined.noteRead();
    // All the statements that shared this read wake together.
    awaitTurn();
    return newest;
  }

  @Override
  public <T> T unlessCancelled(Supplier<T> step) {
    return cancels.await(CompletableFuture.supplyAsync(step, Thread::startVirtualThread));
  }

  @Override
  public void checkSession(CatalogView committed) {
    Optional<SqlException> refusal = login.refusal(committed).or(() -> temporaries.loss(committed));
    if (refusal.isPresent()) {
      terminate(refusal.get());
      throw refusal.get();
    }
  }

  @Override
  public void committed(CatalogView staged) {
    temporaries.remember(staged);
  }

  /** Fails unless a statement that began earlier is still allowed. */
  void checkMayResume(TrackedStatement tracked) {
    checkSession(new CatalogView(newestCatalog()));
    tracked.cancelUnlessAllowed(services.catalog()::cached);
    tracked.checkNotCancelled();
  }

  /** Whether the statement's Parse has just read the catalog for it. */
  boolean hasNewestCatalog() {
    return pipelined.isAtHand();
  }

  Login login() {
    return login;
  }

  Client client() {
    return client;
  }

  SessionInfo info() {
    Idleness.State state = idleness.state();
    return new SessionInfo(
        processId(),
        loginName(),
        client.address(),
        settings().get(Setting.APPLICATION_NAME),
        state.name(),
        state.since(),
        connected,
        services.coordinators().self().name());
  }

  @Override
  public long portalsMade() {
    return portals.added();
  }

  @Override
  public void closePortalsAfter(long made) {
    portals.removeAfter(made, Portal::isHeld);
  }

  @Override
  public void stopPortalsAfter(long made) {
    portals.valuesAfter(made).filter(portal -> !portal.isHeld()).forEach(runner::end);
  }

  @Override
  public void releaseSnapshot() {
    if (portals.values().allMatch(portal -> portal.isHeld() || !portal.isUnread())) {
      transaction.releaseSnapshot();
    }
  }

  @Override
  public void holdCursors() {
    portals.values().forEach(Portal::committed);
  }

  StatementScope startStatement(
      TrackedStatement tracked, List<Expr.Constant> parameters, ResolvedNameLog names) {
    names.startBinding();
    meanings = names;
    transaction.startStatement();
    files.clear();
    return new StatementScope(services, this, tracked, parameters);
  }

  private void attempt(@Nullable Statement statement, String text, Runnable step) {
    try {
      transaction.attempt(statement, step);
    } catch (SqlException e) {
      if (statement != null && e.state() == SqlState.IN_FAILED_SQL_TRANSACTION) {
        runner.recordRefusal(statement, text, e);
      }
      throw e;
    }
  }

  void checkNotCutOff() {
    services.coordinators().checkNotCutOff();
  }

  Registry<Prepared> statements() {
    return statements;
  }

  Registry<Portal> portals() {
    return portals;
  }

  UncommittedWrites writes() {
    return transaction.writes();
  }

  Cancels cancels() {
    return cancels;
  }

  PortalRunner runner() {
    return runner;
  }
}
