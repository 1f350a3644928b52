package dev.lanternfish.engine.activity;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.Coordinators;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Edit;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RoleEntry;
import dev.lanternfish.net.Method;
import dev.lanternfish.store.catalog.Catalog;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds up spending by day, user and model, and holds users to their daily limits. Thread-safe. */
public final class UsageLedger {
  private static final int RETENTION_DAYS = 35;
  private static final Logger LOG = LoggerFactory.getLogger(UsageLedger.class);
  private static final Method<Boolean, Boolean> SAVE =
      new Method<>("usage.save", Boolean.class, Boolean.class, Coordinators.TIMEOUT);

  private record Account(LocalDate day, String user) {}

  private final Catalog catalog;
  private final Coordinators coordinators;
  private final Map<Activity, Map<String, CallStats>> counted = new HashMap<>();
  private final Map<Account, Map<String, CallStats>> totals = new HashMap<>();
  private final Map<String, Double> rooms = new ConcurrentHashMap<>();
  private final Set<Account> unsaved = new HashSet<>();

  public UsageLedger(Catalog catalog, Coordinators coordinators) {
    this.catalog = catalog;
    this.coordinators = coordinators;
    coordinators.answer(
        SAVE,
        _ -> {
          save();
          return true;
        });
  }

  /** Starts to count a statement's calls. */
  public synchronized void follow(Activity activity) {
    counted.putIfAbsent(activity, Map.of());
    publishRoom(activity.user());
  }

  /**
   * What a user's running statements on this coordinator may spend together. It takes no lock,
   * since the calls' books ask while holding theirs.
   */
  public double room(String user) {
    return rooms.getOrDefault(user, Double.MAX_VALUE);
  }

  /** Counts the last of an ended statement's calls. */
  void settle(Activity activity) {
    synchronized (this) {
      count(activity);
      counted.remove(activity);
      publishRoom(activity.user());
    }
    if (limit(activity.user()).isPresent()) {
      try {
        // The user's next statement may come through another coordinator.
        save();
      } catch (SqlException e) {
        LOG.warn("The usage of statement {} will be saved later", activity.id(), e);
      }
    }
  }

  /** What the user may still spend today, if there is a limit. */
  public Optional<Double> costLeft(String user) {
    return limit(user).map(limit -> limit - spentToday(user));
  }

  public static SqlException limitReached(String user) {
    return new SqlException(
        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
        "user \"" + user + "\" has reached their daily_model_cost");
  }

  /** Takes in what other coordinators have saved, and changes to the limits. */
  public synchronized void updateRooms() {
    counted.keySet().stream().map(Activity::user).distinct().toList().forEach(this::publishRoom);
  }

  /** Writes what has changed to the catalog. */
  public void save() {
    Set<Account> saving;
    synchronized (this) {
      counted.keySet().forEach(this::count);
      totals
          .keySet()
          .removeIf(account -> account.day().isBefore(today()) && !unsaved.contains(account));
      saving = Set.copyOf(unsaved);
    }
    if (saving.isEmpty()) {
      return;
    }
    Map<Account, Map<String, CallStats>> written = new ConcurrentHashMap<>();
    Edit edit =
        draft -> {
          List<UsageEntry> entries = new ArrayList<>();
          synchronized (this) {
            for (Account account : saving) {
              written.put(account, totals.getOrDefault(account, Map.of()));
              entries.add(entry(draft, account));
            }
          }
          entries.forEach(entry -> draft.put(UsageEntry.KEYSPACE, entry.key(), entry));
        };
    catalog.commit(edit::changeOf);
    synchronized (this) {
      unsaved.removeIf(account -> Objects.equals(written.get(account), totals.get(account)));
    }
  }

  /** The usage of the whole cluster, up to now. */
  public List<UsageEntry> list() {
    coordinators.askAll(SAVE, true);
    return new Draft(catalog.snapshot()).list(UsageEntry.KEYSPACE);
  }

  /** Forgets the days that are older than {@link #RETENTION_DAYS}. */
  public void expire() {
    LocalDate oldest = today().minusDays(RETENTION_DAYS);
    Edit expire =
        draft ->
            draft.list(UsageEntry.KEYSPACE).stream()
                .filter(entry -> entry.day().isBefore(oldest))
                .forEach(entry -> draft.remove(UsageEntry.KEYSPACE, entry.key()));
    catalog.commit(expire::changeOf);
  }

  private static LocalDate today() {
    return LocalDate.now(ZoneOffset.UTC);
  }

  private Optional<Double> limit(String user) {
    return new Draft(catalog.cached()).get(Keyspace.ROLES, user).map(RoleEntry::dailyModelCost);
  }

  private void publishRoom(String user) {
    Optional<Double> left = costLeft(user);
    double running =
        counted.entrySet().stream()
            .filter(entry -> entry.getKey().user().equals(user))
            .mapToDouble(entry -> cost(entry.getValue()))
            .sum();
    rooms.compute(user, (_, _) -> left.map(cost -> cost + running).orElse(null));
  }

  private static double cost(Map<String, CallStats> byModel) {
    return byModel.values().stream().mapToDouble(CallStats::cost).sum();
  }

  private synchronized double spentToday(String user) {
    counted.keySet().stream().filter(activity -> activity.user().equals(user)).forEach(this::count);
    return cost(entry(new Draft(catalog.cached()), new Account(today(), user)).byModel());
  }

  /** The stored entry, with this process's part brought up to date. */
  private UsageEntry entry(Draft draft, Account account) {
    UsageEntry stored = UsageEntry.read(draft, account.day(), account.user());
    Map<String, CallStats> own = totals.get(account);
    return own == null ? stored : stored.with(coordinators.self().incarnation(), own);
  }

  private void count(Activity activity) {
    Map<String, CallStats> now = new HashMap<>();
    activity.sites().forEach(site -> now.merge(site.model(), site.stats(), CallStats::plus));
    Map<String, CallStats> before = requireNonNullElse(counted.put(activity, now), Map.of());
    if (!now.equals(before)) {
      var account = new Account(today(), activity.user());
      Map<String, CallStats> sum = new TreeMap<>(totals.getOrDefault(account, Map.of()));
      now.forEach(
          (model, used) ->
              sum.merge(
                  model, used.minus(before.getOrDefault(model, CallStats.ZERO)), CallStats::plus));
      totals.put(account, sum);
      unsaved.add(account);
    }
  }
}
