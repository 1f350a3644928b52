package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fills a namespace for benchmarks, with answers of one byte under keys that no text has. */
public final class SyntheticAnswers {
  private static final int IN_A_SEGMENT = 125_000;
  private static final int WRITES_AT_ONCE = 4;

  private final ObjectStore store;
  private final long namespace;
  private final ManifestVersions manifest;

  /** The store must have answers in just one namespace. */
  public SyntheticAnswers(ObjectStore store) {
    this.store = store;
    namespace = CacheNamespace.ofFile(store.list("answers/").getFirst().key());
    manifest = new ManifestVersions(store, namespace);
  }

  /** Adds at least so many. If it compacts, it leaves the files that workers would. */
  public void add(long count, boolean compacts) {
    int round = CompactionPolicy.DEFAULT.leastSegments();
    for (long left = Math.ceilDiv(count, IN_A_SEGMENT); left > 0; left -= round) {
      Concurrently.forEach(
          Collections.nCopies((int) Math.min(left, round), IN_A_SEGMENT),
          WRITES_AT_ONCE,
          this::addSegment);
      var _ = manifest.sweep();
      if (compacts) {
        compact();
      }
    }
  }

  /**
   * Adds at least so many, in the runs that merges would leave, but writes each only once and many
   * at a time. The answers that were there stay in their own files.
   */
  public void addRuns(long count) {
    addRuns(count, 0, 1);
  }

  /** Writes one part of those runs, so that several machines can share the work. */
  public void addRuns(long count, int part, int parts) {
    Stored stored = answerAt(System.currentTimeMillis());
    int answerBytes = Entry.of(new CallKey(0, 0, 0, 0), stored).bytes().length;
    List<AnswerFile> runs = plannedRuns(count, answerBytes, stored);
    runs.sort(AnswerFile.SMALLEST_FIRST.reversed());
    Concurrently.forEach(
        IntStream.range(0, runs.size()).filter(i -> i % parts == part).mapToObj(runs::get).toList(),
        2 * Runtime.getRuntime().availableProcessors(),
        run -> write(run, Math.ceilDiv(run.size(), answerBytes), stored));
    var _ = manifest.sweep();
  }

  private List<AnswerFile> plannedRuns(long count, int answerBytes, Stored stored) {
    CompactionPolicy policy = CompactionPolicy.DEFAULT;
    long inFirstRun = (long) IN_A_SEGMENT * policy.leastSegments();
    List<AnswerFile> runs = new ArrayList<>();
    for (long left = count; left > 0; left -= inFirstRun) {
      runs.add(plannedRun(Segment.allShards(), Math.min(left, inFirstRun) * answerBytes, stored));
      for (List<AnswerFile> due = policy.choose(runs, 0);
          !due.isEmpty();
          due = policy.choose(runs, 0)) {
        runs.removeAll(due);
        List<BitSet> ranges = CompactionPolicy.outputs(due);
        long bytes = Math.ceilDiv(due.stream().mapToLong(AnswerFile::size).sum(), ranges.size());
        ranges.forEach(range -> runs.add(plannedRun(range, bytes, stored)));
      }
    }
    return runs;
  }

  private AnswerFile plannedRun(BitSet shards, long bytes, Stored stored) {
    BitSet bits = (BitSet) shards.clone();
    bits.set(ShardAssignment.SHARDS);
    var name =
        new Segment.Name(
            stored.storedAtMillis(), stored.expiresAtMillis(), Segment.newSeries(), bits);
    return new AnswerFile(CacheNamespace.runPrefix(namespace) + name, name, bytes);
  }

  /** Each key is drawn from its own stretch of its shard, so they come in a run's order. */
  private void write(AnswerFile run, long count, Stored stored) {
    BitSet shards = run.name().possibleShards();
    long inShard = Math.ceilDiv(count, shards.cardinality());
    long stretch = Long.MAX_VALUE / inShard;
    var random = ThreadLocalRandom.current();
    try (ObjectStore.Upload upload = store.create(run.key())) {
      var writer = new RunWriter(upload);
      for (int shard : shards.stream().toArray()) {
        for (long i = 0; i < inShard; i++) {
          long inOrder = (i * stretch + random.nextLong(stretch)) << 1;
          writer.add(
              Entry.of(new CallKey(shard, inOrder, random.nextLong(), random.nextLong()), stored));
        }
      }
      var _ = writer.finish();
    }
  }

  private static Stored answerAt(long now) {
    return new Stored(now, now + Duration.ofDays(31).toMillis(), 1, new byte[1]);
  }

  private void addSegment(int count) {
    long now = System.currentTimeMillis();
    Stored stored = answerAt(now);
    var random = ThreadLocalRandom.current();
    List<Entry> entries =
        Stream.generate(
                () ->
                    new CallKey(
                        random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()))
            .limit(count)
            .map(key -> Entry.of(key, stored))
            .toList();
    store.put(
        CacheNamespace.prefix(namespace) + Segment.Name.of(now, Segment.newSeries(), entries),
        Segment.encode(entries));
  }

  private void compact() {
    for (List<AnswerFile> due = due(); !due.isEmpty(); due = due()) {
      merge(due);
    }
  }

  /** Makes one run of all that the namespace has, whether or not that is due. */
  public void compactAll() {
    merge(files());
  }

  private void merge(List<AnswerFile> files) {
    long now = System.currentTimeMillis();
    var merge = new RunMerge(store, namespace, files, now, AnswerLifetime.AS_WRITTEN, () -> false);
    manifest.apply(
        merge.run(Manifest.SINCE_UNKNOWN, Path.of(System.getProperty("java.io.tmpdir"))));
  }

  public boolean isCompacted() {
    return due().isEmpty();
  }

  private List<AnswerFile> due() {
    return CompactionPolicy.DEFAULT.choose(files(), System.currentTimeMillis());
  }

  private List<AnswerFile> files() {
    return manifest.read().files().values().asList();
  }
}
