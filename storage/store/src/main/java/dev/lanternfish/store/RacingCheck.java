package dev.lanternfish.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;

/**
 * Refuses a store whose put-if-absent does not hold under racing writers. It catches one that
 * ignores the condition or checks before it writes; a rare double win can still pass.
 */
public final class RacingCheck {
  public static final String FOLDER = "checks/";
  private static final int KEYS = 8;
  static final int RACERS = 4;

  private RacingCheck() {}

  /** Run by each coordinator as it starts, which may be while the store is still coming up. */
  public static void verify(ObjectStore store) {
    RetryDeadline.untilAnswered(
        () -> {
          String prefix = FOLDER + UUID.randomUUID() + "-";
          verifyPutIfAbsent(store, prefix);
          verifySwap(store, prefix + "cell");
          return true;
        });
  }

  private static void verifySwap(ObjectStore store, String key) {
    store.swap(key, null, "first");
    ObjectStore.Cell first = store.require(key, () -> store.cell(key));
    store.swap(key, first, "second");
    store.swap(key, first, "stale");
    String stored = store.require(key, () -> store.cell(key)).value();
    store.delete(key);
    if (!stored.equals("second")) {
      throw unsafe(store, "it does not honour If-Match on a PUT");
    }
  }

  private static void verifyPutIfAbsent(ObjectStore store, String prefix) {
    try (ExecutorService threads = Executors.newFixedThreadPool(KEYS * RACERS)) {
      IntStream.range(0, KEYS)
          .mapToObj(key -> race(store, prefix + key, threads))
          .toList()
          .forEach(race -> judge(store, race));
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  private record Race(String key, List<CompletableFuture<Boolean>> racers) {}

  private static Race race(ObjectStore store, String key, ExecutorService threads) {
    Phaser start = new Phaser(RACERS);
    return new Race(
        key,
        IntStream.range(0, RACERS)
            .mapToObj(
                racer ->
                    CompletableFuture.supplyAsync(
                        () -> {
                          start.arriveAndAwaitAdvance();
                          return put(store, key, racer);
                        },
                        threads))
            .toList());
  }

  private static boolean put(ObjectStore store, String key, int racer) {
    try {
      return store.putIfAbsent(key, String.valueOf(racer).getBytes(UTF_8));
    } catch (StoreException e) {
      // S3 may answer a racer with a conflict. That is no win, provided that someone wrote.
      if (e.isUnclear() && store.stat(key).isPresent()) {
        return false;
      }
      throw e;
    }
  }

  private static void judge(ObjectStore store, Race race) {
    List<String> winners =
        IntStream.range(0, RACERS)
            .filter(racer -> race.racers().get(racer).join())
            .mapToObj(String::valueOf)
            .toList();
    String stored =
        store
            .find(race.key(), () -> store.get(race.key()))
            .map(bytes -> new String(bytes, UTF_8))
            .orElse(null);
    store.delete(race.key());
    if (winners.size() > 1) {
      throw unsafe(store, winners.size() + " racing writers all won a put-if-absent of one key");
    }
    if (stored == null || !(winners.isEmpty() || winners.contains(stored))) {
      throw unsafe(store, "a key did not hold what its winner wrote");
    }
  }

  private static SqlException unsafe(ObjectStore store, String reason) {
    return new SqlException(
        SqlState.SYSTEM_ERROR, "the store " + store.uri("") + " would lose commits: " + reason);
  }
}
