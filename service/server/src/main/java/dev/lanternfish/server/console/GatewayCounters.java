package dev.lanternfish.server.console;

import dev.lanternfish.net.Method;
import dev.lanternfish.net.Rpc;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.search.Search;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** One worker's running totals for one gateway, at a time on that worker's own clock. */
public record GatewayCounters(
    long nanos,
    double requests,
    double throttled,
    double tokens,
    double open,
    double replies,
    double replySeconds,
    double failures) {
  static final Method<String, GatewayCounters> READ =
      new Method<>("console.gateway", String.class, GatewayCounters.class, Duration.ofSeconds(1));

  /** Any node that is alive answers. */
  static final Method<Boolean, Boolean> PING =
      new Method<>("console.ping", Boolean.class, Boolean.class);

  /** No reply, the gateway's own error, or a refusal of the key or the path. */
  private static final Predicate<String> FAILED =
      Pattern.compile("none|5..|40[134]").asMatchPredicate();

  public static void serve(Rpc rpc) {
    rpc.handle(PING, (_, _) -> CompletableFuture.completedFuture(true));
    rpc.handle(READ, (_, gateway) -> CompletableFuture.completedFuture(read(gateway)));
  }

  private static GatewayCounters read(String gateway) {
    Collection<Timer> latency = find("latency", gateway).timers();
    return new GatewayCounters(
        System.nanoTime(),
        total("requests", gateway),
        total("throttled", gateway),
        total("charged.tokens", gateway),
        total("open.requests", gateway),
        latency.stream().mapToDouble(Timer::count).sum(),
        latency.stream().mapToDouble(timer -> timer.totalTime(TimeUnit.SECONDS)).sum(),
        total("unreachable.checks", gateway)
            + total(find("replies", gateway).tag("status", FAILED)));
  }

  private static double total(String name, String gateway) {
    return total(find(name, gateway));
  }

  private static double total(Search found) {
    return found.meters().stream()
        .mapToDouble(meter -> meter.measure().iterator().next().getValue())
        .sum();
  }

  private static Search find(String name, String gateway) {
    return Metrics.globalRegistry.find("lanternfish.gateway." + name).tag("gateway", gateway);
  }
}
