package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.core.LoopLock;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.net.Method;
import dev.lanternfish.store.catalog.Catalog;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds up the statements' bills by day: for each user and model, and for each role. It adds them up
 * by month for each resource group. Thread-safe.
 */
public final class UsageLedger {
  private static final int RETENTION_DAYS = 35;
  private static final Method<Boolean, Boolean> SAVE =
      new Method<>("usage.save", Boolean.class, Boolean.class, Coordinators.TIMEOUT);

  private record UserDay(LocalDate day, String user, long salt, String group) {}

  private final Catalog catalog;
  private final LoopLock lock = new LoopLock();
  private final Coordinators coordinators;
  private final Map<UserDay, Map<String, CallStats>> byUser = new HashMap<>();
  private final Map<RoleSpending.Key, Double> byRole = new HashMap<>();
  private final Set<UserDay> unsavedUsers = new HashSet<>();
  private final Set<RoleSpending.Key> unsavedRoles = new HashSet<>();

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

  static LocalDate today() {
    return LocalDate.now(ZoneOffset.UTC);
  }

  /** Writes what has changed to the catalog. */
  public void save() {
    Set<UserDay> users;
    Set<RoleSpending.Key> roles;
    try (var _ = lock.hold()) {
      users = Set.copyOf(unsavedUsers);
      roles = Set.copyOf(unsavedRoles);
      unsavedUsers.clear();
      unsavedRoles.clear();
      // Yesterday's are kept, in case the clock steps back over midnight.
      LocalDate oldest = today().minusDays(1);
      byUser.keySet().removeIf(key -> key.day().isBefore(oldest) && !users.contains(key));
      byRole.keySet().removeIf(key -> key.endedBefore(oldest) && !roles.contains(key));
    }
    if (users.isEmpty() && roles.isEmpty()) {
      return;
    }
    Edit edit =
        draft -> {
          List<RoleSpending> ofRoles = roles.stream().map(key -> current(draft, key)).toList();
          List<UsageEntry> ofUsers = users.stream().map(key -> current(draft, key)).toList();
          ofRoles.forEach(entry -> entry.write(draft));
          ofUsers.forEach(entry -> draft.put(UsageEntry.KEYSPACE, entry.key(), entry));
        };
    try {
      catalog.commit(edit::changeOf);
    } catch (RuntimeException e) {
      try (var _ = lock.hold()) {
        unsavedUsers.addAll(users);
        unsavedRoles.addAll(roles);
      }
      throw e;
    }
  }

  /** The usage of the whole cluster, up to now. */
  public List<UsageEntry> list() {
    coordinators.askAll(SAVE, true);
    return new CatalogView(catalog.snapshot()).list(UsageEntry.KEYSPACE);
  }

  /** Forgets the days that are older than {@link #RETENTION_DAYS}, and roles' days once over. */
  public void expire() {
    LocalDate today = today();
    Edit expire =
        draft -> {
          List<RoleSpending> ofRoles = draft.list(RoleSpending.KEYSPACE);
          draft.list(UsageEntry.KEYSPACE).stream()
              .filter(entry -> entry.day().isBefore(today.minusDays(RETENTION_DAYS)))
              .forEach(entry -> draft.remove(UsageEntry.KEYSPACE, entry.key()));
          ofRoles.stream()
              .filter(entry -> entry.of().endedBefore(today.minusDays(1)))
              .forEach(entry -> draft.remove(RoleSpending.KEYSPACE, entry.of().path()));
        };
    catalog.commit(expire::changeOf);
  }

  /** What the group has spent this month, as far as the coordinators have saved it. */
  public static double spentThisMonth(CatalogView catalog, ResourceGroup group) {
    return RoleSpending.read(catalog, RoleSpending.Key.of(group, today())).total();
  }

  /** {@code payers} are the user, all their roles, and the statement's resource group. */
  void add(
      StatementContext statement, List<RoleSpending.Key> payers, String model, CallStats more) {
    try (var _ = lock.hold()) {
      var day =
          new UserDay(
              today(),
              statement.user(),
              statement.models().userSalt(),
              statement.workload().group());
      byUser.computeIfAbsent(day, _ -> new HashMap<>()).merge(model, more, CallStats::plus);
      unsavedUsers.add(day);
      charge(payers, more.cost());
    }
  }

  /** Counts money against the payers' limits alone. */
  void charge(List<RoleSpending.Key> payers, double cost) {
    try (var _ = lock.hold()) {
      for (RoleSpending.Key key : payers) {
        byRole.merge(key, cost, Double::sum);
        byRole.merge(key, 0.0, Math::max);
        unsavedRoles.add(key);
      }
    }
  }

  /** The role's entry, with this process's part brought up to date. */
  RoleSpending current(CatalogView draft, RoleSpending.Key key) {
    try (var _ = lock.hold()) {
      RoleSpending stored = RoleSpending.read(draft, key);
      return byRole.get(key) instanceof Double own ? stored.withSpent(self(), own) : stored;
    }
  }

  private UsageEntry current(CatalogView draft, UserDay key) {
    try (var _ = lock.hold()) {
      UsageEntry stored = UsageEntry.read(draft, key.day(), key.user(), key.salt(), key.group());
      Map<String, CallStats> own = byUser.get(key);
      return own == null ? stored : stored.withTotals(self(), own);
    }
  }

  long self() {
    return coordinators.self().incarnation();
  }
}
