package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.Workload;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a job's open batches may yet cost. They outlive coordinators and days, so this counts
 * against whichever daily and monthly limits bind the job just now. Their bills are written in the
 * commit that frees it, so a crash loses none.
 */
public record BatchSpending(Workload workload, double reserved) {
  /** By the job's query id. */
  private static final Keyspace<BatchSpending> KEYSPACE =
      Keyspace.of("batch-spending", BatchSpending.class);

  /** In the totals, all batches stand beside the coordinators as one more process. */
  private static final long PROCESS = -1;

  /** They hold their money for hours, so they leave the rest of a limit to live statements. */
  private static final double SHARE_OF_LIMIT = 0.5;

  /**
   * What the tightest limits allow.
   *
   * @param whole the most that batches may reserve together
   * @param free what they have not reserved of that
   * @param overdrawn whether the open ones could pass a limit, which must then be newer than they
   */
  public record Room(double whole, double free, boolean overdrawn) {
    private Room min(Room other) {
      return new Room(
          Math.min(whole, other.whole), Math.min(free, other.free), overdrawn || other.overdrawn);
    }
  }

  /** Empty if no limit binds the workload. */
  public static Optional<Room> room(CatalogView catalog, Workload workload) {
    return Payers.of(catalog, workload, UsageLedger.today()).limited().stream()
        .map(
            key -> {
              RoleSpending spending = RoleSpending.read(catalog, key);
              double unspent = key.limit(catalog).orElseThrow() - spending.total();
              double whole = SHARE_OF_LIMIT * (unspent - spending.reservedBy(_ -> true));
              double reserved = reservations(catalog).getOrDefault(key, 0.0);
              return new Room(whole, whole - reserved, reserved > Math.max(0, unspent));
            })
        .reduce(Room::min);
  }

  /** Replaces the job's reservation. */
  public static void reserve(CatalogView catalog, String queryId, Workload workload, double cost) {
    if (cost > 0) {
      catalog.put(KEYSPACE, queryId, new BatchSpending(workload, cost));
    } else {
      catalog.removeAll(KEYSPACE, List.of(queryId));
    }
  }

  /** Adds a batch's bill to today's usage, and to the totals of all who pay for it. */
  public static void bill(
      CatalogView catalog, Workload workload, long userSalt, String model, CallStats bill) {
    LocalDate today = UsageLedger.today();
    for (RoleSpending.Key key : Payers.of(catalog, workload, today).all()) {
      RoleSpending spending = RoleSpending.read(catalog, key);
      spending.withSpent(PROCESS, spending.spentBy(PROCESS) + bill.cost()).write(catalog);
    }
    UsageEntry usage = UsageEntry.read(catalog, today, workload.user(), userSalt, workload.group());
    Map<String, CallStats> totals =
        new TreeMap<>(usage.byProcess().getOrDefault(PROCESS, Map.of()));
    totals.merge(model, bill, CallStats::plus);
    catalog.put(UsageEntry.KEYSPACE, usage.key(), usage.withTotals(PROCESS, totals));
  }

  /** What all open batches have reserved of each total. */
  static Map<RoleSpending.Key, Double> reservations(CatalogView catalog) {
    Map<RoleSpending.Key, Double> reserved = new HashMap<>();
    for (BatchSpending job : catalog.list(KEYSPACE)) {
      Payers.of(catalog, job.workload, UsageLedger.today())
          .all()
          .forEach(key -> reserved.merge(key, job.reserved, Double::sum));
    }
    return reserved;
  }
}
