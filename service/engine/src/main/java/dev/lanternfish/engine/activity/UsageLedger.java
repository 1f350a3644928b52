package dev.lanternfish.engine.activity;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.Coordinators;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Edit;
import dev.lanternfish.net.Method;
import dev.lanternfish.store.catalog.Catalog;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Adds up spending by day, user and model. Thread-safe. */
public final class UsageLedger {
  private static final int RETENTION_DAYS = 35;
  private static final Method<Boolean, Boolean> SAVE =
      new Method<>("usage.save", Boolean.class, Boolean.class, Coordinators.TIMEOUT);

  private record Account(LocalDate day, String user) {}

  private final Catalog catalog;
  private final Coordinators coordinators;
  private final Map<Activity, Map<String, CallStats>> counted = new HashMap<>();
  private final Map<Account, Map<String, CallStats>> totals = new HashMap<>();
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

  /** Writes what has changed to the catalog. */
  public void save() {
    Set<Account> saving;
    synchronized (this) {
      counted.keySet().forEach(this::count);
      totals
          .keySet()
          .removeIf(account -> account.day().isBefore(today()) && !unsaved.contains(account));
      saving = Set.copyOf(unsaved);
      unsaved.clear();
    }
    if (saving.isEmpty()) {
      return;
    }
    Edit edit =
        draft ->
            saving.stream()
                .map(account -> entry(draft, account))
                .toList()
                .forEach(entry -> draft.put(UsageEntry.KEYSPACE, entry.key(), entry));
    try {
      catalog.commit(edit::changeOf);
    } catch (RuntimeException e) {
      synchronized (this) {
        unsaved.addAll(saving);
      }
      throw e;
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

  /** Starts to count a statement's calls. */
  synchronized void follow(Activity activity) {
    counted.putIfAbsent(activity, Map.of());
  }

  /** Counts the last of an ended statement's calls. Returns false if it was not followed. */
  synchronized boolean settle(Activity activity) {
    if (!counted.containsKey(activity)) {
      return false;
    }
    count(activity);
    counted.remove(activity);
    return true;
  }

  /** The users who have statements running here. */
  synchronized Set<String> runningUsers() {
    return counted.keySet().stream().map(Activity::user).collect(Collectors.toSet());
  }

  /** The user's entry for today, with this process's part brought up to date. */
  synchronized UsageEntry current(Draft draft, String user) {
    counted.keySet().stream().filter(activity -> activity.user().equals(user)).forEach(this::count);
    return entry(draft, new Account(today(), user));
  }

  private synchronized UsageEntry entry(Draft draft, Account account) {
    UsageEntry stored = UsageEntry.read(draft, account.day(), account.user());
    Map<String, CallStats> own = totals.get(account);
    return own == null ? stored : stored.withTotals(coordinators.self().incarnation(), own);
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

  private static LocalDate today() {
    return LocalDate.now(ZoneOffset.UTC);
  }
}
