package dev.lanternfish.calls.outcomes;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of the shards whose home this node is, for one statement and model. It serves a shard
 * from when it has loaded what earlier homes saved, until the coordinator takes it away. It lives
 * on the loop.
 */
final class OutcomeShardHost {
  private static final int READS_AT_ONCE = 16;
  private static final long REPLY_WITHIN = SECONDS.toNanos(2);

  private final Messages.HomeId id;
  private final HomeResources services;
  private final OutcomeStorage.Access storage;
  private final OutcomeIndex index;
  private final EarlierFiles earlierFiles;

  /** All that the index points into. */
  private final List<OutcomeFile> files = new ArrayList<>();

  /** For each of its shards, the load that must end before it is served. */
  private final Int2ObjectMap<CompletableFuture<Void>> loads = new Int2ObjectOpenHashMap<>();

  /** One for each of its own files that is complete. They end in order. */
  private final List<CompletableFuture<Void>> uploads = new ArrayList<>();

  /** Work that has used a view's random answer is safe only once the stored answers have it too. */
  private final Supplier<CompletableFuture<Void>> answersUploaded;

  private final BitSet shardsWithEntries = new BitSet();

  /** The prefixes of the series that it has loaded. */
  private final Set<String> earlierSeries = new HashSet<>();

  /** By shard, while that loads: the home that this node had for the job's last run. */
  private final Int2ObjectMap<OutcomeShardHost> predecessors = new Int2ObjectOpenHashMap<>();

  /** The position of the file that takes new entries, or -1. */
  private int growing = -1;

  private int uploaded;
  private long releasedInVersion;

  OutcomeShardHost(
      Messages.HomeId id,
      HomeResources services,
      Supplier<CompletableFuture<Void>> answersUploaded) {
    this.answersUploaded = answersUploaded;
    this.id = id;
    this.services = services;
    storage = services.storage().new Access(id.coordinator());
    index = new OutcomeIndex(services.scratch(), services.spareIndexBytes());
    earlierFiles = new EarlierFiles(name -> new OutcomeFile(storage, name), services.scratch());
  }

  /** Null if the shard is not this home's. */
  @Nullable CompletableFuture<Void> loadOf(int shard) {
    return loads.get(shard);
  }

  /** Whether it has no shard, and no entry that the store lacks. */
  boolean isVacant() {
    return loads.isEmpty() && growing < 0 && uploaded == uploads.size();
  }

  /** Enters the offer if it is the first. Completes with the first, if that is another outcome. */
  CompletableFuture<@Nullable Outcome> enter(Messages.Offer offer) {
    OutcomeIndex.Location first = enterOrFind(offer.key(), offer.outcome());
    return first == null ? completedFuture(null) : files.get(first.file()).read(first);
  }

  /** The same, but only says where that other outcome is. */
  OutcomeIndex.@Nullable Location enterOrFind(OutcomeKey key, @Nullable Outcome offered) {
    OutcomeIndex.Location first = index.get(key);
    if (first == null && offered != null) {
      append(key, offered);
    }
    return first != null && offered != null && offered.digest() == first.digest() ? null : first;
  }

  void prefetch(long high) {
    index.prefetch(high);
  }

  private void append(OutcomeKey key, Outcome outcome) {
    if (growing < 0) {
      growing = files.size();
      files.add(new OutcomeFile(storage, saved().key(uploads.size()), services.texts()));
    }
    OutcomeFile file = files.get(growing);
    long digest = outcome.digest();
    int offset = file.append(key, digest, outcome.bytes());
    index.add(key, new OutcomeIndex.Location(digest, growing, offset, outcome.bytes().length));
    shardsWithEntries.set(key.shard());
    if (file.isFull()) {
      completeFile();
    }
  }

  private void completeFile() {
    if (growing >= 0) {
      OutcomeFile file = files.get(growing);
      growing = -1;
      uploads.add(
          uploadOf(uploads.size())
              .thenCompose(_ -> answersUploaded.get())
              .thenCompose(_ -> file.upload())
              .thenRun(() -> uploaded++));
    }
  }

  private CompletableFuture<Void> uploadOf(int count) {
    return count == 0 ? completedFuture(null) : uploads.get(count - 1);
  }

  /**
   * Whether a call whose shard is still loading is known to be new, and so may be bought already.
   * Its outcome waits for the load all the same, so a mistake could cost only that request.
   */
  boolean willLack(OutcomeKey key) {
    return predecessors.get(key.shard()) instanceof OutcomeShardHost before
        && before.loadOf(key.shard()) instanceof CompletableFuture<Void> load
        && load.state() == Future.State.SUCCESS
        && before.index.get(key) == null;
  }

  /** Whether it wrote one of these series and has loaded the rest, so that they hold no news. */
  private boolean knows(List<OutcomeSeries> all) {
    List<String> unread =
        all.stream()
            .map(OutcomeSeries::prefix)
            .filter(prefix -> !earlierSeries.contains(prefix))
            .toList();
    return unread.equals(List.of(id.prefix()));
  }

  /**
   * A grant that a release has overtaken is ignored.
   *
   * @param neighbours all of this node's homes
   */
  void take(Messages.Own grant, Stream<OutcomeShardHost> neighbours) {
    BitSet added = BitSet.valueOf(grant.shards());
    loads.keySet().intStream().forEach(added::clear);
    if (grant.version() >= releasedInVersion && !added.isEmpty()) {
      CompletableFuture<Void> load = load(grant.earlier(), added);
      added.stream().forEach(shard -> loads.put(shard, load));
      if (!load.isDone()) {
        neighbours
            .filter(other -> other != this && other.id.run() == id.run())
            .filter(other -> other.knows(grant.earlier()))
            .findAny()
            .ifPresent(before -> added.stream().forEach(shard -> predecessors.put(shard, before)));
        load.whenComplete((_, _) -> added.stream().forEach(predecessors::remove));
      }
      grant.earlier().forEach(series -> earlierSeries.add(series.prefix()));
    }
  }

  private CompletableFuture<Void> load(List<OutcomeSeries> earlier, BitSet shards) {
    Deque<CompletableFuture<Void>> readers =
        new ArrayDeque<>(Collections.nCopies(READS_AT_ONCE, completedFuture(null)));
    for (OutcomeSeries series : earlier) {
      boolean withFailures = series.run() == id.run();
      for (int number = 0; number < series.files(); number++) {
        String name = series.key(number);
        readers.add(
            readers
                .remove()
                .thenCompose(
                    _ ->
                        earlierFiles.load(
                            name, shards, (file, entries) -> add(file, entries, withFailures))));
      }
    }
    return CompletableFuture.allOf(readers.toArray(CompletableFuture[]::new));
  }

  private void add(OutcomeFile file, List<OutcomeFile.Listed> entries, boolean withFailures) {
    for (OutcomeFile.Listed entry : entries) {
      if ((withFailures || !Outcome.isFailure(entry.digest())) && index.get(entry.key()) == null) {
        index.add(
            entry.key(),
            new OutcomeIndex.Location(
                entry.digest(), files.size(), entry.offset(), entry.length()));
      }
    }
    if (!entries.isEmpty()) {
      files.add(file);
    }
  }

  CompletableFuture<Messages.Saved> save(Messages.Save request) {
    BitSet released = BitSet.valueOf(request.released());
    if (!released.isEmpty()) {
      releasedInVersion = Math.max(releasedInVersion, request.version());
      loads.keySet().removeIf((int shard) -> released.get(shard));
    }
    if (request.files() == null) {
      completeFile();
    }
    int wanted = requireNonNullElse(request.files(), uploads.size());
    CompletableFuture<Void> due = uploadOf(wanted).copy();
    services.loop().schedule(() -> due.complete(null), REPLY_WITHIN);
    return due.thenApply(_ -> new Messages.Saved(saved(), wanted));
  }

  OutcomeSeries saved() {
    return new OutcomeSeries(
        id.namespace(),
        id.prefix(),
        id.run(),
        uploaded,
        Longs.asList(shardsWithEntries.toLongArray()));
  }

  void close() {
    loads.clear();
    storage.close();
    earlierFiles.close();
    index.close();
    files.forEach(OutcomeFile::release);
  }
}
