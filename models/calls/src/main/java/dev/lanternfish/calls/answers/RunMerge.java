package dev.lanternfish.calls.answers;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges segments or runs into one new run for each of some ranges of shards.
 *
 * <p>It takes no lock. Its inputs leave the manifest only in the version that names its outputs. So
 * a kill or a race can leave an answer in two runs, but never in none.
 */
final class RunMerge {
  private static final int READ_BYTES = 16 << 20;

  /** Few, since a segment is sorted on the heap. */
  private static final int FILES_AT_ONCE = 3;

  private final ObjectStore store;
  private final long namespace;
  private final List<AnswerFile> inputs;
  private final long nowMillis;
  private final @Nullable AnswerLifetime lifetime;
  private final BooleanSupplier stopped;
  private final List<SortedAnswers> sources = new CopyOnWriteArrayList<>();
  private final List<AnswerFile> outputs = new ArrayList<>();

  /**
   * @param lifetime null if it is unknown, and then no answer is dropped for its age
   */
  RunMerge(
      ObjectStore store,
      long namespace,
      List<AnswerFile> inputs,
      long nowMillis,
      @Nullable AnswerLifetime lifetime,
      BooleanSupplier stopped) {
    this.lifetime = lifetime;
    this.store = store;
    this.namespace = namespace;
    this.inputs = inputs;
    this.nowMillis = nowMillis;
    this.stopped = stopped;
  }

  /** To be run in order, and no further once one has failed. Each blocks. */
  List<Runnable> steps(List<BitSet> ranges, Shelf shelf) {
    List<Runnable> steps = new ArrayList<>();
    steps.add(() -> open(shelf));
    ranges.forEach(shards -> steps.add(() -> write(shards)));
    return steps;
  }

  /**
   * Writes the runs, and returns {@link #change}. Blocks.
   *
   * @param scratch a folder for the inputs that do not fit on the heap, or null to keep all there
   */
  Manifest.Change run(long since, @Nullable Path scratch) {
    try (var shelf = new Shelf(scratch)) {
      for (Runnable step : steps(CompactionPolicy.outputs(inputs), shelf)) {
        checkNotStopped();
        step.run();
      }
    }
    return change(since);
  }

  /** What the manifest must take up, once every step has run. */
  Manifest.Change change(long since) {
    return Manifest.Change.of(outputs, AnswerFile.keys(inputs), since);
  }

  private void open(Shelf shelf) {
    int pieceBytes = READ_BYTES / Math.max(4, inputs.size());
    Concurrently.forEach(
        inputs,
        FILES_AT_ONCE,
        input ->
            sources.add(
                input.read(store, file -> new SortedAnswers(store, file, pieceBytes, shelf))));
  }

  private void write(BitSet shards) {
    Iterator<Entry> entries = current(shards);
    if (!entries.hasNext()) {
      return;
    }
    Segment.Name name = name(shards);
    String key = CacheNamespace.runPrefix(namespace) + name;
    try (ObjectStore.Upload upload = store.create(key)) {
      var writer = new RunWriter(upload);
      while (entries.hasNext()) {
        writer.add(entries.next());
        checkNotStopped();
      }
      outputs.add(new AnswerFile(key, name, writer.finish()));
    }
  }

  /** Each key's newest answer, unless that has expired. */
  private Iterator<Entry> current(BitSet shards) {
    PeekingIterator<Entry> all =
        Iterators.peekingIterator(
            Iterators.mergeSorted(
                sources.stream().map(source -> source.of(shards)).toList(), Entry.RUN_ORDER));
    Iterator<Entry> newest =
        Iterators.transform(
            all,
            entry -> {
              while (all.hasNext() && Objects.requireNonNull(all.peek()).compareKey(entry) == 0) {
                all.next();
              }
              return entry;
            });
    if (!(lifetime instanceof AnswerLifetime known)) {
      return newest;
    }
    return Iterators.filter(
        Iterators.transform(newest, entry -> entry.keptFor(known)),
        entry -> known.expiry(entry.storedAtMillis(), entry.expiresAtMillis()) > nowMillis);
  }

  private Segment.Name name(BitSet shards) {
    BitSet bits = (BitSet) shards.clone();
    bits.set(ShardAssignment.SHARDS);
    AnswerLifetime known = Objects.requireNonNullElse(lifetime, AnswerLifetime.AS_WRITTEN);
    long expiresAt =
        inputs.stream()
            .map(AnswerFile::name)
            .mapToLong(name -> known.longestExpiry(name.createdAtMillis(), name.expiresAtMillis()))
            .max()
            .orElseThrow();
    return new Segment.Name(nowMillis, expiresAt, Segment.newSeries(), bits);
  }

  private void checkNotStopped() {
    if (stopped.getAsBoolean()) {
      throw new CancellationException();
    }
  }
}
