package dev.lanternfish.calls.answers;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a backup whether a file of answers that has left the store was merged into files that it
 * has copied. No file names its inputs, so this goes by names and manifests, and else looks for
 * some of its answers. See journal/backups-by-proof.md.
 */
public final class Succession {
  private record File(String key, long namespace, Segment.Name name) {
    static Stream<File> among(Collection<String> keys) {
      return keys.stream()
          .filter(CacheNamespace.HOLDS_FILE)
          .flatMap(
              key ->
                  Segment.Name.parse(key)
                      .map(name -> new File(key, CacheNamespace.ofFile(key), name))
                      .stream());
    }

    /** A merge gives its outputs the latest expiry of its inputs. */
    boolean mayReplace(File other) {
      return (isRun()
              || (name.series() == other.name.series()
                  && name.createdAtMillis() > other.name.createdAtMillis()))
          && name.expiresAtMillis() >= other.name.expiresAtMillis()
          && name.mayHoldAny(other.name.possibleShards());
    }

    boolean isRun() {
      return CacheNamespace.isRun(key);
    }

    boolean isCoveredBy(Stream<File> others) {
      return shardsBeyond(others).isEmpty();
    }

    BitSet shardsBeyond(Stream<File> others) {
      BitSet shards = name.possibleShards();
      others.forEach(other -> shards.andNot(other.name.possibleShards()));
      return shards;
    }
  }

  private static final int SAMPLES = 8;
  private static final int READ_BYTES = 256 << 10;

  private final ObjectStore store;
  private final ObjectStore backup;
  private final Lifetimes lifetimes;
  private final Set<String> earlier;
  private final Set<String> sound;
  private final Set<String> damaged;
  private final ListMultimap<Long, File> copied;
  private final Map<Long, Namespace> namespaces = new HashMap<>();
  private final Map<String, CopiedRun> runs = new HashMap<>();

  /**
   * @param earlier the keys that the last backup has, or knows to be missing
   * @param sound those of the sound files of this one
   * @param damaged those of its others
   */
  public Succession(
      ObjectStore store,
      ObjectStore backup,
      Lifetimes lifetimes,
      Set<String> earlier,
      Set<String> sound,
      Set<String> damaged) {
    this.store = store;
    this.backup = backup;
    this.lifetimes = lifetimes;
    this.earlier = earlier;
    this.sound = sound;
    this.damaged = damaged;
    copied = Multimaps.index(File.among(Sets.union(sound, damaged)).toList(), File::namespace);
  }

  /** Whether the backup can do without a file. Blocks. */
  public boolean accountsFor(String key) {
    return File.among(List.of(key))
        .filter(
            gone ->
                isNeeded(
                    lifetimes.of(gone.namespace),
                    gone.name.createdAtMillis(),
                    gone.name.expiresAtMillis()))
        .allMatch(
            gone ->
                namespaces.computeIfAbsent(gone.namespace, Namespace::new).hasSuccessorsOf(gone));
  }

  /** Any day's work makes a run whose name would fit, so a few answers are looked for in it. */
  private boolean holdAnswersOf(File gone, List<File> heirs) {
    AnswerLifetime lifetime = lifetimes.of(gone.namespace);
    try {
      var answers = new SortedAnswers(backup, copyOf(gone.key), READ_BYTES);
      return Stream.of(Segment.allShards(), gone.shardsBeyond(heirs.stream()))
          .flatMap(
              shards ->
                  Streams.stream(answers.of(shards))
                      .filter(
                          entry ->
                              isNeeded(lifetime, entry.storedAtMillis(), entry.expiresAtMillis()))
                      .limit(SAMPLES))
          .allMatch(entry -> heirs.stream().anyMatch(heir -> holds(heir, entry)));
    } catch (StoreException e) {
      if (e.isUnclear()) {
        throw e;
      }
      // The caller finds out whether the copy is sound, and so worth keeping.
      return false;
    }
  }

  private boolean holds(File run, Entry entry) {
    return run.name.possibleShards().get(entry.key().shard())
        && runs.computeIfAbsent(run.key, CopiedRun::new).holds(entry);
  }

  /** False if it has expired, also if that was before its cache_ttl was raised. */
  private static boolean isNeeded(AnswerLifetime lifetime, long dateMillis, long expiryMillis) {
    long mayBeExpired = System.currentTimeMillis() + ManifestFile.CLOCK_SKEW.toMillis();
    return lifetime.expiry(dateMillis, expiryMillis) > mayBeExpired
        && dateMillis >= lifetime.usableSinceMillis();
  }

  private ObjectStore.Listed copyOf(String key) {
    return backup.require(key, () -> backup.stat(key));
  }

  private final class CopiedRun {
    private final ObjectStore.Listed file;
    private final RunDirectory directory;

    CopiedRun(String key) {
      file = copyOf(key);
      directory = RunDirectory.read(backup, file);
    }

    /** Whether it has that answer, or a newer one to the same text. */
    boolean holds(Entry entry) {
      int number = directory.pageOf(entry.position());
      if (number < 0) {
        return false;
      }
      RunDirectory.Page page = directory.pages.get(number);
      return Entry.salvage(Fetch.PAGE.from(backup, file, page.offset(), page.bytes())).stream()
          .anyMatch(
              own -> own.compareKey(entry) == 0 && own.storedAtMillis() >= entry.storedAtMillis());
    }
  }

  private final class Namespace {
    private final Manifest manifest;

    /** What the manifest names and the backup lacks: newer than the backup, or missing. */
    private final List<File> uncopied;

    /** What has been damaged or lost since the last backup. */
    private final List<File> spoiled;

    Namespace(long id) {
      var versions = new ManifestVersions(store, id);
      manifest = versions.read();
      uncopied =
          File.among(manifest.files().keySet()).filter(file -> !sound.contains(file.key)).toList();
      List<File> absent = uncopied.stream().filter(file -> store.stat(file.key).isEmpty()).toList();
      // A merge writes a new manifest before it deletes anything.
      Set<String> stillNamed = versions.read().files().keySet();
      spoiled =
          Stream.concat(
                  absent.stream().filter(file -> stillNamed.contains(file.key)),
                  copied.get(id).stream().filter(file -> damaged.contains(file.key)))
              .filter(file -> !earlier.contains(file.key))
              .toList();
    }

    boolean hasSuccessorsOf(File gone) {
      if (manifest.names(gone.key) || spoiled.stream().anyMatch(file -> file.mayReplace(gone))) {
        return false;
      }
      List<File> heirs =
          copied.get(gone.namespace).stream()
              .filter(file -> sound.contains(file.key) && file.mayReplace(gone))
              .toList();
      if (!manifest.hasRemoved(gone.key)) {
        // It forgets old removals, a restore starts it afresh, and earlier releases joined a series
        // with no word in it.
        return gone.isCoveredBy(heirs.stream().filter(heir -> !heir.isRun()))
            || holdAnswersOf(gone, heirs.stream().filter(File::isRun).toList());
      }
      // A merge writes no run for shards whose answers have all expired.
      return gone.isCoveredBy(heirs.stream())
          || uncopied.stream().noneMatch(file -> file.mayReplace(gone));
    }
  }
}
