package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Workers that all take themselves for the manifest's writer upload, merge, sweep and delete. Any
 * request to the store may fail, lose its reply, or stall while the others take many steps. Workers
 * are killed between steps, and versions of the manifest are torn.
 */
class ManifestSimulationTest {
  private static final long NAMESPACE = 7;
  private static final CompactionPolicy EAGER = new CompactionPolicy(3, Duration.ofDays(1));

  /** So few that late changes often meet a manifest that has forgotten their files. */
  private static final int REMEMBERED = 2;

  @Test
  void everyConfirmedAnswerStaysInANamedFileThatExists() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      try {
        new World(seed).run();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  /** The loss may be hidden by another worker, which then writes a version of the same number. */
  @Test
  void theLossOfTheNewestVersionsLosesNoFile() {
    var samples = new Samples();
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed * 1_000_003L);
      var store = new InMemoryStore();
      var writer = new ManifestVersions(store, NAMESPACE);
      List<String> files = new ArrayList<>();
      Consumer<ManifestVersions> upload =
          versions -> {
            List<Entry> entries = samples.entries(2, 3);
            String key =
                CacheNamespace.prefix(NAMESPACE) + Segment.Name.of(NOW, files.size(), entries);
            byte[] content = Segment.encode(entries);
            store.put(key, content);
            versions.commit(
                List.of(
                    new Change(
                        Map.of(key, (long) content.length), List.of(), Manifest.SINCE_UNKNOWN)));
            files.add(key);
          };
      for (int round = 0; round < 3; round++) {
        IntStream.range(0, random.nextInt(2, 5)).forEach(_ -> upload.accept(writer));
        store.list(ManifestFile.prefix(NAMESPACE)).reversed().stream()
            .limit(random.nextInt(1, 3))
            .forEach(version -> store.delete(version.key()));
        if (random.nextBoolean()) {
          upload.accept(new ManifestVersions(store, NAMESPACE));
        }
        for (Manifest read :
            List.of(
                writer.read(),
                writer.read(),
                new ManifestVersions(store, NAMESPACE).readWithUnnamed())) {
          assertThat(read.files()).as("seed %d", seed).containsOnlyKeys(files);
        }
      }
    }
  }

  private static final class World {
    private final Random random;
    private final InMemoryStore store = new InMemoryStore();
    private final List<Actor> actors = new ArrayList<>();

    /** When the newest confirmed answer to each key was bought. */
    private final Map<CallKey, Long> confirmed = new HashMap<>();

    private final Map<String, List<Entry>> contents = new HashMap<>();
    private final Thread thread = Thread.currentThread();
    private long time = NOW;
    private int merges;
    private List<ObjectStore.Listed> checkedFiles = List.of();
    private Map<CallKey, Long> checkedAnswers = Map.of();

    World(int seed) {
      random = new Random(seed);
      for (int i = 0; i < 4; i++) {
        actors.add(new Actor());
      }
    }

    void run() {
      for (int step = 0; step < 200; step++) {
        step();
      }
      assertThat(merges).isPositive();

      var last = new ManifestVersions(store, NAMESPACE, this::now, REMEMBERED);
      var sweep = last.sweep();
      last.delete(sweep.leftOver(), sweep.manifest().version());
      assertThat(sweep.missing()).isEmpty();
      assertThat(AnswerFile.list(store, NAMESPACE))
          .as("files that are neither named nor deleted")
          .containsExactlyInAnyOrderElementsOf(last.read().files().values());
    }

    private Instant now() {
      return Instant.ofEpochMilli(time);
    }

    private void step() {
      time++;
      Actor actor = actors.get(random.nextInt(actors.size()));
      if (!actor.stalled) {
        actor.step();
        List<ObjectStore.Listed> files = store.list("");
        if (!files.equals(checkedFiles) || !confirmed.equals(checkedAnswers)) {
          checkedFiles = files;
          checkedAnswers = Map.copyOf(confirmed);
          Manifest newest = new ManifestVersions(store, NAMESPACE, this::now, REMEMBERED).read();
          assertThat(newest.files().keySet())
              .as("named files")
              .allMatch(key -> store.stat(key).isPresent());
          check(newest, confirmed);
        }
      }
    }

    private void check(Manifest manifest, Map<CallKey, Long> expected) {
      Map<CallKey, Long> found = new HashMap<>();
      manifest.files().keySet().stream()
          .flatMap(key -> contents.get(key).stream())
          .forEach(entry -> found.merge(entry.key(), entry.storedAtMillis(), Math::max));
      assertThat(
              Maps.filterEntries(
                  expected, each -> found.getOrDefault(each.getKey(), 0L) < each.getValue()))
          .as("answers that no named file has")
          .isEmpty();
    }

    /** Reads each file while it exists, since a slow reader's manifest may name deleted ones. */
    private void noteContents() {
      for (ObjectStore.Listed file : store.list("")) {
        if (!contents.containsKey(file.key()) && !file.key().endsWith(".manifest")) {
          contents.put(
              file.key(),
              ImmutableList.copyOf(
                  new SortedAnswers(store, file, 1 << 20).of(Segment.allShards())));
        }
      }
    }

    private final class Actor {
      private final ObjectStore seen = Reflection.newProxy(ObjectStore.class, this::request);
      private final Deque<Runnable> steps = new ArrayDeque<>();
      private ManifestVersions versions =
          new ManifestVersions(seen, NAMESPACE, World.this::now, REMEMBERED);
      boolean stalled;

      void step() {
        stalled = true;
        try {
          if (random.nextInt(30) == 0) {
            steps.clear();
            versions = new ManifestVersions(seen, NAMESPACE, World.this::now, REMEMBERED);
          } else if (steps.isEmpty()) {
            begin();
          } else {
            steps.getFirst().run();
            steps.removeFirst();
          }
        } catch (StoreException e) {
          // An unclear step is repeated later, however late that is.
          if (!e.isUnclear()) {
            assertThat(e.state()).isEqualTo(SqlState.UNDEFINED_FILE);
            steps.clear();
          }
        }
        noteContents();
        stalled = false;
      }

      private void begin() {
        switch (random.nextInt(9)) {
          case 0, 1, 2, 3 -> upload();
          case 4, 5 -> merge();
          case 6 -> {
            var sweep = versions.sweep();
            steps.add(() -> versions.delete(sweep.leftOver(), sweep.manifest().version()));
          }
          case 7 -> {
            Map<CallKey, Long> before = Map.copyOf(confirmed);
            check(versions.read(), before);
          }
          default -> versions.keepNewest(1 + random.nextInt(3));
        }
      }

      private void upload() {
        long since = versions.lastSeen().map(Manifest::removals).orElse(Manifest.SINCE_UNKNOWN);
        var stored = new Stored(time, NOW + DAY, 1, new byte[3], random.nextBoolean());
        List<Entry> entries =
            random
                .ints(4, 0, 200)
                .mapToObj(i -> Entry.of(new CallKey(i * 37L, (long) i << 40, 0, 0), stored))
                .toList();
        String key = CacheNamespace.prefix(NAMESPACE) + Segment.Name.of(time, time - NOW, entries);
        byte[] content = Segment.encodeGroups(Lists.partition(entries, 2));
        store.put(key, content);
        steps.add(
            () -> {
              if (commit(new Change(Map.of(key, (long) content.length), List.of(), since))) {
                entries.forEach(
                    entry -> confirmed.merge(entry.key(), stored.storedAtMillis(), Math::max));
              }
            });
      }

      private void merge() {
        Manifest manifest = versions.read();
        List<AnswerFile> inputs = EAGER.choose(manifest.files().values(), NOW);
        if (!inputs.isEmpty()) {
          var merge =
              new RunMerge(store, NAMESPACE, inputs, time, AnswerLifetime.AS_WRITTEN, () -> false);
          BitSet lower = new BitSet();
          lower.set(0, 512);
          steps.addAll(
              merge.steps(
                  List.of(lower, SegmentLoader.missing(Segment.allShards(), lower)),
                  new Shelf(null)));
          steps.add(() -> merges += commit(merge.change(manifest.removals())) ? 1 : 0);
        }
      }

      @CanIgnoreReturnValue
      private boolean commit(Change change) {
        var committed =
            random.nextBoolean()
                ? versions.commit(List.of(change))
                : versions.commitOnLastSeen(List.of(change));
        if (committed.refused().isEmpty() && !change.removed().isEmpty()) {
          steps.add(() -> versions.delete(change.removed(), committed.manifest().version()));
        }
        return committed.refused().isEmpty();
      }

      private Object request(Object proxy, Method method, Object[] arguments) throws Exception {
        if (!thread.equals(Thread.currentThread()) || method.getName().equals("uri")) {
          return method.invoke(store, arguments);
        }
        maybeStall();
        int fault = random.nextInt(40);
        if (fault == 1 && method.getName().equals("putIfAbsent")) {
          store.putIfAbsent((String) arguments[0], new byte[5]);
        }
        Object result = fault <= 1 ? null : method.invoke(store, arguments);
        maybeStall();
        if (result instanceof List<?> listed && !listed.isEmpty()) {
          result =
              withSecondPage(
                  (String) arguments[0], listed.subList(0, random.nextInt(listed.size())));
        }
        if (fault <= 2) {
          throw StoreException.unclear("the store is silent", null);
        }
        return result;
      }

      /** A listing is no snapshot: its second page shows the store as it is later. */
      private List<ObjectStore.Listed> withSecondPage(String prefix, List<?> firstPage) {
        List<ObjectStore.Listed> first = Lists.transform(firstPage, ObjectStore.Listed.class::cast);
        String last = first.isEmpty() ? "" : first.getLast().key();
        return Stream.concat(
                first.stream(),
                store.list(prefix).stream().filter(file -> file.key().compareTo(last) > 0))
            .toList();
      }

      private void maybeStall() {
        if (random.nextInt(12) == 0) {
          for (int left = random.nextInt(random.nextInt(6) == 0 ? 60 : 5); left > 0; left--) {
            World.this.step();
          }
        }
      }
    }
  }
}
