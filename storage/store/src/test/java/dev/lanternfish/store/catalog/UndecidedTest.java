package dev.lanternfish.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Replies from the store that come late or never. */
class UndecidedTest {
  private final Catalog catalog =
      new Catalog(
          new InMemoryStore() {
            @Override
            public boolean putIfAbsent(String key, byte[] content) {
              throw StoreException.unclear("timed out", null);
            }
          },
          new Sleeper() {
            private long now;

            @Override
            public long nanoTime() {
              return now;
            }

            @Override
            public void sleep(Duration duration) {
              now += duration.toNanos();
            }
          });

  private static void assertFails(ThrowingCallable action, SqlState state) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
  }

  @Test
  void onlyTheCommitThatWasSentIsToldThatItsOutcomeIsUnknown() {
    assertFails(
        () -> catalog.commit(_ -> Change.NONE.put("n", 1)),
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    assertFails(catalog::snapshot, SqlState.IO_ERROR);
    assertFails(() -> catalog.commit(_ -> Change.NONE.put("n", 2)), SqlState.IO_ERROR);
  }

  @Test
  void aCommitInDoubtIsInTheNextReadThoughTheStoreDeniesItsEntry() {
    var store =
        new InMemoryStore() {
          boolean refusesSwaps;
          int denials;

          @Override
          public boolean swap(String key, @Nullable Cell expected, String value) {
            if (refusesSwaps) {
              throw StoreException.refused(SqlState.DISK_FULL, "full", null);
            }
            return super.swap(key, expected, value);
          }

          @Override
          public Optional<byte[]> get(String key) {
            // Only the read that follows a refused put finds it.
            boolean denied = key.equals(CatalogLog.entryKey(2)) && denials > 0 && denials-- != 2;
            return denied ? Optional.empty() : super.get(key);
          }
        };
    var own = new Catalog(store);
    own.commit(_ -> Change.NONE.put("n", 1));
    store.refusesSwaps = true;
    assertFails(
        () -> own.commit(_ -> Change.NONE.put("n", 2)), SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    store.refusesSwaps = false;
    store.denials = 3;

    assertThat(own.snapshot().get("n", Integer.class)).contains(2);
  }

  @Test
  void anInterruptIsPutOffUntilTheCommitEnds() {
    Thread.currentThread().interrupt();
    assertFails(
        () -> catalog.commit(_ -> Change.NONE.put("n", 1)),
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void aCheckpointThatGetsNoReplyIsNotTakenForDamaged() {
    var store =
        new InMemoryStore() {
          @Override
          public Optional<byte[]> get(String key) {
            throw StoreException.unclear("timed out", null);
          }
        };
    var log = new CatalogLog(store);
    log.checkpoint(CatalogSnapshot.EMPTY.next(Change.NONE, UUID.randomUUID()));
    assertFails(log::newestCheckpoint, SqlState.IO_ERROR);
  }

  @Test
  void aConfirmationThatComesLateDoesNotTakeTheCacheBack() {
    var store = new InMemoryStore();
    var writer = new Catalog(store);
    CatalogSnapshot first = writer.commit(_ -> Change.NONE.put("n", 1));
    CatalogSnapshot second = writer.commit(_ -> Change.NONE.put("n", 2));
    var roundTrips = new RoundTrips(Sleeper.SYSTEM);
    var reader =
        new LogReader(
            store, new CatalogLog(store), new WritePriority(false, roundTrips), roundTrips);
    reader.catchUp();

    assertThat(reader.confirmWon(first)).isTrue();
    assertThat(reader.cached().version()).isEqualTo(second.version());
  }
}
