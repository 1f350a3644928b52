package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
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

  private void addSegment(int count) {
    long now = System.currentTimeMillis();
    var stored = new Stored(now, now + Duration.ofDays(31).toMillis(), 1, new byte[1]);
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
