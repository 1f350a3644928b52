package dev.lanternfish.store.catalog;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A distant store with the faults of a distributed MinIO. It denies objects that it has. A write
 * that is cut off may land late, tear a new object, or leave a cell empty or changed for a while.
 */
final class SimulatedStore {
  static final Duration ROUND_TRIP = Duration.ofMillis(40);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  final InMemoryStore disk = new InMemoryStore();

  /** The share of requests that meet a fault. */
  double faultRate;

  /** The share of writes that take seconds to arrive, and of those whose replies do. */
  double stallRate;

  /** Whether requests are slow, and lock their keys with no queue, as on a busy MinIO. */
  boolean locksKeys;

  private final SimulatedWorld world;
  private final Multiset<String> readLocks = HashMultiset.create();
  private final Multiset<String> writeLocks = HashMultiset.create();
  private final Set<String> torn = new HashSet<>();
  private final Map<String, Integer> writesOfCell = new HashMap<>();

  SimulatedStore(SimulatedWorld world) {
    this.world = world;
  }

  private boolean fault() {
    return world.chance(faultRate);
  }

  /** MinIO ignores the condition if the key is missing. */
  private boolean setIf(String key, InMemoryStore.@Nullable Cell expected, @Nullable String value) {
    boolean holds = disk.cell(key).map(cell -> cell.equals(expected)).orElse(true);
    if (holds) {
      set(key, value);
    }
    return holds;
  }

  void set(String key, @Nullable String value) {
    writesOfCell.merge(key, 1, Integer::sum);
    disk.delete(key);
    if (value != null) {
      disk.swap(key, null, value);
    }
  }

  private void undoSoon(String key, String old) {
    int writes = writesOfCell.getOrDefault(key, 0);
    world.schedule(
        world.upTo(ROUND_TRIP.multipliedBy(10)),
        () -> {
          if (writesOfCell.getOrDefault(key, 0) == writes) {
            set(key, old);
          }
        });
  }

  private boolean createIfAbsent(String key, byte[] content) {
    boolean absent = disk.stat(key).isEmpty() || (torn.contains(key) && world.chance(0.5));
    if (absent) {
      disk.replace(key, content);
      torn.remove(key);
    }
    return absent;
  }

  /** One process's way to the store. */
  final class Client extends InMemoryStore {
    private final SimulatedWorld.Process process;
    long cutUntil;
    long readOnlyUntil;

    /** How long its next entry is on its way. */
    Duration entryDelay = Duration.ZERO;

    Client(SimulatedWorld.Process process) {
      this.process = process;
    }

    /** One that meets another's lock sleeps, for longer each time, and tries again. */
    private void holdLock(String key, boolean writes) {
      if (!locksKeys) {
        return;
      }
      for (int tries = 0;
          writeLocks.contains(key) || (writes && readLocks.contains(key));
          tries++) {
        process.sleep(
            Duration.ofMillis(250).plus(world.upTo(Duration.ofMillis(100L << Math.min(tries, 5)))));
      }
      Multiset<String> locks = writes ? writeLocks : readLocks;
      Duration work = world.upTo(Duration.ofMillis(world.chance(0.01) ? 2000 : 100));
      locks.add(key);
      world.schedule(work, () -> locks.remove(key));
      process.sleep(work);
    }

    /** A request that has been sent takes effect even if its process is paused or killed. */
    private <T> T request(Supplier<T> effect) {
      if (world.now() < cutUntil) {
        process.sleep(world.upTo(TIMEOUT));
        throw StoreException.unclear("timed out", null);
      }
      Duration oneWay = locksKeys ? Duration.ofMillis(1) : ROUND_TRIP.dividedBy(2);
      Duration there = faultRate == 0 ? oneWay : world.upTo(ROUND_TRIP);
      if (world.chance(faultRate / 10)) {
        there = world.upTo(TIMEOUT);
      }
      var reply = new CompletableFuture<T>();
      world.schedule(there, () -> reply.complete(effect.get()));
      T result = reply.join();
      process.sleep(oneWay);
      return result;
    }

    /** A client sends a write that was cut off again, until its attempts run out. */
    private boolean write(BooleanSupplier whole, Runnable cutOff) {
      if (world.now() < readOnlyUntil) {
        process.sleep(ROUND_TRIP);
        throw StoreException.refused(SqlState.DISK_FULL, "the store is full", null);
      }
      while (fault()) {
        var _ =
            request(
                () -> {
                  if (world.chance(0.3)) {
                    world.schedule(
                        world.upTo(TIMEOUT.multipliedBy(4)),
                        () -> {
                          var _ = whole.getAsBoolean();
                        });
                  } else {
                    cutOff.run();
                  }
                  return true;
                });
        if (world.chance(0.3)) {
          throw StoreException.unclear("the connection was reset", null);
        }
      }
      maybeStall();
      boolean written = request(whole::getAsBoolean);
      maybeStall();
      return written;
    }

    private void maybeStall() {
      if (stallRate > 0 && world.chance(stallRate)) {
        process.sleep(world.upTo(TIMEOUT));
      }
    }

    @Override
    public boolean putIfAbsent(String key, byte[] content) {
      holdLock(key, true);
      if (entryDelay.isPositive()) {
        Duration delay = entryDelay;
        entryDelay = Duration.ZERO;
        process.sleep(delay);
      }
      return write(
          () -> createIfAbsent(key, content),
          () -> {
            if (createIfAbsent(key, content) && world.chance(0.5)) {
              torn.add(key);
            }
          });
    }

    @Override
    public boolean swap(String key, @Nullable Cell expected, String value) {
      holdLock(key, true);
      return write(
          () -> setIf(key, expected, value),
          () -> {
            Optional<Cell> old = disk.cell(key);
            if (setIf(key, expected, world.chance(0.3) ? null : value) && world.chance(0.3)) {
              old.ifPresent(cell -> undoSoon(key, cell.value()));
            }
          });
    }

    @Override
    public Optional<byte[]> get(String key) {
      holdLock(key, false);
      return request(
          () ->
              (key.contains("/log/") && fault()) || (torn.contains(key) && world.chance(0.3))
                  ? Optional.empty()
                  : disk.get(key));
    }

    @Override
    public Optional<Cell> cell(String key) {
      holdLock(key, false);
      return request(() -> fault() ? Optional.empty() : disk.cell(key));
    }

    @Override
    public <T> T require(String key, Supplier<Optional<T>> read) {
      return super.require(
          key, () -> Stream.generate(read).limit(20).flatMap(Optional::stream).findFirst());
    }

    @Override
    public void put(String key, byte[] content) {
      var _ = request(() -> disk.putIfAbsent(key, content));
    }

    @Override
    public List<Listed> list(String prefix) {
      return request(() -> disk.list(prefix));
    }

    @Override
    public Optional<Listed> stat(String key) {
      return request(() -> disk.stat(key));
    }

    @Override
    public void replace(String key, byte[] content) {
      disk.replace(key, content);
    }

    @Override
    public void delete(String key) {
      disk.delete(key);
    }

    @Override
    public boolean isRemote() {
      return true;
    }
  }
}
