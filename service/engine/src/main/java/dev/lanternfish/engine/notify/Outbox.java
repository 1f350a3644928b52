package dev.lanternfish.engine.notify;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the notifications that wait in the catalog, and removes those that were taken. Sending
 * needs no store. A coordinator that dies between the two leaves a repeat to the next. Thread-safe.
 */
public final class Outbox {
  /** How often {@link #sendDue} and {@link #removeDelivered} must be called. */
  public static final Duration INTERVAL = Duration.ofMillis(250);

  /** How long a receiver may take. With the longest pause, it keeps repeats within a minute. */
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  /** Enough to go through a full queue in 10 s. */
  private static final int STARTS_PER_NOTIFIER = 25;

  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);

  private enum State {
    WAITING,
    SENDING,
    DELIVERED
  }

  private static final class Delivery {
    final Notification notification;
    State state = State.WAITING;
    Duration pause = FIRST_PAUSE;
    long dueNanos;

    Delivery(Notification notification, long dueNanos) {
      this.notification = notification;
      this.dueNanos = dueNanos;
    }
  }

  private final Catalog catalog;
  private final Webhooks webhooks;
  private final LongSupplier nanoTime;
  private final Map<String, Delivery> deliveries = new HashMap<>();
  private final Map<String, String> errors = new HashMap<>();

  public Outbox(Catalog catalog, Webhooks webhooks, LongSupplier nanoTime) {
    this.catalog = catalog;
    this.webhooks = webhooks;
    this.nanoTime = nanoTime;
  }

  /**
   * Starts the requests that are due, each on a thread of its own.
   *
   * @param unsaved those that the store has not taken yet
   * @return completes once those requests have ended
   */
  public synchronized CompletableFuture<Void> sendDue(Collection<Notification> unsaved) {
    var latest = new CatalogView(catalog.cached());
    long now = nanoTime.getAsLong();
    List<Notification> all =
        Stream.concat(latest.list(Notification.KEYSPACE).stream(), unsaved.stream()).toList();
    Set<String> ids = all.stream().map(Notification::id).collect(Collectors.toSet());
    deliveries.keySet().retainAll(ids);
    errors.keySet().retainAll(all.stream().map(Notification::notifier).collect(Collectors.toSet()));
    all.forEach(each -> deliveries.computeIfAbsent(each.id(), _ -> new Delivery(each, now)));

    Multiset<String> started = HashMultiset.create();
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    for (Delivery delivery : dueAt(now)) {
      String name = delivery.notification.notifier();
      if (started.count(name) < STARTS_PER_NOTIFIER
          && latest.get(NotifierEntry.KEYSPACE, name).orElse(null) instanceof NotifierEntry to) {
        started.add(name);
        // The pause counts from the start, so that a slow receiver does not lengthen it.
        delivery.state = State.SENDING;
        delivery.dueNanos = now + delivery.pause.toNanos();
        delivery.pause = Comparators.min(delivery.pause.multipliedBy(2), LONGEST_PAUSE);
        requests.add(
            CompletableFuture.runAsync(
                () -> end(delivery, webhooks.post(to.urlEnv(), delivery.notification.body())),
                Thread::startVirtualThread));
      }
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new));
  }

  private List<Delivery> dueAt(long now) {
    return deliveries.values().stream()
        .filter(each -> each.state == State.WAITING && now - each.dueNanos >= 0)
        .sorted(
            Comparator.comparingLong((Delivery each) -> each.dueNanos - now)
                .thenComparing(each -> each.notification.at()))
        .toList();
  }

  private synchronized void end(Delivery delivery, Optional<String> error) {
    String notifier = delivery.notification.notifier();
    delivery.state = error.isEmpty() ? State.DELIVERED : State.WAITING;
    if (error.isEmpty()) {
      errors.remove(notifier);
    } else if (errors.put(notifier, error.get()) == null) {
      LOG.warn("Notifier {} will be tried again: {}", notifier, error.get());
    }
  }

  /** Blocks for as long as the store is silent. */
  public void removeDelivered() {
    List<Notification> delivered = delivered();
    if (!delivered.isEmpty()) {
      Edit remove = latest -> Notification.remove(latest, delivered);
      catalog.commit(remove::changeOf);
    }
  }

  private synchronized List<Notification> delivered() {
    return deliveries.values().stream()
        .filter(each -> each.state == State.DELIVERED)
        .map(each -> each.notification)
        .toList();
  }

  /** For a coordinator that leaves the sending to another. */
  public synchronized void forgetAll() {
    deliveries.clear();
    errors.clear();
  }

  /** Why each notifier's last request failed, for those that have something unsent. */
  public synchronized Map<String, String> errors() {
    return Map.copyOf(errors);
  }
}
