package dev.lanternfish.cluster.simulation;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.leader.Quotas;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.cluster.protocol.Timing;
import dev.lanternfish.cluster.simulation.ModelGateway.Arrival;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.store.catalog.Catalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;

/** Judges the arrivals at the gateway against the quotas that administrators set. */
final class QuotaCheck {
  private static final class Setting {
    final long version;
    final long committedAt;
    final Quota quota;
    long replacedAt = Long.MAX_VALUE;

    Setting(Quotas quotas, String gateway, long committedAt) {
      this.version = quotas.catalogVersion();
      this.committedAt = committedAt;
      this.quota = quotas.byGateway().get(gateway);
    }
  }

  private final World world;
  private final String gateway;
  private final Catalog catalog;
  private final List<Setting> settings = new ArrayList<>();

  /** Creates another gateway, and judges that. */
  static QuotaCheck ofNew(World world, String gateway, Quota quota) {
    new Catalog(world.store.truth()).commit(_ -> World.setQuota(gateway, quota));
    return new QuotaCheck(world, gateway);
  }

  QuotaCheck(World world) {
    this(world, World.GATEWAY);
    world.store.onCatalogWrite(this::readCatalog);
  }

  private QuotaCheck(World world, String gateway) {
    this.gateway = gateway;
    this.world = world;
    this.catalog = new Catalog(world.store.truth());
    readCatalog();
  }

  Quota quota() {
    return settings.getLast().quota;
  }

  /** An ALTER GATEWAY that committed this version has returned. */
  void inForce(long version) {
    for (int i = 1; i < settings.size() && settings.get(i).version <= version; i++) {
      Setting replaced = settings.get(i - 1);
      replaced.replacedAt = Math.min(replaced.replacedAt, world.time.now());
    }
  }

  /**
   * Requests that a frozen owner wrote late count wherever docs/internals/quota.md promises to
   * cover them.
   */
  void checkEveryWindow() {
    checkRequests("requests a second", 1, Quota::requestsPerSecond);
    checkRequests("requests a minute", 60, Quota::requestsPerMinute);
    List<Arrival> onTime =
        world.gateway(gateway).arrivals.stream().filter(each -> !each.late()).toList();
    checkWindows(onTime, "tokens a minute", 60, Quota::tokensPerMinute, Arrival::tokens);
    checkOutput(onTime);
    checkInFlight(onTime);
  }

  /**
   * A gateway may count an answer's tokens as early as its request arrives, or as late as it ends.
   */
  private void checkOutput(List<Arrival> arrivals) {
    if (quota().outputTokensPerMinute() == Quota.NONE) {
      return;
    }
    List<Arrival> answers =
        arrivals.stream()
            .map(
                each ->
                    new Arrival(each.answeredAt(), each.answeredAt(), each.tokens(), false, false))
            .sorted(Comparator.comparingLong(Arrival::at))
            .toList();
    for (List<Arrival> counted : List.of(arrivals, answers)) {
      checkWindows(
          counted, "output tokens a minute", 60, Quota::outputTokensPerMinute, Arrival::tokens);
    }
  }

  private void checkRequests(String unit, long seconds, ToLongFunction<Quota> limit) {
    long workers = world.withRole(Role.WORKER).size();
    long tooSmallFrom =
        settings.stream()
            .filter(
                setting ->
                    limit.applyAsLong(setting.quota) / 10
                        < workers * QuotaLimit.mostPerWrite(setting.quota))
            .mapToLong(setting -> setting.committedAt)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    checkWindows(
        world.gateway(gateway).arrivals,
        unit,
        seconds,
        limit,
        arrival -> arrival.late() && arrival.at() >= tooSmallFrom ? 0 : 1);
  }

  private void checkWindows(
      List<Arrival> arrivals,
      String unit,
      long seconds,
      ToLongFunction<Quota> limit,
      ToLongFunction<Arrival> weight) {
    long sum = 0;
    int first = 0;
    for (Arrival last : arrivals) {
      sum += weight.applyAsLong(last);
      while (arrivals.get(first).at() <= last.at() - seconds * Timing.SECOND) {
        sum -= weight.applyAsLong(arrivals.get(first++));
      }
      if (!isWithin(sum, limit, arrivals.get(first).at(), last.at(), unit)) {
        return;
      }
    }
  }

  private void checkInFlight(List<Arrival> arrivals) {
    PriorityQueue<Long> answers = new PriorityQueue<>();
    for (Arrival last : arrivals) {
      answers.add(last.answeredAt());
      while (!answers.isEmpty() && answers.peek() <= last.at()) {
        answers.poll();
      }
      long oldest = last.at() - Timing.SECOND / 2;
      if (!isWithin(answers.size(), Quota::maxInFlight, oldest, last.at(), "requests in flight")) {
        return;
      }
    }
  }

  /** A quota may apply from its commit until the ALTER GATEWAY that replaces it returns. */
  private boolean isWithin(
      long amount, ToLongFunction<Quota> limit, long from, long to, String unit) {
    long most = 0;
    for (Setting setting : settings) {
      if (setting.committedAt <= to && setting.replacedAt >= from) {
        long value = limit.applyAsLong(setting.quota);
        most = Math.max(most, value == Quota.NONE ? Long.MAX_VALUE : value);
      }
    }
    if (amount > most) {
      world.check(false, "%d %s by %.3f s, over the quota of %d", amount, unit, to / 1e9, most);
    }
    return amount <= most;
  }

  void readCatalog() {
    var setting = new Setting(Quotas.of(catalog.snapshot()), gateway, world.time.now());
    if (settings.isEmpty() || !setting.quota.equals(quota())) {
      settings.add(setting);
    }
  }
}
