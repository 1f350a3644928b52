package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.catalog.RoleEntry;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * What a role and all its members spent on one UTC day, which is what its daily_model_cost binds,
 * or what a resource group spent in one month. It is written as a {@link UsageEntry} is, and with
 * it.
 *
 * @param spent by each life of a coordinator
 * @param ceilings the total up to which each may go, while it runs statements under the limit
 */
record RoleSpending(Key of, Map<Long, Double> spent, Map<Long, Double> ceilings) {
  static final Keyspace<RoleSpending> KEYSPACE = Keyspace.of("spending", RoleSpending.class);

  /**
   * With an id, so that a name that is used again inherits nothing.
   *
   * @param monthly whether {@code role} names a resource group, and {@code day} begins a month
   */
  record Key(LocalDate day, String role, long id, boolean monthly) {
    static Key of(RoleEntry role, LocalDate day) {
      return new Key(day, role.name(), role.id(), false);
    }

    static Key of(ResourceGroup group, LocalDate day) {
      return new Key(day.withDayOfMonth(1), group.name(), group.id(), true);
    }

    boolean endedBefore(LocalDate other) {
      return day.isBefore(periodOf(other));
    }

    boolean includes(LocalDate other) {
      return day.equals(periodOf(other));
    }

    private LocalDate periodOf(LocalDate other) {
      return monthly ? other.withDayOfMonth(1) : other;
    }

    /** Empty if it has none, or is gone. */
    Optional<Double> limit(CatalogView catalog) {
      return monthly
          ? ResourceGroup.find(catalog, role).map(ResourceGroup::monthlyModelCost)
          : catalog.get(Keyspace.ROLES, role).map(RoleEntry::dailyModelCost);
    }

    String limitName() {
      return (monthly ? "monthly_model_cost of resource group" : "daily_model_cost of")
          + " \""
          + role
          + '"';
    }

    String path() {
      return Keyspace.path((monthly ? YearMonth.from(day) : day).toString(), id + "-" + role);
    }
  }

  static RoleSpending read(CatalogView catalog, Key key) {
    return catalog.get(KEYSPACE, key.path()).orElse(new RoleSpending(key, Map.of(), Map.of()));
  }

  void write(CatalogView catalog) {
    catalog.put(KEYSPACE, of.path(), this);
  }

  double total() {
    return spent.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  double spentBy(long process) {
    return spent.getOrDefault(process, 0.0);
  }

  /** What a process has reserved and not yet spent. */
  double reservedBy(long process) {
    return Math.max(0, ceilings.getOrDefault(process, 0.0) - spentBy(process));
  }

  /** What these processes have reserved, and not reported as spent. */
  double reservedBy(LongPredicate processes) {
    return ceilings.keySet().stream()
        .filter(processes::test)
        .mapToDouble(process -> reservedBy(process))
        .sum();
  }

  RoleSpending withSpent(long process, double total) {
    Map<Long, Double> changed = new TreeMap<>(spent);
    changed.put(process, total);
    return new RoleSpending(of, changed, ceilings);
  }

  RoleSpending withReserved(long process, double amount) {
    Map<Long, Double> changed = new TreeMap<>(ceilings);
    changed.compute(process, (_, _) -> amount > 0 ? spentBy(process) + amount : null);
    return new RoleSpending(of, spent, changed);
  }
}
