package dev.lanternfish.cluster.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStore.Cell;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.StoreIdentity;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The numbered ledgers in the store. Whoever wins the next number is the leader.
 *
 * <p>A floor names a ledger from which on none is missing, and older ones are deleted. The newest
 * is found by probing from there, since a listing in a versioned bucket walks every deleted key.
 * The floor is raised only now and then, since such a bucket also keeps each of its values.
 */
public final class LedgerLog {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerLog.class);
  public static final String FOLDER = "keeper/";
  private static final Pattern NAME = Pattern.compile("(\\d{20})\\.json");
  public static final int DEFAULT_STRIDE = 256;

  /** So many stay below the floor, to stand in for a damaged one. */
  private static final int SPARE = 4;

  /** The most that format 1 left. */
  private static final int LEFT_WITHOUT_FLOOR = 32;

  /** A leader writes about once a second, so this says when it was last alive. */
  public record LastWrite(Peer leader, Instant time) {}

  private final Environment environment;
  private final ObjectStore store;
  private final String folder;
  private final String floorKey;
  private final int stride;
  private boolean trimming;
  private volatile long lastDamaged;

  /**
   * @param stride the number of ledgers after which the floor is raised
   */
  public LedgerLog(Environment environment, ObjectStore store, String folder, int stride) {
    this.environment = environment;
    this.store = store;
    this.folder = folder;
    this.floorKey = folder + "floor";
    this.stride = stride;
  }

  /**
   * A restored store has a folder of its own, since it may be in the place of one whose leader was
   * left running, or only frozen.
   */
  public static String folderOf(CatalogSnapshot catalog) {
    return StoreIdentity.firstLocation(catalog).isPresent()
        ? FOLDER + StoreIdentity.of(catalog).orElseThrow().id() + "/"
        : FOLDER;
  }

  public Abstentions abstentions() {
    return new Abstentions(environment, store, folder + "stopping/");
  }

  /**
   * The newest ledger, or empty if no leader has ever written one.
   *
   * @param hint a number that the store may have
   * @param reader is named as the leader if no ledger can be read
   */
  public CompletableFuture<Optional<ControlLedger>> newest(long hint, Peer reader) {
    return environment
        .background(() -> findNewest(hint))
        .thenCompose(
            number ->
                number == 0
                    ? completedFuture(Optional.empty())
                    : environment.background(() -> Optional.of(read(number, reader))));
  }

  /** Who wrote the newest ledger, and when by the store's clock. */
  public CompletableFuture<Optional<LastWrite>> lastWrite(Peer reader) {
    return newest(0, reader)
        .thenCompose(
            newest ->
                environment.background(
                    () ->
                        newest.flatMap(
                            ledger ->
                                store
                                    .stat(key(ledger.number()))
                                    .map(
                                        file -> new LastWrite(ledger.leader(), file.modified())))));
  }

  /**
   * Tries to write a ledger under its number, and says whether it won. After a failure the outcome
   * is open, and appending the same ledger again settles it.
   */
  CompletableFuture<Boolean> append(ControlLedger ledger) {
    return environment
        .background(() -> write(key(ledger.number()), Sealed.write(ledger)))
        .thenCompose(won -> won ? wasNeverDeleted(ledger.number()) : completedFuture(false));
  }

  private boolean write(String key, byte[] content) {
    return store.putIfAbsent(key, content) || Arrays.equals(content, bytes(key));
  }

  /** A writer that slept through a takeover can win a deleted number again. */
  private CompletableFuture<Boolean> wasNeverDeleted(long number) {
    record Floor(@Nullable Cell cell, long number) {}
    return environment
        .background(
            () -> {
              Cell cell = store.cell(floorKey).orElse(null);
              return new Floor(cell, numberIn(cell) > 0 ? numberIn(cell) : lastListed());
            })
        .thenApply(
            floor -> {
              boolean won = number >= floor.number();
              if (won && (numberIn(floor.cell()) == 0 || number - floor.number() >= stride)) {
                trim(floor.cell(), number);
              }
              return won;
            });
  }

  private void trim(@Nullable Cell floor, long to) {
    if (trimming) {
      return;
    }
    trimming = true;
    long from = numberIn(floor) > 0 ? numberIn(floor) - SPARE : to - LEFT_WITHOUT_FLOOR;
    environment
        .background(
            () -> {
              if (store.swap(floorKey, floor, Long.toString(to))) {
                store.deleteAll(
                    LongStream.range(Math.max(1, from), to - SPARE).mapToObj(this::key).toList());
              }
              return true;
            })
        .whenComplete((_, _) -> trimming = false);
  }

  private long findNewest(long hint) {
    long floor = numberIn(store.cell(floorKey).orElse(null));
    if (floor == 0) {
      return lastListed();
    }
    long present = hint > floor && exists(hint) ? hint : floor;
    long step = 1;
    for (; exists(present + step); step *= 2) {
      present += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      present += exists(present + step) ? step : 0;
    }
    return present;
  }

  /** Only for a store that has no floor: a new one, or one of format 1. */
  private long lastListed() {
    return store.list(folder).stream()
        .map(file -> NAME.matcher(file.key().substring(folder.length())))
        .filter(Matcher::matches)
        .mapToLong(name -> Long.parseLong(name.group(1)))
        .max()
        .orElse(0);
  }

  private ControlLedger read(long number, Peer reader) {
    if (readIfSound(number) instanceof ControlLedger ledger) {
      return ledger;
    }
    if (numberIn(store.cell(floorKey).orElse(null)) > number) {
      throw StoreException.unclear("the leader's ledgers moved on while they were read", null);
    }
    if (lastDamaged != number) {
      lastDamaged = number;
      LOG.warn("{} is missing or damaged, so an older one stands in", store.uri(key(number)));
    }
    for (long older = number - 1; older >= Math.max(1, number - SPARE); older--) {
      if (readIfSound(older) instanceof ControlLedger ledger) {
        return ledger.standingInFor(number);
      }
    }
    return ControlLedger.initial(reader).standingInFor(number);
  }

  private @Nullable ControlLedger readIfSound(long number) {
    try {
      return Sealed.read(bytes(key(number)), ControlLedger.class, store.uri(key(number)));
    } catch (SqlException e) {
      if (e.state() == SqlState.DATA_CORRUPTED || e.state() == SqlState.UNDEFINED_FILE) {
        return null;
      }
      throw e;
    }
  }

  private byte[] bytes(String key) {
    return store.require(key, () -> store.get(key));
  }

  private boolean exists(long number) {
    return store.stat(key(number)).isPresent();
  }

  private static long numberIn(@Nullable Cell floor) {
    return floor == null ? 0 : Objects.requireNonNullElse(Longs.tryParse(floor.value()), 0L);
  }

  private String key(long number) {
    return String.format(Locale.ROOT, "%s%020d.json", folder, number);
  }
}
