package dev.lanternfish.calls.answers;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges segments or runs into one new run for each owner of their shards, and deletes them.
 *
 * <p>It takes no lock. A file is deleted only by one who has put all its answers, or newer ones, in
 * files with new names. So a kill or a race can leave an answer in two runs, but never in none.
 */
final class RunMerge {
  private static final int READ_BYTES = 4 << 20;
  private static final int FILES_AT_ONCE = 8;

  private final ObjectStore store;
  private final long namespace;
  private final List<Listed> inputs;
  private final long nowMillis;
  private final @Nullable AnswerLifetime lifetime;
  private final BooleanSupplier stopped;
  private final List<SortedAnswers> sources = new CopyOnWriteArrayList<>();
  private final List<String> outputs = new ArrayList<>();

  /**
   * @param lifetime null if it is unknown, and then no answer is dropped for its age
   */
  RunMerge(
      ObjectStore store,
      long namespace,
      List<Listed> inputs,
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

  /**
   * To be run in order, and no further once one has failed. Each blocks.
   *
   * @param owners tells which shards belong in one run
   */
  List<Runnable> steps(IntFunction<?> owners) {
    return steps(owners, this::updateManifest);
  }

  private List<Runnable> steps(IntFunction<?> owners, Consumer<ManifestWriter.Change> manifest) {
    Map<Object, BitSet> byOwner = new LinkedHashMap<>();
    BitSet shards = new BitSet();
    inputs.forEach(input -> shards.or(input.name().possibleShards()));
    shards.stream()
        .forEach(
            shard -> byOwner.computeIfAbsent(owners.apply(shard), _ -> new BitSet()).set(shard));
    List<Runnable> steps = new ArrayList<>();
    steps.add(this::open);
    byOwner.values().forEach(owned -> steps.add(() -> write(owned)));
    steps.add(
        () -> manifest.accept(new ManifestWriter.Change(namespace, outputs, Listed.keys(inputs))));
    for (List<String> some : Lists.partition(Listed.keys(inputs), FILES_AT_ONCE)) {
      steps.add(() -> Concurrently.forEach(some, FILES_AT_ONCE, store::delete));
    }
    return steps;
  }

  void run(IntFunction<?> owners) {
    run(owners, this::updateManifest);
  }

  void run(IntFunction<?> owners, Consumer<ManifestWriter.Change> manifest) {
    for (Runnable step : steps(owners, manifest)) {
      checkNotStopped();
      step.run();
    }
  }

  private void updateManifest(ManifestWriter.Change change) {
    Manifest.update(store, namespace, change.added(), change.removed(), nowMillis);
  }

  private void open() {
    Concurrently.forEach(
        inputs,
        FILES_AT_ONCE,
        input -> sources.add(new SortedAnswers(store, input.file(), READ_BYTES / inputs.size())));
  }

  private void write(BitSet shards) {
    Iterator<Entry> entries = current(shards);
    if (!entries.hasNext()) {
      return;
    }
    String key = CacheNamespace.runPrefix(namespace) + name(shards);
    try (ObjectStore.Upload upload = store.create(key)) {
      var writer = new RunWriter(upload);
      while (entries.hasNext()) {
        writer.add(entries.next());
        checkNotStopped();
      }
      writer.finish();
    }
    outputs.add(key);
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
            .map(Listed::name)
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
