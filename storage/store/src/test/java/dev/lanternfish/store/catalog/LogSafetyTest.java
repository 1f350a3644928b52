package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage, false denials, pruning and limits. */
class LogSafetyTest {
  private final Set<String> denied = new HashSet<>();
  private Runnable beforePut = () -> {};
  private int swapsToCut;

  /** What a key held before its last write, if that was cut off. */
  private final Map<String, byte[]> undoable = new HashMap<>();

  private final ObjectStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          return denied.remove(key) ? Optional.empty() : super.get(key);
        }

        @Override
        public boolean swap(String key, Cell expected, String value) {
          Optional<byte[]> old = super.get(key);
          if (!super.swap(key, expected, value)) {
            return false;
          } else if (swapsToCut == 0) {
            undoable.remove(key);
            return true;
          }
          swapsToCut--;
          undoable.put(key, old.orElseThrow());
          return false;
        }

        @Override
        public boolean canTear() {
          return true;
        }

        @Override
        public Optional<Cell> cell(String key) {
          return denied.remove(key) ? Optional.empty() : super.cell(key);
        }

        @Override
        public <T> T require(String key, Supplier<Optional<T>> read) {
          return super.require(key, () -> read.get().or(read));
        }

        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          Runnable pause = beforePut;
          beforePut = () -> {};
          pause.run();
          return super.putIfAbsent(key, content);
        }
      };

  private final Catalog catalog = new Catalog(store);

  private static int count(CatalogSnapshot snapshot) {
    return snapshot.get("n", Integer.class).orElse(0);
  }

  private static void increment(Catalog catalog, int times) {
    for (int i = 0; i < times; i++) {
      catalog.commit(newest -> Change.NONE.put("n", count(newest) + 1));
    }
  }

  private int countOnANewNode() {
    return count(new Catalog(store).snapshot());
  }

  private static void assertFails(ThrowingCallable action, SqlState state, String words) {
    assertThatThrownBy(action)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.state()).isEqualTo(state));
  }

  private void runAndPrune(int commits) {
    Catalog other = new Catalog(store);
    increment(other, commits);
    other.pruneBefore(Long.MAX_VALUE);
  }

  @Test
  void aHoleAnywhereIsAnErrorAndSwallowsNoWrite() {
    increment(catalog, 3);
    for (int number = 1; number <= 3; number++) {
      String key = CatalogLog.entryKey(number);
      byte[] entry = store.get(key).orElseThrow();
      store.delete(key);

      assertFails(this::countOnANewNode, SqlState.UNDEFINED_FILE, key);
      assertFails(() -> increment(new Catalog(store), 1), SqlState.UNDEFINED_FILE, key);

      assertThat(store.putIfAbsent(key, entry)).isTrue();
    }
  }

  @Test
  void everyFlippedBitOfAnEntryIsNoticed() {
    increment(catalog, 2);
    String key = CatalogLog.entryKey(2);
    byte[] sound = store.get(key).orElseThrow();
    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      store.replace(key, damaged);

      assertThatThrownBy(this::countOnANewNode)
          .isInstanceOf(SqlException.class)
          .hasMessageContaining(key);
    }
  }

  @Test
  void anEntryFromAnotherCopyIsRefused() {
    ObjectStore elsewhere = new InMemoryStore();
    increment(new Catalog(elsewhere), 2);
    increment(catalog, 2);
    String key = CatalogLog.entryKey(2);
    store.replace(key, elsewhere.get(key).orElseThrow());

    assertFails(this::countOnANewNode, SqlState.DATA_CORRUPTED, key);
    assertFails(() -> catalog.snapshotAt(1), SqlState.DATA_CORRUPTED, key);
  }

  private void writeHeads(byte[] value) {
    Heads.KEYS.forEach(key -> store.replace(key, value));
  }

  @Test
  void aHeadThatIsMissingDamagedOrOlderIsAnError() {
    increment(catalog, 1);
    byte[] older = store.get(Heads.MAIN).orElseThrow();
    increment(catalog, 9);
    byte[] newest = store.get(Heads.MAIN).orElseThrow();

    writeHeads(older);
    assertFails(catalog::snapshot, SqlState.DATA_CORRUPTED, "gone back");
    for (String key : Heads.KEYS) {
      writeHeads(newest);
      store.replace(key, new String(newest, UTF_8).replaceFirst("1", "3").getBytes(UTF_8));
      assertFails(catalog::snapshot, SqlState.DATA_CORRUPTED, key);
    }
    Heads.KEYS.forEach(store::delete);
    assertFails(catalog::snapshot, SqlState.UNDEFINED_FILE, Heads.MAIN);
    assertThat(Heads.exist(store)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aStoreThatWasPutBackIsRefusedAndNotMended(int commits) {
    increment(catalog, 1);
    byte[] older = store.get(Heads.MAIN).orElseThrow();
    increment(catalog, commits);
    writeHeads(older);
    IntStream.rangeClosed(2, commits + 1).forEach(n -> store.delete(CatalogLog.entryKey(n)));

    assertFails(catalog::snapshot, SqlState.DATA_CORRUPTED, "gone back");
    store.delete(Heads.MAIN);
    assertFails(catalog::snapshot, SqlState.DATA_CORRUPTED, "gone back");
    assertThat(store.get(Heads.MAIN)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void headsThatLostTheirLastRaiseAreRaisedAgainWithTheFloor(int raises) {
    increment(catalog, 550 - raises);
    byte[] older = store.get(Heads.MAIN).orElseThrow();
    catalog.pruneBefore(Long.MAX_VALUE);
    increment(catalog, raises);
    byte[] newest = store.get(Heads.MAIN).orElseThrow();
    writeHeads(older);

    assertThat(count(catalog.snapshot())).isEqualTo(550);

    assertThat(Heads.KEYS).allSatisfy(key -> assertThat(store.get(key)).hasValue(newest));
  }

  @ParameterizedTest
  @ValueSource(strings = {Heads.MAIN, Heads.TWIN})
  void aSurvivorIsNotCopiedUnlessTheLogLeadsToIt(String survivor) {
    increment(catalog, 2);
    for (int commits = 1; commits <= 3; commits++) {
      ObjectStore elsewhere = new InMemoryStore();
      increment(new Catalog(elsewhere), commits);
      Heads.KEYS.forEach(store::delete);
      store.replace(survivor, elsewhere.get(survivor).orElseThrow());

      assertThatThrownBy(this::countOnANewNode).hasMessageContaining("catalog/log/");
      assertThat(store.list(Heads.MAIN)).hasSize(1);
    }
  }

  @Test
  void anAcknowledgedCommitIsSeenThoughEveryCutWriteIsUndoneAndItsEntryIsDenied() {
    increment(catalog, 1);
    swapsToCut = 2;
    increment(new Catalog(store), 1);
    undoable.forEach(store::replace);
    denied.add(CatalogLog.entryKey(2));

    assertThat(swapsToCut).isZero();
    assertThat(count(catalog.snapshot())).isEqualTo(2);
  }

  @Test
  void aCommitThatWasOnlyReadIsSeenThenToo() {
    increment(catalog, 1);
    // Its writer died before it raised the head.
    new CatalogLog(store).putIfAbsent(2, Entry.of(catalog.cached(), Change.NONE.put("n", 2)));
    swapsToCut = 2;
    assertThat(countOnANewNode()).isEqualTo(2);
    undoable.forEach(store::replace);
    denied.add(CatalogLog.entryKey(2));

    assertThat(swapsToCut).isZero();
    assertThat(count(catalog.snapshot())).isEqualTo(2);
  }

  @Test
  void aReaderWritesTheHeadsAgainUnlessItsWriterHasSaidThatTheyLast() {
    increment(catalog, 1);
    var raised = store.cell(Heads.MAIN);
    Catalog told = new Catalog(store);
    told.writePriority().hear(new WritePriority.Notice(UUID.randomUUID(), true, 1));

    assertThat(count(told.snapshot())).isOne();
    assertThat(store.cell(Heads.MAIN)).isEqualTo(raised);
    assertThat(countOnANewNode()).isOne();
    assertThat(store.cell(Heads.MAIN)).isNotEqualTo(raised);
  }

  @Test
  void aReadGoesOnToTheCopyThatWasDeniedAtFirst() {
    increment(catalog, 1);
    byte[] stale = store.get(Heads.MAIN).orElseThrow();
    increment(new Catalog(store), 1);
    store.replace(Heads.MAIN, stale);
    denied.addAll(Set.of(Heads.TWIN, CatalogLog.entryKey(2)));

    assertThat(count(catalog.snapshot())).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTornEntryThatWasReadOutlastsItsDenialAndARival(boolean rival) {
    increment(catalog, 1);
    var log = new CatalogLog(store);
    // Its writer died in the put.
    log.putIfAbsent(2, Entry.of(catalog.cached(), Change.NONE.put("n", 2)));
    assertThat(countOnANewNode()).isEqualTo(2);

    store.delete(CatalogLog.entryKey(2));
    if (rival) {
      log.putIfAbsent(2, Entry.of(catalog.cached(), Change.NONE.put("n", -1)));
    }

    assertThat(countOnANewNode()).isEqualTo(2);
    assertThat(count(catalog.snapshot())).isEqualTo(2);
  }

  @Test
  void aStaleCopyIsNotBelievedWhileTheStoreDeniesTheOther() {
    increment(catalog, 5);
    byte[] stale = store.get(Heads.MAIN).orElseThrow();
    runAndPrune(500);
    store.replace(Heads.MAIN, stale);
    denied.add(Heads.TWIN);

    increment(catalog, 1);

    assertThat(countOnANewNode()).isEqualTo(506);
  }

  @Test
  void aHeadThatTheStoreLostIsWrittenAgainByANodeThatKnewIt() {
    increment(catalog, 2);
    store.delete(Heads.MAIN);

    increment(catalog, 1);

    assertThat(countOnANewNode()).isEqualTo(3);
  }

  @Test
  void aHeadThatIsWrittenAsTheManualSaysOpensTheWholeLog() {
    increment(catalog, 285);
    writeHeads("285-0-e39bf24c".getBytes(UTF_8));

    increment(new Catalog(store), 1);

    assertThat(countOnANewNode()).isEqualTo(286);
  }

  /** The restored log ends before, at or after the number that the writer takes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 6})
  void aWriterThatSleptThroughARestoreInPlaceLeavesNoTraceThere(int commitsSinceBackup) {
    Catalogs.init(store);
    increment(catalog, 1);
    CatalogSnapshot backup = catalog.snapshot();
    increment(catalog, commitsSinceBackup);
    beforePut =
        () -> {
          store.list("").forEach(file -> store.delete(file.key()));
          new Installation(store, backup).finish(_ -> Change.NONE.put("restored", true));
        };

    assertThatThrownBy(() -> increment(catalog, 1)).isInstanceOf(SqlException.class);

    increment(new Catalog(store), 10);
    assertThat(countOnANewNode()).isEqualTo(11);
  }

  @Test
  void aReadDoesNotBelieveThatAnAcknowledgedCommitIsMissing() {
    increment(catalog, 1);
    increment(new Catalog(store), 2);
    denied.addAll(Set.of(CatalogLog.entryKey(2), CatalogLog.entryKey(3), Heads.MAIN));

    assertThat(count(catalog.snapshot())).isEqualTo(3);
  }

  @Test
  void whatOneReadSawEveryLaterReadSees() {
    increment(catalog, 1);
    // Its writer died before it raised the head.
    new CatalogLog(store).putIfAbsent(2, Entry.of(catalog.cached(), Change.NONE.put("n", 2)));
    assertThat(countOnANewNode()).isEqualTo(2);
    denied.add(CatalogLog.entryKey(2));

    assertThat(count(catalog.snapshot())).isEqualTo(2);
  }

  @Test
  void aDamagedCheckpointFallsBackOnAnOlderOneEvenAfterPruning() {
    runAndPrune(550);
    List<ObjectStore.Listed> checkpoints = store.list("catalog/checkpoints/");
    store.replace(checkpoints.getLast().key(), "{\"format\":2,\"cr".getBytes(UTF_8));
    store.delete(checkpoints.get(1).key());

    assertThat(countOnANewNode()).isEqualTo(550);

    store.delete(checkpoints.getFirst().key());
    assertFails(this::countOnANewNode, SqlState.DATA_CORRUPTED, "catalog/checkpoints/");
    // One that a paused writer stores late leads nowhere.
    new CatalogLog(store).checkpoint(CatalogSnapshot.EMPTY.next(Change.NONE, UUID.randomUUID()));
    assertFails(this::countOnANewNode, SqlState.DATA_CORRUPTED, "catalog/checkpoints/");
  }

  @Test
  void pruningErasesOldValuesAndLeavesABlankThatStopsOlderNodes() {
    catalog.commit(_ -> Change.NONE.put("password", "old verifier"));
    catalog.commit(_ -> Change.NONE.delete("password"));

    runAndPrune(548);

    assertThat(store.list("catalog/log/")).hasSize(251);
    assertThat(store.list(""))
        .noneMatch(
            file -> new String(store.get(file.key()).orElseThrow(), UTF_8).contains("verifier"));
    assertThat(store.get(CatalogLog.entryKey(1))).hasValue("{\"format\":2}".getBytes(UTF_8));
  }

  @Test
  void pruningKeepsTheWayBackToAVersion() {
    increment(catalog, 550);

    catalog.pruneBefore(120);

    assertThat(count(new Catalog(store).snapshotAt(120))).isEqualTo(120);
    assertThat(store.get(CatalogLog.entryKey(120))).isEmpty();
  }

  @Test
  void aReaderThatSleptThroughPruningIgnoresALateEntry() {
    increment(catalog, 5);
    Entry late = Entry.of(catalog.cached(), Change.NONE.put("n", -1).put("ghost", true));
    runAndPrune(500);
    new CatalogLog(store).putIfAbsent(6, late);

    assertThat(count(catalog.snapshot())).isEqualTo(505);
    assertThat(catalog.snapshot().contains("ghost")).isFalse();
  }

  @Test
  void aWriterThatWinsAPrunedNumberIsNotAcknowledged() {
    increment(catalog, 5);
    beforePut = () -> runAndPrune(500);

    assertFails(() -> increment(catalog, 1), SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "paused");

    increment(catalog, 1);
    assertThat(countOnANewNode()).isEqualTo(506);
  }

  @Test
  void theFloorsOwnNumberIsPrunedToo() {
    increment(catalog, 299);
    beforePut = () -> runAndPrune(201);

    assertFails(() -> increment(catalog, 1), SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "paused");
  }

  @Test
  void aLoneCheckpointFallsBackOnTheLog() {
    runAndPrune(150);
    store.replace(store.list("catalog/checkpoints/").getFirst().key(), new byte[1]);

    assertThat(countOnANewNode()).isEqualTo(150);
  }

  @Test
  void theEntryThatBeganAFormatIsNeverFreeAgain() {
    increment(catalog, 4);
    catalog.commit(_ -> new StoreIdentity(UUID.randomUUID(), store.uri("")).put());

    runAndPrune(500);

    assertThat(store.get(CatalogLog.entryKey(5))).hasValue(CatalogLog.BLANK);
  }

  @Test
  void anEntryIsOldOnlyIfBothClocksSaySo() {
    Instant now = Instant.now();
    for (int storeIsAheadDays : new int[] {-9, 9}) {
      Catalog skewed = new Catalog(new InMemoryStore(() -> now.plus(storeIsAheadDays, DAYS)));
      increment(skewed, 3);

      assertThat(skewed.versionAt(now.plus(storeIsAheadDays / 2, DAYS))).isZero();
      assertThat(skewed.versionAt(now.plus(10, DAYS))).isEqualTo(3);
    }
  }

  @Test
  void whatCouldNotBeReadBackIsRefusedBeforeItIsWritten() {
    Object nested = "";
    for (int depth = 0; depth < 998; depth++) {
      nested = List.of(nested);
    }
    for (Change change :
        List.of(
            Change.NONE.put("comment", "x".repeat(20_000_001)),
            Change.NONE.put("k".repeat(60_000), 1),
            Change.NONE.put("options", Map.of("k".repeat(60_000), 1)),
            Change.NONE.put("deep", nested))) {
      assertFails(() -> catalog.commit(_ -> change), SqlState.PROGRAM_LIMIT_EXCEEDED, "definition");
    }
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void longTextsCannotFillTheCatalogForOthers() {
    String text = "x".repeat(SizeLimits.MAX_VALUE_BYTES - 100);
    IntStream.range(0, 3).forEach(n -> catalog.commit(_ -> Change.NONE.put("text" + n, text)));

    assertFails(
        () -> catalog.commit(_ -> Change.NONE.put("more", text)),
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "48 MB");

    catalog.commit(_ -> Change.NONE.put("small", "x".repeat(1_000)));
    catalog.commit(_ -> Change.NONE.delete("text0"));
    assertThat(new Catalog(store).snapshot().list("", String.class)).hasSize(3);
  }

  @Test
  void aNodeThatWasLeftRunningDoesNotWriteToTheStoreThatTookItsPlace() {
    increment(catalog, 3);
    store.list("").forEach(file -> store.delete(file.key()));
    Catalog successor = new Catalog(store);

    for (int commits = 1; commits <= 5; commits++) {
      increment(successor, 1);
      assertFails(() -> increment(catalog, 1), SqlState.DATA_CORRUPTED, "the store");
    }

    assertThat(countOnANewNode()).isEqualTo(5);
  }

  @Test
  void aNodeThatWasLeftRunningDoesNotTakeUpAnotherStoresCheckpoint() {
    catalog.commit(_ -> new StoreIdentity(UUID.randomUUID(), store.uri("")).put());
    CatalogSnapshot backup = catalog.cached();
    store.list("").forEach(file -> store.delete(file.key()));
    new Installation(store, backup).finish(_ -> Change.NONE);

    assertFails(catalog::snapshot, SqlState.DATA_CORRUPTED, "replaced");
  }
}
