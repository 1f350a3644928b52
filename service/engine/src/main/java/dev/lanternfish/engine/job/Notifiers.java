package dev.lanternfish.engine.job;

import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.notify.Outbox;
import dev.lanternfish.engine.notify.Webhooks;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.gateway.http.EnvironmentProxies;
import dev.lanternfish.net.Method;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/** The leader's work for notifiers. It reads only the catalog that it already has. */
public final class Notifiers implements AutoCloseable {
  private record Errors(Map<String, String> byNotifier) {}

  private static final Method<Boolean, Errors> ERRORS =
      new Method<>("notifiers.errors", Boolean.class, Errors.class, Coordinators.TIMEOUT);

  private final Coordinators coordinators;
  private final Webhooks webhooks =
      new Webhooks(System.getenv(), new EnvironmentProxies(System.getenv()), Outbox.TIMEOUT);
  private final Outbox outbox;
  private final JobAlarms alarms;

  public Notifiers(Services services, Jobs jobs) {
    coordinators = services.coordinators();
    outbox = new Outbox(services.catalog(), webhooks, System::nanoTime);
    alarms = new JobAlarms(services.catalog(), jobs::progress);
    coordinators.answer(ERRORS, _ -> new Errors(outbox.errors()));
  }

  /** Why the last request to each notifier failed, for those that have something unsent. */
  public static Map<String, String> errors(Coordinators coordinators) {
    Map<String, String> all = new HashMap<>();
    coordinators.askAll(ERRORS, true).forEach(errors -> all.putAll(errors.byNotifier));
    return all;
  }

  /** Waits neither for the store nor for a receiver. */
  public void send() {
    if (coordinators.isLeader()) {
      var _ = outbox.sendDue(alarms.look(Instant.now(), System.nanoTime()));
    } else {
      alarms.lookAway();
      outbox.forgetAll();
    }
  }

  /** Blocks for as long as the store is silent, if there is anything to save. */
  public void save() {
    alarms.save();
    outbox.removeDelivered();
  }

  @Override
  public void close() {
    webhooks.close();
  }
}
