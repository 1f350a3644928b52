package dev.lanternfish.engine.activity;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.calls.spending.DailySpending;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.core.LoopLock;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds each role, with all its members, to its {@code daily_model_cost}, and each resource group
 * to its {@code monthly_model_cost}, across coordinators. A coordinator lets its statements hold
 * only what it has reserved in the catalog, which is a few seconds' worth. It tops that up as they
 * run, and gives back the rest when they end or go idle. A statement that finds the money reserved
 * elsewhere waits, and fails only once it is spent. What a lost coordinator reserved counts as
 * spent. Thread-safe.
 */
public final class DailyLimits implements DailySpending {
  private static final Logger LOG = LoggerFactory.getLogger(DailyLimits.class);
  private static final long IDLE_AFTER = SECONDS.toNanos(2);

  /** A reservation is so many times what the statements hold, and at least a share of the limit. */
  public static final int AHEAD = 4;

  public static final double LEAST_SHARE = 0.01;

  /** A statement's nodes report in turn, and one that is short says so five times a second. */
  private static final long SHORTAGE_LASTS = MILLISECONDS.toNanos(600);

  /**
   * One statement's unspent money.
   *
   * @param lacks what it last needed beyond that, and did not get
   */
  private static final class Claim {
    final Workload workload;
    double held;
    double lacks;
    long lackedAt;
    long activeAt = System.nanoTime();

    Claim(Workload workload) {
      this.workload = workload;
    }
  }

  /**
   * The claims on one role.
   *
   * @param needed what they hold, and the least that lets one of those that are short go on
   */
  private record Demand(double held, double needed, boolean active) {}

  /** A job's own budget, as {@link #deductions} asks about it. */
  public interface JobLimit {
    Deductions deductions(Amount left, Amount outstanding);

    /** Takes the total that this run has left with lost nodes. */
    void abandoned(Amount total);
  }

  private final Map<String, JobLimit> jobs = new ConcurrentHashMap<>();

  /** For each statement that calls models, what its ended plans have left with lost nodes. */
  private final Map<String, Amount> abandoned = new ConcurrentHashMap<>();

  /** The statements whose latest reservation the store has not confirmed. */
  private final Set<String> unadmitted = ConcurrentHashMap.newKeySet();

  private final Catalog catalog;
  private final Coordinators coordinators;
  private final UsageLedger ledger;
  private final LoopLock lock = new LoopLock();
  private final Object reserving = new Object();
  private final Map<String, Claim> claims = new HashMap<>();

  /** How high this process's spending may go. Lowered before the catalog, and raised after it. */
  private final Map<RoleSpending.Key, Double> ceilings = new HashMap<>();

  private final Map<Workload, Payers> payers = new HashMap<>();
  private @Nullable CatalogSnapshot payersReadFrom;
  private @Nullable LocalDate payersReadOn;

  public DailyLimits(Catalog catalog, Coordinators coordinators, UsageLedger ledger) {
    this.catalog = catalog;
    this.coordinators = coordinators;
    this.ledger = ledger;
  }

  /** Reserves money before the statement's first call asks for it. */
  public void admit(TrackedStatement tracked) {
    abandoned.putIfAbsent(tracked.id(), Amount.ZERO);
    try (var _ = lock.hold()) {
      claims.putIfAbsent(tracked.id(), new Claim(workloadOf(tracked)));
    }
    unadmitted.add(tracked.id());
    limitsOf(workloadOf(tracked)).forEach(this::adjust);
    unadmitted.remove(tracked.id());
  }

  /** Saves an ended statement's spending, before its client can start another elsewhere. */
  public void settle(TrackedStatement tracked) {
    abandoned.remove(tracked.id());
    try (var _ = lock.hold()) {
      claims.remove(tracked.id());
    }
    // Its client has waited for the store once already, so the rest is left to renew.
    if (unadmitted.remove(tracked.id())) {
      return;
    }
    try {
      limitsOf(workloadOf(tracked)).forEach(this::adjust);
    } catch (SqlException e) {
      LOG.warn("The usage of statement {} will be saved later: {}", tracked.id(), e.getMessage());
    }
  }

  /**
   * Tops up the reservations that run low, and returns idle ones. Call it several times a second.
   */
  public void renew() {
    Set<RoleSpending.Key> limits = new HashSet<>();
    try (var _ = lock.hold()) {
      ceilings.keySet().removeIf(key -> !key.includes(UsageLedger.today()));
      limits.addAll(ceilings.keySet());
      claims.values().forEach(claim -> limits.addAll(limitsOf(claim.workload)));
    }
    limits.forEach(this::adjust);
  }

  @Override
  public void add(StatementContext statement, String model, CallStats more) {
    try (var _ = lock.hold()) {
      ledger.add(statement, payersOf(statement.workload()).all(), model, more);
    }
  }

  @Override
  public @Nullable Hold hold(StatementContext statement, Request request) {
    try (var _ = lock.hold()) {
      Claim claim =
          requireNonNullElse(claims.remove(statement.id()), new Claim(statement.workload()));
      CatalogView cached = new CatalogView(catalog.cached());
      double room = Double.MAX_VALUE;
      double left = Double.MAX_VALUE;
      String tightest = null;
      for (RoleSpending.Key key : limitsOf(statement.workload())) {
        RoleSpending entry = ledger.current(cached, key);
        room = Math.min(room, reserved(entry) - demandOn(key).held());
        // Batches may keep their part for hours, so no statement waits for it.
        double inBatches = reservedByBatches(cached, key);
        double unspent =
            limit(cached, key) - entry.total() - entry.reservedBy(this::isLost) - inBatches;
        if (unspent <= left) {
          left = unspent;
          tightest =
              key.limitName() + (inBatches > 0 ? ", counting what open batches may cost" : "");
        }
      }
      if (tightest == null) {
        return null;
      }
      claims.put(statement.id(), claim);
      claim.held = request.held();
      if (room >= request.needed()) {
        claim.held = Math.max(claim.held, Math.min(request.wanted(), room));
      } else if (request.needed() > request.held()) {
        claim.lacks = request.needed() - request.held();
        claim.lackedAt = System.nanoTime();
      }
      claim.activeAt = request.wanted() > 0 ? System.nanoTime() : claim.activeAt;
      return new Hold(claim.held, left, tightest);
    }
  }

  @Override
  public boolean binds(StatementContext statement) {
    try (var _ = lock.hold()) {
      return !limitsOf(statement.workload()).isEmpty();
    }
  }

  @Override
  public void forfeit(StatementContext statement, double more) {
    try (var _ = lock.hold()) {
      ledger.charge(payersOf(statement.workload()).all(), more);
    }
  }

  /** Until {@link #forget}. */
  public void enforce(String statement, JobLimit limit) {
    abandoned.putIfAbsent(statement, Amount.ZERO);
    jobs.put(statement, limit);
  }

  public void forget(String statement) {
    jobs.remove(statement);
  }

  @Override
  public Deductions deductions(StatementContext statement, Amount left, Amount outstanding) {
    JobLimit limit = jobs.get(statement.id());
    Amount gone = abandoned.getOrDefault(statement.id(), Amount.ZERO);
    Deductions own =
        limit == null ? Deductions.NONE : limit.deductions(left.minus(gone), outstanding);
    return new Deductions(own.lost().plus(gone), own.withheld().plus(gone));
  }

  @Override
  public void abandon(StatementContext statement, Amount held) {
    Amount total = abandoned.computeIfPresent(statement.id(), (_, before) -> before.plus(held));
    if (total != null && jobs.get(statement.id()) instanceof JobLimit limit) {
      limit.abandoned(total);
    }
  }

  private boolean isLost(long process) {
    return process != ledger.self()
        && coordinators.peers().stream().noneMatch(peer -> peer.incarnation() == process);
  }

  @Override
  public void release(StatementContext statement) {
    try (var _ = lock.hold()) {
      claims.remove(statement.id());
    }
  }

  private void adjust(RoleSpending.Key key) {
    if (!isOff(key)) {
      return;
    }
    synchronized (reserving) {
      if (!isOff(key)) {
        return;
      }
      AtomicReference<RoleSpending> written = new AtomicReference<>();
      Edit edit =
          draft -> {
            written.set(plan(draft, key));
            requireNonNull(written.get()).write(draft);
          };
      catalog.commit(edit::changeOf);
      try (var _ = lock.hold()) {
        ceilings.compute(
            key, (_, _) -> requireNonNull(written.get()).ceilings().get(ledger.self()));
      }
    }
  }

  /** Whether the reservation is far enough from {@link #plan} to be worth a commit. */
  private boolean isOff(RoleSpending.Key key) {
    try (var _ = lock.hold()) {
      CatalogView cached = new CatalogView(catalog.cached());
      RoleSpending entry = ledger.current(cached, key);
      Demand demand = demandOn(key);
      double target = target(cached, entry, demand);
      double reserved = reserved(entry);
      if (target == 0) {
        return ceilings.containsKey(key);
      }
      return reserved < target / 2
          || reserved > target * 1.5
          || (reserved < demand.needed() && target >= demand.needed());
    }
  }

  private RoleSpending plan(CatalogView draft, RoleSpending.Key key) {
    try (var _ = lock.hold()) {
      RoleSpending entry = ledger.current(draft, key);
      double target = target(draft, entry, demandOn(key));
      double ceiling = entry.spentBy(ledger.self()) + target;
      // A new key is noted too, so that renew gives back a reservation whose commit seemed to fail.
      ceilings.put(key, Math.min(ceilings.getOrDefault(key, 0.0), ceiling));
      return entry.withReserved(ledger.self(), target);
    }
  }

  private double target(CatalogView draft, RoleSpending entry, Demand demand) {
    double limit = limit(draft, entry.of());
    double free =
        limit
            - entry.total()
            - entry.reservedBy(process -> process != ledger.self())
            - reservedByBatches(draft, entry.of());

    double ahead = Math.max(limit * LEAST_SHARE, demand.needed() * AHEAD);
    // Crumbs are given back, or two coordinators could each hold too little for ever.
    boolean useful = demand.active() && free >= demand.needed();
    double wanted = useful ? Math.max(Math.min(free / 2, ahead), demand.needed() * 1.1) : 0;
    return Math.max(Math.max(0, demand.held()), Math.min(free, wanted));
  }

  private static double reservedByBatches(CatalogView catalog, RoleSpending.Key key) {
    return BatchSpending.reservations(catalog).getOrDefault(key, 0.0);
  }

  private double reserved(RoleSpending entry) {
    return Math.max(0, ceilings.getOrDefault(entry.of(), 0.0) - entry.spentBy(ledger.self()));
  }

  private Demand demandOn(RoleSpending.Key key) {
    double held = 0;
    double least = Double.POSITIVE_INFINITY;
    boolean active = false;
    long now = System.nanoTime();
    for (Claim claim : claims.values()) {
      if (limitsOf(claim.workload).contains(key)) {
        held += claim.held;
        active |= now - claim.activeAt < IDLE_AFTER;
        if (claim.lacks > 0 && now - claim.lackedAt < SHORTAGE_LASTS) {
          least = Math.min(least, claim.lacks);
        }
      }
    }
    return new Demand(held, Double.isFinite(least) ? held + least : held, active);
  }

  /** Zero once the limit or its holder is gone, since nothing then needs a reservation. */
  private static double limit(CatalogView draft, RoleSpending.Key key) {
    return key.limit(draft).orElse(0.0);
  }

  private List<RoleSpending.Key> limitsOf(Workload workload) {
    return payersOf(workload).limited();
  }

  private Workload workloadOf(TrackedStatement tracked) {
    return tracked.workload(new CatalogView(catalog.cached()));
  }

  private Payers payersOf(Workload workload) {
    try (var _ = lock.hold()) {
      CatalogSnapshot snapshot = catalog.cached();
      LocalDate today = UsageLedger.today();
      if (snapshot != payersReadFrom || !today.equals(payersReadOn)) {
        payersReadFrom = snapshot;
        payersReadOn = today;
        payers.clear();
      }
      return payers.computeIfAbsent(
          workload, _ -> Payers.of(new CatalogView(snapshot), workload, today));
    }
  }
}
