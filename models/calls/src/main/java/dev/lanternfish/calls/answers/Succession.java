package dev.lanternfish.calls.answers;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells a backup whether the answers of files that have left the store are in the files that it has
 * copied. No name or manifest proves that, so it looks for each. See journal/backups-by-proof.md.
 */
public final class Succession {
  private final ObjectStore backup;
  private final Lifetimes lifetimes;
  private final Set<String> earlier;
  private final ListMultimap<Long, AnswerFile> copied;
  private final Coverage coverage;

  /**
   * @param earlier the keys that the last backup has
   * @param sound those of the sound files of this one
   */
  public Succession(
      ObjectStore backup, Lifetimes lifetimes, Set<String> earlier, Set<String> sound) {
    this.backup = backup;
    this.lifetimes = lifetimes;
    this.earlier = earlier;
    copied = byNamespace(sound);
    coverage = new Coverage(backup, Path.of(System.getProperty("java.io.tmpdir")));
  }

  private static ListMultimap<Long, AnswerFile> byNamespace(Collection<String> keys) {
    return Multimaps.index(
        keys.stream()
            .filter(CacheNamespace.HOLDS_FILE)
            .flatMap(key -> AnswerFile.of(key, AnswerFile.UNKNOWN_SIZE).stream())
            .toList(),
        file -> CacheNamespace.ofFile(file.key()));
  }

  /** Those of the last backup's sound files that this one cannot do without. Blocks. */
  public Set<String> unaccountedFor(Set<String> gone) {
    Set<String> lost = new HashSet<>();
    Multimaps.asMap(byNamespace(gone))
        .forEach((namespace, files) -> addLost(namespace, files, lost));
    return lost;
  }

  private void addLost(long namespace, List<AnswerFile> gone, Set<String> lost) {
    AnswerLifetime lifetime = lifetimes.of(namespace);
    List<AnswerFile> needed =
        gone.stream()
            .filter(
                file ->
                    isNeeded(
                        lifetime, file.name().createdAtMillis(), file.name().expiresAtMillis()))
            .toList();
    needed.stream()
        .map(AnswerFile::key)
        .filter(key -> backup.stat(key).isEmpty())
        .forEach(lost::add);
    List<AnswerFile> doubtful = needed.stream().filter(file -> !lost.contains(file.key())).toList();
    Predicate<Entry> isNeeded =
        entry -> isNeeded(lifetime, entry.storedAtMillis(), entry.expiresAtMillis());
    // The runs that are new nearly always suffice, and may be a small part of all.
    List<AnswerFile> all = copied.get(namespace);
    List<AnswerFile> newRuns =
        all.stream().filter(file -> file.isRun() && !earlier.contains(file.key())).toList();
    doubtful = coverage.uncovered(doubtful, newRuns, isNeeded);
    lost.addAll(AnswerFile.keys(coverage.uncovered(doubtful, all, isNeeded)));
  }

  /** False if it has expired, also if that was before its cache_ttl was raised. */
  private static boolean isNeeded(AnswerLifetime lifetime, long dateMillis, long expiryMillis) {
    long mayBeExpired = System.currentTimeMillis() + ManifestFile.CLOCK_SKEW.toMillis();
    return lifetime.expiry(dateMillis, expiryMillis) > mayBeExpired
        && dateMillis >= lifetime.usableSinceMillis();
  }
}
