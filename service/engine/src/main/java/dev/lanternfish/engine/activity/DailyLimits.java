package dev.lanternfish.engine.activity;

import com.google.common.collect.Sets;
import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.Coordinators;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Edit;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RoleEntry;
import dev.lanternfish.store.catalog.Catalog;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds users to their {@code daily_model_cost} across coordinators. A coordinator spends only what
 * it has reserved in the catalog: half of what is left, or its statements' estimates if that is
 * more. It tops that up as they run, and gives back the rest when they end. Thread-safe.
 */
public final class DailyLimits {
  private static final Logger LOG = LoggerFactory.getLogger(DailyLimits.class);

  private final Catalog catalog;
  private final Coordinators coordinators;
  private final UsageLedger ledger;
  private final ModelCalls calls;
  private final Map<String, Double> ceilings = new ConcurrentHashMap<>();

  public DailyLimits(
      Catalog catalog, Coordinators coordinators, UsageLedger ledger, ModelCalls calls) {
    this.catalog = catalog;
    this.coordinators = coordinators;
    this.ledger = ledger;
    this.calls = calls;
  }

  /** Starts to count a statement's calls, and fails if its user has nothing left to spend. */
  public void admit(Activity activity, double estimatedCost) {
    String user = activity.user();
    ledger.follow(activity);
    if (limit(cached(), user).isPresent()) {
      reserve(user, estimatedCost);
    }
    if (publishCeiling(user) <= 0) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the daily_model_cost of user \"%s\" is spent, or reserved by their other statements"
              .formatted(user));
    }
  }

  /** What the user has not yet spent today, if there is a limit. */
  public Optional<Double> costLeft(String user) {
    return limit(cached(), user)
        .map(limit -> limit - UsageEntry.cost(ledger.current(cached(), user).byModel()));
  }

  /**
   * How high a user's {@link ModelCalls#costSoFar} may go, so a statement that ends frees nothing
   * that it spent. It takes no lock, since the calls' books ask while holding theirs.
   */
  public double ceiling(String user) {
    return ceilings.getOrDefault(user, Double.MAX_VALUE);
  }

  /** Tops up the reservations that run low. Call it several times a second. */
  public void renew() {
    Set<String> spending = ledger.runningUsers();
    for (String user : Sets.union(spending, ceilings.keySet()).immutableCopy()) {
      if (limit(cached(), user).isPresent()) {
        UsageEntry entry = ledger.current(cached(), user);
        double reserved = entry.reserved(self());
        double available = available(cached(), entry);
        if (spending.contains(user)
            ? reserved < available / 4 || reserved > available
            : reserved > 0) {
          reserve(user, 0);
        }
      }
      publishCeiling(user);
    }
  }

  /**
   * Counts the last of an ended statement's calls, before its client can start another elsewhere.
   */
  void settle(Activity activity) {
    if (!ledger.settle(activity)) {
      return;
    }
    publishCeiling(activity.user());
    try {
      if (limit(cached(), activity.user()).isPresent()) {
        reserve(activity.user(), 0);
      }
    } catch (SqlException e) {
      LOG.warn("The usage of statement {} will be saved later: {}", activity.id(), e.getMessage());
    }
  }

  private void reserve(String user, double more) {
    Edit edit =
        draft -> {
          UsageEntry entry = ledger.current(draft, user);
          double available = ledger.runningUsers().contains(user) ? available(draft, entry) : 0;
          double wanted = Math.max(available / 2, entry.reserved(self()) + more);
          draft.put(
              UsageEntry.KEYSPACE,
              entry.key(),
              entry.withReserved(self(), Math.min(wanted, available)));
        };
    catalog.commit(edit::changeOf);
  }

  /** What nobody has spent, and no other live coordinator has reserved. */
  private double available(Draft draft, UsageEntry entry) {
    double reservedElsewhere =
        coordinators.peers().stream()
            .filter(peer -> peer.incarnation() != self())
            .mapToDouble(peer -> entry.reserved(peer.incarnation()))
            .sum();
    return Math.max(
        0,
        limit(draft, entry.user()).orElse(0.0)
            - UsageEntry.cost(entry.byModel())
            - reservedElsewhere);
  }

  /** Returns what is reserved and not yet spent. */
  private double publishCeiling(String user) {
    synchronized (ledger) {
      if (limit(cached(), user).isEmpty()) {
        ceilings.remove(user);
        return Double.MAX_VALUE;
      }
      // Read first, so that what is spent in between lowers the ceiling and never raises it.
      double spent = calls.costSoFar(user);
      double reserved = ledger.current(cached(), user).reserved(self());
      if (reserved == 0 && !ledger.runningUsers().contains(user)) {
        ceilings.remove(user);
      } else {
        ceilings.put(user, spent + reserved);
      }
      return reserved;
    }
  }

  private static Optional<Double> limit(Draft draft, String user) {
    return draft.get(Keyspace.ROLES, user).map(RoleEntry::dailyModelCost);
  }

  private Draft cached() {
    return new Draft(catalog.cached());
  }

  private long self() {
    return coordinators.self().incarnation();
  }
}
