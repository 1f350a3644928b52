package dev.lanternfish.engine.session;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.Coordinators;
import dev.lanternfish.engine.Services;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.catalog.RoleEntry;
import dev.lanternfish.engine.catalog.SchemaEntry;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.net.Method;
import dev.lanternfish.pgwire.CancelKey;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Session;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's sessions, and the way to signal any coordinator's. Thread-safe. */
public final class Sessions {
  private static final Logger LOG = LoggerFactory.getLogger(Sessions.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** About a second, counted in polls so that it stretches when the node is starved. */
  private static final int OVERTAKING_POLLS = 50;

  private static final Duration OVERTAKING_POLL = Duration.ofMillis(20);

  private static final Method<CancelKey, Boolean> CANCEL =
      new Method<>("sessions.cancel", CancelKey.class, Boolean.class, Coordinators.TIMEOUT);
  private static final Method<Boolean, int[]> LIST =
      new Method<>("sessions.list", Boolean.class, int[].class, Coordinators.TIMEOUT);

  private final Services services;
  private final Jobs jobs;
  private final Map<Integer, EngineSession> open = new ConcurrentHashMap<>();

  public Sessions(Services services, Jobs jobs) {
    this.services = services;
    this.jobs = jobs;
    services.coordinators().answer(CANCEL, this::cancelLocal);
    services.coordinators().answer(LIST, _ -> Ints.toArray(open.keySet()));
    services.coordinators().answer(BackendSignal.METHOD, this::signalLocal);
  }

  public Session open(String user, Map<String, String> startup, Client client) {
    return create(user, startup, client);
  }

  /** A session whose statements stay out of system.queries. */
  public Session openUnlisted(String user, Client client) {
    EngineSession session = create(user, Map.of(), client);
    session.runner().stopListing();
    return session;
  }

  private EngineSession create(String user, Map<String, String> startup, Client client) {
    RoleEntry role = new Draft(services.catalog().cached()).require(Keyspace.ROLES, user);
    SessionSettings settings = SessionSettings.atLogin(role, startup);
    // Drawn at random, so that coordinators need not agree on the numbers.
    int processId = RANDOM.nextInt(1, Integer.MAX_VALUE);
    var key = new CancelKey(processId, RANDOM.nextInt());
    var session = new EngineSession(services, jobs, settings, key, client, () -> closed(processId));
    if (open.putIfAbsent(processId, session) != null || hasTemporaryRelations(processId)) {
      open.remove(processId, session);
      return create(user, startup, client);
    }
    return session;
  }

  /** A load balancer may send the request to any coordinator, so it is passed on. */
  public void cancel(CancelKey key) {
    if (!cancelLocal(key)) {
      services.coordinators().askAll(CANCEL, key);
    }
  }

  /** Drops the temporary relations of the sessions that died with their coordinator. */
  public void dropOrphanedRelations() {
    Set<String> schemas =
        new Draft(services.catalog().snapshot())
            .list(Keyspace.RELATIONS).stream()
                .filter(RelationEntry::temporary)
                .map(RelationEntry::schema)
                .collect(Collectors.toCollection(HashSet::new));
    List<int[]> answers = services.coordinators().askAll(LIST, true);
    if (answers.size() == services.coordinators().peers().size()) {
      answers.stream()
          .flatMapToInt(Arrays::stream)
          .mapToObj(SchemaEntry::temporary)
          .forEach(schemas::remove);
      schemas.forEach(this::dropContents);
    }
  }

  private boolean cancelLocal(CancelKey key) {
    EngineSession session = open.get(key.processId());
    if (session == null || !session.cancelKey().equals(key)) {
      return false;
    }
    // On a busy node a cancel can overtake its statement. A client waits for the cancel to end
    // before it sends another statement, so one that begins meanwhile is the one that was meant.
    for (int i = 0; i < OVERTAKING_POLLS && !session.runner().hasRequest(); i++) {
      Uninterruptibles.sleepUninterruptibly(OVERTAKING_POLL);
    }
    session.runner().cancel(Activity.cancelledByUser());
    return true;
  }

  private boolean signalLocal(BackendSignal signal) {
    EngineSession session = open.get(signal.processId());
    if (session == null || !signal.sender().oversees(session.user())) {
      return false;
    }
    if (signal.terminate()) {
      session.terminate();
    } else {
      session.runner().cancel(Activity.cancelledByUser());
    }
    return true;
  }

  private void closed(int processId) {
    open.remove(processId);
    if (hasTemporaryRelations(processId)) {
      dropContents(SchemaEntry.temporary(processId));
    }
  }

  private boolean hasTemporaryRelations(int processId) {
    return !new Draft(services.catalog().cached())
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
