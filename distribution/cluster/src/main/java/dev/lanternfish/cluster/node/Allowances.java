package dev.lanternfish.cluster.node;

import dev.lanternfish.cluster.permit.LeasedPermits;
import dev.lanternfish.cluster.protocol.Allowance;
import dev.lanternfish.cluster.protocol.Message.Renewal;
import dev.lanternfish.cluster.protocol.PermitUsage;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** This node's permits for every gateway. */
final class Allowances {
  private final LongSupplier clock;
  private final Map<String, LeasedPermits> byGateway = new ConcurrentHashMap<>();

  Allowances(LongSupplier clock) {
    this.clock = clock;
  }

  /** Any thread may ask. */
  LeasedPermits permits(String gateway) {
    return byGateway.computeIfAbsent(gateway, _ -> new LeasedPermits(clock));
  }

  void renew(Renewal renewal) {
    renewal.allowances().keySet().forEach(this::permits);
    long leaseEnd = renewal.askedAt() + renewal.leaseNanos();
    byGateway.forEach(
        (gateway, permits) ->
            permits.renew(
                renewal.allowances().getOrDefault(gateway, Allowance.NONE),
                renewal.ledger(),
                leaseEnd));
  }

  Map<String, PermitUsage> report() {
    Map<String, PermitUsage> usage = new TreeMap<>();
    byGateway.forEach((gateway, permits) -> usage.put(gateway, permits.report()));
    usage.values().removeIf(PermitUsage.NONE::equals);
    return usage;
  }

  static boolean haveCooled(Map<String, PermitUsage> report) {
    return report.values().stream()
        .allMatch(usage -> usage.inUse(QuotaLimit.REQUESTS_PER_SECOND) == 0);
  }

  long oldestUndeliveredLedger() {
    long oldest = Long.MAX_VALUE;
    for (LeasedPermits permits : byGateway.values()) {
      oldest = Math.min(oldest, permits.oldestUndeliveredLedger());
    }
    return oldest;
  }

  List<String> unreachable() {
    return byGateway.entrySet().stream()
        .filter(entry -> !entry.getValue().isReachable())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
