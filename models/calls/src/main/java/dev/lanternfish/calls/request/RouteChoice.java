package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import dev.lanternfish.calls.request.RouteQueue.Role;
import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.Health;
import dev.lanternfish.calls.spending.QuotaUse;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of a site's routes may take the calls that they share. No call is given to a route
 * in advance: each takes the next one when it has a permit, so their quotas add up whatever their
 * limits and latencies.
 */
final class RouteChoice implements Siblings<RouteQueue> {
  private static final Logger LOG = LoggerFactory.getLogger(RouteChoice.class);

  /** Every statement passes over a gateway that is down, and one warning a minute is enough. */
  private static final Cache<String, Boolean> LOGGED =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  /** Permits are paced, so a call waits this long for a cheaper route that is out of them. */
  private static final long WAIT_FOR_PERMIT = MILLISECONDS.toNanos(100);

  /** And this long for one that something else holds up, such as a connection. */
  private static final long WAIT_FOR_OTHER = MILLISECONDS.toNanos(750);

  private final List<RouteQueue> routes = new ArrayList<>();
  private final SiteTally tally;
  private final BooleanSupplier isSmall;

  /**
   * @param isSmall whether the site's calls are still so few that their latency is what counts
   */
  RouteChoice(SiteTally tally, BooleanSupplier isSmall) {
    this.isSmall = isSmall;
    this.tally = tally;
  }

  /** With those that have left the pool and still have requests open. */
  List<RouteQueue> all() {
    return routes;
  }

  @Nullable RouteQueue through(String gateway) {
    return routes.stream()
        .filter(route -> route.gateway().equals(gateway))
        .min(Comparator.comparing(route -> route.role == Role.DROPPED))
        .orElse(null);
  }

  /** Takes up the pool as it is now. A gateway whose options have changed gets a new queue. */
  void follow(List<Route> pool, Function<Route, RouteQueue> open, long now) {
    routes.forEach(route -> route.role = Role.DROPPED);
    for (Route wanted : pool) {
      RouteQueue route =
          routes.stream().filter(each -> takes(each.model, wanted)).findAny().orElse(null);
      if (route == null) {
        route = open.apply(wanted);
        routes.add(route);
      }
      route.role = wanted.fallback() ? Role.FALLBACK : Role.MAIN;
    }
    review(now);
  }

  private static boolean takes(Model model, Route route) {
    return model.gateway().endpoint().equals(route.gateway().endpoint())
        && model.remoteName().equals(route.remoteName())
        && model.prices().equals(route.prices());
  }

  /** Passes over the routes that do not work, unless none does. */
  void review(long now) {
    for (RouteQueue route : List.copyOf(routes)) {
      if (route.role == Role.DROPPED && route.isIdle()) {
        route.close(_ -> null);
        routes.remove(route);
      }
    }
    List<RouteQueue> eligible = eligible(now);
    List<RouteQueue> usable = withoutThoseThatFailEveryRow(eligible);
    boolean anyWorks = usable.stream().anyMatch(route -> route.works(now));
    for (RouteQueue route : routes) {
      route.inUse = usable.contains(route) && (!anyWorks || route.works(now));
      route.price = tally.costAt(route.model.prices());
      if (!route.inUse && eligible.contains(route)) {
        passOver(route, now);
      }
    }
  }

  /** Rows had better wait out an outage than go there. If all do, the statement has to fail. */
  private static List<RouteQueue> withoutThoseThatFailEveryRow(List<RouteQueue> eligible) {
    List<RouteQueue> others = eligible.stream().filter(route -> !route.failsEveryRow()).toList();
    return others.isEmpty() ? eligible : others;
  }

  private void passOver(RouteQueue route, long now) {
    if (tally.passedOver(route.gateway())
        && LOGGED.asMap().putIfAbsent(route.gateway(), true) == null) {
      String cause =
          route.trouble(now) instanceof Health.Trouble trouble
              ? trouble.cause()
              : "it gives no answers";
      LOG.warn(
          "Model {} goes on without gateway {}: {}", route.model.name(), route.gateway(), cause);
    }
  }

  private List<RouteQueue> eligible(long now) {
    List<RouteQueue> main = routes.stream().filter(route -> route.role == Role.MAIN).toList();
    return areDown(main, now)
        ? routes.stream().filter(route -> route.role != Role.DROPPED).toList()
        : main;
  }

  /**
   * A rate limit is no outage. Nor is a refusal alone, such as of a bad key, which must be seen.
   */
  private static boolean areDown(List<RouteQueue> main, long now) {
    boolean outage = main.isEmpty();
    for (RouteQueue route : main) {
      Health.Trouble trouble = route.trouble(now);
      if (trouble == null || trouble.kind() == Health.Kind.THROTTLED) {
        return false;
      }
      outage |= trouble.kind() == Health.Kind.OUTAGE;
    }
    return outage;
  }

  /** Whether no cheaper route has room for a call that has waited so long. */
  private boolean isCheapestWithRoom(RouteQueue route, long waited, long now) {
    for (RouteQueue other : routes) {
      if (other.inUse
          && other.price < route.price
          && !(waited >= WAIT_FOR_PERMIT && other.isFull(now))
          && !(waited >= WAIT_FOR_OTHER && other.isHeldUp(now - WAIT_FOR_OTHER))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean mayTake(RouteQueue route, long waited, long now) {
    return isCheapestWithRoom(route, waited, now)
        && !(isSmall.getAsBoolean() && awaitsQuicker(route, waited));
  }

  /**
   * Whether a call that has waited so long should wait on for a route that answers sooner, and
   * costs no more. It waits for half of what it stands to gain.
   */
  private boolean awaitsQuicker(RouteQueue route, long waited) {
    for (RouteQueue other : routes) {
      if (other.inUse
          && other.price <= route.price
          && other.usualNanos() > 0
          && waited < Math.min(WAIT_FOR_OTHER, (route.usualNanos() - other.usualNanos()) / 2)) {
        return true;
      }
    }
    return false;
  }

  /** A call that has straggled twice on one route tries another, if one has room. */
  @Override
  public boolean mayHedge(RouteQueue route, Call call, long now) {
    if (call.unconfirmed != null) {
      return !call.failedAt(route.gateway());
    }
    return call.hedges > 0
            && routes.stream()
                .anyMatch(other -> other != call.route && other.inUse && !other.isFull(now))
        ? route != call.route
        : isCheapestWithRoom(route, Long.MAX_VALUE, now)
            && !awaitsQuicker(route, now - Stragglers.dueAt(call, tally));
  }

  @Override
  public boolean anotherWorks(RouteQueue route, long now) {
    return routes.stream().anyMatch(other -> other != route && other.inUse && other.works(now));
  }

  @Override
  public List<RouteQueue> secondOpinions(String gateway) {
    // A fallback is there for the time that the others are down, so it does not wait for them.
    boolean waits = !(through(gateway) instanceof RouteQueue own && own.role == Role.FALLBACK);
    return routes.stream()
        .filter(other -> !other.gateway().equals(gateway) && !other.failsEveryRow())
        .filter(other -> other.role == Role.MAIN ? waits || other.isAvailable() : other.inUse)
        .sorted(Comparator.comparingDouble(other -> other.price))
        .toList();
  }

  @Override
  public boolean isDiscredited(String gateway) {
    return through(gateway) instanceof RouteQueue route && route.isPassedOverForFailingEveryRow();
  }

  @Override
  public void overturned(Call.Unconfirmed failure) {
    if (through(failure.gateway()) instanceof RouteQueue route) {
      route.billedFailures.overturned(failure);
    }
  }

  @Override
  public boolean anyHeld() {
    return routes.stream().anyMatch(route -> !route.billedFailures.isEmpty());
  }

  @Override
  public boolean anyHasAnsweredProbe() {
    return routes.stream().anyMatch(route -> route.billedFailures.hasAnsweredProbe());
  }

  @Override
  public boolean doubtsProbes() {
    for (RouteQueue route : routes) {
      if (route.billedFailures.failsProbes()) {
        return !anyHasAnsweredProbe();
      }
    }
    return false;
  }

  @Override
  public boolean passOn(Call call, RouteQueue from) {
    if (!call.tooLongFor.contains(from)) {
      call.tooLongFor = Sets.union(call.tooLongFor, Set.of(from)).immutableCopy();
    }
    for (RouteQueue other : routes) {
      if (other.inUse && !call.tooLongFor.contains(other)) {
        other.take(call);
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isOverEveryLimit(long tokens) {
    return routes.stream()
        .filter(route -> route.inUse || route.role == Role.MAIN)
        .mapToLong(route -> route.model.gateway().quota().tokensPerMinute())
        .allMatch(limit -> limit != Quota.NONE && tokens > limit);
  }

  @Override
  public boolean anyRowsWait() {
    return anyHeld() || routes.stream().anyMatch(RouteQueue::rowsWait);
  }

  /** Why rows wait. Where every route has trouble, the lightest counts, since that may pass. */
  Health.@Nullable Trouble trouble(long now) {
    List<RouteQueue> eligible = withoutThoseThatFailEveryRow(eligible(now));
    List<Health.Trouble> troubles =
        eligible.stream().flatMap(route -> Stream.ofNullable(route.trouble(now))).toList();
    if (anyHeld() && !troubles.isEmpty() && troubles.size() < eligible.size()) {
      // Even a bad key is only an outage here, since the pool still works.
      Health.Trouble awaited = troubles.getFirst();
      return new Health.Trouble(
          awaited.kind() == Health.Kind.THROTTLED ? awaited.kind() : Health.Kind.OUTAGE,
          awaited.gateway(),
          awaited.cause() + "; rows that another gateway failed wait for its opinion",
          0);
    }
    return (troubles.size() == eligible.size()
            ? troubles.stream()
            : eligible.stream().flatMap(route -> Stream.ofNullable(route.troubleOfWaitingRow(now))))
        .min(Comparator.comparing(Health.Trouble::kind))
        .orElse(null);
  }

  /** Of the routes in use, each by the requests that its quota allows. */
  QuotaUse quotaUse(long now) {
    return QuotaUse.mean(
        routes.stream().filter(route -> route.inUse).toList(),
        route -> route.quotaUse(now),
        route -> 1 / TokenLoad.requestShare(route.model.gateway().quota()));
  }

  Bottleneck pace() {
    return routes.stream()
        .filter(route -> route.inUse)
        .map(RouteQueue::pace)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }
}
