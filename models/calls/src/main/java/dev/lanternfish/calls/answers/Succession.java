package dev.lanternfish.calls.answers;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.lanternfish.store.ObjectStore;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a backup whether a file of answers that has left the store was merged into files that it
 * has copied. No file names its inputs, so this goes by names and manifests. See
 * journal/backups-by-proof.md.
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
      BitSet shards = name.possibleShards();
      others.forEach(other -> shards.andNot(other.name.possibleShards()));
      return shards.isEmpty();
    }
  }

  private final ObjectStore store;
  private final Lifetimes lifetimes;
  private final Set<String> earlier;
  private final Set<String> sound;
  private final Set<String> damaged;
  private final ListMultimap<Long, File> copied;
  private final Map<Long, Namespace> namespaces = new HashMap<>();

  /**
   * @param earlier the keys that the last backup has, or knows to be missing
   * @param sound those of the sound files of this one
   * @param damaged those of its others
   */
  public Succession(
      ObjectStore store,
      Lifetimes lifetimes,
      Set<String> earlier,
      Set<String> sound,
      Set<String> damaged) {
    this.store = store;
    this.lifetimes = lifetimes;
    this.earlier = earlier;
    this.sound = sound;
    this.damaged = damaged;
    copied = Multimaps.index(File.among(Sets.union(sound, damaged)).toList(), File::namespace);
  }

  /** Whether the backup can do without a file. Blocks. */
  public boolean accountsFor(String key) {
    long mayBeExpired = System.currentTimeMillis() + RunListing.CLOCK_SKEW.toMillis();
    return File.among(List.of(key))
        .filter(gone -> gone.name.expiry(lifetimes.of(gone.namespace)) > mayBeExpired)
        // The others expired before their cache_ttl was raised.
        .filter(
            gone -> gone.name.createdAtMillis() >= lifetimes.of(gone.namespace).usableSinceMillis())
        .allMatch(
            gone ->
                namespaces.computeIfAbsent(gone.namespace, Namespace::new).hasSuccessorsOf(gone));
  }

  private final class Namespace {
    private final Manifest manifest;

    /** What the manifest names and the backup lacks: newer than the backup, or missing. */
    private final List<File> uncopied;

    /** What has been damaged or lost since the last backup. */
    private final List<File> spoiled;

    Namespace(long id) {
      manifest = Manifest.newest(store, id);
      uncopied = File.among(manifest.files()).filter(file -> !sound.contains(file.key)).toList();
      List<File> absent = uncopied.stream().filter(file -> store.stat(file.key).isEmpty()).toList();
      // A merge writes a new manifest before it deletes anything.
      Set<String> stillNamed = Set.copyOf(Manifest.newest(store, id).files());
      spoiled =
          Stream.concat(
                  absent.stream().filter(file -> stillNamed.contains(file.key)),
                  copied.get(id).stream().filter(file -> damaged.contains(file.key)))
              .filter(file -> !earlier.contains(file.key))
              .toList();
    }

    boolean hasSuccessorsOf(File gone) {
      if (manifest.files().contains(gone.key)
          || spoiled.stream().anyMatch(file -> file.mayReplace(gone))) {
        return false;
      }
      List<File> heirs =
          copied.get(gone.namespace).stream()
              .filter(file -> sound.contains(file.key) && file.mayReplace(gone))
              .toList();
      if (!manifest.mayHaveMerged(gone.key)) {
        // A series is joined with no word in the manifest, and a restore starts that afresh.
        return gone.isCoveredBy(
            heirs.stream().filter(heir -> !heir.isRun() || !earlier.contains(heir.key)));
      }
      // A merge writes no run for shards whose answers have all expired.
      return gone.isCoveredBy(heirs.stream())
          || uncopied.stream().noneMatch(file -> file.mayReplace(gone));
    }
  }
}
