package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.coordinator.SqlAssertions;
import dev.lanternfish.calls.answers.AnswerFiles;
import dev.lanternfish.calls.answers.SyntheticAnswers;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.engine.job.JobRestore;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.server.StoreLayout;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.RacingCheck;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.backup.Backup;
import dev.lanternfish.tables.backup.BackupLayout;
import dev.lanternfish.tables.backup.Restore;
import dev.lanternfish.tables.backup.Verification;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each kind of file of a real store is harmed in turn, and each write of a backup is its last in
 * turn. The backup that was there must come through all of that whole.
 */
@Timeout(300)
class BackupFaultsTest {
  private static final ObjectStore ORIGINAL = new InMemoryStore();

  private ObjectStore store;
  private final ObjectStore backup = new InMemoryStore();
  private final Random random = new Random(2550);

  private enum Harm {
    FLIPPED,
    CUT,
    REMOVED
  }

  @BeforeAll
  static void fill() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1).withModels(500)) {
      Path drop = Files.createDirectory(cluster.dir().resolve("drop"));
      Files.writeString(drop.resolve("a.csv"), "id,body\n1,one\n2,two\n");
      try (Sql sql = cluster.connect()) {
        sql.run("CREATE TABLE t (id bigint, body text)");
        sql.run(
            "INSERT INTO t SELECT * FROM read_csv('%s/*.csv', only_new => true)".formatted(drop));
        sql.run("SELECT ai_embed('text ' || n) FROM generate_series(1, 20) n");
        sql.run("SUBMIT JOB fails AS CREATE TABLE u AS SELECT 1 / (id - 1) AS x FROM t");
        SqlAssertions.assertFails(sql, "WAIT FOR JOB fails", "22012");
      }
      cluster.nodes().down();
      copy(new DirectoryStore(cluster.dir().resolve("store")), ORIGINAL);
    }
  }

  @BeforeEach
  void copyOriginal(@TempDir Path directory) {
    store = copy(ORIGINAL, new DirectoryStore(directory));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noHarmToTheStoreSpoilsTheBackupOrGoesUnnamed(boolean compactedSince) {
    Backup.run(store, backup, StoreLayout.CURRENT);
    if (compactedSince) {
      new SyntheticAnswers(store).compactAll();
    }
    Map<String, HashCode> last = contents(backup);
    Map<String, HashCode> next = contents(backedUp(new InMemoryStore()));
    assertThat(String.join(" ", next.keySet()))
        .contains(".parquet", ".avro", ".loaded.json", "answers/", "vector-spaces/");

    for (String key : next.keySet()) {
      for (Harm harm : Harm.values()) {
        byte[] sound = harm(store, key, harm);
        ObjectStore place = copy(backup, new InMemoryStore());

        Throwable failure = catchThrowable(() -> backedUp(place));

        assertThat(problems(place)).as("%s %s", harm, key).isEmpty();
        assertThat(problems(store)).as("%s", harm).contains(key);
        if (failure == null) {
          assertThat(contents(place)).as("%s %s", harm, key).isEqualTo(next);
        } else {
          assertThat(contents(place)).as("%s %s", harm, key).containsAllEntriesOf(last);
          assertThat(failure).as("%s", harm).hasMessageContaining(key);
        }
        store.replace(key, sound);
      }
    }
  }

  @Test
  void verifyNamesAMissingRecordOfAModelsVectors() {
    keys(store, "vector-spaces/").forEach(store::delete);

    assertThat(problems(store)).contains("vector-spaces/");
  }

  @Test
  void aRestoredStoreMissesSuchARecordToo(@TempDir Path directory) {
    backedUp(backup);
    store = new DirectoryStore(directory);
    Restore.run(backup, store, StoreLayout.CURRENT, JobRestore::pauseAll);

    verifyNamesAMissingRecordOfAModelsVectors();
  }

  @Test
  @KnownBug(value = "Z6039", failure = "Expecting actual not to be empty")
  void verifyNoticesAnswersThatVanishWithTheirManifest() {
    keys(store, "answers/").forEach(store::delete);

    assertThat(problems(store)).isNotEmpty();
  }

  @Test
  void answersThatVanishWithTheirManifestStayInTheBackup() {
    Map<String, HashCode> last = contents(backedUp(backup));
    keys(store, "answers/").forEach(store::delete);

    assertThatThrownBy(() -> backedUp(backup)).hasMessageContaining("answers/v1/");
    assertThat(contents(backup)).isEqualTo(last);
  }

  /** Whatever happened before, the next backup fails exactly if the store has lost answers. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aRunCountsAsASuccessorOnlyIfItHoldsTheAnswers(int seed) {
    random.setSeed(seed * 7919L);
    var answers = new SyntheticAnswers(store);
    for (int step = random.nextInt(4); step > 0; step--) {
      answers.add(1, false);
      if (random.nextBoolean()) {
        answers.compactAll();
      }
      backedUp(backup);
    }
    Map<String, HashCode> last = contents(backedUp(backup));
    boolean lost = seed % 2 == 0;
    if (lost) {
      keys(store, "answers/").forEach(store::delete);
    }
    answers.add(1, false);
    answers.compactAll();
    forgetMerges();

    if (lost) {
      assertThatThrownBy(() -> backedUp(backup)).hasMessageContaining("has lost");
      assertThat(contents(backup)).containsAllEntriesOf(last);
    } else {
      assertThat(keys(backedUp(backup), "answers/")).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void answersThatWereCopiedBackAndLostAgainStayInTheBackup(int seed) {
    random.setSeed(seed * 7919L);
    var answers = new SyntheticAnswers(store);
    List<String> copies = keys(backedUp(backup), "answers/");
    answers.compactAll();
    String run = keys(store, "answers/v2/").getLast();
    byte[] sound = harm(store, run, Harm.values()[seed % 3]);
    answers.addRuns(20_000);
    assertThatThrownBy(() -> backedUp(backup)).hasMessageContaining("has lost");

    for (int round = random.nextInt(1, 3); round > 0; round--) {
      copies.forEach(key -> store.put(key, backup.get(key).orElseThrow()));
      backedUp(backup);
      copies.forEach(store::delete);
      assertThatThrownBy(() -> backedUp(backup)).hasMessageContaining("has lost");
      assertThat(keys(backup, "answers/")).containsAll(copies);
    }

    store.replace(run, sound);
    assertThat(keys(backedUp(backup), "answers/"))
        .contains(run)
        .doesNotContainAnyElementsOf(copies);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupHasItsModelsAnswersWheneverALaterCommitErasesThem(
      boolean incremental, @TempDir Path directory) throws IOException {
    List<String> answers = keys(store, "answers/v1/");
    if (incremental) {
      Backup.run(copy(ORIGINAL, new DirectoryStore(directory)), backup, StoreLayout.CURRENT);
    }
    var untilErasure = new AtomicInteger(-1);
    for (int request = 0; untilErasure.get() < 0; request += random.nextInt(1, 16)) {
      MoreFiles.deleteDirectoryContents(directory);
      ObjectStore live = copy(ORIGINAL, new DirectoryStore(directory));
      ObjectStore place = copy(backup, new InMemoryStore());
      untilErasure.set(request);
      long before = new Catalog(live).snapshot().version();
      ObjectStore seen =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                if (untilErasure.getAndDecrement() == 0) {
                  clearModelCache(live);
                }
                try {
                  return method.invoke(live, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });

      long version = Backup.run(seen, place, StoreLayout.CURRENT).version();

      if (version == before) {
        assertThat(keys(place, "answers/")).as("at request %d", request).containsAll(answers);
      }
      assertThat(problems(place)).as("at request %d", request).isEmpty();
    }
  }

  private static void clearModelCache(ObjectStore store) {
    Edit clear =
        catalog ->
            catalog
                .list(Keyspace.MODELS)
                .forEach(
                    model ->
                        catalog.put(
                            Keyspace.MODELS,
                            model.name(),
                            model.withCacheGeneration(model.cacheGeneration() + 1)));
    new Catalog(store).commit(clear::changeOf);
    keys(store, "answers/").forEach(store::delete);
  }

  @Test
  void aBackupThatHoldsBothARunAndItsInputsCanDropTheInputs() {
    ObjectStore before = copy(store, new InMemoryStore());
    new SyntheticAnswers(store).compactAll();
    forgetMerges();
    List<String> inputs = keys(before, "answers/v1/");
    inputs.forEach(key -> store.put(key, before.get(key).orElseThrow()));
    backedUp(backup);
    inputs.forEach(store::delete);

    assertThat(keys(backedUp(backup), "answers/")).hasSize(1);
  }

  @Test
  void anOlderReleaseMayHaveDeletedAFileByItsOwnExpiry() {
    String folder = keys(store, "answers/v1/").getFirst().replaceFirst("[^/]*$", "");
    long expiry = Instant.now().minus(Duration.ofDays(2)).toEpochMilli();
    Set<String> gone = Set.of("%s%d-%d-1-AQ".formatted(folder, expiry - 1, expiry));
    CatalogSnapshot catalog = new Catalog(store).snapshot();

    for (boolean upgraded : List.of(false, true)) {
      var turnover = new BackupLayout.Turnover(backup, catalog, upgraded, gone, gone, Set.of());
      assertThat(StoreLayout.CURRENT.unaccountedFor(turnover)).hasSize(upgraded ? 0 : 1);
    }

    // Only this release records a lifetime, when cache_ttl is changed.
    Change recorded = Change.NONE;
    for (var model : catalog.list("model/", ObjectNode.class).entrySet()) {
      recorded =
          recorded.put(
              "model/" + model.getKey(),
              model
                  .getValue()
                  .deepCopy()
                  .putPOJO("lifetime", AnswerLifetime.of(Duration.ofDays(90))));
    }
    var raised =
        new BackupLayout.Turnover(backup, catalog.with(recorded), true, gone, gone, Set.of());
    assertThat(StoreLayout.CURRENT.unaccountedFor(raised)).isEqualTo(gone);
  }

  /** As the joining of a series and a restore do. */
  private void forgetMerges() {
    keys(store, "answers/").stream().filter(AnswerFiles::isManifest).forEach(store::delete);
  }

  @Test
  void aListingThatOmitsARunDoesNotEmptyTheBackup() {
    backedUp(backup);
    new SyntheticAnswers(store).compactAll();
    String run = keys(store, "answers/v2/").getLast();
    ObjectStore seen =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.getName().equals("list")
                    ? store.list((String) arguments[0]).stream()
                        .filter(file -> !file.key().equals(run))
                        .toList()
                    : method.invoke(store, arguments));

    Backup.run(seen, backup, StoreLayout.CURRENT);

    assertThat(keys(backup, "answers/")).containsExactly(run);
  }

  @Test
  void damagedAnswersThatNoBackupHasStopNoneAndAreCopiedOnceMended() {
    String key = keys(store, "answers/v1/").getFirst();
    byte[] sound = harm(store, key, Harm.FLIPPED);
    backedUp(backedUp(backup));
    assertThat(problems(backup)).contains(key);

    store.replace(key, sound);

    assertThat(problems(backedUp(backup))).isEmpty();
  }

  @Test
  void aBackupThatIsKilledAtAnyWriteLeavesAWholeOne(@TempDir Path restored) {
    backedUp(backup);
    new SyntheticAnswers(store).compactAll();
    for (int writes = 0; ; writes++) {
      ObjectStore place = copy(backup, new InMemoryStore());
      ObjectStore doomed = killedAfter(writes, place);

      Throwable failure = catchThrowable(() -> backedUp(doomed));

      assertThat(problems(place)).as("after %d writes", writes).isEmpty();
      Restore.run(
          place,
          new DirectoryStore(restored.resolve("after" + writes)),
          StoreLayout.CURRENT,
          JobRestore::pauseAll);
      assertThat(keys(backedUp(place), "answers/")).singleElement().asString().contains("/v2/");
      if (failure == null) {
        return;
      }
      assertThat(failure).hasMessage("killed");
    }
  }

  @Test
  void aRestoreThatIsKilledAtAnyWriteLeavesNoStoreOrAWholeOne(@TempDir Path directory) {
    ObjectStore from = backedUp(new DirectoryStore(directory));
    boolean killed = true;
    for (int writes = 0; killed; writes++) {
      ObjectStore place = new InMemoryStore();
      ObjectStore doomed = killedAfter(writes, place);

      killed =
          catchThrowable(() -> Restore.run(from, doomed, StoreLayout.CURRENT, JobRestore::pauseAll))
              != null;
      if (place.cell("catalog/head").isEmpty()) {
        Restore.run(from, place, StoreLayout.CURRENT, JobRestore::pauseAll);
      }

      assertThat(problems(place)).as("after %d writes", writes).isEmpty();
      String answers = keys(place, "answers/v1/").getFirst();
      place.delete(answers);
      assertThat(problems(place)).as("after %d writes", writes).contains(answers);
    }
  }

  /** A store may lose a key whose writer is killed. */
  private static ObjectStore killedAfter(int writes, ObjectStore place) {
    var left = new AtomicInteger(writes);
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (method.getName().matches("put.*|create.*|swap|replace|delete")
              && !arguments[0].toString().startsWith(RacingCheck.FOLDER)) {
            int turn = left.getAndDecrement();
            if (turn == 0) {
              place.delete((String) arguments[0]);
            }
            if (turn <= 0) {
              throw StoreException.unclear("killed", null);
            }
          }
          return method.invoke(place, arguments);
        });
  }

  @CanIgnoreReturnValue
  private ObjectStore backedUp(ObjectStore place) {
    Backup.run(store, place, StoreLayout.CURRENT);
    return place;
  }

  /** Returns what the file held. */
  private byte[] harm(ObjectStore place, String key, Harm harm) {
    byte[] sound = place.get(key).orElseThrow();
    byte[] flipped = sound.clone();
    flipped[random.nextInt(sound.length)] ^= 4;
    switch (harm) {
      case FLIPPED -> place.replace(key, flipped);
      case CUT -> place.replace(key, Arrays.copyOf(sound, random.nextInt(sound.length)));
      case REMOVED -> place.delete(key);
    }
    return sound;
  }

  private static String problems(ObjectStore place) {
    return String.join("\n", Verification.of(place, StoreLayout.CURRENT).problems());
  }

  private static List<String> keys(ObjectStore place, String prefix) {
    return place.list(prefix).stream().map(ObjectStore.Listed::key).toList();
  }

  /** Of the files that a backup has copied. */
  private static Map<String, HashCode> contents(ObjectStore place) {
    return Maps.toMap(
        Iterables.filter(keys(place, ""), key -> !key.startsWith("backup/")),
        key -> Hashing.sha256().hashBytes(place.get(key).orElseThrow()));
  }

  @CanIgnoreReturnValue
  private static ObjectStore copy(ObjectStore from, ObjectStore to) {
    keys(from, "").forEach(key -> to.put(key, from.get(key).orElseThrow()));
    return to;
  }
}
