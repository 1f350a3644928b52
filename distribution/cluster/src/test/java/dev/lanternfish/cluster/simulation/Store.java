package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.leader.ControlLedger;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One store, which each node reaches over a path that can be slow, cut or unreliable. */
final class Store {
  private final World world;
  private final Timeline time;
  private final InMemoryStore truth;
  private Runnable onCatalogWrite = () -> {};
  private long wallClockStep;
  private long flakyUntil;
  private double flakiness;
  private long ledgerWrites;
  private long ledgerBytes;
  private long ledgerListings;
  private long ledgerProbes;

  Store(World world) {
    this.world = world;
    this.time = world.time;
    this.truth = new InMemoryStore(() -> Instant.EPOCH.plusNanos(time.now() + wallClockStep));
  }

  /** The store without faults, for the checks. */
  ObjectStore truth() {
    return truth;
  }

  InMemoryStore copy() {
    var copy = new InMemoryStore();
    truth.list("").forEach(file -> copy.put(file.key(), truth.get(file.key()).orElseThrow()));
    return copy;
  }

  void onCatalogWrite(Runnable observer) {
    onCatalogWrite = observer;
  }

  /** Objects' times of writing are the only wall clock that the control plane could see. */
  void stepWallClock(long nanos) {
    wallClockStep += nanos;
  }

  void makeFlaky(double share, long nanos) {
    flakiness = share;
    flakyUntil = time.now() + nanos;
  }

  /** The time that a request or its reply takes. */
  long latency(Machine machine) {
    long most = fails() ? SECOND : 10 * MILLISECOND;
    return machine.toStore.delay(time.now()) + time.between(MILLISECOND, most);
  }

  Optional<String> leader() {
    return newestLedger()
        .flatMap(truth::get)
        .map(json -> Sealed.read(json, ControlLedger.class, "ledger").leader().name());
  }

  Optional<String> newestLedger() {
    return truth.list("keeper/0").stream().map(ObjectStore.Listed::key).reduce((_, last) -> last);
  }

  long ledgerProbes() {
    return ledgerProbes;
  }

  long ledgerListings() {
    return ledgerListings;
  }

  long ledgerWrites() {
    return ledgerWrites;
  }

  long ledgerBytes() {
    return ledgerBytes;
  }

  ObjectStore seenFrom(Node node) {
    return new InMemoryStore() {
      @Override
      public Optional<byte[]> get(String key) {
        return request(node, () -> truth.get(key));
      }

      @Override
      public List<Listed> list(String prefix) {
        ledgerListings += prefix.startsWith("keeper") ? 1 : 0;
        return request(node, () -> truth.list(prefix));
      }

      @Override
      public Optional<Listed> stat(String key) {
        ledgerProbes += key.startsWith("keeper/") ? 1 : 0;
        return request(node, () -> truth.stat(key));
      }

      @Override
      public void put(String key, byte[] content) {
        request(node, () -> run(() -> truth.put(key, content)));
      }

      @Override
      public Optional<Cell> cell(String key) {
        return request(node, () -> truth.cell(key));
      }

      @Override
      public boolean swap(String key, @Nullable Cell expected, String value) {
        return request(node, () -> truth.swap(key, expected, value));
      }

      @Override
      public void delete(String key) {
        request(node, () -> run(() -> truth.delete(key)));
      }

      @Override
      public boolean putIfAbsent(String key, byte[] content) {
        return request(node, () -> race(key, content));
      }
    };
  }

  private boolean race(String key, byte[] content) {
    boolean won = truth.putIfAbsent(key, content);
    if (key.startsWith("keeper/")) {
      ledgerWrites++;
      ledgerBytes += content.length;
    } else if (won) {
      onCatalogWrite.run();
    }
    return won || world.bug == Bug.TWO_WINNERS;
  }

  /** A request that fails may have had its effect, may have it seconds later, or may never. */
  private <T> T request(Node node, Supplier<T> effect) {
    Fiber.sleep(latency(node.machine));
    if (!fails()) {
      T result = effect.get();
      Fiber.sleep(latency(node.machine));
      return result;
    }
    if (time.chance(0.7)) {
      time.after(
          time.chance(0.5) ? 0 : time.between(0, 5 * SECOND),
          () -> {
            var _ = effect.get();
          });
    }
    Fiber.sleep(latency(node.machine));
    throw world.bug == Bug.UNCLEAR_WRITE_IS_FAILURE
        ? StoreException.refused(SqlState.IO_ERROR, "no reply", null)
        : StoreException.unclear("no reply", null);
  }

  private boolean fails() {
    return time.now() < flakyUntil && time.chance(flakiness);
  }

  private static boolean run(Runnable effect) {
    effect.run();
    return true;
  }
}
