package dev.lanternfish.calls.owner;

import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.gateway.http.GatewayClient;
import dev.lanternfish.net.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A dispatcher for each gateway in use, and a watch on whether it can be reached. An altered
 * gateway gets a new one, and shares its permits with the old one while statements still use that.
 */
final class Gateways {
  private static final Logger LOG = LoggerFactory.getLogger(Gateways.class);
  private static final long CHECK_MILLIS = 500;
  private static final int IDLE_CHECKS_BEFORE_CLOSING = 120;
  private static final int BAD_CHECKS_BEFORE_GIVING_UP_SHARDS = 3;
  private static final Quota ANY_QUOTA = new Quota(0, 0, 0, 0);

  private final Transport transport;
  private final Cluster cluster;
  private final Map<String, String> environment;
  private final AtomicLong inFlight = new AtomicLong();
  private final Map<Gateway, Watch> watches = new HashMap<>();

  Gateways(Transport transport, Cluster cluster, Map<String, String> environment) {
    this.transport = transport;
    this.cluster = cluster;
    this.environment = environment;
    transport
        .group()
        .scheduleWithFixedDelay(this::check, CHECK_MILLIS, CHECK_MILLIS, TimeUnit.MILLISECONDS);
  }

  long inFlight() {
    return inFlight.get();
  }

  Dispatcher dispatcher(Gateway gateway) {
    Gateway endpoint = gateway.withQuota(ANY_QUOTA);
    for (Watch watch : List.copyOf(watches.values())) {
      boolean replaced =
          watch.gateway.name().equals(gateway.name()) && !watch.gateway.equals(endpoint);
      if (replaced && watch.dispatcher.sites().isEmpty()) {
        watch.close();
      }
    }
    return watches.computeIfAbsent(endpoint, Watch::new).dispatcher;
  }

  private void check() {
    List.copyOf(watches.values()).forEach(Watch::check);
  }

  private final class Watch {
    final Gateway gateway;
    final Dispatcher dispatcher;
    private int idleChecks;
    private int badChecks;
    private @Nullable String logged;

    Watch(Gateway gateway) {
      this.gateway = gateway;
      dispatcher =
          new Dispatcher(
              gateway,
              environment,
              transport,
              cluster.permits(gateway.name()),
              new GatewayMeters(gateway.name(), inFlight));
    }

    void check() {
      List<Site> sites = dispatcher.sites();
      idleChecks = sites.isEmpty() ? idleChecks + 1 : 0;
      if (idleChecks > IDLE_CHECKS_BEFORE_CLOSING) {
        close();
        return;
      }
      GatewayClient.Trouble trouble = dispatcher.client.trouble();
      if (trouble == null) {
        markReachable();
      } else {
        // Connecting is the probe, and must go on once the shards have moved away.
        dispatcher.client.ready(1);
        if (++badChecks == BAD_CHECKS_BEFORE_GIVING_UP_SHARDS) {
          cluster.permits(gateway.name()).setReachable(false);
        }
      }
      sites.forEach(site -> tell(site, trouble));
      if (trouble == null && sites.stream().allMatch(site -> site.path.outage() == null)) {
        logged = null;
      }
    }

    private void tell(Site site, GatewayClient.@Nullable Trouble trouble) {
      String cause = trouble == null ? site.path.outage() : unreachable(trouble);
      if (cause == null) {
        return;
      }
      if (!cause.equals(logged)) {
        logged = cause;
        LOG.warn("query {} waits for gateway {}: {}", site.statement().id(), gateway.name(), cause);
      }
      if (trouble != null && trouble.lasting() && site.backlog() > 0) {
        site.fail(
            new SqlException(
                SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
                "gateway \"%s\" is unavailable: %s".formatted(gateway.name(), cause)));
      } else {
        site.announceOutage(cause);
      }
    }

    private String unreachable(GatewayClient.Trouble trouble) {
      int port = gateway.url().getPort();
      String address = gateway.url().getHost() + (port < 0 ? "" : ":" + port);
      return "cannot reach " + address + ": " + trouble.cause();
    }

    private void markReachable() {
      if (badChecks >= BAD_CHECKS_BEFORE_GIVING_UP_SHARDS) {
        cluster.permits(gateway.name()).setReachable(true);
      }
      badChecks = 0;
    }

    void close() {
      markReachable();
      dispatcher.client.close();
      watches.remove(gateway);
    }
  }
}
