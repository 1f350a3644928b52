package dev.lanternfish.engine.session;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.cluster.protocol.Timing;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.results.ResultCache;
import dev.lanternfish.net.Method;
import dev.lanternfish.pgwire.CancelKey;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.PgServer;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's sessions, and the way to signal any coordinator's. Thread-safe. */
public final class Sessions {
  private static final Logger LOG = LoggerFactory.getLogger(Sessions.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Others leave these connections to administrators, and one user takes at most half. */
  private static final int RESERVED_CONNECTIONS = 20;

  private static final Method<CancelKey, Boolean> CANCEL =
      new Method<>("sessions.cancel", CancelKey.class, Boolean.class, Coordinators.TIMEOUT);

  private final Services services;
  private final UserTurns turns = new UserTurns();
  private final Jobs jobs;
  private final ResultCache results;
  private final Map<Integer, EngineSession> open = new ConcurrentHashMap<>();

  /** The temporary schemas that had no session at the last clean-up, nor at any look since. */
  private final Set<String> unclaimed = ConcurrentHashMap.newKeySet();

  /** When this coordinator last heard a leader, if it is cut off. */
  private long cutAtNanos = System.nanoTime();

  private boolean stopping;
  private final CountDownLatch allEnded = new CountDownLatch(1);

  public Sessions(Services services, Jobs jobs, ResultCache results) {
    this.results = results;
    this.services = services;
    this.jobs = jobs;
    services.coordinators().answer(CANCEL, this::cancelLocal);
    services
        .coordinators()
        .answer(
            SessionInfo.LIST,
            _ -> open.values().stream().map(EngineSession::info).toArray(SessionInfo[]::new));
    services.coordinators().answer(BackendSignal.METHOD, this::signalLocal);
    OpenTransactions.share(services.tables(), services.coordinators());
  }

  public void awaitLoginTurn() {
    turns.awaitLoginTurn();
  }

  public Session open(String user, Map<String, String> startup, Client client) {
    return create(user, startup, client);
  }

  public LocalSession openLocal(String user, String address) {
    var client = new CollectingClient(address);
    Map<String, String> startup = Map.of("application_name", "console", "progress_interval", "0");
    return new LocalSession(create(user, startup, client), client);
  }

  /** A session for polling, which leaves no record. */
  public LocalSession openUnlisted(String user) {
    var client = new CollectingClient("");
    Map<String, String> startup =
        Map.of("application_name", "console poll", "statement_timeout", "20s", "TimeZone", "UTC");
    EngineSession session = create(user, startup, client);
    session.runner().stopListing();
    return new LocalSession(session, client);
  }

  private synchronized EngineSession create(
      String user, Map<String, String> startup, Client client) {
    if (stopping) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the coordinator is shutting down");
    }
    var catalog = new CatalogView(services.catalog().cached());
    RoleEntry role = catalog.require(Keyspace.ROLES, user);
    var login = Login.of(role);
    requireRoom(login);
    SessionSettings settings = SessionSettings.atLogin(catalog, role, startup);
    // Drawn at random, so that coordinators need not agree on the numbers.
    int processId = RANDOM.nextInt(1, Integer.MAX_VALUE);
    var key = new CancelKey(processId, RANDOM.nextInt());
    var session =
        new EngineSession(
            services,
            jobs,
            results,
            login,
            turns.of(login.user()),
            settings,
            key,
            client,
            () -> closed(processId));
    if (open.putIfAbsent(processId, session) != null || hasTemporaryRelations(processId)) {
      open.remove(processId, session);
      return create(user, startup, client);
    }
    return session;
  }

  private void requireRoom(Login login) {
    if (login.administrator()) {
      return;
    }
    if (open.size() >= PgServer.MAX_CONNECTIONS - RESERVED_CONNECTIONS) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "the remaining connections are reserved for administrators");
    }
    if (open.values().stream().filter(other -> other.login().equals(login)).count()
        >= PgServer.MAX_CONNECTIONS / 2) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "too many connections for role \"" + login.user() + "\"");
    }
  }

  /** While this coordinator is cut off, fails the statements that have waited long enough. */
  public void giveUpIfCutOff() {
    Coordinators coordinators = services.coordinators();
    coordinators.callsStopped().ifPresent(services.tracker()::cancelCalling);
    if (!coordinators.isCutOff()) {
      cutAtNanos = System.nanoTime() - Timing.SILENCE;
      return;
    }
    SqlException reason = coordinators.cutOff();
    open.values().forEach(session -> session.runner().giveUpIfCutOffLonger(cutAtNanos, reason));
  }

  /** Ends the sessions of the users who were dropped, or may no longer log in. */
  public void endRevoked(Supplier<CatalogSnapshot> newest) {
    List<EngineSession> sessions = List.copyOf(open.values());
    var catalog = new CatalogView(newest.get());
    sessions.stream()
        .collect(Collectors.groupingBy(EngineSession::login))
        .forEach(
            (login, theirs) ->
                login
                    .refusal(catalog)
                    .ifPresent(reason -> theirs.forEach(session -> session.terminate(reason))));
  }

  /** Opens no more from now on. */
  public void terminateAll(SqlException reason) {
    refuseNew();
    open.values().forEach(session -> session.terminate(reason));
  }

  /** Opens no more, and ends each session once its request and its transaction have ended. */
  public void drain(SqlException reason) {
    refuseNew();
    open.values().forEach(session -> session.endWhenIdle(reason));
  }

  public boolean isEmpty() {
    return open.isEmpty();
  }

  private synchronized void refuseNew() {
    stopping = true;
    noteIfAllEnded();
  }

  private synchronized void noteIfAllEnded() {
    if (stopping && open.isEmpty()) {
      allEnded.countDown();
    }
  }

  /** After {@link #terminateAll}. False if a session is still open after that time. */
  public boolean awaitEnd(Duration time) {
    return Uninterruptibles.awaitUninterruptibly(allEnded, time);
  }

  /** A load balancer may send the request to any coordinator, so it is passed on. */
  public void cancel(CancelKey key) {
    if (!cancelLocal(key)) {
      services.coordinators().askAll(CANCEL, key);
    }
  }

  /**
   * Drops the temporary relations of the sessions that died with their coordinator. One that is
   * merely paused is missing too, so they must have had no session ever since the last call.
   */
  public void dropOrphanedRelations() {
    Set<String> schemas =
        new CatalogView(services.catalog().snapshot())
            .list(Keyspace.RELATIONS).stream()
                .filter(RelationEntry::temporary)
                .map(RelationEntry::schema)
                .collect(Collectors.toCollection(HashSet::new));
    schemas.removeAll(claimedSchemas());
    unclaimed.retainAll(schemas);
    unclaimed.forEach(this::dropContents);
    unclaimed.addAll(schemas);
  }

  /** Spares the temporary relations of the sessions that have come back. */
  public void noteClaims() {
    if (!unclaimed.isEmpty()) {
      unclaimed.removeAll(claimedSchemas());
    }
  }

  private Set<String> claimedSchemas() {
    return services.coordinators().askEvery(SessionInfo.LIST, true).stream()
        .flatMap(Arrays::stream)
        .map(session -> SchemaEntry.temporary(session.processId()))
        .collect(Collectors.toSet());
  }

  private boolean cancelLocal(CancelKey key) {
    EngineSession session = open.get(key.processId());
    if (session == null || !session.cancelKey().equals(key)) {
      return false;
    }
    session.cancels().cancelRequest(TrackedStatement.cancelledByUser());
    return true;
  }

  private boolean signalLocal(BackendSignal signal) {
    EngineSession session = open.get(signal.processId());
    if (session == null || !signal.sender().oversees(session.loginName())) {
      return false;
    }
    if (signal.terminate()) {
      session.terminate(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
    } else {
      session.cancels().cancel(TrackedStatement.cancelledByUser());
    }
    return true;
  }

  private void closed(int processId) {
    open.remove(processId);
    noteIfAllEnded();
    if (hasTemporaryRelations(processId)) {
      dropContents(SchemaEntry.temporary(processId));
    }
  }

  private boolean hasTemporaryRelations(int processId) {
    return !new CatalogView(services.catalog().cached())
        .list(Keyspace.RELATIONS, SchemaEntry.temporary(processId))
        .isEmpty();
  }

  private void dropContents(String schema) {
    try (var work = services.begin()) {
      RelationCommands.dropContents(work, schema);
      work.commit(_ -> {});
    } catch (SqlException e) {
      LOG.warn("The relations in {} will be dropped later: {}", schema, e.getMessage());
    }
  }
}
