package dev.lanternfish.engine.activity;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.Coordinators;
import dev.lanternfish.engine.catalog.Principal;
import dev.lanternfish.net.Method;
import io.micrometer.core.instrument.Metrics;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's running and recent statements, and the way to every other's. Thread-safe. */
public final class Activities {
  /** Statements that called a model are kept apart, so that polling does not push them out. */
  private static final int HISTORY = 500;

  private static final Logger LOG = LoggerFactory.getLogger(Activities.class);
  private static final Method<Boolean, QueryInfo[]> LIST =
      new Method<>("queries.list", Boolean.class, QueryInfo[].class, Coordinators.TIMEOUT);
  private static final Method<Cancel, Outcome> CANCEL =
      new Method<>("queries.cancel", Cancel.class, Outcome.class, Coordinators.TIMEOUT);

  record Cancel(String id, Principal by) {}

  enum Outcome {
    CANCELLED,
    ALREADY_ENDED,
    DENIED,
    UNKNOWN
  }

  private final Coordinators coordinators;
  private final DailyLimits limits;
  private final Set<Activity> running = ConcurrentHashMap.newKeySet();
  private final Queue<QueryInfo> paid = EvictingQueue.create(HISTORY);
  private final Queue<QueryInfo> free = EvictingQueue.create(HISTORY);

  public Activities(Coordinators coordinators, DailyLimits limits) {
    this.coordinators = coordinators;
    this.limits = limits;
    coordinators.answer(LIST, this::listLocal);
    coordinators.answer(CANCEL, this::cancelLocal);
    Metrics.gaugeCollectionSize("lanternfish.statements.running", List.of(), running);
  }

  /** Lists a statement. Those that are not listed can still be ended. */
  public void begin(Activity activity) {
    running.add(activity);
  }

  /** Stops whatever the statement still runs. Returns false if it had already ended. */
  public boolean end(Activity activity, @Nullable SqlException error) {
    if (!activity.end(error)) {
      return false;
    }
    limits.settle(activity);
    if (error != null && error.state() == SqlState.INTERNAL_ERROR) {
      LOG.error("Statement {} hit an internal error", activity.id(), error);
    }
    if (running.contains(activity)) {
      remember(activity);
    }
    return true;
  }

  /** Keeps the figures and lets go of the plan, whose constants may be large. */
  private void remember(Activity activity) {
    QueryInfo ended = activity.info(coordinators.self().name(), true);
    synchronized (this) {
      running.remove(activity);
      (ended.sites().isEmpty() ? free : paid).add(ended);
    }
    String state = ended.state().name().toLowerCase(Locale.ROOT);
    Metrics.counter("lanternfish.statements", "state", state).increment();
    if (!ended.sites().isEmpty()) {
      String code = ended.failure() == null ? "" : " with " + ended.failure().state().code();
      LOG.info(
          "Statement {} of {} {}{}: {}",
          ended.id(),
          ended.user(),
          state,
          code,
          ended.progress().calls());
    }
  }

  /** The statements of all coordinators that the user may see, oldest first. */
  public List<QueryInfo> list(Principal viewer, boolean withPlans) {
    // The runs of a job share an id, and the latest stands for them all.
    Map<String, QueryInfo> latest = new LinkedHashMap<>();
    coordinators.askAll(LIST, withPlans).stream()
        .flatMap(Arrays::stream)
        .filter(query -> viewer.oversees(query.user()))
        .sorted(Comparator.comparing(QueryInfo::started))
        .forEach(query -> latest.put(query.id(), query));
    return List.copyOf(latest.values());
  }

  /** Cancels a statement on any coordinator. Returns false if it had already ended. */
  public boolean cancel(String id, Principal by) {
    return switch (coordinators.askAll(CANCEL, new Cancel(id, by)).stream()
        .min(Comparator.naturalOrder())
        .orElse(Outcome.UNKNOWN)) {
      case CANCELLED -> true;
      case ALREADY_ENDED -> false;
      case DENIED ->
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied: only an administrator may cancel another user's statement");
      case UNKNOWN ->
          throw new SqlException(SqlState.UNDEFINED_OBJECT, "query \"" + id + "\" does not exist");
    };
  }

  private QueryInfo[] listLocal(boolean withPlans) {
    List<QueryInfo> ended;
    List<Activity> live;
    synchronized (this) {
      ended = ImmutableList.copyOf(Iterables.concat(paid, free));
      live = List.copyOf(running);
    }
    return Stream.concat(
            ended.stream().map(query -> withPlans ? query : query.withoutPlan()),
            live.stream().map(activity -> activity.info(coordinators.self().name(), withPlans)))
        .toArray(QueryInfo[]::new);
  }

  private Outcome cancelLocal(Cancel request) {
    for (Activity activity : running) {
      if (activity.id().equals(request.id()) && request.by().oversees(activity.user())) {
        activity.cancel(Activity.cancelledByUser());
        return Outcome.CANCELLED;
      }
    }
    return Arrays.stream(listLocal(false))
        .filter(query -> query.id().equals(request.id()))
        .map(query -> request.by().oversees(query.user()) ? Outcome.ALREADY_ENDED : Outcome.DENIED)
        .findFirst()
        .orElse(Outcome.UNKNOWN);
  }
}
