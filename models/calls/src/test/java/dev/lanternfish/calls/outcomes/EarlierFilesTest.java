package dev.lanternfish.calls.outcomes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.Spool;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.InMemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierFilesTest {
  private static final int SHARDS = 64;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Multiset<String> reads = HashMultiset.create();
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Reader open(String key) {
          reads.add(key);
          return super.open(key);
        }
      };
  private final OutcomeStorage.Access access =
      new OutcomeStorage(
          store, tasks::add, Reflection.newProxy(Rpc.class, (_, _, _) -> null), new NoTimers())
      .new Access(new Peer("coordinator", 0, "127.0.0.1", 0));
  private final List<OutcomeFile.Listed> given = new ArrayList<>();
  @TempDir private Path directory;

  @Test
  void overlappingGrantsGetEachEntryOnceFromOneReadOfTheIndex() {
    for (int seed = 0; seed < 40; seed++) {
      String name = grantAtRandom(seed, directory);

      assertThat(reads.count(name)).as("the header and the index, seed " + seed).isEqualTo(2);
    }
  }

  @Test
  void withoutADiskTheStoreIsReadAgain() throws IOException {
    Path broken = Files.createFile(directory.resolve("a file"));
    for (int seed = 0; seed < 10; seed++) {
      grantAtRandom(seed, broken);
    }
    assertThat(reads.size()).isGreaterThan(2 * 10);
  }

  @Test
  void aFailedReadFailsAllWhoSharedItAndIsForgotten() {
    String name = nameOf(0);
    List<OutcomeFile.Listed> entries = write(name, 100, new SplittableRandom(0));
    byte[] sound = store.get(name).orElseThrow();
    byte[] damaged = sound.clone();
    damaged[20] ^= 1;
    store.replace(name, damaged);
    var all = BitSet.valueOf(new long[] {-1});
    try (EarlierFiles files = open(directory)) {
      var loads = List.of(load(files, name, all), load(files, name, all));
      run(Integer.MAX_VALUE);
      assertThat(loads)
          .allSatisfy(load -> assertThat(load.exceptionNow()).hasMessageContaining(name));

      store.replace(name, sound);
      var _ = load(files, name, all);
      run(Integer.MAX_VALUE);
    }
    assertThat(given).isEqualTo(entries);
  }

  /** As each load ends, all entries of its shards must have been given. */
  private String grantAtRandom(int seed, Path scratch) {
    var random = new SplittableRandom(seed);
    String name = nameOf(seed);
    List<OutcomeFile.Listed> entries = write(name, random.nextInt(1, 5000), random);
    given.clear();
    BitSet granted = new BitSet();
    List<CompletableFuture<Void>> loads = new ArrayList<>();
    try (EarlierFiles files = open(scratch)) {
      for (int grant = 0; grant < 20; grant++) {
        BitSet shards = new BitSet();
        random.ints(random.nextInt(1, 6), 0, SHARDS).forEach(shards::set);
        granted.or(shards);
        loads.add(
            load(files, name, shards)
                .thenRun(() -> assertSame(within(given, shards), within(entries, shards))));
        run(random.nextInt(2));
      }
      run(Integer.MAX_VALUE);
    }
    assertThat(loads).allSatisfy(load -> assertThat(load).isCompleted());
    assertSame(given, within(entries, granted));
    return name;
  }

  private static void assertSame(List<OutcomeFile.Listed> found, List<OutcomeFile.Listed> wanted) {
    assertThat(HashMultiset.create(found).equals(HashMultiset.create(wanted))).isTrue();
  }

  private static List<OutcomeFile.Listed> within(List<OutcomeFile.Listed> entries, BitSet shards) {
    return entries.stream().filter(entry -> shards.get(entry.key().shard())).toList();
  }

  private EarlierFiles open(Path scratch) {
    return new EarlierFiles(name -> new OutcomeFile(access, name), scratch);
  }

  private CompletableFuture<Void> load(EarlierFiles files, String name, BitSet shards) {
    return files.load(name, shards, (_, entries) -> given.addAll(entries));
  }

  private static String nameOf(int number) {
    return OutcomeStorage.prefix(null, 1, 1) + number;
  }

  private List<OutcomeFile.Listed> write(String name, int count, SplittableRandom random) {
    var file = new OutcomeFile(access, name, new Texts(new Spool(directory), Long.MAX_VALUE));
    List<OutcomeFile.Listed> entries =
        IntStream.range(0, count).mapToObj(_ -> append(file, random)).toList();
    var _ = file.upload();
    run(Integer.MAX_VALUE);
    return entries;
  }

  private static OutcomeFile.Listed append(OutcomeFile file, SplittableRandom random) {
    var key = new OutcomeKey(random.nextInt(SHARDS), random.nextLong(), random.nextInt());
    long digest = random.nextLong();
    byte[] outcome = new byte[random.nextInt(20)];
    return new OutcomeFile.Listed(key, digest, file.append(key, digest, outcome), outcome.length);
  }

  private void run(int most) {
    for (int done = 0; done < most && !tasks.isEmpty(); done++) {
      tasks.remove().run();
    }
  }

  /** The store always answers here, so no timer has anything to do. */
  private final class NoTimers implements Loop {
    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public long epochMillis() {
      return 0;
    }

    @Override
    public RandomGenerator random() {
      return new SplittableRandom(0);
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {}

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }
  }
}
