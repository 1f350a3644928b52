package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three workers buy and replace answers in shards that overlap, while merges go on, and each
 * follows, loads and forgets at its own pace. None may pass over a run that has an answer which it
 * lacks.
 */
class OwnersViewTest {
  private static final long NAMESPACE = 7;
  private static final int SHARDS = 6;

  @TempDir private Path root;

  @Test
  void aWorkerFindsTheNewestAnswerThatItsLastLoadOrItsOwnUploadHasSeen() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      var store = new InMemoryStore();
      Path folder = root.resolve("seed" + seed);
      try (var a = new Owner(store, folder, 1);
          var b = new Owner(store, folder, 2);
          var c = new Owner(store, folder, 3)) {
        run(seed, store, List.of(a, b, c));
      }
    }
  }

  private static void run(int seed, ObjectStore store, List<Owner> owners) {
    var random = new Random(seed);
    var manifests = new DirectManifests(store);
    Map<CallKey, Long> newest = new HashMap<>();
    for (long time = NOW; time < NOW + 150; time++) {
      int number = random.nextInt(owners.size());
      Owner owner = owners.get(number);
      BitSet shards = new BitSet();
      // Mostly its own two.
      shards.set(random.nextInt(4) == 0 ? random.nextInt(SHARDS) : 2 * number + random.nextInt(2));
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> {
          int shard = shards.nextSetBit(0);
          var key = new CallKey(shard, (8L * shard + random.nextInt(8) + 1) << 40, 0, 0);
          owner.buy(
              Entry.of(key, new Stored(time, NOW + DAY, 1, new byte[1], newest.containsKey(key))));
          newest.put(key, time);
        }
        case 3, 4 -> {
          List<AnswerFile> inputs =
              manifests.read(NAMESPACE).files().values().stream()
                  .filter(_ -> random.nextInt(3) > 0)
                  .toList();
          if (!inputs.isEmpty()) {
            manifests.merge(inputs, time, AnswerLifetime.AS_WRITTEN);
          }
        }
        case 5, 6 -> owner.loader.follow(shards);
        case 7 -> owner.loader.forgetMoved();
        default -> {
          owner.loader.load(shards).join();
          owner.expected.putAll(Maps.filterKeys(newest, key -> shards.get(key.shard())));
        }
      }
      // A look-up brings answers to the disk, so the next would seldom need the store.
      owner.local.values.evictIf(_ -> true);
      for (var each : owner.expected.entrySet()) {
        assertThat(owner.find(each.getKey()))
            .as("seed %d", seed)
            .isGreaterThanOrEqualTo(each.getValue());
      }
    }
  }

  private static final class Owner implements AutoCloseable {
    final SegmentLoader loader;
    final Map<CallKey, Long> expected = new HashMap<>();
    private final LocalAnswers local;
    private final RunCache runs;
    private final SegmentWriter writer;
    private final SeriesReader series;

    Owner(ObjectStore store, Path folder, long id) throws IOException {
      var manifests = new DirectManifests(store, id);
      local = new LocalAnswers(folder.resolve("worker" + id), 1 << 20, 1 << 30);
      runs = new RunCache(store, manifests, folder, 1 << 30);
      loader = new SegmentLoader(store, local, runs, NAMESPACE);
      writer = new SegmentWriter(store, local, manifests, new Retirements(store));
      series = new SeriesReader(store, local, NAMESPACE, runs);
    }

    void buy(Entry entry) {
      writer.add(NAMESPACE, List.of(entry));
      assertThat(writer.upload(false)).isTrue();
      writer.enterUploaded(false);
      expected.put(entry.key(), entry.storedAtMillis());
    }

    /** When the answer that it finds was bought. */
    long find(CallKey key) {
      Set<CallKey> keys = Set.of(key);
      Map<CallKey, Stored> found =
          switch (local.get(NAMESPACE, List.of(key)).getFirst()) {
            case LocalAnswers.Found.Here(Stored own) ->
                runs.of(NAMESPACE).read(keys, Map.of(key, own));
            case LocalAnswers.Found.InStore(long in) -> series.read(in, keys);
            default -> runs.of(NAMESPACE).read(keys, Map.of());
          };
      return Stored.timeOf(found.get(key));
    }

    @Override
    public void close() {
      runs.close();
      local.close();
    }
  }
}
