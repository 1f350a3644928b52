package dev.lanternfish.tables.io;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins equal fetches in flight. Only a result is shared: if a fetch fails, the next reader makes
 * its own. If it is overdue, one reader repeats it for the rest, so a request that is stuck holds
 * nobody up for long, and a slow store is not asked by all at once.
 */
public final class Flights<K, V> {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** After so many overdue fetches the store is as good as down, and a reader asks for itself. */
  private static final int MOST_ROUNDS = 5;

  /** One fetch. Closing it ends the sharing, so whoever caches the result does that first. */
  public final class Flight implements AutoCloseable {
    private final K key;
    private final CompletableFuture<Optional<V>> result;
    private final long dueNanos = System.nanoTime() + patienceNanos;

    private Flight(K key, CompletableFuture<Optional<V>> result) {
      this.key = key;
      this.result = result;
    }

    public void complete(V value) {
      result.complete(Optional.of(value));
    }

    private boolean isOverdue() {
      return !result.isDone() && System.nanoTime() - dueNanos >= 0;
    }

    @Override
    public void close() {
      flights.computeIfPresent(key, (_, latest) -> latest.result == result ? null : latest);
      result.complete(Optional.empty());
    }
  }

  /** One thread's dealings with the flights, whose waits are bounded together. */
  public final class Reader {
    private long leftNanos = MOST_ROUNDS * patienceNanos;

    private Reader() {}

    /** The result of a fetch that is under way. Null if there is none, or it fails or is late. */
    public @Nullable V join(K key) {
      Flight flight = flights.get(key);
      if (flight == null) {
        return null;
      }
      long start = System.nanoTime();
      boolean done = Waits.until(flight.result, Math.min(flight.dueNanos - start, leftNanos));
      leftNanos -= System.nanoTime() - start;
      return done ? flight.result.join().orElse(null) : null;
    }

    /** Starts a fetch. Null if another reader has just done so, which is then to be joined. */
    public @Nullable Flight lead(K key) {
      while (true) {
        Flight earlier = flights.get(key);
        if (earlier != null && !earlier.isOverdue() && leftNanos > 0) {
          return null;
        }
        // Whichever of the two answers first serves all who wait.
        Flight own = new Flight(key, earlier == null ? new CompletableFuture<>() : earlier.result);
        if (earlier == null
            ? flights.putIfAbsent(key, own) == null
            : flights.replace(key, earlier, own)) {
          return own;
        }
      }
    }
  }

  private final Map<K, Flight> flights = new ConcurrentHashMap<>();
  private final long patienceNanos;

  public Flights() {
    this(PATIENCE);
  }

  Flights(Duration patience) {
    patienceNanos = patience.toNanos();
  }

  public Reader reader() {
    return new Reader();
  }

  boolean has(K key) {
    return flights.containsKey(key);
  }

  /** The result of this fetch or of an equal one. */
  public V share(K key, Supplier<V> fetch) {
    Reader reader = reader();
    while (true) {
      V joined = reader.join(key);
      if (joined != null) {
        return joined;
      }
      try (Flight own = reader.lead(key)) {
        if (own != null) {
          V fetched = fetch.get();
          own.complete(fetched);
          return fetched;
        }
      }
    }
  }
}
