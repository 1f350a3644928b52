package dev.lanternfish.cluster.keeper;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The numbered ledgers in the store. Whoever wins the next number is the keeper. */
public final class LedgerLog {
  private static final String FOLDER = "keeper/";
  private static final int KEPT = 16;

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Header(int format) {}

  private final Environment environment;
  private final ObjectStore store;
  private boolean trimming;

  public LedgerLog(Environment environment, ObjectStore store) {
    this.environment = environment;
    this.store = store;
  }

  /** The newest ledger, or empty if no keeper has ever written one. */
  public CompletableFuture<Optional<Ledger>> newest() {
    return environment
        .background(this::keys)
        .thenCompose(
            keys ->
                keys.isEmpty()
                    ? completedFuture(Optional.empty())
                    : environment.background(() -> Optional.of(parse(keys.getLast()))));
  }

  /**
   * Tries to write a ledger under its number, and says whether it is now the newest. After a
   * failure the outcome is open, and appending the same ledger again settles it.
   */
  CompletableFuture<Boolean> append(Ledger ledger) {
    String key = String.format(Locale.ROOT, "%s%020d.json", FOLDER, ledger.number());
    return environment
        .background(() -> write(key, Json.write(ledger)))
        .thenCompose(won -> won ? isNewest(key) : completedFuture(false));
  }

  private boolean write(String key, byte[] content) {
    return store.putIfAbsent(key, content) || Arrays.equals(content, read(key));
  }

  /** Old numbers are deleted, so a writer that slept through a takeover can win one again. */
  private CompletableFuture<Boolean> isNewest(String key) {
    return environment
        .background(this::keys)
        .thenApply(
            keys -> {
              trim(keys);
              return !keys.isEmpty() && keys.getLast().equals(key);
            });
  }

  private void trim(List<String> keys) {
    if (trimming || keys.size() < 2 * KEPT) {
      return;
    }
    trimming = true;
    environment
        .background(
            () -> {
              keys.subList(0, keys.size() - KEPT).forEach(store::delete);
              return true;
            })
        .whenComplete((_, _) -> trimming = false);
  }

  private List<String> keys() {
    return store.list(FOLDER).stream().map(ObjectStore.Listed::key).toList();
  }

  private Ledger parse(String key) {
    byte[] content = read(key);
    int format = Json.read(content, Header.class).format();
    if (format != Ledger.FORMAT) {
      throw SqlException.unsupported("format " + format + " of " + store.uri(key));
    }
    return Json.read(content, Ledger.class);
  }

  private byte[] read(String key) {
    return store.get(key).orElseThrow(() -> StoreException.missing(store.uri(key)));
  }
}
