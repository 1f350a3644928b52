package dev.lanternfish.calls.answers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands out the merges of the namespaces whose manifests this worker writes, and runs those that it
 * is handed. Methods block.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** A run's upload that began so long ago has lost its writer. */
  private static final Duration ABANDONED = Duration.ofDays(1);

  /** How long a file that could not be read is left out, so that the others are still merged. */
  private static final Duration SET_ASIDE = Duration.ofHours(1);

  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(5);

  /** For each namespace. Large merges leave one place to segments, which a new owner must index. */
  private static final int MERGES_AT_ONCE = 4;

  private static final int NEGLECTED_SEGMENTS = 128;

  /** A virtual thread that computes for so long would hold up those that read for look-ups. */
  private static final Executor OWN_THREAD =
      work -> Thread.ofPlatform().name("answers-merge").daemon().start(work);

  /** The call fails sooner if its worker is lost. The reply has the inputs that are unreadable. */
  private static final Method<Order, String[]> MERGE =
      new Method<>("answers.merge", Order.class, String[].class, Duration.ofHours(1));

  /**
   * @param inputs the files to merge, as if they were added
   * @param storeMillis a time that the store's clock has reached
   */
  record Order(long namespace, Change inputs, long storeMillis) {}

  private record Running(long namespace, Peer worker, List<AnswerFile> inputs) {}

  private final ObjectStore store;
  private final AnswerStore.Node node;
  private final Membership membership;
  private final ManifestWriters manifests;
  private final Retirements retirements;
  private final Path scratch;
  private final CompactionPolicy policy = CompactionPolicy.DEFAULT;

  private final Set<Running> running = ConcurrentHashMap.newKeySet();

  /** The inputs of merges that have ended, until the manifest is seen to lack them. */
  private final Cache<String, Boolean> resting =
      CacheBuilder.newBuilder().expireAfterWrite(REST_AFTER_FAILURE).build();

  private final Cache<String, Boolean> unreadable =
      CacheBuilder.newBuilder().expireAfterWrite(SET_ASIDE).build();

  private volatile boolean closed;

  /** Registers its handler. */
  Compactor(
      ObjectStore store,
      AnswerStore.Node node,
      ManifestWriters manifests,
      Retirements retirements,
      Path scratch) {
    this.store = store;
    this.node = node;
    this.membership = node.membership();
    this.manifests = manifests;
    this.retirements = retirements;
    this.scratch = scratch;
    node.rpc()
        .handle(
            MERGE, (_, order) -> CompletableFuture.supplyAsync(() -> carryOut(order), OWN_THREAD));
  }

  /** Does what is due for each manifest that is written here. One thread calls it. */
  void review() {
    manifests
        .here()
        .forEach(
            (namespace, writer) -> {
              try {
                review(namespace, writer);
              } catch (RuntimeException e) {
                LOG.debug("the upkeep of a manifest of answers will be tried again", e);
              }
            });
  }

  private void review(long namespace, ManifestWriter writer) {
    if (closed || retirements.isRetired(namespace)) {
      return;
    }
    if (manifests.isWriterOf(namespace)) {
      writer.holdOffice();
      // After a start, owners are reading these files. A merge would read them a second time, and
      // send the owners to its run for a third. So it waits until answers are added again.
      writer
          .versions
          .lastSeen()
          .filter(
              manifest ->
                  writer.hasHadRound()
                      || policy.areOverdue(manifest.segments(), System.currentTimeMillis()))
          .ifPresent(manifest -> handOut(namespace, writer, manifest));
    } else {
      writer.leaveOffice();
      // A writer that is cut off from the store leaves its deputy to enter every segment.
      writer
          .versions
          .lastSeen()
          .filter(manifest -> writer.isBusy() && manifest.segments().size() > NEGLECTED_SEGMENTS)
          .filter(_ -> manifests.isDeputyOf(namespace))
          .ifPresent(manifest -> handOut(namespace, writer, manifest));
    }
    writer.deleteWhatIsDue();
    List<String> strays = writer.takeStrays();
    if (!strays.isEmpty()) {
      var _ =
          CompletableFuture.runAsync(() -> settle(namespace, strays, writer.versions), OWN_THREAD)
              .exceptionally(
                  failure -> {
                    LOG.debug("removed files of answers stay until the next sweep", failure);
                    return null;
                  });
    }
  }

  /** Deletes {@link Strays}, once the answers that only they have are in a run of the manifest. */
  void settle(long namespace, List<String> keys, ManifestVersions versions) {
    Manifest manifest = versions.read();
    Strays strays = Strays.among(keys, store, manifest, scratch);
    if (!strays.needed().isEmpty()) {
      AnswerLifetime lifetime = Lifetimes.fetch(node).map(all -> all.of(namespace)).orElse(null);
      long now = Math.min(System.currentTimeMillis(), versions.lastWritten().toEpochMilli());
      RunMerge merge = newMerge(namespace, strays.needed(), lifetime, now);
      retirements.write(
          namespace,
          () -> {
            // As an addition, so that owners do not take it for segments that they have indexed.
            Change runs = merge.run(manifest.removals(), scratch);
            var added = new Change(runs.added(), List.of(), runs.since());
            if (manifests.enter(namespace, added, false).accepted()) {
              versions.delete(AnswerFile.keys(strays.needed()), manifest.version());
            }
          });
    }
    versions.delete(AnswerFile.keys(strays.spare()), manifest.version());
  }

  private void handOut(long namespace, ManifestWriter writer, Manifest manifest) {
    while (true) {
      List<Running> own = running.stream().filter(each -> each.namespace() == namespace).toList();
      Map<String, AnswerFile> free = new LinkedHashMap<>(manifest.files());
      own.forEach(each -> AnswerFile.keys(each.inputs()).forEach(free::remove));
      free.keySet().removeAll(resting.asMap().keySet());
      free.keySet().removeAll(unreadable.asMap().keySet());
      if (own.stream().filter(each -> each.inputs().getFirst().isRun()).count()
          >= MERGES_AT_ONCE - 1) {
        free.values().removeIf(AnswerFile::isRun);
      }
      List<AnswerFile> inputs = policy.choose(free.values(), System.currentTimeMillis());
      if (inputs.isEmpty() || own.size() >= MERGES_AT_ONCE) {
        return;
      }
      var order =
          new Order(
              namespace,
              Change.of(inputs, List.of(), manifest.removals()),
              writer.versions.lastWritten().toEpochMilli());
      start(new Running(namespace, chooseWorker(manifest.buyers()), inputs), order, writer);
    }
  }

  private Peer chooseWorker(Buyers buyers) {
    List<Peer> workers = new ArrayList<>(Lists.transform(membership.activeWorkers(), Member::peer));
    Collections.shuffle(workers);
    List<Peer> merging = running.stream().map(Running::worker).toList();
    return leastBusy(workers, merging, node.rpc().self(), buyers);
  }

  /**
   * Any that has no merge yet. Owners come late, since a merge would take a core from their calls.
   * The manifest's writer comes last, since every upload passes through it.
   */
  static Peer leastBusy(List<Peer> workers, List<Peer> merging, Peer writer, Buyers buyers) {
    return workers.stream()
        .min(
            Comparator.<Peer>comparingInt(peer -> Collections.frequency(merging, peer))
                .thenComparing(writer::equals)
                .thenComparing(peer -> buyers.includes(peer.incarnation())))
        .orElse(writer);
  }

  private void start(Running merge, Order order, ManifestWriter writer) {
    running.add(merge);
    node.rpc()
        .call(merge.worker(), MERGE, order)
        .whenComplete(
            (flawed, failure) -> {
              if (failure == null) {
                Arrays.stream(flawed).forEach(key -> unreadable.put(key, true));
              } else {
                LOG.debug("a merge of answers will be tried again", failure);
              }
              merge.inputs().forEach(input -> resting.put(input.key(), true));
              writer.lookAgain();
              running.remove(merge);
            });
  }

  private String[] carryOut(Order order) {
    List<AnswerFile> inputs =
        order.inputs().added().entrySet().stream()
            .flatMap(file -> AnswerFile.of(file.getKey(), file.getValue()).stream())
            .toList();
    long namespace = order.namespace();
    AnswerLifetime lifetime = Lifetimes.fetch(node).map(all -> all.of(namespace)).orElse(null);
    // A worker whose clock is ahead of the store's must not drop answers early.
    long now = Math.min(System.currentTimeMillis(), order.storeMillis());
    try {
      merge(namespace, inputs, order.inputs().since(), lifetime, now);
      return new String[0];
    } catch (SqlException e) {
      String[] named =
          AnswerFile.keys(inputs).stream()
              .filter(key -> String.valueOf(e.getMessage()).contains(key))
              .toArray(String[]::new);
      if (named.length == 0 || StoreException.isUnclear(e)) {
        throw e;
      }
      boolean denied = e.state() == SqlState.UNDEFINED_FILE;
      if (!manifests.read(namespace).names(named[0])
          || (denied && !AnswerFile.isMissing(store, named[0]))) {
        throw e;
      }
      LOG.warn("a file of answers is left as it is: {}", e.getMessage());
      return named;
    }
  }

  private void merge(
      long namespace,
      List<AnswerFile> inputs,
      long since,
      @Nullable AnswerLifetime lifetime,
      long nowMillis) {
    RunMerge merge = newMerge(namespace, inputs, lifetime, nowMillis);
    retirements.write(
        namespace,
        () -> {
          var _ = manifests.enter(namespace, merge.run(since, scratch), false);
        });
  }

  private RunMerge newMerge(
      long namespace, List<AnswerFile> inputs, @Nullable AnswerLifetime lifetime, long nowMillis) {
    return new RunMerge(
        store,
        namespace,
        inputs,
        nowMillis,
        lifetime,
        () -> closed || retirements.isRetired(namespace));
  }

  /** Rewrites this worker's share of the runs, of any namespace, that have expired answers. */
  void purge(Lifetimes lifetimes, long nowMillis) {
    long abandoned = nowMillis - ABANDONED.toMillis();
    store.discardUploads(
        CacheNamespace.RUNS,
        key ->
            Segment.Name.parse(key).filter(name -> name.createdAtMillis() < abandoned).isPresent());

    var shares =
        new ShardAssignment(membership.activeWorkers().stream().map(Member::peer).toList());
    for (AnswerFile run : AnswerFile.list(store, CacheNamespace.RUNS)) {
      try {
        long namespace = CacheNamespace.ofFile(run.key());
        AnswerLifetime lifetime = lifetimes.of(namespace);
        if (shares
                .owner(ShardAssignment.shardOf(run.name().series()))
                .equals(membership.self().peer())
            && lifetime.mayHaveExpired(
                RunDirectory.read(store, run.listed()).firstExpiryMillis, nowMillis)) {
          Manifest manifest = manifests.read(namespace);
          if (manifest.names(run.key())) {
            merge(namespace, List.of(run), manifest.removals(), lifetime, nowMillis);
          }
        }
      } catch (RuntimeException e) {
        LOG.debug("expired answers stay in {} for now", run.key(), e);
      }
    }
  }

  void close() {
    closed = true;
  }
}
